package org.vikela.cli.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.testing.ExpectedToFail;

class FormattedIdTest extends RegisterFixture {
  @Test
  void unlistedRelayDoesNotBlockANumericId() throws IOException {
    assertThat(runProgram("enroll", "relay-2", "--village", "Kisian")).isZero();

    assertThat(runWithRegister("sync", REGISTER + "2,,Kisian,,\n", "--apply")).as(output).isZero();

    assertThat(readInvitations()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "7, 000\"-2024\", '7,Kisian,ward', device_id '007-2024'",
    "K7, \"CHW-\"#, '7,Kisian,ward', device_id 'CHW-7'",
    "juma, \"HC-\"#, 'juma,Kisian,12', facility 'HC-12'",
    "juma, \"V-\"#, 'juma,3,ward', village 'V-3'"
  })
  void formattedCellDoesNotReplaceItsRawValue(
      String knownId, String format, String row, String expectedCell) throws IOException {
    String register = "device_id,village,facility\n";
    assertThat(runWithRegister("enroll", register + knownId + ",3,12\n")).as(output).isZero();
    String file = TestWorkbooks.writeWorkbook(directory, register + row, format).toString();

    assertThat(runProgram("sync", "--csv", file, "--apply", "--revoke-missing")).isEqualTo(2);

    assertThat(output).contains(expectedCell + " may be the ");
  }

  @Test
  void workbookWithFormatsIsUnchangedAfterItsEnrolment() throws IOException {
    String file =
        TestWorkbooks.writeWorkbook(directory, "device_id,village,facility\n7,3,12", "\"K-\"000")
            .toString();
    assertThat(runProgram("enroll", "--csv", file)).as(output).isZero();

    assertThat(runProgram("sync", "--csv", file)).as(output).isZero();

    assertThat(output).doesNotContain("K-007");
  }

  @Test
  void invitedIdDoesNotReplaceItsFormattedId() throws IOException {
    assertThat(syncClearedFormatTwice("CHW-7", "--apply")).as(output).isEqualTo(2);

    assertThat(output).contains("'7' may be the device known as 'CHW-7'");
    assertThat(runWithRegister("sync", REGISTER + "CHW-7,,,,\n", "--apply", "--revoke-missing"))
        .as(output)
        .isZero();
    assertThat(readRoster().findMember("CHW-7").revoked()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"CHW-007", "CHW-7", "7-2024"})
  void enrolledIdDoesNotReplaceItsFormattedId(String knownId) throws IOException {
    assertThat(syncClearedFormatTwice(knownId, "--apply", "--directories")).isEqualTo(2);

    assertThat(output).contains("workers.csv:5", "'7' may be the device known as '" + knownId);
    assertThat(readRoster().findMember(knownId).revoked()).isFalse();
  }

  @Test
  void invitedIdDoesNotUninviteItsFormattedId() throws IOException {
    assertThat(runProgram("invite", "CHW-7", "7", "--village", "Kisian")).isZero();

    assertThat(runWithRegister("sync", REGISTER + "7,,,,\n", "--apply", "--revoke-missing"))
        .isEqualTo(2);

    assertThat(readInvitations()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({
    "sync, 007, '', true",
    "sync, CHW-007, '', true",
    "sync, CHW-007, '', false",
    "sync, CHW-7, Juma, true",
    "sync, CHW-7, Juma, false",
    "invite, 007, '', true",
    "enroll, CHW-007, Juma, false"
  })
  void clearedFormatAddsNoDevice(String command, String knownId, String name, boolean revoked)
      throws IOException {
    assertThat(runProgram("enroll", knownId, "--village", "Kisian", "--name", name)).isZero();
    if (revoked) {
      assertThat(runProgram("revoke", knownId)).isZero();
    }
    String register = "device_id,name,village\n7," + name + ",Kisian\n";
    String[] options = command.equals("sync") ? new String[] {"--apply"} : new String[0];

    assertThat(runWithRegister(command, register, options)).as(output).isEqualTo(2);

    assertThat(output).contains("workers.csv:2", "'" + knownId + "' with another number format");
    assertThat(readInvitations()).isEmpty();
    assertThat(runProgram("invite", "7", "--village", "Kisian")).isZero();
    assertThat(runWithRegister(command, register, options)).as(output).isZero();
  }

  @Test
  @ExpectedToFail(message = "invitations beside an unnamed CHW-7")
  void clearedFormatWithoutZerosOrNamesInvitesNoDevice() throws IOException {
    syncClearedFormatTwice("CHW-7", "--apply");

    assertThat(readInvitations()).as("invitations beside an unnamed CHW-7").isEmpty();
  }

  @Test
  void paddedIdWithAnotherNameDoesNotBlockANumericId() throws IOException {
    assertThat(runProgram("enroll", "relay-02", "--village", "Kisian", "--name", "Market"))
        .isZero();

    assertThat(runWithRegister("sync", REGISTER + "2,Juma,Kisian,,\n")).as(output).isZero();
  }

  @ParameterizedTest
  @CsvSource({"invite, false", "sync, false", "sync, true"})
  void unnamedPaddedRelayDoesNotBlockANamedWorker(String command, boolean revoked)
      throws IOException {
    assertThat(runProgram("enroll", "relay-02", "--village", "Kisian")).isZero();
    if (revoked) {
      assertThat(runProgram("revoke", "relay-02")).isZero();
    }

    assertThat(runWithRegister(command, "device_id,name,village\n2,Juma,Kisian\n"))
        .as(output)
        .isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "2, Juma, relay-2, Market",
    "2, Juma, relay-2, ''",
    "2, '', relay-2, ''",
    "relay-2, Market, 2, Juma",
    "007, Juma, 7, Ruth"
  })
  void listedDeviceDoesNotBlockARevocation(
      String missingId, String missingName, String listedId, String listedName) throws IOException {
    String register = REGISTER + listedId + "," + listedName + ",Kisian,,\n";
    assertThat(runProgram("enroll", missingId, "--village", "Kisian", "--name", missingName))
        .isZero();
    assertThat(runProgram("enroll", listedId, "--village", "Kisian", "--name", listedName))
        .isZero();

    assertThat(runWithRegister("sync", register, "--apply", "--revoke-missing"))
        .as(output)
        .isZero();

    assertThat(readRoster().findMember(missingId).revoked()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "000\"-24\", 015-24, enroll, true",
    "000\"-24\", 015-24, invite, false",
    "\"A-\"000, B-024, enroll, false",
    "\"A-\"000, B-024, invite, true",
    "\"A-\"000, B-024, sync, true"
  })
  void formattedWorkerDoesNotBlockARevocation(
      String format, String missingId, String firstCommand, boolean named) throws IOException {
    String register =
        named ? "device_id,name,village\n24,Juma,Kisian" : "device_id,village\n24,Kisian";
    String file = TestWorkbooks.writeWorkbook(directory, register, format).toString();
    assertThat(runProgram("enroll", missingId, "--village", "Kisian", "--name", "Ruth")).isZero();
    assertThat(runProgram(firstCommand, "--csv", file)).as(output).isZero();

    assertThat(runProgram("sync", "--csv", file, "--apply", "--revoke-missing"))
        .as(output)
        .isZero();

    assertThat(readRoster().findMember(missingId).revoked()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"CHW-007, 7", "007, 7", "7, 007", "7, CHW-7"})
  void newIdWithARespelledNameRevokesNoDevice(String knownId, String newId) throws IOException {
    assertThat(runProgram("enroll", knownId, "--village", "Kisian", "--name", "Juma")).isZero();
    String register = REGISTER + newId + ",Juma Otieno,Kisian,,\n";

    assertThat(runWithRegister("sync", register, "--apply", "--revoke-missing")).isEqualTo(2);

    assertThat(readRoster().findMember(knownId).revoked()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Juma Otieno", "Jumah", "Otieno-Juma"})
  void changedPrefixWithACorrectedNameRevokesNoDevice(String name) throws IOException {
    assertThat(runProgram("enroll", "CHW-007", "--village", "Kisian", "--name", "Juma")).isZero();
    String register = "device_id,name,village\n7," + name + ",Kisian";
    String file = TestWorkbooks.writeWorkbook(directory, register, "\"CHW\"000").toString();

    assertThat(runProgram("sync", "--csv", file, "--apply", "--revoke-missing")).isEqualTo(2);

    assertThat(readRoster().findMember("CHW-007").revoked()).isFalse();
  }

  @Test
  @ExpectedToFail(message = "revocation of an unnamed CHW-007")
  void changedPrefixThatWasEnrolledRevokesNoDevice() throws IOException {
    assertThat(runProgram("enroll", "CHW-007", "--village", "Kisian")).isZero();
    String register = "device_id,village\n7,Kisian";
    String file = TestWorkbooks.writeWorkbook(directory, register, "\"KE-\"000").toString();
    runProgram("sync", "--csv", file, "--apply", "--directories");

    runProgram("sync", "--csv", file, "--apply", "--revoke-missing");

    assertThat(readRoster().findMember("CHW-007").revoked())
        .as("revocation of an unnamed CHW-007")
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource({"7, 007", "7, CHW-007", "CHW-7, 007", "CHW-7, CHW-007"})
  void paddedCsvIdDoesNotInviteARevokedWorker(String knownId, String newId) throws IOException {
    assertThat(runProgram("enroll", knownId, "--village", "Kisian", "--name", "Juma")).isZero();
    assertThat(runProgram("revoke", knownId)).isZero();

    assertThat(runWithRegister("sync", REGISTER + newId + ",Juma,Kisian,,\n", "--apply"))
        .isEqualTo(2);

    assertThat(readInvitations()).isEmpty();
  }

  @Test
  void digitInTheFormatPreventsNoRevocation() throws IOException {
    String register = "device_id,village\n2,Kisian";
    String format = "\"KE-2-\"000";
    assertThat(runProgram("enroll", "KE-2-002", "KE-2-015", "--village", "Kisian")).isZero();
    String file = TestWorkbooks.writeWorkbook(directory, register, format).toString();

    assertThat(runProgram("sync", "--csv", file, "--apply", "--revoke-missing"))
        .as(output)
        .isZero();

    assertThat(readRoster().findMember("KE-2-015").revoked()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"sync, true", "invite, true", "invite, false", "enroll, false"})
  void formattedIdDoesNotDuplicateItsRawValue(String command, boolean revoked) throws IOException {
    assertThat(runProgram("enroll", "7", "--village", "Kisian")).isZero();
    if (revoked) {
      assertThat(runProgram("revoke", "7")).isZero();
    }
    String file =
        TestWorkbooks.writeWorkbook(directory, "device_id,village\n7,Kisian", "00").toString();

    assertThat(runProgram(command, "--csv", file)).as(output).isEqualTo(2);

    assertThat(output).contains("device_id '07' may be the ", "known as '7'");
    assertThat(runWithRegister(command, "device_id,village\n07,Kisian\n")).as(output).isZero();
  }

  @Test
  void refusalOfAnUnrelatedIdNamesAWorkingRemedy() throws IOException {
    assertThat(runProgram("enroll", "KE-2-015", "--village", "Kisian")).isZero();
    String register = REGISTER + "2,,Kisian,,\n";

    assertThat(runWithRegister("sync", register, "--apply", "--revoke-missing")).isEqualTo(2);

    assertThat(output).contains("if not, give 'KE-2-015' its own row, or revoke or uninvite it");
    assertThat(runProgram("revoke", "KE-2-015")).isZero();
    assertThat(runWithRegister("sync", register, "--apply", "--revoke-missing")).isZero();
  }

  /** Returns the exit status of the second sync, which has {@code --revoke-missing}. */
  private int syncClearedFormatTwice(String knownId, String... firstOptions) throws IOException {
    assertThat(runProgram("enroll", knownId, "--village", "Kisian")).isZero();
    String register = REGISTER + "7,,Kisian,,\n";
    runWithRegister("sync", register, firstOptions);
    return runWithRegister("sync", register, "--apply", "--revoke-missing");
  }
}
