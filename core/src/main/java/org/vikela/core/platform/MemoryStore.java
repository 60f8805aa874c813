package org.vikela.core.platform;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A {@link Store} on the heap, for a host's tests. It shares arrays with its callers. */
public final class MemoryStore implements Store {
  private static final long FREE_BYTES = 1L << 40;

  private final Map<Integer, Map<StoreKey, byte[]>> tables = new HashMap<>();

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    return getRows(table).get(new StoreKey(table.id(), key));
  }

  @Override
  public void scan(Table table, BiConsumer<byte[], byte[]> visitor) {
    new TreeMap<>(getRows(table)).forEach((key, value) -> visitor.accept(key.bytes(), value));
  }

  @Override
  public void commit(WriteBatch batch) {
    for (WriteBatch.Write write : batch.writes()) {
      StoreKey key = new StoreKey(write.table().id(), write.key());
      byte[] value = write.value();
      if (value == null) {
        getRows(write.table()).remove(key);
      } else {
        getRows(write.table()).put(key, value);
      }
    }
  }

  @Override
  public long getFreeBytes() {
    return FREE_BYTES;
  }

  /** Returns an independent store with the same rows. */
  public MemoryStore takeSnapshot() {
    MemoryStore snapshot = new MemoryStore();
    tables.forEach((tableId, rows) -> snapshot.tables.put(tableId, new HashMap<>(rows)));
    return snapshot;
  }

  private Map<StoreKey, byte[]> getRows(Table table) {
    return tables.computeIfAbsent(table.id(), tableId -> new HashMap<>());
  }
}
