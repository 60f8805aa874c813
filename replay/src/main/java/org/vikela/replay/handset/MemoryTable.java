package org.vikela.replay.handset;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.StoreKey;

/**
 * The rows of one table on the heap. Nearly all rows of a run have 8-byte keys, and cost no object
 * but their value.
 */
final class MemoryTable {
  private final Long2ObjectMap<byte[]> longKeyRows = new Long2ObjectOpenHashMap<>(1);
  private final Map<StoreKey, byte[]> otherRows = new HashMap<>();

  byte @Nullable [] getRow(byte[] key) {
    return key.length == Long.BYTES
        ? longKeyRows.get(ByteBuffer.wrap(key).getLong())
        : otherRows.get(new StoreKey(0, key));
  }

  /** Puts {@code value}, or deletes the row if it is null, and returns the previous value. */
  byte @Nullable [] replaceRow(byte[] key, byte @Nullable [] value) {
    if (key.length == Long.BYTES) {
      long longKey = ByteBuffer.wrap(key).getLong();
      return value == null ? longKeyRows.remove(longKey) : longKeyRows.put(longKey, value);
    }
    StoreKey storeKey = new StoreKey(0, key);
    return value == null ? otherRows.remove(storeKey) : otherRows.put(storeKey, value);
  }

  /** Visits the rows in unsigned lexicographic key order. O(n log n). */
  void scanRows(BiConsumer<byte[], byte[]> visitor) {
    Map<byte[], byte[]> sortedRows = new TreeMap<>(Arrays::compareUnsigned);
    longKeyRows.forEach(
        (key, value) ->
            sortedRows.put(ByteBuffer.allocate(Long.BYTES).putLong(key).array(), value));
    otherRows.forEach((key, value) -> sortedRows.put(key.bytes(), value));
    sortedRows.forEach(visitor);
  }

  /** Returns an independent table with the same rows. */
  MemoryTable takeSnapshot() {
    MemoryTable snapshot = new MemoryTable();
    snapshot.longKeyRows.putAll(longKeyRows);
    snapshot.otherRows.putAll(otherRows);
    return snapshot;
  }
}
