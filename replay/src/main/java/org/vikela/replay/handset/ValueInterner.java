package org.vikela.replay.handset;

import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Lets in-memory disks share one array for equal values. It is a direct-mapped cache of weak
 * references, so a collision only costs a duplicate. Thread-safe.
 */
public final class ValueInterner {
  private static final int SLOT_COUNT = 1 << 20;

  private final AtomicReferenceArray<@Nullable WeakReference<byte[]>> slots =
      new AtomicReferenceArray<>(SLOT_COUNT);

  /** Returns an array equal to {@code value}. */
  byte[] internValue(byte[] value) {
    CRC32C checksum = new CRC32C();
    checksum.update(value);
    int slot = (int) checksum.getValue() & (SLOT_COUNT - 1);
    WeakReference<byte[]> reference = slots.get(slot);
    byte[] shared = reference == null ? null : reference.get();
    if (shared != null && Arrays.equals(shared, value)) {
      return shared;
    }
    slots.set(slot, new WeakReference<>(value));
    return value;
  }
}
