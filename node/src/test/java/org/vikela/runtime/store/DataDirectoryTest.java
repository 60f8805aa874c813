package org.vikela.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  private static final int MAX_PATH_LENGTH = 4_095;

  /** As on a full disk, no temporary file can be created: its path would exceed Linux's limit. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void newUrlIsRecordedWhenNoFileCanBeCreated(@TempDir Path parent) throws IOException {
    Path path = parent;
    while (path.toString().length() < MAX_PATH_LENGTH - 250) {
      path = path.resolve("d".repeat(200));
    }
    int nameLength = MAX_PATH_LENGTH - path.toString().length() - "//api.url".length();
    DataDirectory directory =
        new DataDirectory(Files.createDirectories(path.resolve("d".repeat(nameLength))));
    Path file = Files.writeString(directory.path().resolve("api.url"), "http://127.0.0.1:54321\n");
    assertThatIOException().isThrownBy(() -> DurableFiles.writeAtomically(file, new byte[1]));
    URI url = URI.create("http://127.0.0.1:800");

    directory.writeUrl(url);

    assertThat(directory.readUrl()).contains(url);
  }
}
