package org.vikela.runtime.store;

import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Large values as immutable files, named by number. A file is durable before the row that names it
 * is committed, and is deleted after that row is gone, so a crash leaves only unreferenced files.
 */
final class ChunkFiles {
  static final String DIRECTORY_NAME = "chunks";

  private final Path directory;

  ChunkFiles(Path storeDirectory) {
    directory = storeDirectory.resolve(DIRECTORY_NAME);
  }

  /** Returns the content of {@code fileId}, or null if the file system has lost it. */
  byte @Nullable [] readFile(long fileId) throws IOException {
    if (Files.notExists(getPath(fileId))) {
      return null;
    }
    try (FileInputStream input = new FileInputStream(getPath(fileId).toFile())) {
      return input.readAllBytes();
    }
  }

  /** Creates the files durably; costs one fsync for each and one for the directory. */
  void writeFiles(Map<Long, byte[]> contentsByFileId) throws IOException {
    if (contentsByFileId.isEmpty()) {
      return;
    }
    DurableFiles.createDirectories(directory);
    for (Map.Entry<Long, byte[]> file : contentsByFileId.entrySet()) {
      DurableFiles.writeAndSync(getPath(file.getKey()), file.getValue());
    }
    DurableFiles.syncDirectory(directory);
  }

  void deleteFiles(Collection<Long> fileIds) throws IOException {
    for (long fileId : fileIds) {
      Files.deleteIfExists(getPath(fileId));
    }
  }

  void deleteAllExcept(Collection<Long> fileIds) throws IOException {
    if (!Files.isDirectory(directory)) {
      return;
    }
    Set<Path> referenced = fileIds.stream().map(this::getPath).collect(Collectors.toSet());
    try (DirectoryStream<Path> orphans =
        Files.newDirectoryStream(directory, path -> !referenced.contains(path))) {
      for (Path orphan : orphans) {
        Files.delete(orphan);
      }
    }
  }

  /** Hard-links {@code fileIds} into {@code target}, or copies them across file systems. */
  void linkFiles(Collection<Long> fileIds, ChunkFiles target) throws IOException {
    DurableFiles.createDirectories(target.directory);
    for (long fileId : fileIds) {
      DurableFiles.linkOrCopy(getPath(fileId), target.getPath(fileId));
    }
    DurableFiles.syncDirectory(target.directory);
  }

  private Path getPath(long fileId) {
    return directory.resolve(Long.toString(fileId));
  }
}
