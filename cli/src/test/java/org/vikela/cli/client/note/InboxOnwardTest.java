package org.vikela.cli.client.note;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.cli.VikelaCommand;
import org.vikela.node.testing.ReferralForm;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

class InboxOnwardTest {
  @RegisterExtension final TestProgram program = new TestProgram();

  @Test
  void referralIsSentOnwardWithItsOriginAndAComment() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode hospital = program.startNode("juma", clinic);
    program.startNode("amina", clinic).deliverNote("clinic", "Baraka, convulsions");

    assertThat(
            runInbox(
                "clinic",
                "--send-onward=1",
                "--to=juma",
                "--comment=Diazepam given",
                "--priority=urgent"))
        .contains("to juma: saved");
    hospital.waitForValue("/v1/inbox/2", "/priority", "urgent");

    assertThat(runInbox("juma"))
        .contains(
            "first written by amina (Kisian)",
            "NOT VERIFIED",
            "Baraka, convulsions",
            "Diazepam given");
    assertThat(runInbox("clinic")).containsPattern("Status: sent_onward .*; to juma");
    assertThat(readExport("juma", "inbox.json")).contains("\"onward\"", "\"origin\"");
    assertThat(readExport("juma", "inbox.csv"))
        .contains("origin_sender_name", "origin_warning", "repeat_of", "disputed_correction");
    assertThat(readExport("clinic", "outbox.json")).contains("\"onward\"", "\"origin\"");
  }

  @Test
  void searchPrintsThePatientsFormFirstAndOnce() throws Exception {
    TestNode amina = program.startNode("amina", program.startNode("clinic"));
    ReferralForm.submitForm(amina, "", "Zuri Achieng", "Neema", "a", "", new byte[1]);
    amina.deliverNote("clinic", "Weekly report");

    assertThat(runInbox("clinic", "--search=achieng"))
        .containsSubsequence("#1 ", "#2 ")
        .containsOnlyOnce("#1 ");
  }

  private String readExport(String deviceId, String fileName) throws IOException {
    Path archive = program.getDirectory().resolve(deviceId + "-" + fileName + ".zip");
    runInbox(deviceId, "--export=" + archive);
    try (FileSystem zip = FileSystems.newFileSystem(archive)) {
      return Files.readString(zip.getPath(fileName));
    }
  }

  private String runInbox(String deviceId, String... options) {
    StringWriter output = new StringWriter();
    String[] arguments =
        Stream.concat(
                Stream.of("inbox", "--data-directory=" + program.getDataDirectory(deviceId).path()),
                Stream.of(options))
            .toArray(String[]::new);
    assertThat(
            VikelaCommand.createCommandLine()
                .setOut(new PrintWriter(output, true))
                .execute(arguments))
        .isZero();
    return output.toString();
  }
}
