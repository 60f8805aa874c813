package org.vikela.cli.client.note;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.cli.VikelaCommand;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

class InboxDecisionsTest {
  @RegisterExtension final TestProgram program = new TestProgram();

  @Test
  void revokedSendersNotesAndRetractionsAreDecided() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    for (int count = 0; count < 3; count++) {
      amina.client().postAction("/v1/messages/" + amina.sendNote("clinic", "Fever") + "/retract");
    }
    clinic.waitForValue("/v1/status", "/queues/inbox_count", "6");
    program.changeRoster(authority -> authority.revoke("amina"), clinic);

    assertThat(runInbox(0, "--accept-notes-of=amina")).contains("Accepted notes: 3");
    assertThat(runInbox(0, "--undecided")).contains("RETRACTION DISPUTED", "6 undecided");
    String retractionId = clinic.client().getJson("/v1/inbox/1").path("disputed_by").asText();
    assertThat(readInboxTable().lines().limit(2))
        .satisfiesExactly(
            header -> assertThat(header).contains("disputed_by"),
            row -> assertThat(row).contains(retractionId));
    assertThat(runInbox(0, "--accept-retraction=1")).contains("RETRACTED by");
    assertThat(runInbox(0, "--reject-retraction=4")).contains("REJECTED");
    assertThat(runInbox(2, "--reject-retraction=1")).contains("no disputed retraction");
    assertThat(runInbox(0, "--reject-retractions-of=amina")).contains("Rejected retractions: 1");
    assertThat(runInbox(2, "--accept-notes-of=nobody")).contains("not in the roster");
    assertThat(runInbox(0, "--undecided")).contains("No entry matches");
    assertThat(runInbox(0, "--skip=3")).contains("SET ASIDE");
  }

  @Test
  void revokedHandsetExportsOnlyWithTheProgrammesKey() throws Exception {
    TestNode clinic = program.startNode("clinic");
    program.startNode("amina", clinic).deliverNote("clinic", "Fever");
    program.changeRoster(authority -> authority.revoke("clinic"), clinic);

    assertThat(runInbox(2)).contains("--program-key").doesNotContain("Fever");
    assertThat(runInbox(2, "--export=" + getArchiveFile())).contains("revoked");
    assertThat(readInboxTable("--program-key=" + program.getDirectory().resolve("program.key")))
        .contains("Fever");
  }

  private String readInboxTable(String... options) throws Exception {
    runInbox(
        0,
        Stream.concat(Stream.of("--export=" + getArchiveFile()), Stream.of(options))
            .toArray(String[]::new));
    try (ZipFile zip = new ZipFile(getArchiveFile().toFile())) {
      return new String(zip.getInputStream(zip.getEntry("inbox.csv")).readAllBytes(), UTF_8);
    }
  }

  private Path getArchiveFile() {
    return program.getDirectory().resolve("notes.zip");
  }

  private String runInbox(int expectedExitCode, String... options) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    Stream<String> command =
        Stream.of("inbox", "-d", program.getDataDirectory("clinic").path().toString());
    int exitCode =
        VikelaCommand.createCommandLine()
            .setOut(writer)
            .setErr(writer)
            .execute(Stream.concat(command, Stream.of(options)).toArray(String[]::new));
    assertThat(exitCode).as(output.toString()).isEqualTo(expectedExitCode);
    return output.toString();
  }
}
