package org.vikela.cli.device;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.cli.VikelaCommand;
import org.vikela.node.testing.TestFiles;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

/** The commands for a lost key and a forgotten PIN. */
class RecoveryCommandsTest {
  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final TestProgram otherMachine = new TestProgram();

  @Test
  void backupOfAProgrammeOfRelease030OpensOnANewMachine() throws Exception {
    TestFiles.extractArchive("/org/vikela/node/release-0.3.0.zip", program.getDirectory());
    program.startNode("clinic").stopNode();
    Path backup = otherMachine.getDataDirectory("clinic").path();
    TestFiles.copyDirectory(program.getDataDirectory("clinic").path(), backup);
    assertThat(TestFiles.listFilesWithText(backup, "delivered 1", "held back")).isEmpty();

    assertThat(runCommand(2, "recover", backup, "--program-key", getKeyFile(otherMachine)))
        .contains("not that of the programme");
    assertThat(
            runCommand(
                2,
                "recover",
                backup,
                "--program-key",
                getKeyFile(program),
                "--key-directory",
                backup))
        .contains("must be outside");
    assertThatThrownBy(() -> otherMachine.startNode("clinic"))
        .hasMessageContaining("vikela recover");
    assertThat(runCommand(0, "inspect", backup)).contains("message_id", "sha256");
    runCommand(
        0,
        "recover",
        backup,
        "--program-key",
        getKeyFile(program),
        "--key-directory",
        otherMachine.getKeyDirectory());

    assertThat(otherMachine.startNode("clinic").readInboxTexts())
        .startsWith("delivered 1", "delivered 2");
  }

  @Test
  void resetCodeRemovesOnePinOfOneDevice() throws Exception {
    TestNode amina = program.startNode("amina");
    Path data = program.getDataDirectory("amina").path();
    amina.sendNote("clinic", "fever");
    runCommand(0, "pin", "set", "-d", data, "--pin", "2468");
    String challenge = amina.callApi("GET", "/v1/pin").getField("reset_challenge");
    String code = runCommand(0, "pin", "code", program.getDirectory(), "amina", challenge);

    assertThat(
            unlockApp(
                amina, runCommand(0, "pin", "code", program.getDirectory(), "juma", challenge)))
        .isEqualTo(403);
    assertThat(unlockApp(amina, code)).isEqualTo(200);
    assertThat(amina.callApi("GET", "/v1/pin").getField("set")).isEqualTo("false");
    assertThat(amina.getOutboxCount()).isEqualTo(1);

    runCommand(0, "pin", "set", "-d", data, "--pin", "2468");
    assertThat(unlockApp(amina, code)).isEqualTo(403);
    runCommand(0, "pin", "remove", "-d", data);
    assertThat(amina.callApi("GET", "/v1/pin").getField("set")).isEqualTo("false");
  }

  private static int unlockApp(TestNode node, String pin) throws Exception {
    return node.callApi("POST", "/v1/unlock", ("{\"pin\": \"" + pin + "\"}").getBytes(UTF_8))
        .getStatus();
  }

  private static Path getKeyFile(TestProgram owner) {
    return owner.getDirectory().resolve("program.key");
  }

  static String runCommand(int expectedStatus, Object... arguments) {
    StringWriter output = new StringWriter();
    int status =
        VikelaCommand.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(Stream.of(arguments).map(Object::toString).toArray(String[]::new));
    assertThat(status).as(output.toString()).isEqualTo(expectedStatus);
    return output.toString().strip();
  }
}
