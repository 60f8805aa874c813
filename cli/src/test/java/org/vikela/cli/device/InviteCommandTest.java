package org.vikela.cli.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.cli.VikelaCommand;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.Roster;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.identity.RosterFile;
import org.vikela.node.program.Facilities;
import org.vikela.node.program.Invitation;
import org.vikela.node.program.Invitations;
import org.vikela.node.program.ProgramDirectory;

/** Commands for ids that are invited, and not yet enrolled. */
class InviteCommandTest {
  private static final String REGISTER =
      """
      device_id,name,village,facility,publisher
      grace,Grace,Maseno,ward,no
      joy,Joy Akinyi,Kisian,ward,yes
      """;
  private static final Enrolment JOY = new Enrolment("joy", "Joy Akinyi", "Kisian", true);

  @TempDir Path directory;
  private final StringWriter output = new StringWriter();

  @BeforeEach
  void inviteWorkers() throws IOException {
    assertThat(runProgram("init", "office", "--village", "Town")).isZero();
    assertThat(runProgram("invite", "--csv", writeRegister(REGISTER))).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void renewalKeepsOmittedDetails(boolean expired) throws IOException {
    if (expired) {
      new Invitations(directory, Clock.systemUTC())
          .issueInvitations(
              List.of(JOY), Map.of("ward", List.of("joy")), false, Duration.ofDays(-1));
    }
    String symbols = readInvitations().get(1).symbols();

    assertThat(runProgram("invite", "joy", "--days", "30")).isZero();

    Invitation renewed = readInvitations().get(1);
    assertThat(renewed.enrolment()).isEqualTo(JOY);
    assertThat(renewed.facilities())
        .containsExactly(new Enrolment("ward", "ward", "Maseno", false));
    assertThat(renewed.symbols().equals(symbols)).isEqualTo(!expired);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacementWarnsOnlyOfAnActiveHandset(boolean revoked) {
    if (revoked) {
      assertThat(runProgram("revoke", "office")).isZero();
    }

    assertThat(runProgram("invite", "office", "--replace")).isZero();

    assertThat(output.toString().contains("An old handset works")).isEqualTo(!revoked);
  }

  @Test
  void expiredInvitationDecidesNoFacilitysVillage() throws IOException {
    inviteExpiredWorker("Luanda");

    runProgram("enroll", "--csv", writeRegister("device_id,village,facility\nruth,Ahero,lab\n"));

    assertThat(readEnrolledVillage("lab")).isEqualTo("Ahero");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreReopensNoReplacedOrRevokedCode(boolean revokes) throws IOException {
    assertThat(runProgram("revoke", "office")).isZero();
    assertThat(runProgram("invite", "office", "--replace")).isZero();
    String endedSymbols = readInvitations().get(2).symbols();
    Path file = getRosterFile();
    byte[] backup = Files.readAllBytes(file);
    assertThat(
            revokes
                ? runProgram("revoke", "office")
                : runProgram("invite", "office", "--replace", "--name", "Office 2"))
        .isZero();
    List<Invitation> expected = readInvitations();

    Files.write(file, backup);

    assertThat(readInvitations()).hasSize(3).isEqualTo(expected);
    assertThat(new Invitations(directory, Clock.systemUTC()).listOpenInvitations())
        .map(Invitation::symbols)
        .doesNotContain(endedSymbols);
  }

  @Test
  void renewalAfterARestoreKeepsTheLaterCodeAndDetails() throws IOException {
    byte[] backup = Files.readAllBytes(getRosterFile());
    assertThat(runProgram("invite", "joy", "--name", "Joy Otieno")).isZero();
    syncFacility("lab");
    Invitation expected = readInvitations().get(1);
    Files.write(getRosterFile(), backup);

    assertThat(runProgram("uninvite", "grace")).isZero();
    assertThat(runProgram("invite", "joy", "--days", "30")).isZero();

    Invitation renewed = readInvitations().get(0);
    assertThat(renewed.symbols()).isEqualTo(expected.symbols());
    assertThat(renewed.enrolment()).isEqualTo(expected.enrolment());
    assertThat(renewed.facilities()).isNotEmpty().isEqualTo(expected.facilities());
  }

  @Test
  void correctionThatThisMachineDidNotRecordStays() throws IOException {
    supersedeCorrectionOnAnotherMachine();

    assertThat(readInvitations().get(1).facilities()).isEmpty();
  }

  @Test
  void restoreAfterAMoveAppliesNoSupersededCorrection(@TempDir Path parent) throws IOException {
    directory = Files.move(directory, parent.resolve("original"));
    byte[] backup = supersedeCorrectionOnAnotherMachine();
    directory = Files.move(directory, parent.resolve("moved"));
    syncFacility("");

    Files.write(getRosterFile(), backup);

    assertThat(readInvitations().get(1).facilities()).isEmpty();
  }

  @Test
  void mergeEndsACorrectionThatWasSupersededUnread(@TempDir Path other) throws IOException {
    byte[] backup = supersedeCorrectionOnAnotherMachine();
    Files.copy(getRosterFile(), other.resolve("roster.bin"));
    Files.write(getRosterFile(), backup);
    // As for any laptop that works apart, nothing on this machine tells of the other's change.
    assertThat(readInvitations().get(1).facilities()).hasSize(1);

    assertThat(runProgram("merge", other.toString())).isZero();

    assertThat(readInvitations().get(1).facilities()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listingOrPreviewInAnotherCopyChangesNoInvitation(boolean previews) throws IOException {
    List<Invitation> expected = readInvitations();
    byte[] original = Files.readAllBytes(getRosterFile());
    byte[] state = Files.readAllBytes(getStateFile());
    assertThat(runProgram("invite", "joy", "--name", "Test")).isZero();
    Files.write(getStateFile(), state);

    assertThat(
            previews
                ? runProgram("sync", "--csv", writeRegister(REGISTER))
                : runProgram("invitations"))
        .isZero();

    Files.write(getRosterFile(), original);
    assertThat(readInvitations()).isEqualTo(expected);
  }

  @Test
  void secondRestoreReopensNoCodeOfAnUninvitedWorker() throws IOException {
    Path file = getRosterFile();
    byte[] olderBackup = Files.readAllBytes(file);
    assertThat(runProgram("invite", "joy", "--name", "Joy Otieno")).isZero();
    byte[] newerBackup = Files.readAllBytes(file);
    Files.write(file, olderBackup);
    assertThat(runProgram("uninvite", "joy")).isZero();

    Files.write(file, newerBackup);

    assertThat(readInvitations())
        .map(invitation -> invitation.enrolment().deviceId())
        .containsExactly("grace");
  }

  @Test
  void restoreOnAnotherMachineConfirmsCodesOnlyOnRequest() throws IOException {
    Invitations invitations = new Invitations(directory, Clock.systemUTC());
    Files.delete(getStateFile());

    assertThat(runProgram("invite", "--csv", writeRegister(REGISTER), "--days", "9")).isZero();
    assertThat(invitations.listUnconfirmedCodes()).hasSize(2);

    assertThat(runProgram("invitations", "--confirm")).isZero();
    assertThat(invitations.listUnconfirmedCodes()).isEmpty();
  }

  @Test
  void restoreLosesNoLaterInvitation() throws IOException {
    byte[] backup = Files.readAllBytes(getRosterFile());
    assertThat(runProgram("invite", "mary", "--village", "Town")).isZero();

    Files.write(getRosterFile(), backup);

    assertThat(readInvitations()).as("invitations with a later one").hasSize(3);
  }

  @Test
  void restoreReopensNoCancelledCode() throws IOException {
    Path file = getRosterFile();
    byte[] backup = Files.readAllBytes(file);
    assertThat(runProgram("uninvite", "joy")).isZero();

    Files.write(file, backup);

    assertThat(readInvitations()).as("invitations after a restore").hasSize(1);
  }

  @Test
  void restoreRevertsNoCorrection() throws IOException {
    Path file = getRosterFile();
    byte[] backup = Files.readAllBytes(file);
    for (String village : List.of("Ahero", "Kisian", "Luanda")) {
      String register = "device_id,village,publisher,facility\njoy," + village + ",no,\n";
      assertThat(runProgram("sync", "--apply", "--csv", writeRegister(register))).isZero();
      assertThat(readInvitations().get(1).enrolment().village()).isEqualTo(village);
    }
    List<Invitation> expected = readInvitations();

    Files.write(file, backup);

    assertThat(readInvitations()).isEqualTo(expected);
  }

  @Test
  void editLeavesTheReplacementOfAnIdThatDiffersInCase() throws IOException {
    // Only release 0.3.0 enrols such an id.
    PrivateKeys keys = ProgramDirectory.readProgramKeys(directory);
    try (ProgramDirectory program = ProgramDirectory.open(directory)) {
      Member variant =
          new Member(2, 1, 0, 0, false, new Enrolment("Office", "Other", "Town", false));
      RosterEntry entry = RosterEntry.sign(variant, keys.getPublicKeys(), keys);
      program.changeRoster(
          authority -> {
            authority.getMerger().mergeEntries(List.of(entry));
            return entry;
          });
    }
    assertThat(runProgram("invite", "office", "--replace")).isZero();
    Invitation expected = readInvitations().get(2);

    assertThat(runProgram("edit", "Office", "--name", "Annex")).isZero();
    assertThat(runProgram("invite", "Office", "--replace")).isZero();

    assertThat(readInvitations()).hasSize(4).contains(expected);
  }

  @Test
  void dataDirectoryOfSyncKeepsTheFacilityOfAnExpiredInvitation() throws IOException {
    inviteExpiredWorker("Town");

    runProgram("sync", "--apply", "--directories", "--csv", writeRegister("device_id\nmary\n"));

    Roster roster = RosterFile.decode(Files.readAllBytes(directory.resolve("roster.bin")));
    assertThat(Facilities.listAssignedIndexes(roster.findMember("lab")))
        .containsExactly(roster.findMember("mary").index());
  }

  @Test
  void blankCellsEndMembershipAndTheRightToPublish() throws IOException {
    assertThat(
            runProgram("invite", "--csv", writeRegister("device_id,facility,publisher\njoy,,\n")))
        .isZero();

    Invitation renewed = readInvitations().get(1);
    assertThat(renewed.enrolment()).isEqualTo(new Enrolment("joy", "Joy Akinyi", "Kisian", false));
    assertThat(renewed.facilities()).isEmpty();
  }

  @Test
  void invitedVillagesMakeAnOmittedOneAmbiguous() {
    assertThat(runProgram("invite", "mercy")).isEqualTo(2);
  }

  @Test
  void dataDirectoryGetsTheDetailsOfTheInvitation() throws IOException {
    assertThat(runProgram("enroll", "joy")).isZero();

    Roster roster = RosterFile.decode(Files.readAllBytes(directory.resolve("roster.bin")));
    assertThat(roster.findMember("joy").enrolment()).isEqualTo(JOY);
    assertThat(Facilities.listAssignedIndexes(roster.findMember("ward")))
        .containsExactly(roster.findMember("joy").index());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newFacilityFollowsItsFirstMembersCorrectedVillage(boolean wholeRegister) throws IOException {
    String register =
        wholeRegister ? REGISTER.replace("Maseno", "Luanda") : "device_id,village\ngrace,Luanda\n";

    assertThat(runProgram("sync", "--csv", writeRegister(register), "--apply")).isZero();

    assertThat(listFacilityVillages()).containsExactly("Luanda", "Luanda");
  }

  @Test
  void newFacilityFollowsTheNextMemberOnceTheFirstIsUninvited() throws IOException {
    assertThat(runProgram("uninvite", "grace")).isZero();

    assertThat(listFacilityVillages()).containsExactly("Kisian");
  }

  @Test
  void enrollingTheSecondMemberCreatesTheFacilityInItsInvitedVillage() throws IOException {
    assertThat(runProgram("enroll", "joy")).isZero();

    assertThat(readEnrolledVillage("ward")).isEqualTo("Maseno");
  }

  @Test
  void enrollingTheFirstMemberCreatesTheFacilityInHerCorrectedVillage() throws IOException {
    assertThat(runProgram("enroll", "grace", "--village", "Luanda")).isZero();

    assertThat(readEnrolledVillage("ward")).isEqualTo("Luanda");
  }

  @Test
  void newFacilityStaysWithItsEarliestInvitedMember() throws IOException {
    String register = REGISTER.replace("grace,", "mary,Mary,Luanda,ward,no\ngrace,");

    assertThat(runProgram("invite", "--csv", writeRegister(register))).isZero();

    assertThat(listFacilityVillages()).containsExactly("Maseno", "Maseno", "Maseno");
  }

  /** Adds joy to a facility and removes her. Returns the roster file from before both. */
  private byte[] supersedeCorrectionOnAnotherMachine() throws IOException {
    syncFacility("");
    byte[] backup = Files.readAllBytes(getRosterFile());
    syncFacility("lab");
    byte[] state = Files.readAllBytes(getStateFile());
    syncFacility("");
    Files.write(getStateFile(), state);
    return backup;
  }

  private Path getRosterFile() {
    return ProgramDirectory.getRosterFile(directory);
  }

  private Path getStateFile() throws IOException {
    return ProgramDirectory.getStateFile(directory, ".invitations");
  }

  private void syncFacility(String facilityId) throws IOException {
    String register = "device_id,facility\njoy," + facilityId + "\n";
    assertThat(runProgram("sync", "--apply", "--csv", writeRegister(register))).isZero();
  }

  private void inviteExpiredWorker(String village) throws IOException {
    List<Enrolment> workers = List.of(new Enrolment("mary", "Mary", village, false));
    new Invitations(directory, Clock.systemUTC())
        .issueInvitations(workers, Map.of("lab", List.of("mary")), false, Duration.ofDays(-1));
  }

  private String readEnrolledVillage(String id) throws IOException {
    Roster roster = RosterFile.decode(Files.readAllBytes(directory.resolve("roster.bin")));
    return roster.findMember(id).enrolment().village();
  }

  private List<String> listFacilityVillages() throws IOException {
    return readInvitations().stream()
        .flatMap(invitation -> invitation.facilities().stream())
        .map(Enrolment::village)
        .toList();
  }

  private List<Invitation> readInvitations() throws IOException {
    return new Invitations(directory, Clock.systemUTC()).readInvitations();
  }

  private String writeRegister(String register) throws IOException {
    return Files.writeString(directory.resolve("workers.csv"), register).toString();
  }

  private int runProgram(String command, String... arguments) {
    PrintWriter writer = new PrintWriter(output);
    return VikelaCommand.createCommandLine()
        .setOut(writer)
        .setErr(writer)
        .execute(
            Stream.concat(Stream.of("program", command, directory.toString()), Stream.of(arguments))
                .toArray(String[]::new));
  }
}
