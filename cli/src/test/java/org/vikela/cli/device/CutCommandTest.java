package org.vikela.cli.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.cli.VikelaCommand;
import org.vikela.node.program.RosterPusher;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

/** The publisher {@code office} loses its right, and the coordinator pushes to {@code clinic}. */
class CutCommandTest {
  @RegisterExtension final TestProgram program = new TestProgram();

  private TestNode office;
  private TestNode clinic;
  private String chartPath;

  @BeforeEach
  void publishChart() throws Exception {
    office = program.startPublisher("office");
    clinic = program.startNode("clinic", office);
    chartPath = publishToClinic("chart.pdf");
  }

  @Test
  void pushSuspendsWhatArrivedSinceTheRevocationAndALaterCutCorrectsThat() throws Exception {
    runProgram(0, "revoke", "office");
    String laterPath = publishToClinic("later.pdf");

    assertThat(runOnClinic(0, "push"))
        .contains("keeps 1 of office's", "publish chart.pdf", "changes of office: 1");
    assertThat(listNames()).containsExactly("chart.pdf");
    assertThat(runOnClinic(0, "cut", "office"))
        .containsPattern("1 +applies .* ago +publish +chart.pdf")
        .containsPattern("2 +suspended .* ago +publish +later.pdf");

    runOnClinic(0, "cut", "office", "--keep", "0");
    assertThat(listNames()).isEmpty();

    runOnClinic(0, "cut", "office", "--keep-all");
    clinic.waitForState(chartPath, "complete");
    clinic.waitForState(laterPath, "complete");

    runOnClinic(0, "cut", "office", "--keep-all", "--except", "2", "--discard");
    assertThat(listNames()).containsExactly("chart.pdf");
    assertThat(runOnClinic(0, "push")).doesNotContain("Suspended", "Signed");
  }

  @Test
  void restoredLaptopSignsNoFirstCutBesideTheOneOnTheDevice() throws Exception {
    Path rosterFile = program.getDirectory().resolve("roster.bin");
    byte[] backup = Files.readAllBytes(rosterFile);
    runProgram(0, "revoke", "office");
    runOnClinic(0, "cut", "office", "--keep", "0");
    program.rollBackRoster(backup);
    runProgram(0, "enroll", "mercy", "grace", "joy", "--village=Kisian");
    runProgram(0, "revoke", "office");

    assertThat(runOnClinic(0, "push")).doesNotContain("Signed a cut");

    assertThat(listNames()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"retire,office", "edit,office --no-publisher"})
  void pushKeepsAllThatTheDeviceHasOfATrustedHandset(String command, String arguments)
      throws Exception {
    runProgram(0, command, arguments.split(" "));
    publishToClinic("later.pdf");

    assertThat(runOnClinic(0, "push")).contains("keeps 2 of office's").doesNotContain("thief");

    assertThat(listNames()).containsExactlyInAnyOrder("chart.pdf", "later.pdf");
  }

  @Test
  void deviceWithoutACatalogGetsTheRevocationButSuppliesNoCut() throws Exception {
    TestNode amina = program.startNode("amina");
    runProgram(0, "revoke", "office");

    assertThat(runProgram(0, "push", "-d", program.getDataDirectory("amina").path().toString()))
        .contains("no cut of library changes was signed for office");

    amina.waitForValue("/v1/roster", "/devices/3/revoked", "true");
    assertThat(runOnClinic(0, "push")).contains("keeps 1 of office's");
    assertThat(listNames()).containsExactly("chart.pdf");
  }

  @Test
  void deviceWithoutACatalogSignsNoCutOnRequest() throws Exception {
    program.startNode("amina");
    runProgram(0, "retire", "office");
    String data = program.getDataDirectory("amina").path().toString();

    assertThat(runProgram(2, "cut", "office", "-d", data, "--keep-all", "--discard"))
        .contains("no cut was signed: this device has no catalog");
    assertThat(runOnClinic(0, "push")).contains("keeps 1 of office's");
  }

  @Test
  void deviceOfAnotherDistrictSuppliesNoCut() {
    runProgram(0, "edit", "office", "--district", "Siaya");
    runProgram(0, "edit", "clinic", "--district", "Busia");
    runProgram(0, "retire", "office");

    assertThat(runOnClinic(0, "push"))
        .contains("no cut of library changes was signed for office: this device lacks the catalog");
    assertThat(runOnClinic(0, "cut", "office")).contains("use a hub or a device with no district");
    assertThat(runOnClinic(2, "cut", "office", "--keep-all", "--discard"))
        .contains("no cut was signed");

    assertThat(runProgram(0, "edit", "clinic", "--no-district")).contains("'Busia' to none");
    assertThat(runOnClinic(0, "push")).contains("keeps 1 of office's");
  }

  @Test
  void enrolmentServersPushSignsTheCut() throws Exception {
    runProgram(0, "revoke", "office");
    RosterPusher pusher =
        new RosterPusher(program.getDirectory(), program.getDataDirectory("clinic"), event -> {});

    pusher.pollDevice();

    clinic.waitForValue("/v1/roster", "/devices/3/revoked", "true");
    assertThat(listNames()).containsExactly("chart.pdf");
  }

  @ParameterizedTest
  @CsvSource({
    "clinic,has lost the right to publish",
    "office --handset 2,--handset must be one of [1]",
    "office --keep 2,--keep must be from 0 to 1",
    "office --keep-all --except 0,--except must be from 1 to 1",
    "office --discard,need --keep"
  })
  void badInputSignsNothing(String arguments, String expectedError) throws IOException {
    runProgram(0, "revoke", "office");

    assertThat(runOnClinic(2, "cut", arguments.split(" "))).contains(expectedError);

    assertThat(runOnClinic(0, "push")).contains("keeps 1 of office's");
  }

  private String publishToClinic(String name) throws Exception {
    String path = office.publishFile(name, TestNode.createRandomBytes(name.charAt(0)));
    clinic.waitForState(path, "complete");
    return path;
  }

  private List<String> listNames() throws IOException {
    return clinic.client().getJson("/v1/files").path("files").findValuesAsText("name");
  }

  private String runOnClinic(int expectedStatus, String command, String... arguments) {
    Stream<String> address = Stream.of("-d", program.getDataDirectory("clinic").path().toString());
    return runProgram(
        expectedStatus,
        command,
        Stream.concat(Stream.of(arguments), address).toArray(String[]::new));
  }

  private String runProgram(int expectedStatus, String command, String... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    String[] commandLine =
        Stream.concat(
                Stream.of("program", command, program.getDirectory().toString()),
                Stream.of(arguments))
            .toArray(String[]::new);
    int status =
        VikelaCommand.createCommandLine().setOut(writer).setErr(writer).execute(commandLine);
    assertThat(status).as("%s", output).isEqualTo(expectedStatus);
    return output.toString();
  }
}
