package org.vikela.node.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.identity.Roster;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.store.DataDirectory;
import org.vikela.runtime.store.DurableFiles;

class RosterCopyTest {
  @RegisterExtension final TestProgram program = new TestProgram();

  private final List<String> events = new ArrayList<>();
  private Path rosterFile;
  private Path copyFile;
  private byte[] backup;

  @BeforeEach
  void backUpRoster() throws IOException {
    rosterFile = ProgramDirectory.getRosterFile(program.getDirectory());
    copyFile = new RosterCopy(program.getDirectory()).getFile();
    backup = Files.readAllBytes(rosterFile);
  }

  @Test
  void restoredProgramReusesNoIndex() throws IOException {
    Member mercy = enrollDevice("mercy");
    Files.write(rosterFile, backup);

    assertThatThrownBy(() -> enrollDevice("zawadi")).hasMessageContaining(copyFile.toString());
    Files.write(rosterFile, Files.readAllBytes(copyFile));

    assertThat(enrollDevice("zawadi").index()).isEqualTo(mercy.index() + 1);
    assertThat(readRoster().findMember("mercy")).isEqualTo(mercy);
  }

  @Test
  void programRestoredOnAnotherMachineReusesNoIndex() throws IOException {
    TestNode clinic = program.startNode("clinic");
    Member mercy = enrollDevice("mercy");
    pushRoster(clinic);
    restoreOnAnotherMachine();

    assertThatThrownBy(() -> enrollDevice("zawadi")).hasMessageContaining("moved or restored");
    pushRoster(clinic);

    assertThat(enrollDevice("zawadi").index()).isEqualTo(mercy.index() + 1);
    assertThat(readRoster().findMember("mercy")).isEqualTo(mercy);
  }

  @Test
  @ExpectedToFail(message = "index of the second device")
  void pushToAnOutdatedDeviceReusesNoIndex() throws IOException {
    TestNode clinic = program.startNode("clinic");
    Member mercy = enrollDevice("mercy");
    restoreOnAnotherMachine();

    pushRoster(clinic);

    assertThat(enrollDevice("zawadi").index())
        .as("index of the second device")
        .isNotEqualTo(mercy.index());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"outdated copy", "no rosters directory", "directory of 0.4.0", "files of 0.4.0"})
  @ExpectedToFail(message = "revocation after an undetected restore")
  void undetectedRestoreRevertsNoRevocation(String machine) throws IOException {
    TestNode clinic = program.startNode("clinic");
    program.changeRoster(authority -> authority.revoke("juma"));
    restoreOnAnotherMachine();
    switch (machine) {
      case "outdated copy" -> Files.write(copyFile, backup);
      case "no rosters directory" -> pushRoster(clinic);
      default -> Files.delete(program.getDirectory().resolve("roster.stamp"));
    }
    if (machine.equals("files of 0.4.0")) {
      clinic.stopNode();
      DurableFiles.deleteRecursively(program.getDirectory().resolve("devices"));
    }

    assertThat(readRoster().findMember("juma").revoked())
        .as("revocation after an undetected restore")
        .isTrue();
  }

  @Test
  void revocationAfterAPushOfABackupRotatesTheGroupKey() throws IOException {
    TestNode clinic = program.startNode("clinic");
    enrollDevice("mercy");
    program.changeRoster(authority -> List.of("juma", "amina").forEach(authority::revoke), clinic);
    byte[] original = Files.readAllBytes(rosterFile);
    restoreOnAnotherMachine();
    pushRoster(clinic);
    int pushedGeneration = readRoster().getLog().findGroupKey().getGeneration();
    program.rollBackRoster(original);

    program.changeRoster(authority -> authority.revoke("mercy"));

    assertThat(readRoster().getLog().findGroupKey().getGeneration())
        .isGreaterThan(pushedGeneration);
  }

  @Test
  void restoredDeviceResolvesAForkThatItRefused() throws IOException {
    TestNode clinic = program.startNode("clinic");
    Member mercy = enrollDevice("mercy");
    pushRoster(clinic);
    clinic.stopNode();
    TestNode restored = program.startWipedNode("clinic");
    program.rollBackRoster(backup);
    enrollDevice("zawadi");
    assertThatThrownBy(() -> pushRoster(restored)).hasMessageContaining("forked");
    Files.write(rosterFile, backup);

    pushRoster(restored);

    assertThat(readRoster().findMember(mercy.index())).isEqualTo(mercy);
  }

  @Test
  void pushOfAReadOnlyBackupThatLacksARevocationFails() throws IOException {
    TestNode clinic = program.startNode("clinic");
    program.changeRoster(authority -> authority.revoke("juma"));
    Files.write(rosterFile, backup);

    // Root can still write, and must get the same error.
    program.getDirectory().toFile().setWritable(false);
    try {
      assertThatThrownBy(() -> pushRoster(clinic)).hasMessageContaining("lacks changes");
    } finally {
      program.getDirectory().toFile().setWritable(true);
    }
  }

  @Test
  void pushOfAReadOnlyBackupToADeviceOnAnotherBranchWarns() throws IOException {
    TestNode clinic = program.startNode("clinic");
    enrollDevice("mercy");
    enrollDevice("zawadi");
    pushRoster(clinic);
    program.rollBackRoster(backup);
    program.changeRoster(authority -> authority.revoke("juma"));
    Files.write(rosterFile, backup);

    // Root can still write, and must get the same warning.
    program.getDirectory().toFile().setWritable(false);
    try {
      pushRoster(clinic);
    } finally {
      program.getDirectory().toFile().setWritable(true);
    }

    assertThat(events).anyMatch(event -> event.contains("conflict with the device's"));
  }

  @Test
  void programOfAnEarlierReleaseNeedsNoDevicesDirectory() throws IOException {
    program.deleteRosterCopy();
    Path stampFile = program.getDirectory().resolve("roster.stamp");
    Files.delete(stampFile);
    DurableFiles.deleteRecursively(program.getDirectory().resolve("devices"));

    assertThat(enrollDevice("mercy").index()).isEqualTo(3);

    assertThat(Files.getPosixFilePermissions(stampFile)).contains(PosixFilePermission.OTHERS_READ);
  }

  @Test
  void damagedCopyLeavesAnUnrestoredProgramUsable() throws IOException {
    Files.write(copyFile, new byte[100]);

    assertThat(enrollDevice("mercy").index()).isEqualTo(3);

    assertThat(copyFile).hasSameBinaryContentAs(rosterFile);
  }

  @Test
  void restoredDeviceConfirmsNoRoster() throws IOException {
    TestNode clinic = program.startWipedNode("clinic");
    enrollDevice("mercy");
    restoreOnAnotherMachine();

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> pushRoster(clinic)).hasMessageContaining("nothing was pushed");
    }

    assertThatThrownBy(this::readRoster).hasMessageContaining("moved or restored");
  }

  @Test
  void recoveredEntriesKeepTheGroupKeyAheadOfRevokedHandsets() throws IOException {
    TestNode clinic = program.startNode("clinic");
    program.changeRoster(authority -> authority.revoke("juma"));
    program.changeRoster(authority -> authority.revoke("amina"));
    program.changeRoster(
        authority -> {
          for (int dayCount = 1; dayCount <= 120; dayCount++) {
            authority.setSettings(new ProgramSettings(dayCount * 86_400L));
          }
        },
        clinic);
    byte[] expected = Files.readAllBytes(rosterFile);
    restoreOnAnotherMachine();

    pushRoster(clinic);

    assertThat(rosterFile).hasBinaryContent(expected);
  }

  @Test
  void entryOfAnotherProgramOrVersionIsNotAppended() throws IOException {
    ProgramAuthority other = new ProgramAuthority(new PrivateKeys(new byte[32]));
    for (int dayCount = 1; dayCount <= 4; dayCount++) {
      other.setSettings(new ProgramSettings(dayCount * 86_400L));
    }
    RosterEntry ownEntry = readRoster().getLog().getEntry(3);

    try (ProgramDirectory directory = ProgramDirectory.open(program.getDirectory())) {
      for (RosterEntry entry : List.of(ownEntry, other.getRoster().getLog().getEntry(4))) {
        assertThatThrownBy(() -> directory.loadAuthority().appendSignedEntries(List.of(entry)))
            .hasMessageContaining("version 4");
      }
    }
  }

  @Test
  void entryThatReusesAnIndexIsNotAppended() throws IOException {
    program.changeRoster(authority -> authority.revoke("juma"));
    enrollDevice("zawadi");
    List<RosterEntry> entries = List.of(readRoster().getLog().getEntry(5));
    program.rollBackRoster(backup);
    enrollDevice("mercy");

    try (ProgramDirectory directory = ProgramDirectory.open(program.getDirectory())) {
      assertThatThrownBy(() -> directory.loadAuthority().appendSignedEntries(entries))
          .hasMessageContaining("another branch");
    }
  }

  @Test
  void pushChangesNoBackupWhoseLaterEntriesTheCopyHas() throws IOException {
    TestNode clinic = program.startNode("clinic");
    program.changeRoster(authority -> authority.revoke("juma"), clinic);
    Files.write(rosterFile, backup);

    pushRoster(clinic);

    assertThat(rosterFile).hasBinaryContent(backup);
    assertThatThrownBy(this::readRoster).hasMessageContaining("lacks changes");
  }

  @Test
  void pushOfARosterThatLacksASignedRevocationFails() throws IOException {
    TestNode clinic = program.startNode("clinic");
    program.changeRoster(authority -> authority.revoke("juma"));
    Files.write(rosterFile, backup);

    assertThatThrownBy(() -> pushRoster(clinic)).hasMessageContaining("lacks changes");
  }

  @Test
  void pushAfterARefusedForkTakesTheDevicesBranch() throws IOException {
    TestNode clinic = program.startNode("clinic");
    Member mercy = enrollDevice("mercy");
    pushRoster(clinic);
    program.rollBackRoster(backup);
    enrollDevice("zawadi");
    assertThatThrownBy(() -> pushRoster(clinic)).hasMessageContaining("forked");
    Files.write(rosterFile, backup);

    assertThatThrownBy(this::readRoster).hasMessageContaining("refused them as a fork");
    pushRoster(clinic);

    assertThat(readRoster().findMember(mercy.index())).isEqualTo(mercy);
    assertThat(events).anyMatch(event -> event.contains("repeat those that are missing"));
  }

  @Test
  void programOfAnEarlierReleaseGetsItsCopyWhenItIsOpened() throws IOException {
    enrollDevice("mercy");
    program.deleteRosterCopy();
    Files.delete(program.getDirectory().resolve("roster.stamp"));

    assertThat(readRoster().findMember("mercy")).isNotNull();
    Files.write(rosterFile, backup);

    assertThatThrownBy(this::readRoster).hasMessageContaining("lacks changes");
  }

  @Test
  void backupOfOnlyKeyAndRosterIsRefusedUntilItIsCopied(@TempDir Path target) throws IOException {
    for (String name : List.of("program.key", "roster.bin")) {
      Files.copy(program.getDirectory().resolve(name), target.resolve(name));
    }
    program.deleteRosterCopy();

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> ProgramDirectory.open(target)).hasMessageContaining("or restored");
    }
    Files.copy(rosterFile, copyFile);

    ProgramDirectory.open(target).close();
  }

  @Test
  void directoryThatWasNotRestoredNeedsNoCopy() throws IOException {
    program.deleteRosterCopy();

    assertThat(enrollDevice("mercy").index()).isEqualTo(3);
  }

  @Test
  void overwritingTheCopyDiscardsAnUnpushedRevocation() throws IOException {
    program.changeRoster(authority -> authority.revoke("juma"));
    program.rollBackRoster(backup);

    enrollDevice("zawadi");

    assertThat(readRoster().findMember("juma").revoked()).isFalse();
  }

  @Test
  void rosterOfAnotherBranchIsRefusedAndChangesNoFile() throws IOException {
    enrollDevice("mercy");
    byte[] duplicate = Files.readAllBytes(rosterFile);
    program.rollBackRoster(backup);
    enrollDevice("zawadi");
    enrollDevice("joy");
    byte[] expectedCopy = Files.readAllBytes(copyFile);
    Files.write(rosterFile, duplicate);

    assertThatThrownBy(() -> enrollDevice("ruth")).hasMessageContaining("conflicts");

    assertThat(rosterFile).hasBinaryContent(duplicate);
    assertThat(copyFile).hasBinaryContent(expectedCopy);
  }

  @Test
  void damagedRosterDoesNotReplaceTheCopy() throws IOException {
    Files.write(rosterFile, new byte[100]);

    assertThatThrownBy(() -> enrollDevice("mercy")).hasMessageContaining("roster");

    assertThat(copyFile).hasBinaryContent(backup);
  }

  @Test
  void olderCopyChangesNothing() throws IOException {
    Member mercy = enrollDevice("mercy");
    Files.write(copyFile, backup);

    assertThat(readRoster().findMember("mercy")).isEqualTo(mercy);
  }

  @Test
  void copyWithAnInvalidSignatureChangesNothing() throws IOException {
    enrollDevice("mercy");
    byte[] copy = Files.readAllBytes(copyFile);
    copy[copy.length - 10] ^= 1;
    Files.write(copyFile, copy);
    Files.write(rosterFile, backup);

    assertThatThrownBy(this::readRoster).hasMessageContaining("moved or restored");

    assertThat(rosterFile).hasBinaryContent(backup);
  }

  @Test
  void unwritableCopyBlocksNoRevocation() throws IOException {
    program.deleteRosterCopy();
    Files.createDirectories(copyFile.resolve("child"));

    program.changeRoster(authority -> authority.revoke("juma"));

    assertThat(readRoster().findMember("juma").revoked()).isTrue();
  }

  private void restoreOnAnotherMachine() throws IOException {
    Files.write(rosterFile, backup);
    program.deleteRosterCopy();
  }

  private void pushRoster(TestNode node) throws IOException {
    new RosterExchange(program.getDirectory(), node.client(), events::add).exchangeEntries();
  }

  private Member enrollDevice(String deviceId) throws IOException {
    try (ProgramDirectory directory = ProgramDirectory.open(program.getDirectory())) {
      return directory
          .enrollDevices(List.of(new Enrolment(deviceId, deviceId, "Kisian", false)))
          .get(0)
          .member();
    }
  }

  private Roster readRoster() throws IOException {
    ProgramDirectory.open(program.getDirectory()).close();
    return DataDirectory.readRoster(rosterFile);
  }
}
