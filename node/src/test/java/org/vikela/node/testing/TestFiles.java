package org.vikela.node.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.vikela.runtime.store.DurableFiles;

/** Copies and damages files. */
public final class TestFiles {
  private TestFiles() {}

  /** Extracts the class path's ZIP file {@code resourceName} into {@code target}. */
  public static void extractArchive(String resourceName, Path target) throws IOException {
    Path archive = Path.of(URI.create(TestFiles.class.getResource(resourceName).toString()));
    try (FileSystem zip = FileSystems.newFileSystem(archive)) {
      copyDirectory(zip.getPath("/"), target);
    }
  }

  /** Flips the bit that turns 1 into 9 in the last byte of the first occurrence of {@code text}. */
  public static void flipBitOfText(Path file, String text) throws IOException {
    byte[] content = Files.readAllBytes(file);
    int offset = new String(content, StandardCharsets.ISO_8859_1).indexOf(text);
    assertThat(offset).as("the offset of '%s' in %s", text, file).isNotNegative();
    content[offset + text.length() - 1] ^= 8;
    Files.write(file, content);
  }

  /** Replaces {@code target} by a copy of {@code source}. */
  public static void copyDirectory(Path source, Path target) throws IOException {
    DurableFiles.deleteRecursively(target);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path).toString()));
      }
    }
  }
}
