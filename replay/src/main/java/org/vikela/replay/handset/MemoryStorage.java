package org.vikela.replay.handset;

import java.util.ArrayList;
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
  private final ValueInterner interner;
  private final CommitCounter counter = new MemoryCounter();
  private final Map<Integer, Snapshot> snapshots = new HashMap<>();
  private MemoryStore rows = new MemoryStore();
  private Cursor cursor = Cursor.INITIAL;
  private long stateBytes;

  public MemoryStorage(Consumer<HistoryRecord> history, ValueInterner interner) {
    this.interner = interner;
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
    List<WriteBatch.Write> sharedWrites = new ArrayList<>(writes.size());
    for (WriteBatch.Write write : writes) {
      sharedWrites.add(internWrite(write));
      if (StateTables.isState(write.table().id())) {
        stateBytes +=
            measureRow(write.key(), write.value())
                - measureRow(write.key(), rows.get(write.table(), write.key()));
      }
    }
    rows.commit(new WriteBatch(sharedWrites, List.of()));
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

  private WriteBatch.Write internWrite(WriteBatch.Write write) {
    byte[] value = write.value();
    return value != null && StateTables.isReplicated(write.table().id())
        ? new WriteBatch.Write(write.table(), write.key(), interner.internValue(value))
        : write;
  }

  private static int measureRow(byte[] key, byte @Nullable [] value) {
    return value == null ? 0 : key.length + value.length;
  }
}
