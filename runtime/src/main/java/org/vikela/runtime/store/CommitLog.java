package org.vikela.runtime.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.StoreDamage;
import org.vikela.runtime.store.port.DamagedFileException;
import org.vikela.runtime.store.port.FilePort;

/**
 * A reusable file of {@link LogRecord}s. Records overwrite space that is already allocated, so an
 * append costs one write, and its fdatasync allocates nothing. Only records with the database's
 * salt are valid.
 */
final class CommitLog implements Closeable {
  static final String FILE_NAME = "commit.log";

  /** A longer log keeps more short-lived rows out of the database, and needs a larger index. */
  static final int INITIAL_TARGET_BYTES = 4 << 20;

  /** How far the log may pass its target between a device's idle periods; one market fits. */
  static final int MAX_OVERRUN_BYTES = 8 << 20;

  /** The file always extends this far past its last record. */
  static final int MIN_FREE_BYTES = 32 << 10;

  /**
   * On a full disk, the space that is kept for commits that delete more than they write, erase,
   * repair, or start the device.
   */
  static final int RESERVE_BYTES = 128 << 10;

  private static final int MAX_TARGET_BYTES = 16 << 20;
  private static final int GROWTH_BYTES = 512 << 10;

  /** The size of a full log whose target was never raised. */
  static final int USUAL_BYTES = INITIAL_TARGET_BYTES + GROWTH_BYTES;

  /**
   * The size of a write becomes that of a page-cache folio, which some file systems write whole.
   */
  private static final byte[] ZERO_BLOCK = new byte[MIN_FREE_BYTES];

  private final FilePort.Handle file;
  private long allocatedBytes;

  /** The file is known to hold only zeros from this offset. */
  private long zeroedOffset = Long.MAX_VALUE;

  private int targetBytes = INITIAL_TARGET_BYTES;
  private long salt;
  private int endOffset;
  private int syncedOffset;
  private int lastChecksum;

  CommitLog(FilePort files, Path directory) throws IOException {
    file = files.openFile(directory.resolve(FILE_NAME), true);
  }

  /** Atomically gives {@code directory} a log with no records, in newly allocated sectors. */
  static void createEmptyLog(FilePort files, Path directory) throws IOException {
    Path staging = directory.resolve(FILE_NAME + ".new");
    files.createFile(staging, ZERO_BLOCK);
    files.moveFile(staging, directory.resolve(FILE_NAME));
    files.syncDirectory(directory);
  }

  OptionalLong findSalt() throws IOException {
    return new LogRecovery(file).findSalt();
  }

  /**
   * Visits the committed rows. Returns the damage to the records' headers, in which case the log
   * must be replaced before an append, or null.
   */
  @Nullable StoreDamage recoverRows(long expectedSalt, Consumer<Row> visitor) throws IOException {
    // A killed process may have left a record in the page cache only; recovery exposes it.
    file.syncContent();
    LogRecovery recovery = new LogRecovery(file);
    recovery.recoverRows(expectedSalt, visitor);
    salt = expectedSalt;
    allocatedBytes = file.getLength();
    endOffset = recovery.getEndOffset();
    lastChecksum = recovery.getLastChecksum();
    if (recovery.getDamage() == null) {
      recovery.completeHeaders();
      writeEndMarker();
    }
    return recovery.getDamage();
  }

  boolean hasAllocatedSpace(int byteCount) {
    return (long) endOffset + byteCount + MIN_FREE_BYTES <= allocatedBytes;
  }

  /** Durably allocates {@code byteCount} bytes. A failure leaves the records as they were. */
  void allocateSpace(int byteCount) throws IOException {
    if (hasAllocatedSpace(byteCount)) {
      return;
    }
    long requiredBytes =
        Math.max(allocatedBytes + GROWTH_BYTES, (long) endOffset + byteCount + MIN_FREE_BYTES);
    try {
      for (; allocatedBytes < requiredBytes; allocatedBytes += ZERO_BLOCK.length) {
        file.writeBytes(allocatedBytes, ZERO_BLOCK);
      }
    } finally {
      file.syncContent();
    }
  }

  /** Appends a record into allocated space, and returns its rows with their positions. */
  List<Row> appendRows(List<Row> rows) throws IOException {
    LogRecord record = LogRecord.create(salt, endOffset, syncedOffset, lastChecksum, rows);
    if (!record.isEndMarker()) {
      writeRecord(record.encode(rows));
      endOffset = record.getEndOffset();
      lastChecksum = record.getChecksum();
    }
    return record.listRows(record.startOffset());
  }

  /** Makes the appended records durable. */
  void syncRecords() throws IOException {
    if (syncedOffset < endOffset) {
      file.syncContent();
      writeEndMarker();
    }
  }

  /** Returns the value at the position of {@code descriptor}, or null if it is damaged. */
  byte @Nullable [] findValue(Descriptor descriptor) throws IOException {
    byte[] value = new SectorReader(file).readBytes(descriptor.position(), descriptor.length());
    return descriptor.matchesValue(value) ? value : null;
  }

  long getAllocatedBytes() {
    return allocatedBytes;
  }

  int getUsedBytes() {
    return endOffset;
  }

  /** An empty log has room for a record of any size. */
  boolean hasRoom(int byteCount, int overrunBytes) {
    return endOffset == 0 || (long) endOffset + byteCount <= (long) targetBytes + overrunBytes;
  }

  /** Doubles the size at which the log is full, up to a limit and until it is closed. */
  void raiseTarget() {
    targetBytes = Math.min(MAX_TARGET_BYTES, 2 * targetBytes);
  }

  /** Empties the log. The caller has made {@code newSalt} durable, which ended the old records. */
  void restartLog(long newSalt) throws IOException {
    salt = newSalt;
    endOffset = 0;
    lastChecksum = 0;
    // A write of a whole sector succeeds even if the sector is unreadable.
    file.writeBytes(0, new byte[FilePort.SECTOR_BYTES]);
    writeEndMarker();
    long maxBytes = (long) targetBytes + MAX_OVERRUN_BYTES;
    if (allocatedBytes > maxBytes) {
      allocatedBytes = maxBytes;
      file.truncate(allocatedBytes);
    }
  }

  /**
   * Durably returns {@code byteCount} bytes to the file system, and all above {@link #USUAL_BYTES}.
   * Must follow {@link #restartLog} with no append in between.
   */
  void shrinkFile(int byteCount) throws IOException {
    targetBytes = INITIAL_TARGET_BYTES;
    long length = Math.min(USUAL_BYTES, allocatedBytes - byteCount) & -ZERO_BLOCK.length;
    allocatedBytes = Math.min(allocatedBytes, Math.max(RESERVE_BYTES + MIN_FREE_BYTES, length));
    file.truncate(allocatedBytes);
    file.syncContent();
  }

  /** Durably overwrites the records of earlier salts. Must directly follow {@link #restartLog}. */
  void zeroOldRecords() throws IOException {
    Zeros.zeroRange(file, FilePort.SECTOR_BYTES, Math.min(zeroedOffset, file.getLength()));
    file.syncContent();
    zeroedOffset = FilePort.SECTOR_BYTES;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void writeRecord(byte[] record) throws IOException {
    // A record's padding covers its end marker.
    zeroedOffset = Math.max(zeroedOffset, (long) endOffset + record.length);
    try {
      file.writeBytes(endOffset, record);
    } catch (IOException e) {
      // A write that starts inside an unreadable sector fails before it changes anything.
      SectorReader reader = new SectorReader(file);
      reader.readBytes(endOffset, 1);
      throw reader.hasReadError() ? new DamagedFileException(FILE_NAME + ": " + e.getMessage()) : e;
    }
  }

  /** The marker tells damage to the last record from a torn write, and needs no sync of its own. */
  private void writeEndMarker() throws IOException {
    syncedOffset = endOffset;
    file.writeBytes(
        endOffset, LogRecord.create(salt, endOffset, endOffset, lastChecksum, List.of()).header());
  }
}
