package org.vikela.cli.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.identity.Standing;

/** Ids are text, and a register that may have respelled one changes nothing. */
class AmbiguousRegisterTest extends RegisterFixture {
  private static final List<String> IDS = List.of("7", "007", "CHW-7", "KE-007", "7-2024", "juma");

  static Stream<Arguments> listIdPairs() {
    return IDS.stream()
        .flatMap(
            known ->
                IDS.stream().filter(id -> !id.equals(known)).map(id -> Arguments.of(known, id)));
  }

  @ParameterizedTest
  @MethodSource("listIdPairs")
  void respelledIdInvitesAndRevokesNobody(String knownId, String newId) throws IOException {
    for (String command : List.of("invite", "enroll")) {
      assertThat(runProgram(command, knownId, "--village=Kisian")).isZero();
      byte[] expected = readRosterBytes();
      for (String name : List.of("", "Ruth")) {
        String register = REGISTER + newId + "," + name + ",Kisian,,\n";
        for (String option : List.of("--days=7", "--directories", "--revoke-missing")) {
          assertThat(runWithRegister("sync", register, "--apply", option)).as(output).isEqualTo(2);

          assertThat(output).contains(knownId, newId);
          assertThat(readRosterBytes()).isEqualTo(expected);
          assertThat(readInvitations()).hasSize(1);
        }
      }
    }
  }

  @Test
  void onlyNamedDevicesAreWithdrawn() throws IOException {
    assertThat(runProgram("enroll", "relay", "--village=Kisian")).isZero();
    assertThat(runProgram("invite", "ruth", "--village=Kisian")).isZero();
    String register = "device_id,village\ngrace,\njuma,Kisian\n";
    assertThat(runWithRegister("sync", register, "--apply", "--revoke-missing=joy")).isEqualTo(2);
    assertThat(output).contains("lacks amina,relay,ruth");
    assertThat(getStanding("joy")).isEqualTo(Standing.ENROLLED);

    String[] options = {
      "--apply", "--revoke-missing=joy,ruth", "--retire-missing=amina", "--keep-missing=relay"
    };
    assertThat(runWithRegister("sync", register, options)).as(output).isZero();

    assertThat(getStanding("joy")).isEqualTo(Standing.REVOKED);
    assertThat(getStanding("amina")).isEqualTo(Standing.RETIRED);
    assertThat(getStanding("relay")).isEqualTo(Standing.ENROLLED);
    assertThat(readInvitations()).map(card -> card.enrolment().deviceId()).containsExactly("juma");
    assertThat(runWithRegister("sync", register, options)).isZero();
    assertThat(output).contains("already revoked", "already retired", "Nothing to change");
  }

  @Test
  void retiredDeviceIsRevoked() throws IOException {
    String register = "device_id\ngrace\namina\n";
    assertThat(runWithRegister("sync", register, "--apply", "--retire-missing=joy")).isZero();

    assertThat(runWithRegister("sync", register, "--apply", "--revoke-missing=joy")).isZero();

    assertThat(getStanding("joy")).isEqualTo(Standing.REVOKED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--revoke-missing=jo", "--retire-missing=JOY", "--revoke-missing=ward"})
  void withdrawalOfAnUnknownDeviceFails(String option) throws IOException {
    assertThat(runProgram("retire", "joy")).isZero();

    assertThat(runWithRegister("sync", "device_id\ngrace\namina\n", "--apply", option))
        .isEqualTo(2);

    assertThat(output).contains("no device is enrolled or invited as " + option.split("=", 2)[1]);
  }

  @ParameterizedTest
  @ValueSource(strings = {"hidden", "veryHidden"})
  void hiddenSheetIsNotRead(String state) throws IOException {
    Path file = TestWorkbooks.writeWorkbook(directory, REGISTER + "juma,Juma,Kisian,ward,", "0");
    try (FileSystem archive = FileSystems.newFileSystem(file)) {
      Path part = archive.getPath("xl/workbook.xml");
      Files.writeString(
          part, Files.readString(part).replace("2\" state=\"visible", "2\" state=\"" + state));
    }

    assertThat(runProgram("sync", "--csv", file.toString(), "--apply")).as(output).isEqualTo(2);

    assertThat(output).contains("missing column device_id");
    assertThat(readInvitations()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "--revoke-missing, --days=7, lacks joy",
    "--revoke-missing=jo, --days=7, lacks joy",
    "--revoke-missing=joy, --keep-missing=joy, 'joy'",
    "--revoke-missing=grace, --keep-missing=joy, has a row"
  })
  void unclearWithdrawalChangesNothing(String first, String second, String expected)
      throws IOException {
    byte[] roster = readRosterBytes();

    assertThat(runWithRegister("sync", "device_id\ngrace\namina\n", "--apply", first, second))
        .isEqualTo(2);

    assertThat(output).contains(expected);
    assertThat(readRosterBytes()).isEqualTo(roster);
  }

  @ParameterizedTest
  @CsvSource({
    "007, '', 7, ''",
    "7, Juma, 007, Juma Otieno",
    "CHW-007, '', 7, ''",
    "7, '', CHW-7, ''",
    "CHW-7, Juma, 007, Juma",
    "CHW-7, Juma, KE-007, JUMA"
  })
  void fileAddsNoDuplicateOfARevokedWorker(
      String knownId, String knownName, String newId, String newName) throws IOException {
    assertThat(runProgram("enroll", knownId, "--village=Kisian", "--name", knownName)).isZero();
    assertThat(runProgram("revoke", knownId)).isZero();
    String register = "device_id,name,village\n" + newId + "," + newName + ",Kisian\n";

    for (String command : List.of("sync", "invite", "enroll")) {
      assertThat(runWithRegister(command, register)).as(output).isEqualTo(2);
      assertThat(output).contains("workers.csv:2", "known as '" + knownId + "'");
    }

    assertThat(runProgram("invite", newId, "--village=Kisian")).isZero();
    assertThat(runWithRegister("invite", register)).as(output).isZero();
  }

  @ParameterizedTest
  @CsvSource({"relay-02, '', 2, Juma", "relay-2, '', CHW-2, ''", "CHW-2, Ruth, KE-2, Juma"})
  void otherDeviceWithTheSameNumberBlocksNoRow(
      String knownId, String knownName, String newId, String newName) throws IOException {
    assertThat(runProgram("enroll", knownId, "--village=Kisian", "--name", knownName)).isZero();
    String register = REGISTER + newId + "," + newName + ",Kisian,,\n";

    assertThat(runWithRegister("sync", register, "--keep-missing", knownId)).as(output).isZero();
    assertThat(runWithRegister("invite", register)).as(output).isZero();
  }

  @ParameterizedTest
  @CsvSource({"'juma,Kisian,12', facility '12'", "'juma,3,ward', village '3'"})
  void numberFormatMovesNobody(String row, String expected) throws IOException {
    String register = "device_id,village,facility\n";
    assertThat(runWithRegister("enroll", register + "juma,3,12\n")).isZero();
    String file = TestWorkbooks.writeWorkbook(directory, register + row, "\"K-\"#").toString();
    byte[] roster = readRosterBytes();

    assertThat(runProgram("sync", "--csv", file, "--apply")).isEqualTo(2);

    assertThat(output).contains("leaves " + expected);
    assertThat(readRosterBytes()).isEqualTo(roster);
  }

  @ParameterizedTest
  @CsvSource({
    "'name,village', '????,Kisian', encoding",
    "'name,village', 'Juma,Ko?o', encoding",
    "'village,facility', 'Kisian,NA', may mean no facility",
    "'village,facility', 'Kisian,0', may mean no facility",
    "'worker,community', 'Juma,Kisian', '[worker, community] are unknown'"
  })
  void misreadCellIsRefusedWithItsCause(String columns, String cells, String expected)
      throws IOException {
    for (String command : List.of("sync", "invite", "enroll")) {
      assertThat(runWithRegister(command, "device_id," + columns + "\njuma," + cells)).isEqualTo(2);
      assertThat(output).contains("workers.csv:2", expected);
    }
  }

  @Test
  void workbookIsReadAsItIsShown() throws IOException {
    String file =
        TestWorkbooks.writeWorkbook(directory, "device_id,village,facility\n7,3,12", "\"K-\"000")
            .toString();
    assertThat(runProgram("enroll", "--csv", file)).as(output).isZero();

    assertThat(runProgram("sync", "--csv", file)).as(output).isZero();

    assertThat(output).contains("Nothing to change");
    assertThat(readRoster().findMember("K-007").enrolment().village()).isEqualTo("K-003");
  }

  private Standing getStanding(String deviceId) throws IOException {
    return readRoster().getStanding(readRoster().findMember(deviceId).index(), 0);
  }
}
