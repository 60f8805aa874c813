package org.vikela.runtime.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.util.List;
import org.vikela.core.platform.StoreReader;

/**
 * The committed state of a stopped, killed or frozen device. Recovery runs on a private copy of the
 * database and log, so the device's own files are neither locked nor written. Opening costs that
 * copy; chunk files are read in place.
 */
public final class ReadOnlyStore implements Closeable {
  private static final int MAX_COPY_ATTEMPTS = 5;

  private final Path copyDirectory;
  private final Entries entries;

  private ReadOnlyStore(Path directory, Path copyDirectory) throws SQLException, IOException {
    this.copyDirectory = copyDirectory;
    copyFiles(directory, copyDirectory);
    entries = new Entries(copyDirectory, new ChunkFiles(directory));
  }

  /** Opens the store in {@code directory}; a store that was never created reads as empty. */
  public static ReadOnlyStore open(Path directory) throws IOException {
    Path copyDirectory = Files.createTempDirectory("vikela-inspect");
    ReadOnlyStore store = null;
    try {
      store = new ReadOnlyStore(directory, copyDirectory);
      return store;
    } catch (SQLException e) {
      throw Entries.wrapFailure(directory, e);
    } finally {
      if (store == null) {
        DurableFiles.deleteRecursively(copyDirectory);
      }
    }
  }

  /** Returns the rows, which can be read until {@link #close}. */
  public StoreReader getReader() {
    return entries;
  }

  @Override
  public void close() throws IOException {
    try {
      entries.close();
    } finally {
      DurableFiles.deleteRecursively(copyDirectory);
    }
  }

  /** Copies again if a running device's checkpoint modified the database meanwhile. */
  private static void copyFiles(Path directory, Path copyDirectory) throws IOException {
    Path database = directory.resolve(Database.FILE_NAME);
    for (int attempt = 0; attempt < MAX_COPY_ATTEMPTS; attempt++) {
      long modifiedMillis = database.toFile().lastModified();
      for (String name :
          List.of(CommitLog.FILE_NAME, Database.FILE_NAME, Database.JOURNAL_FILE_NAME)) {
        if (Files.exists(directory.resolve(name))) {
          Files.copy(
              directory.resolve(name),
              copyDirectory.resolve(name),
              StandardCopyOption.REPLACE_EXISTING);
        }
      }
      if (modifiedMillis == database.toFile().lastModified()) {
        return;
      }
    }
    throw new IOException(directory + " keeps changing; stop or freeze its device first");
  }
}
