package org.vikela.runtime.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.runtime.store.port.FilePort;

/**
 * Copies the database and log of a store that another process may be writing, with no lock. The
 * copy is a state that a crash could have left.
 */
final class LiveStoreCopier {
  static final int MAX_ATTEMPTS = 20;

  private LiveStoreCopier() {}

  /**
   * Copies again if a checkpoint modified the database meanwhile. Each transaction changes the
   * database's first sectors, even within one tick of the modification time.
   */
  static void copyRows(Path directory, Path copyDirectory) throws IOException {
    Path database = directory.resolve(Database.FILE_NAME);
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      FileTime modifiedTime = findModifiedTime(database);
      byte[] firstSectors = readFirstSectors(database);
      for (String name : List.of(Database.FILE_NAME, Format2Database.JOURNAL_FILE_NAME)) {
        Files.deleteIfExists(copyDirectory.resolve(name));
        copyIfExists(directory.resolve(name), copyDirectory.resolve(name));
      }
      copyLog(directory.resolve(CommitLog.FILE_NAME), copyDirectory.resolve(CommitLog.FILE_NAME));
      if (modifiedTime == null
          || (modifiedTime.equals(findModifiedTime(database))
              && Arrays.equals(firstSectors, readFirstSectors(database)))) {
        return;
      }
    }
    throw createBusyError(directory);
  }

  static void copyIfExists(Path source, Path target) throws IOException {
    try {
      Files.copy(source, target, StandardCopyOption.REPLACE_EXISTING);
    } catch (NoSuchFileException e) {
      if (Files.exists(source)) {
        throw e;
      }
    }
  }

  static IOException createBusyError(Path directory) {
    return new IOException(directory + " keeps changing; stop or freeze its device first");
  }

  /**
   * One read can pass the end of the log and then meet records that were appended meanwhile. The
   * bytes on which two reads agree have no such hole.
   */
  private static void copyLog(Path log, Path target) throws IOException {
    if (Files.exists(log)) {
      byte[] first = Files.readAllBytes(log);
      byte[] second = Files.readAllBytes(log);
      int length = 0;
      while (length < Math.min(first.length, second.length) && first[length] == second[length]) {
        length++;
      }
      Arrays.fill(first, length, first.length, (byte) 0);
      Files.write(target, first);
    }
  }

  private static byte[] readFirstSectors(Path database) throws IOException {
    if (Files.notExists(database)) {
      return Row.NO_BYTES;
    }
    try (FilePort.Handle file = new SystemFiles().openFile(database, false)) {
      return new SectorReader(file)
          .readBytes(0, SectorMap.FIRST_NODE_SECTOR * FilePort.SECTOR_BYTES);
    }
  }

  private static @Nullable FileTime findModifiedTime(Path file) throws IOException {
    return Files.exists(file) ? Files.getLastModifiedTime(file) : null;
  }
}
