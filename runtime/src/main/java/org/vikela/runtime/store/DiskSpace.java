package org.vikela.runtime.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;
import org.vikela.runtime.store.port.DamagedFileException;
import org.vikela.runtime.store.port.DiskFullException;
import org.vikela.runtime.store.port.FilePort;

/** The free space of a store's disk, and the part of it that the store holds for repairs. */
final class DiskSpace {
  /** File systems report ENOSPC with up to this much space still shown as usable. */
  static final long FULL_DISK_MARGIN_BYTES = 4 << 20;

  /** Twice the space that a device keeps free of others' attachments. */
  private static final long LOW_SPACE_BYTES = 32 << 20;

  /** Deletions free this much before their records have used up the log's reserve. */
  private static final long MIN_RECLAIMED_BYTES = CommitLog.RESERVE_BYTES / 2;

  private static final long USABLE_BYTES_MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final FilePort files;
  private final Path directory;
  private final RepairReserve reserve;
  private boolean keepsReserve;
  private long usableBytes;
  private long usableBytesExpiryNanos = System.nanoTime();

  /** The part of the deleted values and free sectors that the last compaction could not return. */
  private long unreclaimedBytes;

  /** The length that the last restoration of the reserve failed to reach, or 0. */
  private long unrestoredLength;

  DiskSpace(FilePort files, Path directory) {
    this.files = files;
    this.directory = directory;
    reserve = new RepairReserve(files, directory);
  }

  /** Returns the usable bytes, and those that {@link #reclaimSpace} is expected to add. */
  long getFreeBytes(Database database) {
    long byteCount = getUsableBytes();
    long scatteredBytes = Math.min(unreclaimedBytes, database.getReusableBytes());
    // Only a checkpoint can use the sectors that a compaction left, and only for small nodes.
    return byteCount
        + database.getReusableBytes()
        - scatteredBytes
        + Math.min(byteCount, scatteredBytes);
  }

  void subtractBytes(int byteCount) {
    usableBytes -= byteCount;
  }

  void invalidateEstimate() {
    usableBytesExpiryNanos = System.nanoTime();
  }

  /**
   * If the disk is nearly full, returns the space of deleted values to the file system, once it is
   * a fair share of what is usable. Otherwise it does no I/O. A failure changes no row.
   */
  void reclaimSpace(Entries entries) throws IOException {
    if (getUsableBytes() >= LOW_SPACE_BYTES) {
      unreclaimedBytes = 0;
      return;
    }
    long garbageBytes = measureGarbageBytes(entries);
    unreclaimedBytes = Math.min(unreclaimedBytes, garbageBytes);
    if (garbageBytes - unreclaimedBytes < Math.max(MIN_RECLAIMED_BYTES, getUsableBytes() / 4)) {
      return;
    }
    long reservedBytes = reserve.getLength();
    CommitLog log = entries.getLog();
    log.syncRecords();
    try {
      int loggedBytes = log.getUsedBytes();
      claimReservedSpace(() -> entries.checkpointLog(List.of()));
      log.shrinkFile(loggedBytes);
      claimReservedSpace(
          () -> {
            Database database = entries.getDatabase();
            boolean isEnough = database.compactFile(LOW_SPACE_BYTES);
            unreclaimedBytes = isEnough ? 0 : database.getReusableBytes();
          });
    } catch (DiskFullException e) {
      unreclaimedBytes = measureGarbageBytes(entries);
      LoggerFactory.getLogger(DiskSpace.class)
          .warn("The disk is too full to compact the store in {}", directory);
    }
    restoreReserve(entries, reservedBytes);
    invalidateEstimate();
  }

  long getReservedBytes() {
    return reserve.getLength();
  }

  /**
   * Gives the reserve its {@code previousBytes} again, before new values can take them. What does
   * not fit now is restored by later calls.
   */
  void restoreReserve(Entries entries, long previousBytes) {
    unrestoredLength = Math.max(previousBytes, unrestoredLength);
    long repairBytes = entries.getDatabase().getRepairBytes();
    long logBytes = Math.max(CommitLog.USUAL_BYTES, entries.getLog().getAllocatedBytes());
    resizeReserve(
        () -> {
          if (reserve.restoreFile(unrestoredLength, repairBytes, logBytes)) {
            unrestoredLength = 0;
          }
        });
  }

  /** Runs {@code operation}, and throws {@link DiskFullException} if it lacked space. */
  void claimSpace(Operation operation) throws IOException {
    try {
      operation.run();
    } catch (IOException e) {
      throw classifyFailure(files, directory, e);
    }
  }

  /**
   * Returns a {@link DiskFullException} if the disk is full, and otherwise {@code failure}. An
   * operation that frees space after a failure must call this first.
   */
  static IOException classifyFailure(FilePort files, Path directory, IOException failure) {
    if (failure instanceof DamagedFileException || failure instanceof DiskFullException) {
      return failure;
    }
    // An IOException has no error number, and its message depends on the locale.
    return files.getUsableBytes(directory) < FULL_DISK_MARGIN_BYTES
        ? new DiskFullException(failure)
        : failure;
  }

  /** Like {@link #claimSpace}, but releases the reserve and tries again on a full disk. */
  void claimReservedSpace(Operation operation) throws IOException {
    try {
      claimSpace(operation);
    } catch (DiskFullException e) {
      reserve.releaseSpace();
      claimSpace(operation);
    }
  }

  void enableReserve() {
    keepsReserve = true;
  }

  /** Extends the reserve, if it is enabled, to what a repair of {@code entries} would need. */
  void extendReserve(Entries entries) {
    if (keepsReserve) {
      resizeReserve(
          () ->
              reserve.extendFile(
                  entries.getDatabase().getRepairBytes(), entries.getLog().getAllocatedBytes()));
    }
  }

  private void resizeReserve(Operation resizer) {
    try {
      resizer.run();
    } catch (IOException e) {
      LoggerFactory.getLogger(DiskSpace.class)
          .warn("Cannot reserve space for repairs in {}: {}", directory, e.getMessage());
    }
  }

  /** Asks the file system at most once a second, and subtracts the bytes written since. */
  private long getUsableBytes() {
    if (System.nanoTime() - usableBytesExpiryNanos >= 0) {
      usableBytes = files.getUsableBytes(directory);
      usableBytesExpiryNanos = System.nanoTime() + USABLE_BYTES_MAX_AGE_NANOS;
    }
    return Math.max(0, usableBytes);
  }

  private static long measureGarbageBytes(Entries entries) throws IOException {
    return entries.measureDeletedBytes() + entries.getDatabase().getReusableBytes();
  }
}
