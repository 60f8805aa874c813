package org.vikela.replay.cluster.replayer;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.cluster.recording.SharedHistory;
import org.vikela.replay.cluster.transport.RecordCodec;
import org.vikela.replay.state.DeviceState;
import org.vikela.runtime.store.DurableFiles;

/**
 * The devices' progress since the {@link Checkpoint}, written and synced ahead of their steps. Two
 * files alternate, so that steps continue while a checkpoint is saved. Thread-safe.
 */
final class CheckpointLog {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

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

  private static final RecordCodec<Entry> CODEC = new RecordCodec<>(Entry.class);

  /** The current file, then the previous one. */
  private final List<LogFile> files = new ArrayList<>();

  private final List<HistoryRecord> pendingRecords = new ArrayList<>();
  private final Set<LogFile> unsyncedFiles = new HashSet<>();
  private final Object syncLock = new Object();
  private final FileSyncer syncer;
  private boolean writable;
  private long entryCount;
  private long syncedEntryCount;

  CheckpointLog(FileSyncer syncer) {
    this.syncer = syncer;
  }

  static List<Entry> readEntries(Path checkpointFile) throws IOException {
    List<Entry> entries = new ArrayList<>();
    for (Path file : listFiles(checkpointFile)) {
      readFile(file, entries::add);
    }
    return entries;
  }

  /** Passes the entries before the first torn one to {@code consumer}, and returns their length. */
  private static int readFile(Path file, Consumer<Entry> consumer) throws IOException {
    int validBytes = 0;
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
      consumer.accept(CODEC.decode(payload));
      validBytes = buffer.position();
    }
    return validBytes;
  }

  /** Continues the log, and passes the records of its entries to {@code history} again. */
  synchronized void open(Path checkpointFile, SharedHistory history) throws IOException {
    for (Path path : listFiles(checkpointFile)) {
      RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw");
      file.setLength(readFile(path, entry -> history.appendRecords(entry.records())));
      file.seek(file.length());
      files.add(new LogFile(path, file));
    }
    DurableFiles.syncDirectory(DurableFiles.getParent(checkpointFile));
    writable = true;
  }

  synchronized void addRecord(HistoryRecord record) {
    pendingRecords.add(record);
  }

  /** After a refused write, does nothing until the next {@link #rotateFiles}. */
  synchronized void appendEntry(DeviceState state, long outageStartMicros) {
    if (!writable) {
      return;
    }
    byte[] payload = CODEC.encode(new Entry(state, outageStartMicros, pendingRecords));
    ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + payload.length);
    frame.putInt(payload.length).putInt(computeChecksum(payload)).put(payload);
    try {
      files.get(0).content().write(frame.array());
      pendingRecords.clear();
      unsyncedFiles.add(files.get(0));
      entryCount++;
    } catch (IOException e) {
      writable = false;
    }
  }

  /**
   * Makes the appended entries durable, unless the disk refuses. Concurrent callers share a sync.
   */
  void syncEntries() {
    long requiredCount = getEntryCount();
    synchronized (syncLock) {
      if (requiredCount > syncedEntryCount) {
        syncedEntryCount = getEntryCount();
        takeUnsyncedFiles().forEach(this::syncFile);
      }
    }
  }

  /** Called before a checkpoint is taken. Does nothing if the last one was not saved. */
  synchronized void rotateFiles() throws IOException {
    if (files.get(1).content().length() == 0) {
      Collections.reverse(files);
      writable = true;
    }
  }

  /** Called once the checkpoint that followed {@link #rotateFiles} is saved. */
  synchronized void clearPreviousFile() throws IOException {
    files.get(1).content().setLength(0);
  }

  private synchronized long getEntryCount() {
    return entryCount;
  }

  private synchronized List<LogFile> takeUnsyncedFiles() {
    List<LogFile> taken = List.copyOf(unsyncedFiles);
    unsyncedFiles.clear();
    return taken;
  }

  private void syncFile(LogFile file) {
    try {
      syncer.syncFile(file);
    } catch (IOException e) {
      synchronized (this) {
        writable = false;
      }
    }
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
