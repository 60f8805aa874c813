package org.vikela.cli.device;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.zxing.ReaderException;
import com.google.zxing.common.BitMatrix;
import com.google.zxing.qrcode.decoder.Decoder;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.cli.VikelaCommand;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Identity;
import org.vikela.core.identity.Member;
import org.vikela.runtime.enrol.EnrolmentCode;
import org.vikela.runtime.store.DataDirectory;
import org.vikela.runtime.store.FileKeyStorage;

class ProgramCommandTest {
  private final StringWriter output = new StringWriter();

  @TempDir Path directory;

  @BeforeEach
  void createProgram() {
    assertThat(runProgram("init", "clinic", "--name", "Maseno Clinic", "--publisher", "clinic"))
        .isZero();
  }

  @Test
  void replacementKeepsTheNameAndGetsNewKeysInANewDirectory() throws IOException {
    assertThat(runProgram("revoke", "clinic")).isZero();
    assertThat(runProgram("list")).isZero();
    assertThat(output.toString()).containsPattern("clinic +Maseno Clinic +default +revoked");

    assertThat(runProgram("enroll", "clinic", "--replace")).isZero();

    Identity lost = readIdentity("clinic");
    Identity replacement = readIdentity("clinic@2");
    assertThat(replacement.getMember().revoked()).isFalse();
    assertThat(replacement.getMember().enrolment().name()).isEqualTo("Maseno Clinic");
    assertThat(replacement.keys().getAgreementKey()).isNotEqualTo(lost.keys().getAgreementKey());
  }

  @Test
  void handsetsAreRetiredAndRevokedOneByOne() {
    runProgram("enroll", "clinic", "--replace");

    assertThat(runProgram("revoke", "clinic", "--replaced")).isZero();
    assertThat(output.toString())
        .containsSubsequence(
            "Handset 2 of clinic is enrolled", "Handset 1 of clinic is revoked", "a publisher");
    assertThat(runProgram("retire", "clinic")).isZero();
    assertThat(runProgram("list")).isZero();

    assertThat(output.toString())
        .contains("Retired clinic")
        .containsPattern("clinic +Maseno Clinic +default +retired");
  }

  @Test
  void invitesTheRestOfARegisterOnASheetWithScannableCodes() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("workers.csv"),
            "device_id,name,village,facility\nclinic,,,maseno\nw1,<b>Joy</b>,Kisian,maseno\n");

    assertThat(runProgram("invite", "--csv", file.toString(), "--address", "127.0.0.1")).isZero();

    String sheet = Files.readString(directory.resolve("invitations.html"));
    EnrolmentCode code = EnrolmentCode.parseText(decodeQrCode(sheet));
    assertThat(code.server().getHostString()).isEqualTo("127.0.0.1");
    assertThat(sheet)
        .containsOnlyOnce("<section>")
        .contains("&lt;b&gt;Joy", code.formatShortCode());
    assertThat(runProgram("invitations")).isZero();
    assertThat(output.toString())
        .contains(code.formatShortCode() + "  w1", "already enrolled: 1")
        .containsPattern("w1 .* open");
    assertThat(runProgram("uninvite", "w1")).isZero();
    assertThat(runProgram("uninvite", "w1")).isEqualTo(2);
  }

  @Test
  void enrolsFromASpreadsheet() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("workers.csv"),
            "\uFEFFdevice_id,name,village\r\nw1,\"Otieno, Zoë\",Kisian\r\n");

    assertThat(runProgram("enroll", "--csv", file.toString())).isZero();

    assertThat(readIdentity("w1").getMember().enrolment())
        .isEqualTo(new Enrolment("w1", "Otieno, Zoë", "Kisian", false));
  }

  @ParameterizedTest
  @CsvSource({
    "init,new,already holds a programme",
    "enroll,new clinic,already enrolled",
    "invite,clinic,give --replace",
    "invite,new NEW,given twice",
    "invite,new --replace,is not enrolled",
    "invite,new --facility clinic,not a facility",
    "invite,new --days 0,--days must be above 0",
    "invite,new --sheet program.key,--sheet must name an .html file",
    "enroll,new NEW,given twice",
    "enroll,new Clinic,already enrolled as",
    "enroll,new --name A\uFFFDssata,wrong encoding",
    "enroll,new --village=,village must not be blank",
    "enroll,new --village=\u00a0\u200b,village must not be blank",
    "retire,clinic nobody,not enrolled",
    "revoke,clinic --replaced,has no replaced handset",
    "revoke,CLINIC,but 'clinic' is",
    "enroll,new ../up,must start with a letter",
    "enroll,new --publisher other,not among the devices",
    "enroll,new --replace,not enrolled",
    "revoke,clinic nobody,not enrolled"
  })
  void badInputChangesNothing(String command, String arguments, String expectedError)
      throws IOException {
    byte[] roster = Files.readAllBytes(directory.resolve("roster.bin"));

    assertThat(runProgram(command, arguments.split(" "))).isEqualTo(2);

    assertThat(output.toString()).contains(expectedError);
    assertThat(directory.resolve("roster.bin")).hasBinaryContent(roster);
    assertThat(directory.resolve("devices/new")).doesNotExist();
  }

  @Test
  void spellingsOfAVillageAreOneVillage() throws IOException {
    List<String> spellings =
        List.of("Ségou Koura", "SÉGOU KOURA", "Se\u0301gou\u00a0Koura", "ségou  koura\u200b");
    for (int index = 0; index < spellings.size(); index++) {
      assertThat(runProgram("enroll", "w" + index, "--village", spellings.get(index))).isZero();

      Member member = readIdentity("w" + index).getMember();
      assertThat(member.villageIndex()).isEqualTo(readIdentity("w0").getMember().villageIndex());
      assertThat(member.enrolment().village()).isEqualTo("Ségou Koura");
    }
  }

  @Test
  void blankVillageCellIsRefusedWithItsLine() throws IOException {
    String file =
        Files.writeString(directory.resolve("workers.csv"), "device_id,village\nw1,Kisian\nw2,\n")
            .toString();

    assertThat(runProgram("enroll", "--csv", file)).isEqualTo(2);
    assertThat(output.toString()).containsPattern("workers.csv.*3.*is blank");
    assertThat(runProgram("enroll", "--csv", file, "--village", "Maseno")).isZero();
    assertThat(readIdentity("w2").getMember().enrolment().village()).isEqualTo("Maseno");
  }

  @Test
  void omittedVillageIsTheOnlyOneOrRefused(@TempDir Path otherDirectory) throws IOException {
    directory = otherDirectory;
    assertThat(runProgram("init", "clinic", "--village", "Kisian")).isZero();
    assertThat(runProgram("enroll", "w1")).isZero();
    assertThat(output.toString()).contains("Enrolled w1 in village 'Kisian'");
    assertThat(runProgram("enroll", "w2", "--village", "Maseno")).isZero();
    Path file =
        Files.writeString(directory.resolve("workers.csv"), "device_id,commune\nw3,Maseno\n");

    assertThat(runProgram("enroll", "w3")).isEqualTo(2);
    assertThat(runProgram("enroll", "--csv", file.toString())).isEqualTo(2);

    assertThat(output.toString()).contains("'w3' has no village, and the programme has 2");
    assertThat(runProgram("enroll", "w2", "--replace")).isZero();
    assertThat(readIdentity("w2@2").getMember().enrolment().village()).isEqualTo("Maseno");
  }

  @Test
  void spreadsheetCreatesAFacilityThatAReplacedHandsetStaysIn() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("staff.csv"),
            "device_id,Facility\ngrace,maseno\namina,\njoy,maseno\n");
    assertThat(runProgram("enroll", "--csv", file.toString())).isZero();
    assertThat(runProgram("enroll", "mercy", "--facility", "maseno")).isZero();
    assertThat(runProgram("revoke", "joy")).isZero();
    assertThat(runProgram("enroll", "joy", "--replace")).isZero();
    assertThat(runProgram("list")).isZero();

    assertThat(output.toString()).containsPattern("maseno +default +facility of grace, joy, mercy");
    Identity replacement = readIdentity("joy@2");
    assertThat(replacement.roster().listFacilities(replacement.index())).hasSize(1);
  }

  @Test
  void oneDeviceClinicMovesToAFacility() {
    assertThat(runProgram("facility create", "maseno", "clinic", "--name", "Ward")).isZero();
    assertThat(runProgram("facility alias", "maseno", "clinic")).isZero();
    assertThat(runProgram("enroll", "joy")).isZero();
    assertThat(runProgram("facility add", "maseno", "joy")).isZero();
    assertThat(runProgram("facility remove", "maseno", "clinic")).isZero();

    assertThat(output.toString())
        .containsPattern("Ward +default +facility of joy; also addressed as clinic");
  }

  @ParameterizedTest
  @CsvSource({
    "facility create,Maseno clinic,already enrolled as",
    "facility create,other nobody,is not enrolled",
    "facility create,other maseno,is a facility",
    "facility add,clinic clinic,is a device",
    "facility alias,maseno clinic --remove,is not an alias",
    "enroll,new --facility clinic,is a device",
    "enroll,maseno --replace,is a facility",
    "retention,--days 0,must be from 1",
    "retention,--days 9 --off,either"
  })
  void invalidFacilityOrSettingChangesNothing(
      String command, String arguments, String expectedError) throws IOException {
    assertThat(runProgram("facility create", "maseno", "clinic")).isZero();
    byte[] roster = Files.readAllBytes(directory.resolve("roster.bin"));

    assertThat(runProgram(command, arguments.split(" "))).isEqualTo(2);

    assertThat(output.toString()).contains(expectedError);
    assertThat(directory.resolve("roster.bin")).hasBinaryContent(roster);
  }

  @Test
  void retentionIsSignedIntoTheRosterUntilItIsTurnedOff() throws IOException {
    assertThat(runProgram("retention", "--days", "2")).isZero();
    assertThat(runProgram("enroll", "first")).isZero();
    assertThat(runProgram("retention", "--off")).isZero();
    assertThat(runProgram("enroll", "second")).isZero();

    assertThat(readIdentity("first").roster().getSettings().retentionSeconds()).isEqualTo(172_800);
    assertThat(readIdentity("second").roster().getSettings().retentionSeconds()).isZero();
  }

  /** Decodes the sheet's only QR code, whose quiet zone is 4 modules wide. */
  private static String decodeQrCode(String sheet) throws ReaderException {
    List<MatchResult> runs =
        Pattern.compile("M(\\d+) (\\d+)h(\\d+)").matcher(sheet).results().toList();
    BitMatrix modules = new BitMatrix(Integer.parseInt(runs.get(runs.size() - 1).group(2)) - 3);
    for (MatchResult run : runs) {
      modules.setRegion(
          Integer.parseInt(run.group(1)) - 4,
          Integer.parseInt(run.group(2)) - 4,
          Integer.parseInt(run.group(3)),
          1);
    }
    return new Decoder().decode(modules).getText();
  }

  private Identity readIdentity(String name) throws IOException {
    return new DataDirectory(directory.resolve("devices").resolve(name))
        .readIdentity(new FileKeyStorage(directory));
  }

  private int runProgram(String command, String... arguments) {
    PrintWriter writer = new PrintWriter(output, true);
    return VikelaCommand.createCommandLine()
        .setOut(writer)
        .setErr(writer)
        .execute(
            Stream.of(
                    ("program " + command).split(" "),
                    new String[] {directory.toString()},
                    arguments)
                .flatMap(Stream::of)
                .toArray(String[]::new));
  }
}
