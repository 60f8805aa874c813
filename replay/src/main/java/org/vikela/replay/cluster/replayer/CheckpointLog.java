package org.vikela.replay.cluster.replayer;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.zip.CRC32;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.cluster.recording.SharedHistory;
import org.vikela.replay.cluster.transport.RecordCodec;
import org.vikela.replay.cluster.transport.Threads;
import org.vikela.replay.cluster.usage.CpuMeter;
import org.vikela.replay.cluster.usage.IoMeter;
import org.vikela.replay.state.DeviceState;
import org.vikela.runtime.store.DurableFiles;

/**
 * The devices' progress since the {@link Checkpoint}, as {@link Lease}s that are synced ahead of
 * the steps that they cover. Two preallocated files alternate, so that the log continues on a full
 * disk. When one is full, the other is overwritten with each device's latest entry and the history
 * that is in no part yet. Stale entries are harmless: the latest state wins, and a record may
 * repeat. Thread-safe.
 */
final class CheckpointLog {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** Orders a device's states by how far it has run. */
  static final Comparator<DeviceState> STATE_ORDER =
      Comparator.comparingLong(DeviceState::timeMicros)
          .thenComparingLong(DeviceState::getResumeMicros);

  /**
   * A state from which a device can resume.
   *
   * @param outageStartMicros see {@link Checkpoint#outageStartMicros}; negative if there is none
   * @param records the history since the previous entry, which may not be in a part yet
   */
  record Entry(DeviceState state, long outageStartMicros, List<HistoryRecord> records) {}

  record LogFile(Path path, RandomAccessFile content) {}

  interface FileSyncer {
    void syncFile(LogFile file) throws IOException;
  }

  /** A record, and its position for {@link SharedHistory#isSynced}. */
  private record QueuedRecord(HistoryRecord record, long position) {}

  private static final RecordCodec<Entry> CODEC = new RecordCodec<>(Entry.class);

  /** The current file, then the previous one. */
  private final List<LogFile> files = new ArrayList<>();

  private final Map<Integer, Entry> latestEntriesByDevice = new HashMap<>();
  private final List<QueuedRecord> queuedRecords = new ArrayList<>();
  private final ByteArrayOutputStream unwrittenFrames = new ByteArrayOutputStream();
  private final Object syncLock = new Object();
  private final SharedHistory history;
  private final int reservedBytes;
  private final FileSyncer syncer;

  /** How many of {@code queuedRecords} are in the current file. */
  private int loggedRecordCount;

  private long freeBytes;
  private boolean rotationRequired;
  private long entryCount;
  private volatile long syncedEntryCount;

  /** Creates a log whose two files each have at least {@code reservedBytes}. */
  CheckpointLog(SharedHistory history, int reservedBytes, FileSyncer syncer) {
    this.history = history;
    this.reservedBytes = reservedBytes;
    this.syncer = syncer;
  }

  static List<Entry> readEntries(Path checkpointFile) throws IOException {
    List<Entry> entries = new ArrayList<>();
    for (Path file : listFiles(checkpointFile)) {
      entries.addAll(readFile(file));
    }
    return entries;
  }

  /** Returns the entries before the first torn one. */
  private static List<Entry> readFile(Path file) throws IOException {
    List<Entry> entries = new ArrayList<>();
    ByteBuffer buffer =
        ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
    while (buffer.remaining() > HEADER_BYTES) {
      int length = buffer.getInt();
      int checksum = buffer.getInt();
      if (length <= 0 || length > buffer.remaining()) {
        break;
      }
      byte[] payload = new byte[length];
      buffer.get(payload);
      if (computeChecksum(payload) != checksum) {
        break;
      }
      entries.add(CODEC.decode(payload));
    }
    return entries;
  }

  /**
   * Moves the records of the stored entries to the history, and empties the log. Their states must
   * already be in {@code checkpointFile}.
   */
  synchronized void open(Path checkpointFile) throws IOException {
    readEntries(checkpointFile).forEach(entry -> history.appendRecords(entry.records()));
    if (!history.syncRecords()) {
      throw new IOException("cannot write the history that is logged beside " + checkpointFile);
    }
    for (Path path : listFiles(checkpointFile)) {
      LogFile file = new LogFile(path, new RandomAccessFile(path.toFile(), "rw"));
      file.content().write(new byte[reservedBytes]);
      file.content().seek(0);
      syncer.syncFile(file);
      files.add(file);
    }
    DurableFiles.syncDirectory(DurableFiles.getParent(checkpointFile));
    freeBytes = reservedBytes;
  }

  /** Appends {@code record} to the history, and to the log with the next entry. */
  synchronized void addRecord(HistoryRecord record) {
    queuedRecords.add(new QueuedRecord(record, history.appendRecords(List.of(record))));
  }

  /** Returns a position for {@link #isSynced}. */
  synchronized long appendEntry(DeviceState state, long outageStartMicros) {
    Entry entry = new Entry(state, outageStartMicros, List.of());
    latestEntriesByDevice.merge(
        state.device(),
        entry,
        BinaryOperator.maxBy(Comparator.comparing(Entry::state, STATE_ORDER)));
    entryCount++;
    if (rotationRequired) {
      return entryCount;
    }
    byte[] frame = encodeFrame(entry);
    freeBytes -= frame.length;
    rotationRequired = freeBytes < 0;
    unwrittenFrames.writeBytes(frame);
    return entryCount;
  }

  boolean isSynced(long position) {
    return position <= syncedEntryCount;
  }

  /**
   * Blocks until the appended entries are durable. Concurrent callers share a sync. A full disk
   * delays it only if the unwritten history exceeds a file, or the file system copies on write.
   */
  void syncEntries() {
    long requiredCount = getEntryCount();
    synchronized (syncLock) {
      while (requiredCount > syncedEntryCount) {
        long startNanos = CpuMeter.STORE.beginSpan();
        IoMeter.PROCESS.beginSync();
        try {
          syncedEntryCount = syncCurrentFile();
        } catch (IOException e) {
          requireRotation();
          Threads.sleepMillis(ProcessLink.TICK_MILLIS);
        } finally {
          IoMeter.PROCESS.endSync();
          CpuMeter.STORE.endSpan(startNanos);
        }
      }
    }
  }

  /** Returns how many entries are then durable. */
  private long syncCurrentFile() throws IOException {
    long writtenCount;
    LogFile current;
    synchronized (this) {
      writtenCount = entryCount;
      if (rotationRequired) {
        rotateFiles();
        return writtenCount;
      }
      current = files.get(0);
      current.content().write(unwrittenFrames.toByteArray());
      unwrittenFrames.reset();
    }
    syncer.syncFile(current);
    return writtenCount;
  }

  /** The current file stays valid until the other is synced. */
  private void rotateFiles() throws IOException {
    queuedRecords.removeIf(queued -> history.isSynced(queued.position()));
    loggedRecordCount = 0;
    unwrittenFrames.reset();
    ByteArrayOutputStream frames = new ByteArrayOutputStream();
    latestEntriesByDevice.values().forEach(entry -> frames.writeBytes(encodeFrame(entry)));
    LogFile next = files.get(1);
    next.content().seek(0);
    next.content().write(frames.toByteArray());
    syncer.syncFile(next);
    Collections.reverse(files);
    freeBytes = Math.max(reservedBytes - frames.size(), frames.size());
    rotationRequired = false;
  }

  /** Encodes {@code entry} with the records that are not logged, and counts them as logged. */
  private byte[] encodeFrame(Entry entry) {
    List<HistoryRecord> records = new ArrayList<>();
    queuedRecords
        .subList(loggedRecordCount, queuedRecords.size())
        .forEach(queued -> records.add(queued.record()));
    loggedRecordCount = queuedRecords.size();
    byte[] payload = CODEC.encode(new Entry(entry.state(), entry.outageStartMicros(), records));
    ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + payload.length);
    return frame.putInt(payload.length).putInt(computeChecksum(payload)).put(payload).array();
  }

  private synchronized long getEntryCount() {
    return entryCount;
  }

  private synchronized void requireRotation() {
    rotationRequired = true;
  }

  private static List<Path> listFiles(Path checkpointFile) {
    return List.of(Path.of(checkpointFile + ".log-0"), Path.of(checkpointFile + ".log-1"));
  }

  private static int computeChecksum(byte[] payload) {
    CRC32 checksum = new CRC32();
    checksum.update(payload);
    return (int) checksum.getValue();
  }
}
