package org.vikela.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.cli.VikelaCommand;
import org.vikela.core.file.model.Audience;
import org.vikela.core.file.model.FileId;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.node.testing.Reply;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.http.Json;

class FleetCommandTest {
  @RegisterExtension final TestProgram program = new TestProgram();

  @Test
  void assignmentIsSelectedByAnyNameOfItsTitle() throws Exception {
    TestNode clinic = program.startNode("clinic");
    clinic.publishFile("kipimo.pdf", new byte[100]);
    String path = clinic.publishFile("malaria/dosage.pdf", new byte[100]);
    FileId id = FileId.parseHex(path.substring(path.lastIndexOf('/') + 1));
    clinic
        .node()
        .getEndpoint()
        .device()
        .call(services -> services.files().assignFile(id, Audience.EVERYONE));

    for (String name : List.of("kipimo.pdf", "malaria/dosage.pdf", "dosage.pdf")) {
      assertThat(runFleet("clinic", 0, "--assignment", name)).containsPattern("Kisian +0 of 2");
    }
    assertThat(runFleet("clinic", 2, "--assignment", "age.pdf")).contains("is neither");
  }

  @Test
  void handsetsThatAreTooOldForThisReleaseAreNamed() {
    ObjectNode fleet = Json.createObject();
    ArrayNode devices = fleet.putArray("devices");
    for (String version : List.of("0.5.0", "0.6.0", "0.40.1", "1.0.4")) {
      devices.addObject().put("device_id", "phone-" + version).put("version", version);
    }
    assertThat(FleetFormat.formatFleet(fleet, false)).doesNotContain("TOO OLD");

    devices.addObject().put("device_id", "amina").put("version", "0.4.0");

    assertThat(FleetFormat.formatFleet(fleet, false)).contains("install 0.5.0 first on: amina\n");
  }

  @Test
  void handsetWithAnOutageIsListedFirst() {
    ObjectNode fleet = Json.createObject();
    ArrayNode devices = fleet.putArray("devices");
    devices.addObject().put("device_id", "amina").put("state", "reporting");
    devices.addObject().put("device_id", "juma").put("state", "reporting").put("outage_s", 32_400);

    assertThat(FleetFormat.formatFleet(fleet, false))
        .containsPattern("juma +reporting; did not run for 9.*\namina +reporting ");
  }

  @Test
  void courierCarriesReportsAcrossRestarts() throws Exception {
    TestNode clinic = program.startNode("clinic");
    String path = clinic.publishFile("dosage.pdf", new byte[100]);
    FileId id = FileId.parseHex(path.substring(path.lastIndexOf('/') + 1));
    clinic
        .node()
        .getEndpoint()
        .device()
        .call(services -> services.files().assignFile(id, Audience.EVERYONE));
    program.startNode("juma", clinic).waitForState(path, "complete");
    clinic.waitForValue("/v1/fleet", "/assignments/0/received_count", "2");
    assertThat(runFleet("clinic", 0, "--assignment", "dosage.pdf"))
        .containsPattern("Kisian +1 of 2")
        .containsPattern("amina .* not confirmed");
    program.stopNodes();

    TestNode amina = program.startNode("amina");
    amina.sendNote(NoteRequest.of("clinic", "Patient Akinyi".getBytes(UTF_8), Priority.URGENT));
    TestNode juma = program.startNode("juma", amina);
    // Files follow reports in a session, and the receipt follows the courier's commit.
    amina.waitForState(path, "complete");
    amina.deliverNote("juma", "Safe journey");
    assertThat(runFleet("juma", 2)).contains("go to device 'clinic'");
    assertThat(juma.callApi("GET", "/v1/fleet").getStatus()).isEqualTo(409);
    program.stopNodes();

    clinic = program.startNode("clinic", program.startNode("juma"));
    clinic.waitForValue("/v1/fleet?village=kisian", "/villages/0/urgent_pending_count", "1");
    assertThat(runFleet("clinic", 0))
        .contains("Villages cut off: 0 of 2")
        .containsPattern("amina .* reporting .* mains .*\\(1 urgent\\)");
    assertThat(runFleet("clinic", 0, "--json"))
        .contains("\"headquarters\":\"clinic\"")
        .doesNotContain("Akinyi")
        .hasLineCount(1);
    program.stopNodes();
    program.startNode("clinic");
    await()
        .untilAsserted(
            () ->
                assertThat(runFleet("clinic", 0, "--threshold", "0"))
                    .containsPattern("Kisian +CUT OFF"));
  }

  @Test
  void csvHasNoFormulaAndNeedsATokenOrKey() throws Exception {
    try (ProgramDirectory directory = ProgramDirectory.open(program.getDirectory())) {
      directory.enrollDevices(List.of(new Enrolment("zoe", "=1+1, \"Zoë\"", "@Ségou", false)));
      directory.revokeDevices(List.of("juma"));
    }
    TestNode clinic = program.startNode("clinic");
    program.changeRoster(authority -> {}, clinic);

    String csv = runFleet("clinic", 0, "--csv");

    assertThat(csv)
        .startsWith("\ufeff\"device_id\",")
        .contains("\"zoe\",\"'=1+1, \"\"Zoë\"\"\",\"'@Ségou\",\"never_heard\"")
        .hasLineCount(4);
    String url = clinic.client().getBaseUrl();
    assertThat(
            Reply.sendGet(url + clinic.client().getJson("/v1/fleet").path("csv_path").asText())
                .getText())
        .isEqualTo(csv);
    assertThat(Reply.sendGet(url + "/v1/fleet/csv").getStatus()).isEqualTo(401);
  }

  @Test
  void badArgumentsAreNamed() throws IOException {
    program.startNode("clinic");

    assertThat(runFleet("clinic", 2, "--village", "Kisumu")).contains("village 'Kisumu'");
    assertThat(runFleet("clinic", 2, "--assignment", "a&b")).contains("assignment 'a&b'");
    assertThat(runFleet("clinic", 2, "--threshold=-1")).contains("threshold_s");
    assertThat(runFleet("clinic", 2, "--csv", "--json")).contains("either");
  }

  @Test
  void headquartersIsSignedIntoTheRosterBesideTheRetention() {
    String directory = program.getDirectory().toString();
    assertThat(runCommand(0, "program", "headquarters", directory))
        .contains("Headquarters: clinic");

    runCommand(0, "program", "retention", directory, "--days=9");
    runCommand(0, "program", "headquarters", directory, "juma");
    assertThat(runCommand(0, "program", "retention", directory)).contains("9");
    runCommand(0, "program", "retention", directory, "--off");
    assertThat(runCommand(0, "program", "headquarters", directory)).contains("Headquarters: juma");

    runCommand(0, "program", "revoke", directory, "amina");
    assertThat(runCommand(2, "program", "headquarters", directory, "amina")).contains("revoked");
  }

  @Test
  void outcomeReachesTheOutboxAndTheMonthlyFigure() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    String messageId = clinic.sendNote(NoteRequest.of("amina", new byte[] {'a'}, Priority.URGENT));
    clinic.waitForState("/v1/messages/" + messageId, "delivered");
    String sender = "-d=" + program.getDataDirectory("clinic").path();
    String nurse = "-d=" + program.getDataDirectory("amina").path();
    assertThat(runCommand(0, "outbox", sender)).contains("NOT YET SEEN");

    assertThat(
            runCommand(
                0,
                "inbox",
                nurse,
                "--set-status=1",
                "--state=completed",
                "--instructions=Rest",
                "--follow-up=2027-03-31"))
        .contains("Status: completed on amina");
    assertThat(runCommand(2, "inbox", nurse, "--set-status=1", "--state=arrived"))
        .contains("already completed");
    amina.waitForValue("/v1/inbox/1", "/status/statements/1/delivered", "true");

    assertThat(runCommand(0, "outbox", sender, "--follow-ups", "--search=amina"))
        .contains("FOLLOW UP on 2027-03-31", "Rest");
    runCommand(0, "outbox", sender, messageId, "--followed-up");
    assertThat(runCommand(0, "outbox", sender, "--follow-ups")).contains("No notes");
    assertThat(runCommand(0, "referrals", sender))
        .containsPattern("Maseno +1 +1 +1 +1 +1 +1 +0 +none")
        .contains("juma");
    assertThat(runCommand(0, "referrals", sender, "--csv", "--village=maseno"))
        .contains("\"shown_24h_max\"", "\"Maseno\",\"1\"")
        .doesNotContain("Kisian");
    assertThat(runCommand(2, "referrals", sender, "--month=March")).contains("month");
    assertThat(runCommand(2, "referrals", nurse)).contains("clinic");
  }

  private String runFleet(String deviceId, int expectedStatus, String... options) {
    Stream<String> command =
        Stream.of("fleet", "-d", program.getDataDirectory(deviceId).path().toString());
    return runCommand(
        expectedStatus, Stream.concat(command, Stream.of(options)).toArray(String[]::new));
  }

  private static String runCommand(int expectedStatus, String... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int status = VikelaCommand.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
    assertThat(status).as("%s", output).isEqualTo(expectedStatus);
    return output.toString();
  }
}
