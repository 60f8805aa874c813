package org.vikela.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.cli.VikelaCommand;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.http.Credentials;

class StatusCommandTest {
  @RegisterExtension final TestProgram program = new TestProgram();

  @Test
  void appLinkHasTheAppTokenAndNotTheApiToken() throws Exception {
    TestNode clinic = program.startNode("clinic");
    String appToken = new Credentials(program.getDataDirectory("clinic").readToken()).getAppToken();

    assertThat(runStatus("clinic", "--app-link"))
        .isEqualTo(clinic.client().getBaseUrl() + "/#token=" + appToken + "\n");
  }

  @Test
  void retiredHandsetIsNotReportedAsRevoked() throws Exception {
    program.changeRoster(authority -> authority.retire("amina"), program.startNode("amina"));

    assertThat(runStatus("amina")).contains(", RETIRED OR REPLACED").doesNotContain("REVOKED");
  }

  @Test
  void revokedHandsetIsReportedAsRevoked() throws Exception {
    program.changeRoster(authority -> authority.revoke("amina"), program.startNode("amina"));

    assertThat(runStatus("amina")).contains(", REVOKED");
  }

  private String runStatus(String deviceId, String... options) {
    StringWriter output = new StringWriter();
    String address = "--data-directory=" + program.getDataDirectory(deviceId).path();
    int exitStatus =
        VikelaCommand.createCommandLine()
            .setOut(new PrintWriter(output, true))
            .execute(
                Stream.concat(Stream.of("status", address), Stream.of(options))
                    .toArray(String[]::new));
    assertThat(exitStatus).isZero();
    return output.toString();
  }
}
