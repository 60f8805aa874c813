package org.vikela.cli.device;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.node.program.Invitation;
import org.vikela.node.program.ProgramDirectory;

/** Open invitations outlive later commands, in the backup and on the sheet. */
class InvitationBackupTest extends RegisterFixture {
  @TempDir Path spareDirectory;

  @BeforeEach
  void inviteWorkers() {
    assertThat(runProgram("invite", "juma", "ruth", "--village=Kisian", "--facility=lab")).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "list",
        "invite mercy --village=Kisian",
        "invite joy --replace",
        "uninvite juma",
        "enroll mercy --village=Kisian",
        "revoke amina",
        "retention --days=30"
      })
  void keyAndRosterRestoreTheInvitations(String line) throws IOException {
    List<String> words = List.of(line.split(" "));
    assertThat(runProgram(words.get(0), words.stream().skip(1).toArray(String[]::new))).isZero();
    List<Invitation> expected = readInvitations();

    restoreBackup();

    assertThat(readInvitations()).isNotEmpty().isEqualTo(expected);
    assertThat(runProgram("invite", "pili", "--village=Kisian")).isZero();
    assertThat(readInvitations()).hasSize(expected.size() + 1).containsAll(expected);
  }

  @Test
  void firstChangeRestoresTheInvitationsToARosterWithoutThem() throws IOException {
    List<Invitation> expected = readInvitations();
    assertThat(runProgram("enroll", "mercy", "--village=Kisian")).isZero();
    Files.write(
        directory.resolve("roster.bin"),
        Files.readAllBytes(directory.resolve("devices/mercy/roster.bin")));

    assertThat(runWithRegister("sync", REGISTER, "--apply")).isZero();

    restoreBackup();
    assertThat(readInvitations()).isEqualTo(expected);
  }

  @Test
  void rosterRevealsNoCodeAndADeviceGetsNoInvitation() throws IOException {
    assertThat(runProgram("enroll", "mercy", "--village=Kisian")).isZero();

    assertThat(new String(readRosterBytes(), ISO_8859_1))
        .doesNotContain(readInvitations().get(0).symbols(), "juma");
    assertThat(Files.size(directory.resolve("devices/mercy/roster.bin")))
        .isLessThan(readRosterBytes().length);
  }

  @Test
  void damagedInvitationsLeaveTheRosterUsable() throws IOException {
    restoreBackup();
    byte[] file = readRosterBytes();
    file[file.length - 1] ^= 1;
    Files.write(directory.resolve("roster.bin"), file);

    assertThat(runProgram("revoke", "amina")).isZero();

    assertThat(readInvitations()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"invite", "sync"})
  void sheetHasEveryOpenCardAndTheNewOneFirst(String command) throws IOException {
    assertThat(runProgram("enroll", "ruth")).isZero();
    String option = command.equals("sync") ? "--apply" : "--days=7";

    assertThat(
            runWithRegister(
                command, REGISTER + "juma,,,lab,\nruth,,,lab,\nmercy,,Kisian,,\n", option))
        .isZero();
    assertThat(runProgram("invite", "pili", "--village=Kisian")).isZero();

    assertThat(directory.resolve("invitations.html"))
        .content()
        .containsSubsequence(readCode(3), readCode(0), readCode(2))
        .doesNotContain(readCode(1));
  }

  @Test
  void namedSheetHasOnlyTheCommandsCards() throws IOException {
    Path sheet = directory.resolve("mercy.html");

    assertThat(runProgram("invite", "mercy", "--village=Kisian", "--sheet=" + sheet)).isZero();

    assertThat(sheet).content().contains(readCode(2)).doesNotContain(readCode(0));
  }

  private String readCode(int index) throws IOException {
    return readInvitations().get(index).toCode().formatShortCode();
  }

  private void restoreBackup() throws IOException {
    for (String name : List.of("program.key", "roster.bin")) {
      Files.copy(directory.resolve(name), spareDirectory.resolve(name));
    }
    directory = spareDirectory;
    Files.delete(ProgramDirectory.getStateFile(directory, ".invitations"));
  }
}
