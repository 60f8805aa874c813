package org.vikela.replay.handset;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.platform.MemoryCounter;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;
import org.vikela.history.HistoryRecord;

/** A disk on the heap whose history goes straight to a sink. */
public final class MemoryStorage implements HandsetStorage {
  private record Snapshot(MemoryStore rows, long stateBytes) {}

  private final Consumer<HistoryRecord> history;
  private final CommitCounter counter = new MemoryCounter();
  private final Map<Integer, Snapshot> snapshots = new HashMap<>();
  private MemoryStore rows = new MemoryStore();
  private Cursor cursor = Cursor.INITIAL;
  private long stateBytes;

  public MemoryStorage(Consumer<HistoryRecord> history) {
    this.history = history;
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    return rows.get(table, key);
  }

  @Override
  public void scan(Table table, BiConsumer<byte[], byte[]> visitor) {
    rows.scan(table, visitor);
  }

  @Override
  public void commit(List<WriteBatch.Write> writes, List<HistoryRecord> records, Cursor next) {
    for (WriteBatch.Write write : writes) {
      if (StateTables.isState(write.table().id())) {
        stateBytes +=
            measureRow(write.key(), write.value())
                - measureRow(write.key(), rows.get(write.table(), write.key()));
      }
    }
    rows.commit(new WriteBatch(writes, List.of()));
    records.forEach(history);
    cursor = next;
  }

  @Override
  public Cursor readCursor() {
    return cursor;
  }

  @Override
  public CommitCounter getCounter() {
    return counter;
  }

  @Override
  public long getFreeBytes() {
    return rows.getFreeBytes();
  }

  @Override
  public long getStateBytes() {
    return stateBytes;
  }

  @Override
  public void takeSnapshot(int snapshotId) {
    snapshots.put(snapshotId, new Snapshot(rows.takeSnapshot(), stateBytes));
  }

  @Override
  public void restoreSnapshot(int snapshotId) {
    Snapshot snapshot = Objects.requireNonNull(snapshots.remove(snapshotId), "unknown snapshotId");
    rows = snapshot.rows();
    stateBytes = snapshot.stateBytes();
  }

  @Override
  public void wipe() {
    rows = new MemoryStore();
    stateBytes = 0;
  }

  private static int measureRow(byte[] key, byte @Nullable [] value) {
    return value == null ? 0 : key.length + value.length;
  }
}
