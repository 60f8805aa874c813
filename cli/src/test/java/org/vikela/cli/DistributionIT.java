package org.vikela.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DistributionIT {
  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^)#:]+)[#)]");

  @TempDir Path directory;

  @Test
  void archiveRunsThroughASymbolicLinkFromAPathWithSpaces() throws Exception {
    Path home = Files.createDirectory(directory.resolve("program files"));
    runProcess(
        "tar",
        "-xzf",
        System.getProperty("vikela.archive"),
        "--strip-components=1",
        "-C",
        home.toString());
    Path link =
        Files.createSymbolicLink(
            directory.resolve("vikela"), directory.relativize(home.resolve("bin/vikela")));
    assertThat(runProcess(link.toString(), "--version"))
        .containsPattern("vikela \\d+\\.\\d+\\.\\d+");
    assertThat(runProcess(link.toString(), "scenario", "generate", "tiny", "--output", "tiny"))
        .contains("devices.csv: 24 rows");
    assertThat(home.resolve("systemd/vikela-hub.service")).content().contains("bin/vikela node");
    assertThat(home.resolve("LICENSE")).isNotEmptyFile();
    assertThat(home.resolve("completion/vikela.bash")).content().contains("--market-size");
  }

  @Test
  void manualHasNoLinkToAFileOutsideTheArchive() throws Exception {
    runProcess("tar", "-xzf", System.getProperty("vikela.archive"), "--strip-components=1");
    List<Path> targets = new ArrayList<>();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path page : files.filter(file -> file.toString().endsWith(".md")).toList()) {
        RELATIVE_LINK
            .matcher(Files.readString(page))
            .results()
            .forEach(link -> targets.add(page.resolveSibling(link.group(1))));
      }
    }

    assertThat(targets).hasSizeGreaterThan(100).filteredOn(Files::notExists).isEmpty();
    assertThat(directory.resolve("journal")).doesNotExist();
  }

  @Test
  void storeOpensWithoutExtractingTheNativeLibrary() throws Exception {
    runProcess("tar", "-xzf", System.getProperty("vikela.archive"), "--strip-components=1");
    String launcher = directory.resolve("bin/vikela").toString();
    runProcess(launcher, "program", "init", "program", "clinic");

    assertThat(
            runProcess(
                "env",
                "JAVA_OPTS=-Dorg.sqlite.tmpdir=missing",
                launcher,
                "inspect",
                "program/devices/clinic"))
        .contains("\"messages\":[]");
  }

  private String runProcess(String... command) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
