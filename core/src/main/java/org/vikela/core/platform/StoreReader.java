package org.vikela.core.platform;

import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Read access to a device's flash. Callers do not modify the returned arrays. A read never returns
 * a damaged row and never omits one: it throws {@link StoreDamagedException}.
 */
public interface StoreReader {
  byte @Nullable [] get(Table table, byte[] key);

  /**
   * Visits every key and value of {@code table} in unsigned lexicographic key order. The visitor
   * may commit writes to other tables, and to the keys that it has been given, without an erasure.
   */
  void scan(Table table, BiConsumer<byte[], byte[]> visitor);
}
