package org.vikela.node.store;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.platform.Table;

/**
 * The committed state of a stopped, killed or frozen device. SQLite recovers a private copy of the
 * database and its log, so the device's own files are neither locked nor written. Opening costs a
 * copy of the database; chunk files are read in place.
 */
public final class ReadOnlyStore implements StoreReader, Closeable {
  private static final int MAX_COPY_ATTEMPTS = 5;
  private static final int LOG_HEADER_BYTES = 32;

  private final Path copyDirectory;
  private final Database database;
  private final EntryReader reader;

  private ReadOnlyStore(Path directory, Path copyDirectory) throws SQLException {
    this.copyDirectory = copyDirectory;
    database = new Database(copyDirectory);
    reader = new EntryReader(database, directory);
  }

  /** Opens the store in {@code directory}; a store that was never created reads as empty. */
  public static ReadOnlyStore open(Path directory) throws IOException {
    Path copyDirectory = Files.createTempDirectory("vikela-inspect");
    ReadOnlyStore store = null;
    try {
      copyDatabase(directory, copyDirectory);
      store = new ReadOnlyStore(directory, copyDirectory);
      return store;
    } catch (SQLException e) {
      throw EntryReader.wrapFailure(directory, e);
    } finally {
      if (store == null) {
        DurableFiles.deleteRecursively(copyDirectory);
      }
    }
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    return reader.get(table, key);
  }

  @Override
  public void scan(Table table, BiConsumer<byte[], byte[]> visitor) {
    reader.scan(table, visitor);
  }

  @Override
  public void close() throws IOException {
    try {
      database.close();
    } catch (SQLException e) {
      throw EntryReader.wrapFailure(copyDirectory, e);
    } finally {
      DurableFiles.deleteRecursively(copyDirectory);
    }
  }

  /**
   * Copies the database, then its log. The log holds every page that changed during the copy unless
   * a running device restarted the log, which changes the log's header.
   */
  private static void copyDatabase(Path directory, Path copyDirectory) throws IOException {
    for (int attempt = 0; attempt < MAX_COPY_ATTEMPTS; attempt++) {
      byte[] header = readLogHeader(directory);
      for (String name : List.of(Database.FILE_NAME, Database.LOG_FILE_NAME)) {
        Files.deleteIfExists(copyDirectory.resolve(name));
        if (Files.exists(directory.resolve(name))) {
          Files.copy(directory.resolve(name), copyDirectory.resolve(name));
        }
      }
      if (Arrays.equals(header, readLogHeader(directory))) {
        return;
      }
    }
    throw new IOException(directory + " keeps changing; stop or freeze its device first");
  }

  private static byte[] readLogHeader(Path directory) throws IOException {
    try (InputStream log = Files.newInputStream(directory.resolve(Database.LOG_FILE_NAME))) {
      return log.readNBytes(LOG_HEADER_BYTES);
    } catch (NoSuchFileException e) {
      return new byte[0];
    }
  }
}
