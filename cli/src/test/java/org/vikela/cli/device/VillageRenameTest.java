package org.vikela.cli.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.cli.VikelaCommand;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.RosterFile;
import org.vikela.node.program.Invitation;
import org.vikela.node.program.Invitations;

/** The catalog names a village by its index, so a corrected name must keep it. */
class VillageRenameTest {
  @TempDir Path directory;

  @BeforeEach
  void createProgram() throws IOException {
    String register = "device_id,village,facility\ngrace,Maseno,ward\njoy,Maseno,\namina,Kisian,\n";
    runProgram("init", "--csv", writeRegister(register));
  }

  @Test
  void correctedVillageKeepsItsIndexForAllOfItsEntries() throws IOException {
    runProgram("invite", "juma", "--village", "Maseno", "--facility", "laboratory");
    runProgram("revoke", "joy");
    String rows = "grace,Masseno\njuma,Masseno\nward,\n";

    runProgram("rename-village", "maseno", "Masseno");

    runProgram("enroll", "joy", "--replace");
    for (String id : List.of("grace", "joy", "ward")) {
      assertThat(readMember(id).villageIndex()).as(id).isZero();
      assertThat(readMember(id).enrolment().village()).isEqualTo("Masseno");
    }
    Invitation invitation = new Invitations(directory, Clock.systemUTC()).readInvitations().get(0);
    assertThat(invitation.enrolment().village()).isEqualTo("Masseno");
    assertThat(invitation.facilities().get(0).village()).isEqualTo("Masseno");
    assertThat(syncVillages(rows)).contains("Nothing to change");
  }

  @Test
  void formerNameCanReturnOrNameAnotherVillage() throws IOException {
    runProgram("rename-village", "Kisian", "Kissian");
    runProgram("rename-village", "Kissian", "Kisian");
    runProgram("enroll", "juma", "--village", "Kissian");

    assertThat(readMember("amina").villageIndex()).isOne();
    assertThat(readMember("juma").villageIndex()).isNotIn(0, 1);
  }

  @ParameterizedTest
  @CsvSource({
    "Luanda, Maseno, Kisian, false",
    "Luanda, Luanda, Maseno, true",
    "Kisian, Kisian, Kisian, true"
  })
  void moveRenamesNoVillage(
      String graceVillage, String joyVillage, String aminaVillage, boolean emptiesVillage)
      throws IOException {
    String output =
        syncVillages(
            "grace,%s\njoy,%s\namina,%s\n".formatted(graceVillage, joyVillage, aminaVillage));

    assertThat(readMember("grace").villageIndex()).isPositive();
    assertThat(output.contains("reach nobody")).as(output).isEqualTo(emptiesVillage);
  }

  @Test
  void syncRefusesWhatMayBeARenameOrAMove() throws IOException {
    String register = writeRegister("device_id,village\ngrace,Luanda\njoy,Luanda\n");

    assertThat(runProgram(2, "sync", "--apply", "--csv", register))
        .contains("leaves village 'Maseno'", "'Luanda' is new", "rename-village");

    assertThat(readMember("grace").enrolment().village()).isEqualTo("Maseno");
    runProgram("edit", "grace", "--village", "Luanda");
    assertThat(runProgram("sync", "--apply", "--csv", register)).contains("reach nobody");
    assertThat(readMember("joy").villageIndex()).isNotIn(0, 1);
  }

  @ParameterizedTest
  @CsvSource({
    "Ahero, Luanda, no village 'Ahero'",
    "Maseno, KISIAN, exists already",
    "Maseno, ' ', village",
    "Kisian, Ahero, no working device"
  })
  void invalidRenameChangesNothing(String formerName, String name, String expected)
      throws IOException {
    runProgram("revoke", "amina");
    byte[] roster = Files.readAllBytes(directory.resolve("roster.bin"));

    assertThat(runProgram(2, "rename-village", formerName, name)).contains(expected);

    assertThat(directory.resolve("roster.bin")).hasBinaryContent(roster);
  }

  @Test
  void moveLeavesAnUnlistedInvitationInItsVillage() throws IOException {
    runProgram("invite", "juma", "--village", "Kisian");

    syncVillages("amina,Ahero\n");

    Invitation invitation = new Invitations(directory, Clock.systemUTC()).readInvitations().get(0);
    assertThat(invitation.enrolment().village()).isEqualTo("Kisian");
    assertThat(readMember("amina").villageIndex()).isNotIn(0, 1);
  }

  @Test
  void editOfAVillagesLastDeviceIsAMove() throws IOException {
    assertThat(runProgram("edit", "amina", "--village", "Luanda")).contains("reach nobody");

    assertThat(readMember("amina").villageIndex()).isNotIn(0, 1);
  }

  private Member readMember(String id) throws IOException {
    return RosterFile.decode(Files.readAllBytes(directory.resolve("roster.bin"))).findMember(id);
  }

  private String syncVillages(String rows) throws IOException {
    return runProgram("sync", "--apply", "--csv", writeRegister("device_id,village\n" + rows));
  }

  private String writeRegister(String register) throws IOException {
    return Files.writeString(directory.resolve("workers.csv"), register).toString();
  }

  /** Returns the output of a command that must succeed. */
  private String runProgram(String command, String... arguments) {
    return runProgram(0, command, arguments);
  }

  private String runProgram(int expectedStatus, String command, String... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    String[] line =
        Stream.concat(Stream.of("program", command, directory.toString()), Stream.of(arguments))
            .toArray(String[]::new);
    int status = VikelaCommand.createCommandLine().setOut(writer).setErr(writer).execute(line);
    assertThat(status).as(output.toString()).isEqualTo(expectedStatus);
    return output.toString();
  }
}
