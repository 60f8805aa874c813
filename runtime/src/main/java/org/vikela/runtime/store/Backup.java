package org.vikela.runtime.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.vikela.core.platform.StoreKey;
import org.vikela.runtime.store.port.StorePorts;

/** Writes durable, owner-only copies of directories. A copy appears whole or not at all. */
public final class Backup {
  private interface Content {
    void copyTo(Path staging) throws IOException;
  }

  private Backup() {}

  /**
   * Copies a device's directory, whether or not the device runs, and never delays it. The copy has
   * every commit that was confirmed before this call.
   *
   * @return the number of attachments' and files' chunks that are damaged in the device's store
   */
  public static int copyDevice(StorePorts ports, DataDirectory source, Path target)
      throws IOException {
    int[] damagedCount = {0};
    writeCopy(
        source.path(),
        target,
        staging -> {
          copyFiles(source.path(), staging);
          Path mirror = new IdentityFiles(source.path()).getMirrorDirectory();
          if (Files.isDirectory(mirror)) {
            copyFiles(mirror, new IdentityFiles(staging).getMirrorDirectory());
          }
          Path store = new StoreMigrator(ports, source.getStoreDirectory()).getCurrentDirectory();
          if (Files.isDirectory(store)) {
            damagedCount[0] =
                copyStore(ports, store, new DataDirectory(staging).getStoreDirectory());
          }
        });
    return damagedCount[0];
  }

  /** Copies the files of {@code source}, without its subdirectories. The caller holds its lock. */
  public static void copyFlatDirectory(Path source, Path target) throws IOException {
    writeCopy(source, target, staging -> copyFiles(source, staging));
  }

  private static void writeCopy(Path source, Path target, Content content) throws IOException {
    Path parent = DurableFiles.getParent(target);
    if (Files.exists(target, LinkOption.NOFOLLOW_LINKS)) {
      throw new IllegalArgumentException(target + " exists; name a new directory");
    } else if (!Files.isDirectory(parent)) {
      throw new IllegalArgumentException(parent + " is not a directory; is its disk mounted?");
    } else if (parent.toRealPath().startsWith(source.toRealPath())) {
      throw new IllegalArgumentException(target + " must be outside " + source);
    }
    Path staging = Files.createTempDirectory(parent, target.getFileName() + ".incomplete-");
    try {
      content.copyTo(staging);
      try (Stream<Path> paths = Files.walk(staging)) {
        for (Path path : paths.collect(Collectors.toList())) {
          if (Files.isDirectory(path)) {
            DurableFiles.syncDirectory(path);
          } else {
            DurableFiles.syncFile(path);
          }
        }
      }
      Files.move(staging, target, StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.syncDirectory(parent);
    } finally {
      DurableFiles.deleteRecursively(staging);
    }
  }

  private static void copyFiles(Path source, Path target) throws IOException {
    DurableFiles.createDirectories(target);
    List<Path> files;
    try (Stream<Path> paths = Files.list(source)) {
      files = paths.filter(Files::isRegularFile).collect(Collectors.toList());
    }
    for (Path file : files) {
      if (!file.endsWith(DirectoryLock.LOCK_FILE)) {
        LiveStoreCopier.copyIfExists(file, target.resolve(file.getFileName()));
      }
    }
  }

  /** The device may delete a chunk file before it is copied. Only real damage is found twice. */
  private static int copyStore(StorePorts ports, Path source, Path target) throws IOException {
    DurableFiles.createDirectories(target.resolve(ChunkFiles.DIRECTORY_NAME));
    Set<StoreKey> previousKeys = Set.of();
    for (int attempt = 0; attempt < LiveStoreCopier.MAX_ATTEMPTS; attempt++) {
      copyChunks(ports, source, target);
      LiveStoreCopier.copyRows(source, target);
      copyChunks(ports, source, target);
      try (ReadOnlyStore copy = ReadOnlyStore.open(ports, target)) {
        if (previousKeys.containsAll(copy.getDamagedFileKeys())) {
          return copy.getDamagedFileKeys().size();
        }
        previousKeys = copy.getDamagedFileKeys();
      }
      // A damaged copy of a chunk is not known by its size.
      DurableFiles.deleteRecursively(target);
      DurableFiles.createDirectories(target.resolve(ChunkFiles.DIRECTORY_NAME));
    }
    throw LiveStoreCopier.createBusyError(source);
  }

  /** A chunk file is written once, so a copy of its size is complete. */
  private static void copyChunks(StorePorts ports, Path source, Path target) throws IOException {
    for (Path file : new ChunkFiles(ports.files(), source).listFiles()) {
      Path copy = target.resolve(ChunkFiles.DIRECTORY_NAME).resolve(file.getFileName());
      if (Files.notExists(copy) || file.toFile().length() > Files.size(copy)) {
        LiveStoreCopier.copyIfExists(file, copy);
      }
    }
  }
}
