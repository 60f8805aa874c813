package org.vikela.core.migration;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.Store;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;

/** Collects writes into commits of bounded size, which may use the store's reserved space. */
final class BatchWriter {
  private static final int MAX_BATCH_BYTES = 256 << 10;

  /** About the heap that a write takes besides its key and value. */
  private static final int WRITE_OVERHEAD_BYTES = 100;

  private final Store store;
  private final Map<StoreKey, WriteBatch.Write> writes = new LinkedHashMap<>();
  private int batchBytes;

  BatchWriter(Store store) {
    this.store = store;
  }

  /** Returns the value of {@code key}, uncommitted writes included. */
  byte @Nullable [] get(Table table, byte[] key) {
    WriteBatch.Write write = writes.get(new StoreKey(table.id(), key));
    return write != null ? write.value() : store.get(table, key);
  }

  /** Adds a put, or a deletion if {@code value} is null, to the next commit. */
  void addWrite(Table table, byte[] key, byte @Nullable [] value) {
    writes.put(new StoreKey(table.id(), key), new WriteBatch.Write(table, key, value));
    batchBytes += WRITE_OVERHEAD_BYTES + key.length + (value == null ? 0 : value.length);
  }

  void deleteRows(Table table) {
    store.scan(
        table,
        (key, value) -> {
          addWrite(table, key, null);
          commitFullBatch();
        });
  }

  void commitFullBatch() {
    if (batchBytes >= MAX_BATCH_BYTES) {
      commitBatch(false);
    }
  }

  void commitBatch(boolean requiresErasure) {
    if (!writes.isEmpty()) {
      store.commit(
          new WriteBatch(new ArrayList<>(writes.values()), List.of(), requiresErasure, true));
      writes.clear();
      batchBytes = 0;
    }
  }
}
