package org.vikela.cli.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.cli.device.RecoveryCommandsTest.runCommand;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.identity.Roster;
import org.vikela.node.program.ProgramDirectory;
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
    assertSameRows(runCommand(0, "program", "list", directory), "program-list.txt");
    boolean hasInvitations = Files.exists(directory.resolve("invitations.json"));
    TestNode clinic = program.startNode("clinic");
    runCommand(0, "program", "push", directory, "-d", program.getDataDirectory("clinic").path());

    if (hasInvitations) {
      // The invitation is open for a year after the capture, and then expired.
      String invitations = runCommand(0, "program", "invitations", directory);
      assertSameRows(invitations.replace("expired", "open"), "program-invitations.txt");
      assertThat(directory.resolve("invitations.json")).doesNotExist();
    }
    runCommand(0, "program", "enroll", directory, "pili", "--village", "Maseno");
    program.startNode("pili", clinic).deliverNote("clinic", "from a new device");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.4.0", "0.5.0"})
  void facilityKeepsTheReleasesKeyUntilAMemberLeaves(String version) throws Exception {
    Path directory = program.getDirectory();
    new CapturedRelease(version).extractProgram(directory);
    program.startNode("clinic");
    runCommand(0, "program", "push", directory, "-d", program.getDataDirectory("clinic").path());
    byte[] issuedKey = readFacilityKey();

    runCommand(0, "program", "facility", "add", directory, "maseno", "juma");
    assertThat(readFacilityKey()).isEqualTo(issuedKey);

    runCommand(0, "program", "facility", "remove", directory, "maseno", "joy");
    assertThat(readFacilityKey()).isNotEqualTo(issuedKey);
  }

  @ParameterizedTest
  @MethodSource("org.vikela.node.testing.CapturedRelease#listReleases")
  void forkedProgramsMergeToTheSameRosterEitherWay(CapturedRelease release) throws Exception {
    Path directory = program.getDirectory();
    release.extractProgram(directory);
    Path fork = directory.resolve("fork");

    runCommand(0, "program", "merge", fork, directory);
    runCommand(0, "program", "merge", directory, fork);

    String members = runCommand(0, "program", "list", directory);
    assertThat(members).containsPattern("baraka.*revoked").containsPattern("tabu.*revoked");
    assertThat(members)
        .doesNotContain("CONFLICTS")
        .isEqualTo(runCommand(0, "program", "list", fork));
  }

  @ParameterizedTest
  @CsvSource({"true, open", "false, unconfirmed"})
  void invitationsInAnEarlierTrailerSurviveARevocation(boolean hasFile, String expectedState)
      throws Exception {
    Path directory = program.getDirectory();
    new CapturedRelease("8622837a").extractProgram(directory);
    Files.deleteIfExists(ProgramDirectory.getStateFile(directory, ".invitations"));
    if (!hasFile) {
      Files.delete(directory.resolve("invitations.json"));
    }

    runCommand(0, "program", "merge", directory.resolve("fork"), directory);
    runCommand(0, "program", "revoke", directory, "neema");

    // The invitation is open for a year after the capture, and then expired.
    assertThat(runCommand(0, "program", "invitations", directory))
        .containsPattern("halima.*(expired|" + expectedState + ")")
        .doesNotContain("pendo");
    assertThat(directory.resolve("invitations.json")).doesNotExist();
  }

  private byte[] readFacilityKey() throws Exception {
    Roster roster = DataDirectory.readRoster(program.getDirectory().resolve("roster.bin"));
    return roster.getKeys(roster.findMember("maseno")).agreementKey();
  }

  /** A later release may append columns and lines. */
  private void assertSameRows(String output, String recordedFile) throws Exception {
    for (String row : Files.readAllLines(program.getDirectory().resolve(recordedFile))) {
      assertThat(output).containsIgnoringWhitespaces(row);
    }
  }
}
