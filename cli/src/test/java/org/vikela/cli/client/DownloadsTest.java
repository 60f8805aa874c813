package org.vikela.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class DownloadsTest {
  /** Without that, a power loss undoes the renaming of a file that a command has reported. */
  @Test
  @DisabledOnOs(OS.WINDOWS)
  void directoryIsSyncedAfterAFileIsWritten(@TempDir Path directory) throws IOException {
    Path eventFile = directory.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      Downloads.writeFile(directory.resolve("photo.jpg"), output -> output.write(1));
      recording.dump(eventFile);
    }

    assertThat(RecordingFile.readAllEvents(eventFile))
        .map(event -> event.getString("path"))
        .contains(directory.toString());
  }

  /** Only a run by an ordinary user can fail, since root may read any directory. */
  @Test
  @DisabledOnOs(OS.WINDOWS)
  void fileIsWrittenToADirectoryThatCannotBeListed(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("photo.jpg");
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("-wx------"));
    try {
      Downloads.writeFile(file, output -> output.write('a'));
    } finally {
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    }

    assertThat(file).hasContent("a");
  }
}
