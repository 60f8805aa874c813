package org.vikela.replay.handset;

import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Lets in-memory disks share one array for equal values. It is a direct-mapped cache of weak
 * references, so a collision only costs a duplicate. Thread-safe.
 */
public final class ValueInterner {
  private static final int SLOT_COUNT = 1 << 20;
  private static final byte[] EMPTY = {};

  private final AtomicReferenceArray<@Nullable WeakReference<byte[]>> slots =
      new AtomicReferenceArray<>(SLOT_COUNT);

  /**
   * Replaces each of {@code values} with an equal array. Each loop is short, so that its cache
   * misses overlap.
   */
  void internValues(List<byte[]> values) {
    int[] slotIndexes = new int[values.size()];
    Arrays.setAll(slotIndexes, index -> computeSlotIndex(values.get(index)));
    byte[][] candidates = new byte[slotIndexes.length][];
    for (int index = 0; index < slotIndexes.length; index++) {
      WeakReference<byte[]> reference = slots.get(slotIndexes[index]);
      byte[] candidate = reference == null ? null : reference.get();
      byte[] value = values.get(index);
      candidates[index] = candidate != null && candidate.length == value.length ? candidate : EMPTY;
    }
    for (int index = 0; index < slotIndexes.length; index++) {
      if (Arrays.equals(candidates[index], values.get(index))) {
        values.set(index, candidates[index]);
      } else {
        slots.set(slotIndexes[index], new WeakReference<>(values.get(index)));
      }
    }
  }

  private static int computeSlotIndex(byte[] value) {
    CRC32C checksum = new CRC32C();
    checksum.update(value);
    return (int) checksum.getValue() & (SLOT_COUNT - 1);
  }
}
