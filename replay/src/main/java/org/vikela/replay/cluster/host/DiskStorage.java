package org.vikela.replay.cluster.host;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.wire.ByteWriter;
import org.vikela.history.HistoryFormat;
import org.vikela.history.HistoryRecord;
import org.vikela.node.store.JdbcConnection;
import org.vikela.replay.cluster.config.RunLayout;
import org.vikela.replay.cluster.recording.SharedHistory;
import org.vikela.replay.cluster.usage.CpuMeter;
import org.vikela.replay.cluster.usage.IoMeter;
import org.vikela.replay.handset.HandsetStorage;
import org.vikela.runtime.store.DataDirectory;
import org.vikela.runtime.store.DirectoryLock;
import org.vikela.runtime.store.DurableFiles;
import org.vikela.runtime.store.FileCommitCounter;
import org.vikela.runtime.store.FileKeyStorage;
import org.vikela.runtime.store.SqliteStore;

/**
 * A device's SQLite store. A commit's history is in the same transaction, in the {@link RunRow},
 * and stays there until the process's history part is synced. Opening the store writes those
 * records to the part again, so no kill or power loss separates a commit from its history.
 *
 * <p>Commits are durable after {@link #syncCommits}. Until then their history and commit numbers
 * are held back, and the caller must release nothing that depends on them.
 */
final class DiskStorage implements HandsetStorage, AutoCloseable {
  /** Each commit rewrites the row; beyond this size, syncing the history is cheaper. */
  private static final int MAX_UNSYNCED_BYTES = 32 << 10;

  /** About what a device commits in a market, where hundreds of others would wait for it. */
  private static final int RESERVED_LOG_BYTES = 1 << 20;

  /** The history position of records that wait for a sync of the store; it is never synced. */
  private static final long HELD_BACK_POSITION = Long.MAX_VALUE;

  private final int device;
  private final RunLayout layout;
  private final PublicKeys programKeys;
  private final DataDirectory directory;
  private final DirectoryLock lock;
  private final SharedHistory history;
  private final Executor blockingExecutor;
  private final CommitCounter orderedCounter = new OrderedCounter();

  /** The effects of the commits since the last sync, in order. */
  private final List<Runnable> effectsAfterSync = new ArrayList<>();

  private final RefusalFile refusalFile;
  private HistoryRecord.@Nullable FaultInjected refusalInterval;
  private FileCommitCounter counter;
  private SqliteStore store;
  private boolean hasUnsyncedCommits;
  private boolean erasureRequired;
  private boolean tracing;
  private RunRow row;
  private long historyPosition;
  private long timeMicros;
  private StateMeter stateMeter;

  /** {@code blockingExecutor} runs each operation that syncs, on the calling thread. */
  DiskStorage(
      int device,
      RunLayout layout,
      PublicKeys programKeys,
      SharedHistory history,
      Executor blockingExecutor)
      throws IOException {
    this.blockingExecutor =
        action -> blockingExecutor.execute(() -> CpuMeter.STORE.runInSpan(action));
    this.device = device;
    this.layout = layout;
    this.programKeys = programKeys;
    this.history = history;
    directory = new DataDirectory(layout.getDataDirectory(device));
    lock = directory.acquireLock();
    counter = FileCommitCounter.openWriteBack(layout.getPlatformFile(device, "counter"));
    refusalFile = new RefusalFile(layout.getPlatformFile(device, "refusals"));
    refusalInterval = refusalFile.loadInterval(device);
    store = openStore();
    // The counter lags after a kill or power loss, and a rollback may come before the next boot.
    counter.write(Kernel.readCommitNumber(store));
    stateMeter = new StateMeter(store);
    RunRow stored = RunRow.decode(store.get(RunRow.TABLE, RunRow.KEY));
    Path cursorFile = layout.getPlatformFile(device, "cursor");
    RunRow latest =
        stored.mergePosition(
            RunRow.decode(Files.exists(cursorFile) ? Files.readAllBytes(cursorFile) : null));
    row = new RunRow(latest.cursor(), latest.timeMicros(), stored.unsyncedRecords());
    timeMicros = row.timeMicros();
    historyPosition = history.appendRecords(HistoryFormat.RECORDS.decodeAll(row.unsyncedRecords()));
  }

  /** Returns the time of the latest request, or after a restart that of the latest commit. */
  long getTimeMicros() {
    return timeMicros;
  }

  void setTimeMicros(long requestMicros) {
    timeMicros = requestMicros;
  }

  /** Called while the device is idle; see {@link SqliteStore#reserveLogSpace}. */
  void reserveLogSpace() {
    if (!store.hasLogSpace(RESERVED_LOG_BYTES)) {
      blockingExecutor.execute(() -> store.reserveLogSpace(RESERVED_LOG_BYTES));
    }
  }

  /** Makes the records of the synced commits durable outside the store. Any thread may call it. */
  void syncHistory() {
    history.syncRecords();
  }

  void syncCommits() {
    if (hasUnsyncedCommits) {
      IoMeter.PROCESS.beginSync();
      try {
        blockingExecutor.execute(store::syncBatches);
      } finally {
        IoMeter.PROCESS.endSync();
      }
      hasUnsyncedCommits = false;
      effectsAfterSync.forEach(Runnable::run);
      effectsAfterSync.clear();
    }
  }

  @Override
  public void commit(List<WriteBatch.Write> writes, List<HistoryRecord> records, Cursor cursor) {
    if (row.unsyncedRecords().length > MAX_UNSYNCED_BYTES && !history.isSynced(historyPosition)) {
      syncCommits();
      history.syncRecords();
    }
    ByteWriter unsynced = new ByteWriter();
    if (!history.isSynced(historyPosition)) {
      unsynced.writeRaw(row.unsyncedRecords());
    }
    unsynced.writeRaw(HistoryFormat.RECORDS.encodeAll(records));
    RunRow next = new RunRow(cursor, timeMicros, unsynced.toByteArray());
    List<WriteBatch.Write> allWrites = new ArrayList<>(writes);
    allWrites.add(new WriteBatch.Write(RunRow.TABLE, RunRow.KEY, next.encode()));
    WriteBatch batch = new WriteBatch(allWrites, List.of(), erasureRequired);
    // This seldom syncs, so it is not worth waking another worker.
    CpuMeter.STORE.runInSpan(() -> store.applyBatch(batch));
    erasureRequired = false;
    hasUnsyncedCommits = true;
    row = next;
    writes.forEach(stateMeter::recordWrite);
    if (!records.isEmpty()) {
      historyPosition = HELD_BACK_POSITION;
      effectsAfterSync.add(() -> historyPosition = history.appendRecords(records));
    }
  }

  void setTracing(boolean enabled) {
    tracing = enabled;
  }

  @Override
  public void appendTrace(HistoryRecord record) {
    if (tracing) {
      appendRecord(record);
    }
  }

  /** Adds {@code record} to the history, outside any commit. */
  void appendRecord(HistoryRecord record) {
    history.appendRecords(List.of(record));
  }

  @Override
  public void requireErasure() {
    erasureRequired = true;
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    long startNanos = CpuMeter.STORE.beginSpan();
    byte[] value = store.get(table, key);
    CpuMeter.STORE.endSpan(startNanos);
    return value;
  }

  @Override
  public void scan(Table table, BiConsumer<byte[], byte[]> visitor) {
    store.scan(table, visitor);
  }

  @Override
  public HistoryRecord.@Nullable FaultInjected findRefusalInterval() {
    return refusalInterval;
  }

  @Override
  public void setRefusalInterval(HistoryRecord.@Nullable FaultInjected interval) {
    if (!Objects.equals(interval, refusalInterval)) {
      if (interval == null) {
        // The file keeps the interval until the commit that has recorded it is durable.
        syncCommits();
      }
      refusalInterval = interval;
      blockingExecutor.execute(() -> refusalFile.writeInterval(interval));
    }
  }

  @Override
  public Cursor readCursor() {
    return row.cursor();
  }

  @Override
  public CommitCounter getCounter() {
    return orderedCounter;
  }

  @Override
  public long getFreeBytes() {
    return store.getFreeBytes();
  }

  @Override
  public long getStateBytes() {
    return stateMeter.getStateBytes();
  }

  @Override
  public void takeSnapshot(int snapshotId) {
    syncCommits();
    // A snapshot appears atomically, and exists only if this operation is being repeated.
    if (!Files.exists(getSnapshotDirectory(snapshotId))) {
      store.takeSnapshot(getSnapshotDirectory(snapshotId));
    }
  }

  @Override
  public void restoreSnapshot(int snapshotId) {
    // Restoring moves the snapshot, so a repeated operation finds none.
    if (Files.exists(getSnapshotDirectory(snapshotId))) {
      replaceStore(getSnapshotDirectory(snapshotId));
    }
  }

  @Override
  public void wipe() {
    replaceStore(null);
  }

  @Override
  public void resetCounter() {
    syncCommits();
    Path counterFile = layout.getPlatformFile(device, "counter");
    try {
      counter.close();
      Files.deleteIfExists(counterFile);
      Files.deleteIfExists(FileCommitCounter.getRosterPath(counterFile));
      counter = FileCommitCounter.openWriteBack(counterFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    FileCommitCounter openCounter = counter;
    try (lock;
        openCounter) {
      syncCommits();
      store.close();
    }
  }

  private SqliteStore openStore() throws IOException {
    FileKeyStorage keys = new FileKeyStorage(layout.getPlatformFile(device, "keys"));
    return directory.openStore(JdbcConnection.PORTS, keys, programKeys);
  }

  private Path getSnapshotDirectory(int snapshotId) {
    return layout.getPlatformFile(device, "snapshot-" + snapshotId);
  }

  private void replaceStore(@Nullable Path snapshot) {
    syncCommits();
    if (!history.syncRecords()) {
      throw new StoreFullException("the history cannot be written");
    }
    try {
      DurableFiles.writeAtomically(layout.getPlatformFile(device, "cursor"), row.encode());
      store.close();
      if (snapshot == null) {
        directory.deleteStore();
      } else {
        directory.restoreStore(snapshot);
      }
      store = openStore();
      stateMeter = new StateMeter(store);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Keeps the counter from passing the durable store, which would fence the device after a power
   * loss.
   */
  private final class OrderedCounter implements CommitCounter {
    @Override
    public int readRevocationVersion() {
      return counter.readRevocationVersion();
    }

    @Override
    public void writeRevocationVersion(int version) {
      counter.writeRevocationVersion(version);
    }

    @Override
    public byte[] readRecords() {
      return counter.readRecords();
    }

    @Override
    public void writeRecords(byte[] records) {
      blockingExecutor.execute(() -> counter.writeRecords(records));
    }

    @Override
    public void stageRecords(byte[] records) {
      counter.stageRecords(records);
    }

    @Override
    public void scanRosterRecords(Consumer<byte[]> visitor) {
      counter.scanRosterRecords(visitor);
    }

    @Override
    public boolean appendRosterRecords(List<byte[]> records) {
      AtomicBoolean appended = new AtomicBoolean();
      blockingExecutor.execute(() -> appended.set(counter.appendRosterRecords(records)));
      return appended.get();
    }

    @Override
    public long read() {
      syncCommits();
      return counter.read();
    }

    @Override
    public void write(long commitNumber) {
      if (hasUnsyncedCommits) {
        effectsAfterSync.add(() -> counter.write(commitNumber));
      } else {
        counter.write(commitNumber);
      }
    }
  }
}
