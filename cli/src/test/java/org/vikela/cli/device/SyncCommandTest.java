package org.vikela.cli.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Facility;
import org.vikela.core.identity.Roster;
import org.vikela.node.program.Invitation;
import org.vikela.node.program.Invitations;

class SyncCommandTest extends RegisterFixture {
  @Test
  void textFormulaWithNoValueIsAnError() throws IOException {
    assertThat(syncWorkbook("<c r='B2' t='str'><f>C2</f></c>", "")).as(output).isEqualTo(2);
  }

  @Test
  void totalUnderAnIgnoredColumnIsNoDevice() throws IOException {
    String facility = "<c r='B2' t='inlineStr'><is><t>ward</t></is></c>";

    assertThat(syncWorkbook(facility, "<c r='C3'><f>SUM(C2:C2)</f></c>")).as(output).isZero();
  }

  @Test
  void newRowIsPreviewedThenInvitedOnce() throws IOException {
    String register = REGISTER + "juma,Juma,Kissian,,\n";
    byte[] roster = readRosterBytes();

    assertThat(runWithRegister("sync", register)).isZero();
    assertThat(output)
        .containsPattern("invite +juma .*a new village")
        .contains("Changes to make: 1");
    assertThat(readInvitations()).isEmpty();

    assertThat(runWithRegister("sync", register, "--apply")).isZero();
    List<Invitation> issued = readInvitations();
    assertThat(directory.resolve("invitations.html"))
        .content()
        .contains(issued.get(0).toCode().formatShortCode());

    assertThat(runWithRegister("sync", register, "--apply")).isZero();
    assertThat(output).contains("Nothing to change");
    assertThat(readInvitations()).hasSize(1).isEqualTo(issued);
    assertThat(readRosterBytes()).startsWith(roster);

    assertThat(runWithRegister("sync", REGISTER + "juma,Juma,Maseno,ward,\n", "--apply")).isZero();
    Invitation edited = readInvitations().get(0);
    assertThat(edited.symbols()).isEqualTo(issued.get(0).symbols());
    assertThat(edited.enrolment().village()).isEqualTo("Maseno");
    assertThat(edited.facilities()).extracting(Enrolment::deviceId).containsExactly("ward");
  }

  @Test
  void editsKeepKeysAndMembershipsFollowTheRegister() throws IOException {
    String register =
        """
        device_id,name,village,facility,publisher
        grace,Grace,Maseno,"ward, lab",
        joy,Joy Auma,Kisian,,TRUE
        amina,,,,
        ward,Maternity,Maseno,,
        juma,Juma,Maseno,ward,
        """;
    byte[] previousKey = readSigningKey("joy");

    assertThat(runWithRegister("sync", register, "--apply", "--directories")).isZero();

    Roster roster = readRoster();
    assertThat(readSigningKey("joy")).isEqualTo(previousKey);
    assertThat(roster.findMember("joy").enrolment())
        .isEqualTo(new Enrolment("joy", "Joy Auma", "Kisian", true));
    assertThat(roster.findMember("grace").enrolment().publisher()).isFalse();
    assertThat(roster.findMember("amina").enrolment().name()).isEqualTo("Aïssata Koné");
    assertThat(directory.resolve("devices/juma/roster.bin")).hasBinaryContent(readRosterBytes());
    runProgram("list");
    assertThat(output)
        .containsPattern("Maternity +Maseno +facility of grace, juma")
        .containsPattern("lab +Maseno +facility of grace");

    assertThat(runWithRegister("sync", register, "--apply", "--directories")).isZero();
    assertThat(readRoster().getVersion()).isEqualTo(roster.getVersion());
  }

  @Test
  void missingRowsAndColumnsChangeNothingUnlessAsked() throws IOException {
    String register =
        "Register 2027\n\nDevice ID;Name;Village\ngrace;Grace\u00a0;MASENO\n;;\namina;Ai\u0308ssata  Koné;\n";

    assertThat(runWithRegister("sync", register, "--apply")).isZero();
    assertThat(output)
        .containsPattern("keep +joy +not in the register")
        .contains("Nothing to change");
    assertThat(runWithRegister("sync", "device_id\n", "--apply", "--revoke-missing")).isEqualTo(2);
    assertThat(readRoster().findMember("joy").revoked()).isFalse();

    assertThat(runWithRegister("sync", register, "--apply", "--revoke-missing=joy")).isZero();
    assertThat(runWithRegister("sync", REGISTER, "--apply")).isZero();
    assertThat(output)
        .containsPattern("keep +joy +in the register, but revoked")
        .contains("Nothing to change");
  }

  @Test
  void workbookIsReadFromItsRegisterSheet() {
    assertThat(runProgram("sync", "--csv", "src/test/resources/register.xlsx")).isZero();

    assertThat(output)
        .containsPattern("invite +1042 +'Juma' in village 'Kisian'; may publish")
        .contains("Changes to make: 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sync", "enroll", "invite"})
  void allBadRowsAreReportedTogether(String command) throws IOException {
    byte[] roster = readRosterBytes();
    String register =
        """
        device_id,name,village,facility,publisher
        good,,Kisian,,
        bad id,,Kisian,,
        GOOD,,Kisian,,
        Amina,,Kisian,,
        a,,,,
        b,,Kisian,grace,
        c,,Kisian,,maybe
        d,Otieno, Juma,Kisian,,no
        ,Nobody,Kisian,,
        """;

    assertThat(runWithRegister(command, register)).isEqualTo(2);

    assertThat(output)
        .containsSubsequence(
            "8 rows",
            ":3:",
            "must start with",
            ":4:",
            "given twice",
            ":5:",
            "as 'amina'",
            ":6:",
            "is blank",
            ":7:",
            "not a facility",
            ":8:",
            "'maybe'",
            ":9:",
            "6 fields",
            ":10:",
            "device_id is empty");
    assertThat(readRosterBytes()).isEqualTo(roster);
    assertThat(readInvitations()).isEmpty();
  }

  @Test
  void invitationThatGainsThePublisherRightGetsANewCode() throws IOException {
    assertThat(runWithRegister("sync", REGISTER + "juma,Juma,Kisian,,\n", "--apply")).isZero();
    assertThat(runProgram("invite", "joy", "--replace")).isZero();
    List<String> printedCodes = readInvitations().stream().map(Invitation::symbols).toList();

    assertThat(runWithRegister("sync", REGISTER + "juma,Juma,Kisian,,yes\n", "--apply")).isZero();
    String syncOutput = output;
    assertThat(runProgram("edit", "joy", "--publisher")).isZero();

    List<Invitation> edited = readInvitations();
    assertThat(edited)
        .hasSize(2)
        .allMatch(invitation -> invitation.enrolment().publisher())
        .extracting(Invitation::symbols)
        .doesNotContainAnyElementsOf(printedCodes);
    assertThat(syncOutput).contains("a new code", edited.get(0).toCode().formatShortCode());
    assertThat(output).contains("a new code", edited.get(1).toCode().formatShortCode());
  }

  @Test
  void editLeavesAReplacementsCodeOpenWithTheNewDetails() throws IOException {
    assertThat(runProgram("invite", "grace", "--replace", "--publisher", "grace")).isZero();

    assertThat(runProgram("edit", "grace", "--village", "kisian", "--no-publisher")).isZero();

    assertThat(readRoster().findMember("grace").enrolment())
        .isEqualTo(new Enrolment("grace", "Grace", "Kisian", false));
    assertThat(readInvitations().get(0).enrolment().publisher()).isFalse();
    runProgram("invitations");
    assertThat(output).containsPattern("(?i)grace +kisian +open");
    assertThat(runProgram("edit", "joy", "--publisher")).isZero();
    assertThat(readRoster().findMember("joy").enrolment().publisher()).isTrue();
    assertThat(runProgram("invite", "joy", "--replace")).isZero();
    assertThat(runProgram("edit", "joy", "--name", "Joy Auma")).isZero();
    assertThat(readInvitations().get(1).enrolment())
        .isEqualTo(new Enrolment("joy", "Joy Auma", "Maseno", false));
    assertThat(runProgram("edit", "ward", "--publisher")).isEqualTo(2);
    assertThat(runProgram("edit", "nobody", "--name", "X")).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Kisian | #N/A | :4: village '#N/A' is a failed formula",
        "facility | Facilities | :1: unknown column 'facilities'",
        "Joy,Maseno,ward, | Joy,Maseno | :3: the row ends before the column facility",
        "ward,yes | ward | :2: the row ends before the column publisher"
      })
  void damagedRegisterChangesNothing(String original, String replacement, String expected)
      throws IOException {
    byte[] roster = readRosterBytes();

    assertThat(runWithRegister("sync", REGISTER.replace(original, replacement), "--apply"))
        .isEqualTo(2);

    assertThat(output).contains(expected);
    assertThat(readRosterBytes()).isEqualTo(roster);
  }

  @Test
  void trailingBlankCellsMayBeOmitted() throws IOException {
    assertThat(runWithRegister("sync", REGISTER.replace(",,no", "").replace(",\n", "\n"))).isZero();
    assertThat(output).contains("Nothing to change");
  }

  @Test
  void secondRevocationEndsTheReplacementCode() {
    assertThat(runProgram("revoke", "joy")).isZero();
    assertThat(runProgram("invite", "joy", "amina", "--replace")).isZero();

    assertThat(runProgram("revoke", "joy")).isZero();

    runProgram("invitations");
    assertThat(output).containsPattern("joy .* revoked").containsPattern("amina .* open");
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void removalAlsoLeavesTheReplacementOutOfTheFacility(boolean revoked, boolean bySync)
      throws IOException {
    if (revoked) {
      assertThat(runProgram("revoke", "joy")).isZero();
    }
    assertThat(runWithRegister("invite", "device_id,facility\njoy,ward\n", "--replace")).isZero();

    assertThat(
            bySync
                ? runWithRegister("sync", REGISTER.replace("ward,\n", ",\n"), "--apply")
                : runProgram("facility remove", "ward", "joy"))
        .isZero();

    Facility ward = readRoster().findMember("ward").facility();
    assertThat(ward.memberIndexes()).containsExactly(readRoster().findMember("grace").index());
    assertThat(ward.suspendedIndexes()).isEmpty();
    assertThat(readInvitations().get(0).facilities()).isEmpty();
  }

  @Test
  void closedFacilityLeavesTheInvitations() throws IOException {
    assertThat(runWithRegister("sync", REGISTER + "juma,Juma,Maseno,\"ward,lab\",\n", "--apply"))
        .isZero();

    assertThat(runProgram("revoke", "ward")).isZero();

    assertThat(readInvitations().get(0).facilities())
        .extracting(Enrolment::deviceId)
        .containsExactly("lab");
  }

  @ParameterizedTest
  @ValueSource(strings = {"juma", "amina"})
  void expiredInvitationIsRenewedWithItsFacility(String id) throws IOException {
    assertThat(runProgram("revoke", "amina")).isZero();
    new Invitations(directory, Clock.systemUTC())
        .issueInvitations(
            List.of(new Enrolment(id, id, "Kisian", false)),
            Map.of("ward", List.of(id)),
            id.equals("amina"),
            Duration.ZERO);

    assertThat(runWithRegister("sync", "device_id\n" + id, "--apply")).isZero();

    assertThat(readInvitations().get(0).facilities())
        .extracting(Enrolment::deviceId)
        .containsExactly("ward");
    runProgram("invitations");
    assertThat(output).containsPattern(id + " .* open");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void renewalOfAReplacementKeepsOmittedDetails(boolean revoked) throws IOException {
    if (revoked) {
      assertThat(runProgram("revoke", "amina")).isZero();
    }
    String register = "device_id,name,village,facility,publisher\namina,Amina,Maseno,ward,no\n";
    assertThat(runWithRegister("invite", register, "--replace")).isZero();
    Invitation expected = readInvitations().get(0);

    assertThat(runProgram("invite", "amina", "--replace", "--days", "30")).isZero();

    Invitation renewed = readInvitations().get(0);
    assertThat(renewed.facilities()).isNotEmpty().isEqualTo(expected.facilities());
    assertThat(renewed.enrolment()).isEqualTo(expected.enrolment());
    assertThat(renewed.symbols()).isEqualTo(expected.symbols());
    assertThat(runProgram("invite", "amina", "--replace", "--publisher", "amina")).isZero();
    assertThat(runProgram("enroll", "amina", "--replace")).isZero();
    assertThat(readRoster().findMember("amina").enrolment()).isEqualTo(expected.enrolment());
    assertThat(readRoster().findMember("ward").facility().memberIndexes()).hasSize(3);
  }

  @Test
  void expiredReplacementFollowsItsVillagesRename() throws IOException {
    assertThat(runProgram("revoke", "joy")).isZero();
    List<Enrolment> workers = List.of(new Enrolment("joy", "Joy", "Maseno", false));
    new Invitations(directory, Clock.systemUTC())
        .issueInvitations(workers, Map.of(), true, Duration.ofDays(-1));
    assertThat(runProgram("rename-village", "Maseno", "Ahero")).isZero();

    assertThat(runProgram("invite", "joy", "--replace")).isZero();

    assertThat(readInvitations().get(0).enrolment().village()).isEqualTo("Ahero");
  }

  @Test
  void absentColumnsLeaveAReplacementsInvitationUnchanged() throws IOException {
    assertThat(runProgram("invite", "joy", "--replace", "--name", "Joy Auma", "--publisher", "joy"))
        .isZero();
    List<Invitation> issued = readInvitations();

    assertThat(runWithRegister("sync", "device_id\njoy\n", "--apply")).isZero();
    assertThat(runWithRegister("sync", "device_id,name\njoy,\n", "--apply")).isZero();
    assertThat(readInvitations()).isEqualTo(issued);

    assertThat(runWithRegister("sync", REGISTER, "--apply")).isZero();
    assertThat(readInvitations().get(0).enrolment())
        .isEqualTo(new Enrolment("joy", "Joy", "Maseno", false));
  }

  @Test
  void removedWorkersExpiredInvitationIsNotRenewed() throws IOException {
    assertThat(runProgram("revoke", "amina")).isZero();
    new Invitations(directory, Clock.systemUTC())
        .issueInvitations(
            List.of(readRoster().findMember("amina").enrolment()), Map.of(), true, Duration.ZERO);
    assertThat(
            runWithRegister("sync", "device_id\ngrace\njoy\n", "--apply", "--revoke-missing=amina"))
        .isZero();

    assertThat(runWithRegister("sync", REGISTER, "--apply")).isZero();

    assertThat(readInvitations()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ward,no", ",yes"})
  void truncatedRowEditsNoInvitation(String cells) throws IOException {
    String register = REGISTER + "juma,Juma,Maseno";
    assertThat(runWithRegister("sync", register + "," + cells, "--apply")).isZero();

    assertThat(runWithRegister("sync", register, "--apply")).isEqualTo(2);

    assertThat(output).contains("the row ends before");
  }

  private byte[] readSigningKey(String deviceId) throws IOException {
    Roster roster = readRoster();
    return roster.getKeys(roster.findMember(deviceId)).signingKey();
  }

  private int syncWorkbook(String facilityCell, String totalCell) throws IOException {
    String cell = "<c r='%s' t='inlineStr'><is><t>%s</t></is></c>";
    String sheet =
        "<worksheet><sheetData><row r='1'>"
            + cell.repeat(3).formatted("A1", "device_id", "B1", "facility", "C1", "visits")
            + "</row><row r='2'>"
            + cell.formatted("A2", "joy")
            + facilityCell
            + "</row><row r='3'>"
            + totalCell
            + "</row></sheetData></worksheet>";
    Path file =
        Files.copy(Path.of("src/test/resources/register.xlsx"), directory.resolve("test.xlsx"));
    try (FileSystem archive = FileSystems.newFileSystem(file)) {
      Files.writeString(archive.getPath("xl/worksheets/sheet1.xml"), sheet);
      Files.writeString(archive.getPath("xl/worksheets/sheet2.xml"), sheet);
    }
    return runProgram("sync", "--csv", file.toString());
  }
}
