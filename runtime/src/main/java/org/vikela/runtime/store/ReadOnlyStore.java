package org.vikela.runtime.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.StoreReader;
import org.vikela.runtime.store.port.StorePorts;

/**
 * The committed and intact rows of a stopped, killed or frozen device. Recovery runs on a private
 * copy of the database and log, so the device's own files are neither locked nor written. Opening
 * costs that copy and one read of each value; chunk files are read in place.
 */
public final class ReadOnlyStore implements Closeable {
  private final Path temporaryDirectory;
  private final SqliteStore store;
  private final Set<StoreKey> damagedFileKeys;

  private ReadOnlyStore(StorePorts ports, Path directory, Path temporaryDirectory)
      throws IOException {
    this.temporaryDirectory = temporaryDirectory;
    Path copyDirectory = temporaryDirectory.resolve("store");
    Path linkDirectory = Files.createDirectories(copyDirectory.resolve(ChunkFiles.DIRECTORY_NAME));
    LiveStoreCopier.copyRows(directory, copyDirectory);
    for (Path file : new ChunkFiles(ports.files(), directory).listFiles()) {
      Files.createSymbolicLink(linkDirectory.resolve(file.getFileName()), file.toAbsolutePath());
    }
    store = SqliteStore.open(ports, copyDirectory);
    try {
      damagedFileKeys = store.verifyAllValues();
    } catch (IOException e) {
      store.close();
      throw e;
    }
  }

  /** Opens the store in {@code directory}; a store that was never created reads as empty. */
  public static ReadOnlyStore open(StorePorts ports, Path directory) throws IOException {
    Set<StoreKey> previousKeys = Set.of();
    for (int attempt = 0; attempt < LiveStoreCopier.MAX_ATTEMPTS; attempt++) {
      ReadOnlyStore copy = openCopy(ports, directory);
      // A running device may delete a chunk file after the copy. Only real damage is found twice.
      if (previousKeys.containsAll(copy.damagedFileKeys)) {
        return copy;
      }
      previousKeys = copy.damagedFileKeys;
      copy.close();
    }
    throw LiveStoreCopier.createBusyError(directory);
  }

  /** Returns the rows, which can be read until {@link #close}. Secret ones stay encrypted. */
  public StoreReader getReader() {
    return store;
  }

  Set<StoreKey> getDamagedFileKeys() {
    return damagedFileKeys;
  }

  Optional<WrappedKey> findWrappedKey() throws IOException {
    return store.findWrappedKey();
  }

  @Override
  public void close() throws IOException {
    try {
      store.close();
    } finally {
      DurableFiles.deleteRecursively(temporaryDirectory);
    }
  }

  private static ReadOnlyStore openCopy(StorePorts ports, Path directory) throws IOException {
    Path temporaryDirectory = Files.createTempDirectory("vikela-inspect");
    try {
      Path current = new StoreMigrator(ports, directory).getCurrentDirectory();
      return new ReadOnlyStore(ports, current, temporaryDirectory);
    } catch (IOException | RuntimeException e) {
      DurableFiles.deleteRecursively(temporaryDirectory);
      throw e;
    }
  }
}
