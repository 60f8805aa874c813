package org.vikela.runtime.store;

import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.StoreKey;

/**
 * A write as the store keeps it.
 *
 * @param value null for a deletion; empty if the content is in a chunk file
 * @param fileId the chunk file that holds the content, or {@link #NO_FILE}
 */
record Row(StoreKey key, byte @Nullable [] value, long fileId) {
  static final long NO_FILE = 0;
}
