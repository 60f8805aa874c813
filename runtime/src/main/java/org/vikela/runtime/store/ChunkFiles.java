package org.vikela.runtime.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.runtime.store.port.FilePort;

/**
 * Large values as immutable files, named by number. A file is durable before the row that names it
 * is committed, and is deleted after that row is gone, so a crash leaves only unreferenced files.
 */
final class ChunkFiles {
  static final String DIRECTORY_NAME = "chunks";

  private final FilePort files;
  private final Path directory;

  ChunkFiles(FilePort files, Path storeDirectory) {
    this.files = files;
    directory = storeDirectory.resolve(DIRECTORY_NAME);
  }

  /** Returns the value of {@code descriptor}, or null if it is missing, unreadable or altered. */
  byte @Nullable [] findValue(Descriptor descriptor) throws IOException {
    byte[] content = readFile(descriptor.fileId());
    return content != null && descriptor.matchesValue(content) ? content : null;
  }

  /** Returns the content of {@code fileId}, or null if it is missing or unreadable. */
  byte @Nullable [] readFile(long fileId) throws IOException {
    try {
      return readContent(fileId);
    } catch (IOException firstFailure) {
      // This throws too if the fault is the process's, such as a lack of file descriptors.
      files.syncDirectory(DurableFiles.getParent(directory));
    }
    try {
      return readContent(fileId);
    } catch (IOException secondFailure) {
      return null;
    }
  }

  /** Creates the files of {@code rows}; costs one fsync for each and one for the directory. */
  void writeFiles(List<Row> rows) throws IOException {
    if (rows.isEmpty()) {
      return;
    }
    DurableFiles.createDirectories(directory);
    try {
      for (Row row : rows) {
        files.createFile(getPath(row.descriptor().fileId()), row.value());
      }
      files.syncDirectory(directory);
    } catch (IOException e) {
      IOException failure = DiskSpace.classifyFailure(files, directory, e);
      for (Row row : rows) {
        deleteFile(row.descriptor().fileId());
      }
      throw failure;
    }
  }

  boolean hasFile(Descriptor descriptor) {
    return getPath(descriptor.fileId()).toFile().length() == descriptor.length();
  }

  void deleteFile(long fileId) throws IOException {
    files.deleteFile(getPath(fileId));
  }

  void deleteAllExcept(Collection<Long> fileIds) throws IOException {
    Set<Path> referenced = fileIds.stream().map(this::getPath).collect(Collectors.toSet());
    for (Path file : listFiles()) {
      if (!referenced.contains(file)) {
        DurableFiles.deleteRecursively(file);
      }
    }
  }

  List<Path> listFiles() throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.collect(Collectors.toList());
    }
  }

  /** Hard-links {@code fileIds} into {@code target}, or copies them across file systems. */
  void linkFiles(Collection<Long> fileIds, ChunkFiles target) throws IOException {
    DurableFiles.createDirectories(target.directory);
    for (long fileId : fileIds) {
      DurableFiles.linkOrCopy(getPath(fileId), target.getPath(fileId));
    }
    files.syncDirectory(target.directory);
  }

  private byte[] readContent(long fileId) throws IOException {
    try (FilePort.Handle file = files.openFile(getPath(fileId), false)) {
      return file.readBytes(0, Math.toIntExact(file.getLength()));
    }
  }

  private Path getPath(long fileId) {
    return directory.resolve(Long.toString(fileId));
  }
}
