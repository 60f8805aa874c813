package org.vikela.runtime.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;
import org.vikela.runtime.store.port.DamagedFileException;
import org.vikela.runtime.store.port.DiskFullException;
import org.vikela.runtime.store.port.FilePort;

/** The free space of a store's disk, and the part of it that the store holds for repairs. */
final class DiskSpace {
  /** File systems report ENOSPC with up to this much space still shown as usable. */
  static final long FULL_DISK_MARGIN_BYTES = 4 << 20;

  private static final long FREE_BYTES_MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final FilePort files;
  private final Path directory;
  private final RepairReserve reserve;
  private boolean keepsReserve;
  private long freeBytes;
  private long freeBytesExpiryNanos = System.nanoTime();

  DiskSpace(FilePort files, Path directory) {
    this.files = files;
    this.directory = directory;
    reserve = new RepairReserve(files, directory);
  }

  /** Asks the file system at most once a second, and subtracts the bytes written since. */
  long getFreeBytes(Database database) {
    if (System.nanoTime() - freeBytesExpiryNanos >= 0) {
      long usableBytes = files.getUsableBytes(directory);
      // Only a checkpoint can use the database's free sectors, and they may be too scattered for
      // it.
      freeBytes = usableBytes + Math.min(usableBytes, database.getReusableBytes());
      freeBytesExpiryNanos = System.nanoTime() + FREE_BYTES_MAX_AGE_NANOS;
    }
    return Math.max(0, freeBytes);
  }

  void subtractBytes(int byteCount) {
    freeBytes -= byteCount;
  }

  void invalidateEstimate() {
    freeBytesExpiryNanos = System.nanoTime();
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
    try {
      if (keepsReserve) {
        reserve.extendFile(
            entries.getDatabase().getRepairBytes(), entries.getLog().getAllocatedBytes());
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(DiskSpace.class)
          .warn("Cannot reserve space for repairs in {}: {}", directory, e.getMessage());
    }
  }
}
