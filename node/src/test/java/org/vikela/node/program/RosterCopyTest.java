package org.vikela.node.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Roster;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.store.DataDirectory;

class RosterCopyTest {
  @RegisterExtension final TestProgram program = new TestProgram();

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
  @ExpectedToFail(message = "index of the second device")
  void programRestoredOnAnotherMachineReusesNoIndex() throws IOException {
    Member mercy = enrollDevice("mercy");
    Files.write(rosterFile, backup);
    program.deleteRosterCopy();

    assertThat(enrollDevice("zawadi").index())
        .as("index of the second device")
        .isNotEqualTo(mercy.index());
  }

  @Test
  void deletingTheCopyDiscardsAnUnpushedRevocation() throws IOException {
    program.changeRoster(authority -> authority.revoke("juma"));
    Files.write(rosterFile, backup);
    program.deleteRosterCopy();

    enrollDevice("zawadi");

    assertThat(readRoster().findMember("juma").revoked()).isFalse();
  }

  @Test
  void longerCopyOfAnotherBranchChangesNothing() throws IOException {
    enrollDevice("mercy");
    byte[] expected = Files.readAllBytes(rosterFile);
    Files.write(rosterFile, backup);
    program.deleteRosterCopy();
    enrollDevice("zawadi");
    enrollDevice("joy");
    Files.write(rosterFile, expected);

    ProgramDirectory.open(program.getDirectory()).close();

    assertThat(rosterFile).hasBinaryContent(expected);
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

    ProgramDirectory.open(program.getDirectory()).close();

    assertThat(rosterFile).hasBinaryContent(backup);
  }

  @Test
  void unwritableCopyBlocksNoRevocation() throws IOException {
    program.deleteRosterCopy();
    Files.createDirectories(copyFile.resolve("child"));

    program.changeRoster(authority -> authority.revoke("juma"));

    assertThat(readRoster().findMember("juma").revoked()).isTrue();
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
