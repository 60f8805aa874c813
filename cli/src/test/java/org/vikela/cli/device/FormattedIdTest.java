package org.vikela.cli.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    assertThat(syncClearedFormatTwice("--apply")).as(output).isEqualTo(2);

    assertThat(output).contains("'7' may be the device known as 'CHW-007'");
    assertThat(runWithRegister("sync", REGISTER + "CHW-007,,,,\n", "--apply", "--revoke-missing"))
        .as(output)
        .isZero();
    assertThat(readRoster().findMember("CHW-007").revoked()).isFalse();
  }

  @Test
  @ExpectedToFail(message = "CHW-007 is revoked")
  void enrolledIdDoesNotReplaceItsFormattedId() throws IOException {
    syncClearedFormatTwice("--apply", "--directories");

    assertThat(readRoster().findMember("CHW-007").revoked()).as("CHW-007 is revoked").isFalse();
  }

  @Test
  @ExpectedToFail(message = "the revoked worker is invited")
  void clearedFormatDoesNotInviteARevokedDevice() throws IOException {
    assertThat(runProgram("enroll", "007", "--village", "Kisian")).isZero();
    assertThat(runProgram("revoke", "007")).isZero();

    runWithRegister("sync", REGISTER + "7,,Kisian,,\n", "--apply");

    assertThat(readInvitations()).as("the revoked worker is invited").isEmpty();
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
  private int syncClearedFormatTwice(String... firstOptions) throws IOException {
    assertThat(runProgram("enroll", "CHW-007", "--village", "Kisian")).isZero();
    String register = REGISTER + "7,,Kisian,,\n";
    runWithRegister("sync", register, firstOptions);
    return runWithRegister("sync", register, "--apply", "--revoke-missing");
  }
}
