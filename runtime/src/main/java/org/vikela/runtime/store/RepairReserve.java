package org.vikela.runtime.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.vikela.runtime.store.port.FilePort;

/**
 * A file that only occupies space, so that a repair has room after another app has filled the disk.
 * Its content is never read or synced.
 */
final class RepairReserve {
  static final String FILE_NAME = "repair.reserve";

  private static final int BLOCK_BYTES = 256 << 10;

  /** Covers a new log, and the nodes that a repair copies. */
  private static final long BASE_BYTES = 2 << 20;

  /** The file never takes this last part of the disk, which commits need. */
  private static final long MIN_USABLE_BYTES = 4 << 20;

  private final FilePort files;
  private final Path directory;

  RepairReserve(FilePort files, Path directory) {
    this.files = files;
    this.directory = directory;
  }

  /** Extends the file, as far as there is space, for a repair of the database and a checkpoint. */
  void extendFile(long repairBytes, long logBytes) throws IOException {
    growFile(computeTargetBytes(repairBytes, logBytes), MIN_USABLE_BYTES);
  }

  /**
   * Gives the file its {@code previousBytes} again, even from the last of the disk, but no more
   * than {@link #extendFile} would. Returns whether the disk had that much space.
   */
  boolean restoreFile(long previousBytes, long repairBytes, long logBytes) throws IOException {
    long targetBytes = Math.min(previousBytes, computeTargetBytes(repairBytes, logBytes));
    if (getLength() > targetBytes + BLOCK_BYTES) {
      try (FilePort.Handle file = files.openFile(directory.resolve(FILE_NAME), true)) {
        file.truncate(targetBytes);
      }
    } else if (getLength() < targetBytes) {
      growFile(targetBytes, 0);
    }
    return getLength() >= targetBytes;
  }

  private static long computeTargetBytes(long repairBytes, long logBytes) {
    return BASE_BYTES + repairBytes + 2 * logBytes;
  }

  private void growFile(long maxBytes, long minUsableBytes) throws IOException {
    long spareBytes = files.getUsableBytes(directory) - minUsableBytes;
    if (spareBytes <= 0) {
      return;
    }
    try (FilePort.Handle file = files.openFile(directory.resolve(FILE_NAME), true)) {
      long length = file.getLength();
      long lengthLimit = length + spareBytes;
      long targetBytes = Math.min(lengthLimit, maxBytes);
      // A file system that compresses would allocate nothing for zeros.
      Random random = new Random(length);
      for (; length < targetBytes; length += BLOCK_BYTES) {
        byte[] block = new byte[(int) Math.min(BLOCK_BYTES, lengthLimit - length)];
        random.nextBytes(block);
        file.writeBytes(length, block);
      }
    }
  }

  /** Returns the reserved bytes, or 0 if the file does not exist. */
  long getLength() {
    return directory.resolve(FILE_NAME).toFile().length();
  }

  void releaseSpace() throws IOException {
    if (Files.exists(directory.resolve(FILE_NAME))) {
      files.deleteFile(directory.resolve(FILE_NAME));
      // A journaling file system reuses the blocks only after the deletion is durable.
      files.syncDirectory(directory);
    }
  }
}
