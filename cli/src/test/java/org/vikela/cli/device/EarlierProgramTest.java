package org.vikela.cli.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.cli.device.RecoveryCommandsTest.runCommand;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.identity.Roster;
import org.vikela.node.testing.CapturedRelease;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.store.DataDirectory;

/** Manages the programme directories that each release wrote. */
class EarlierProgramTest {
  @RegisterExtension final TestProgram program = new TestProgram();

  @ParameterizedTest
  @MethodSource("org.vikela.node.testing.CapturedRelease#listReleases")
  void programListsTheSameDevicesAndEnrolsOneThatUpgradedNodesAccept(CapturedRelease release)
      throws Exception {
    Path directory = program.getDirectory();
    release.extractProgram(directory);
    // The archive has the same programme key in every run.
    program.deleteRosterCopy();
    TestNode clinic = program.startNode("clinic");
    runCommand(0, "program", "push", directory, "-d", program.getDataDirectory("clinic").path());

    assertSameRows(runCommand(0, "program", "list", directory), "program-list.txt");
    if (Files.exists(directory.resolve("invitations.json"))) {
      // The invitation is open for a year after the capture, and then expired.
      String invitations = runCommand(0, "program", "invitations", directory);
      assertSameRows(invitations.replace("expired", "open"), "program-invitations.txt");
    }
    runCommand(0, "program", "enroll", directory, "pili", "--village", "Maseno");
    program.startNode("pili", clinic).deliverNote("clinic", "from a new device");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.4.0", "0.5.0"})
  void facilityKeepsTheReleasesKeyUntilAMemberLeaves(String version) throws Exception {
    Path directory = program.getDirectory();
    new CapturedRelease(version).extractProgram(directory);
    program.deleteRosterCopy();
    program.startNode("clinic");
    runCommand(0, "program", "push", directory, "-d", program.getDataDirectory("clinic").path());
    byte[] issuedKey = readFacilityKey();

    runCommand(0, "program", "facility", "add", directory, "maseno", "juma");
    assertThat(readFacilityKey()).isEqualTo(issuedKey);

    runCommand(0, "program", "facility", "remove", directory, "maseno", "joy");
    assertThat(readFacilityKey()).isNotEqualTo(issuedKey);
  }

  private byte[] readFacilityKey() throws Exception {
    Roster roster = DataDirectory.readRoster(program.getDirectory().resolve("roster.bin"));
    return roster.getLog().getKeys(roster.findMember("maseno").version()).agreementKey();
  }

  /** A later release may append columns and lines. */
  private void assertSameRows(String output, String recordedFile) throws Exception {
    for (String row : Files.readAllLines(program.getDirectory().resolve(recordedFile))) {
      assertThat(output).containsIgnoringWhitespaces(row);
    }
  }
}
