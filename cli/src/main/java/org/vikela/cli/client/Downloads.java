package org.vikela.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Objects;
import java.util.UUID;
import org.apache.commons.io.function.IOConsumer;
import org.vikela.core.identity.Hashes;
import org.vikela.node.client.DeviceClient;
import org.vikela.runtime.store.DurableFiles;

/** Writes a device's content to local files. */
public final class Downloads {
  private static final int WRITE_BUFFER_BYTES = 1 << 20;

  private Downloads() {}

  /** Returns the directory of {@code file}. An existing file may be the only copy of its notes. */
  public static Path requireNewFile(String option, Path file) {
    if (Files.exists(file)) {
      throw new IllegalArgumentException(option + " needs a new file, but " + file + " exists");
    }
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    if (!Files.isDirectory(directory)) {
      throw new IllegalArgumentException(option + ": directory " + directory + " does not exist");
    }
    return directory;
  }

  /** {@code file} appears only when it is whole and on disk, and only its owner can read it. */
  public static void downloadNewFile(DeviceClient client, String apiPath, String option, Path file)
      throws IOException {
    Path partial = Files.createTempFile(requireNewFile(option, file), ".vikela-", ".partial");
    try {
      try (FileOutputStream output = new FileOutputStream(partial.toFile())) {
        client.downloadTo(apiPath, output);
        output.getFD().sync();
      }
      Files.move(partial, file);
    } finally {
      Files.deleteIfExists(partial);
    }
    syncParent(file);
  }

  /** {@code target} appears only once its content has the sha256 of {@code source}. */
  public static void downloadFile(DeviceClient client, JsonNode source, Path target)
      throws IOException {
    String sha256 = source.path("sha256").asText();
    writeFile(
        target,
        output -> {
          MessageDigest digest = Hashes.createSha256();
          client.downloadTo(
              source.path("content_path").asText(), new DigestOutputStream(output, digest));
          if (!HexFormat.of().formatHex(digest.digest()).equals(sha256)) {
            throw new IOException("the downloaded content does not have sha256 " + sha256);
          }
        });
  }

  /** {@code target} appears only once {@code writer} has succeeded and its bytes are on disk. */
  public static void writeFile(Path target, IOConsumer<OutputStream> writer) throws IOException {
    Path directory = Objects.requireNonNull(target.toAbsolutePath().getParent());
    if (!Files.isDirectory(directory)) {
      throw new IllegalArgumentException("directory " + directory + " does not exist");
    }
    Path partialFile = directory.resolve(".vikela-" + UUID.randomUUID() + ".part");
    try {
      try (FileOutputStream file = new FileOutputStream(partialFile.toFile())) {
        OutputStream output = new BufferedOutputStream(file, WRITE_BUFFER_BYTES);
        writer.accept(output);
        output.flush();
        file.getFD().sync();
      }
      Files.move(partialFile, target, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(partialFile);
    }
    syncParent(target);
  }

  /** Makes the name of {@code path} durable, unless the user may not read its directory. */
  public static void syncParent(Path path) throws IOException {
    Path directory = DurableFiles.getParent(path);
    if (Files.isReadable(directory)) {
      DurableFiles.syncDirectory(directory);
    }
  }

  /** Returns whether {@code path} exists and is not a file with the sha256 of {@code source}. */
  public static boolean hasOtherContent(Path path, JsonNode source) throws IOException {
    return Files.exists(path, LinkOption.NOFOLLOW_LINKS)
        && !(Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)
            && computeSha256(path).equals(source.path("sha256").asText()));
  }

  public static String computeSha256(Path file) throws IOException {
    MessageDigest digest = Hashes.createSha256();
    Files.copy(file, new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    return HexFormat.of().formatHex(digest.digest());
  }
}
