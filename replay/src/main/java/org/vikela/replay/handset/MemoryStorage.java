package org.vikela.replay.handset;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.platform.MemoryCounter;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;
import org.vikela.history.HistoryRecord;

/**
 * A disk on the heap whose history goes straight to a sink. A commit only queues its writes; {@link
 * #applyQueuedWrites} or the next read applies them.
 */
public final class MemoryStorage implements HandsetStorage {
  private static final long FREE_BYTES = 1L << 40;

  private record Snapshot(Int2ObjectMap<MemoryTable> tables, long stateBytes) {}

  private final Consumer<HistoryRecord> history;
  private final ValueInterner interner;
  private CommitCounter counter = new MemoryCounter();
  private final Map<Integer, Snapshot> snapshots = new HashMap<>();
  private Int2ObjectMap<MemoryTable> tables = new Int2ObjectOpenHashMap<>();
  private Cursor cursor = Cursor.INITIAL;
  private HistoryRecord.@Nullable FaultInjected refusalInterval;
  private long stateBytes;
  private volatile List<WriteBatch.Write> queuedWrites = List.of();

  public MemoryStorage(Consumer<HistoryRecord> history, ValueInterner interner) {
    this.interner = interner;
    this.history = history;
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    applyQueuedWrites();
    return getTable(table).getRow(key);
  }

  @Override
  public void scan(Table table, BiConsumer<byte[], byte[]> visitor) {
    applyQueuedWrites();
    getTable(table).scanRows(visitor);
  }

  @Override
  public void commit(List<WriteBatch.Write> writes, List<HistoryRecord> records, Cursor next) {
    applyQueuedWrites();
    queuedWrites = writes;
    records.forEach(history);
    cursor = next;
  }

  /** May be called from any thread at any time, to take this work out of a device's step. */
  public void applyQueuedWrites() {
    if (!queuedWrites.isEmpty()) {
      synchronized (this) {
        List<WriteBatch.Write> writes = queuedWrites;
        if (!writes.isEmpty()) {
          applyWrites(writes);
          queuedWrites = List.of();
        }
      }
    }
  }

  private void applyWrites(List<WriteBatch.Write> writes) {
    Iterator<byte[]> sharedValues = internReplicatedValues(writes).iterator();
    for (WriteBatch.Write write : writes) {
      byte[] value = isReplicated(write) ? sharedValues.next() : write.value();
      byte[] previous = getTable(write.table()).replaceRow(write.key(), value);
      if (StateTables.isState(write.table().id())) {
        stateBytes += measureRow(write.key(), write.value()) - measureRow(write.key(), previous);
      }
    }
  }

  @Override
  public HistoryRecord.@Nullable FaultInjected findRefusalInterval() {
    return refusalInterval;
  }

  @Override
  public void setRefusalInterval(HistoryRecord.@Nullable FaultInjected interval) {
    refusalInterval = interval;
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
    return FREE_BYTES;
  }

  @Override
  public long getStateBytes() {
    applyQueuedWrites();
    return stateBytes;
  }

  @Override
  public void takeSnapshot(int snapshotId) {
    applyQueuedWrites();
    Int2ObjectMap<MemoryTable> copies = new Int2ObjectOpenHashMap<>();
    tables
        .int2ObjectEntrySet()
        .forEach(entry -> copies.put(entry.getIntKey(), entry.getValue().takeSnapshot()));
    snapshots.put(snapshotId, new Snapshot(copies, stateBytes));
  }

  @Override
  public void restoreSnapshot(int snapshotId) {
    applyQueuedWrites();
    Snapshot snapshot = Objects.requireNonNull(snapshots.remove(snapshotId), "unknown snapshotId");
    tables = snapshot.tables();
    stateBytes = snapshot.stateBytes();
  }

  @Override
  public void wipe() {
    applyQueuedWrites();
    tables.clear();
    stateBytes = 0;
  }

  @Override
  public void resetCounter() {
    counter = new MemoryCounter();
  }

  private MemoryTable getTable(Table table) {
    return tables.computeIfAbsent(table.id(), tableId -> new MemoryTable());
  }

  private List<byte[]> internReplicatedValues(List<WriteBatch.Write> writes) {
    List<byte[]> values = new ArrayList<>();
    for (WriteBatch.Write write : writes) {
      if (isReplicated(write)) {
        values.add(Objects.requireNonNull(write.value()));
      }
    }
    interner.internValues(values);
    return values;
  }

  private static boolean isReplicated(WriteBatch.Write write) {
    return write.value() != null && StateTables.isReplicated(write.table().id());
  }

  private static int measureRow(byte[] key, byte @Nullable [] value) {
    return value == null ? 0 : key.length + value.length;
  }
}
