package org.vikela.runtime.store;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** File operations that survive a power loss and give no access to other users. */
public final class DurableFiles {
  static final String DAMAGED_SUFFIX = ".damaged";

  private static final String TEMPORARY_PREFIX = ".vikela";

  /** Produces the content of a file. */
  public interface ContentWriter {
    void writeTo(OutputStream output) throws IOException;
  }

  private DurableFiles() {}

  /** Replaces {@code file} atomically with an owner-only file that holds {@code content}. */
  public static void writeAtomically(Path file, byte[] content) throws IOException {
    replaceFile(file, output -> output.write(content));
  }

  static void copyAtomically(Path source, Path target) throws IOException {
    replaceFile(target, output -> Files.copy(source, output));
  }

  /** As {@link #writeAtomically}, for content that need not fit in memory. */
  public static void replaceFile(Path file, ContentWriter content) throws IOException {
    Path directory = getParent(file);
    Path temporaryFile = Files.createTempFile(directory, TEMPORARY_PREFIX, ".tmp");
    try {
      writeAndSync(temporaryFile, content);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    syncDirectory(directory);
  }

  /** Deletes what interrupted calls of {@link #replaceFile} left in {@code directory}. */
  static void deleteTemporaryFiles(Path directory) throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory, TEMPORARY_PREFIX + "*.tmp")) {
      for (Path file : files) {
        Files.deleteIfExists(file);
      }
    }
  }

  /** Creates {@code directory} and its missing ancestors, owner-only, and syncs their entries. */
  public static void createDirectories(Path directory) throws IOException {
    if (Files.isDirectory(directory)) {
      return;
    }
    createDirectories(getParent(directory));
    if (isPosix(directory)) {
      Files.createDirectories(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    } else {
      Files.createDirectories(directory);
    }
    syncDirectory(getParent(directory));
  }

  /** Deletes {@code directory} and everything in it, if it exists. */
  public static void deleteRecursively(Path directory) throws IOException {
    if (!Files.exists(directory, LinkOption.NOFOLLOW_LINKS)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).collect(Collectors.toList())) {
        Files.delete(path);
      }
    }
  }

  /** Returns the absolute directory that holds {@code path}. */
  public static Path getParent(Path path) {
    Path absolutePath = path.toAbsolutePath();
    return Objects.requireNonNullElse(absolutePath.getParent(), absolutePath);
  }

  /** Shares a file that is never modified in place; FAT and other volumes need a copy. */
  static void linkOrCopy(Path source, Path target) throws IOException {
    try {
      Files.createLink(target, source);
    } catch (FileSystemException noHardLinks) {
      copyAtomically(source, target);
    }
  }

  /** Keeps a {@code file} that is about to be replaced, for recovery by hand. */
  static void keepDamagedFile(Path file) throws IOException {
    keepDamagedFile(file, getParent(file));
  }

  static void keepDamagedFile(Path file, Path targetDirectory) throws IOException {
    Path kept = targetDirectory.resolve(file.getFileName() + DAMAGED_SUFFIX);
    Files.deleteIfExists(kept);
    try {
      linkOrCopy(file, kept);
    } catch (IOException e) {
      LoggerFactory.getLogger(DurableFiles.class).warn("Cannot keep {}: {}", file, e.toString());
    }
  }

  static void restrictToOwner(Path path) throws IOException {
    if (isPosix(path) && Files.exists(path)) {
      Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(path);
      if (permissions.retainAll(PosixFilePermissions.fromString("rwx------"))) {
        Files.setPosixFilePermissions(path, permissions);
      }
    }
  }

  /** Uses a stream: a channel would leave each thread a native buffer of the content's size. */
  private static void writeAndSync(Path file, ContentWriter content) throws IOException {
    try (FileOutputStream output = new FileOutputStream(file.toFile())) {
      content.writeTo(output);
      output.getChannel().force(true);
    }
  }

  static void syncFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.force(true);
    }
  }

  /** Makes the entries of {@code directory} durable. Windows cannot open a directory to do so. */
  public static void syncDirectory(Path directory) throws IOException {
    if (isPosix(directory)) {
      try (FileChannel channel = FileChannel.open(directory)) {
        channel.force(true);
      }
    }
  }

  private static boolean isPosix(Path path) {
    return path.getFileSystem().supportedFileAttributeViews().contains("posix");
  }
}
