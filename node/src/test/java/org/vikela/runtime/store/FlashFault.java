package org.vikela.runtime.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.vikela.runtime.store.port.FilePort;

/** One damaged bit or sector of a file. */
record FlashFault(Kind kind, Path file, long offset) {
  /** An unreadable sector also holds random bytes, for SQLite, which bypasses the file port. */
  enum Kind {
    FLIPPED_BIT,
    ZEROED_SECTOR,
    RANDOM_SECTOR,
    UNREADABLE_SECTOR
  }

  /** Selects the database, the log or a chunk file, then a sector that is not all zeros. */
  static FlashFault selectFault(Path directory, Random random) throws IOException {
    List<Path> chunks =
        new ChunkFiles(new SystemFiles(), directory).listFiles().stream().sorted().toList();
    Path file =
        random.nextInt(8) == 0 && !chunks.isEmpty()
            ? chunks.get(random.nextInt(chunks.size()))
            : directory.resolve(random.nextBoolean() ? Database.FILE_NAME : CommitLog.FILE_NAME);
    List<Long> sectors = listUsedSectors(file);
    // Half of the faults are near a sector's start, where page and record headers are.
    long offset =
        sectors.get(random.nextInt(sectors.size()))
            + random.nextInt(random.nextBoolean() ? 100 : FilePort.SECTOR_BYTES);
    Kind kind = random.nextBoolean() ? Kind.FLIPPED_BIT : Kind.values()[1 + random.nextInt(3)];
    return new FlashFault(kind, file, Math.min(offset, Files.size(file) - 1));
  }

  static List<Long> listUsedSectors(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    byte[] zeros = new byte[FilePort.SECTOR_BYTES];
    return IntStream.iterate(0, offset -> offset < content.length, offset -> offset + zeros.length)
        .filter(
            offset ->
                !Arrays.equals(Arrays.copyOfRange(content, offset, offset + zeros.length), zeros))
        .mapToObj(Long::valueOf)
        .toList();
  }

  void injectFault(FaultyDisk disk, Random random) throws IOException {
    long sectorIndex = offset / FilePort.SECTOR_BYTES;
    try (FilePort.Handle handle = new SystemFiles().openFile(file, true)) {
      if (kind == Kind.FLIPPED_BIT) {
        handle.writeBytes(
            offset,
            new byte[] {(byte) (handle.readBytes(offset, 1)[0] ^ (1 << random.nextInt(8)))});
        return;
      }
      long start = sectorIndex * FilePort.SECTOR_BYTES;
      byte[] sector = new byte[(int) Math.min(FilePort.SECTOR_BYTES, handle.getLength() - start)];
      if (kind != Kind.ZEROED_SECTOR) {
        random.nextBytes(sector);
      }
      handle.writeBytes(start, sector);
    }
    if (kind == Kind.UNREADABLE_SECTOR) {
      disk.setUnreadable(file, sectorIndex);
    }
  }
}
