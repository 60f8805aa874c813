package org.vikela.node.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Roster;
import org.vikela.node.testing.TestEnrolment;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.enrol.EnrolmentClient;
import org.vikela.runtime.enrol.EnrolmentCode;
import org.vikela.runtime.enrol.Refusal;
import org.vikela.runtime.enrol.RefusedException;
import org.vikela.runtime.lan.SocketRouter;
import org.vikela.runtime.store.DataDirectory;
import org.vikela.runtime.store.DurableFiles;
import org.vikela.runtime.store.FileKeyStorage;

/** After its backup, a laptop cancels one code, corrects another and issues a third. */
class InvitationRestoreTest {
  /** Where those changes survive. */
  enum Survivor {
    STATE_DIRECTORY,
    DEVICE,
    OTHER_LAPTOP
  }

  @RegisterExtension final TestProgram program = new TestProgram();
  @TempDir Path otherDirectory;
  private TestEnrolment laptop;
  private EnrolmentCode cancelledCode;
  private EnrolmentCode correctedCode;
  private EnrolmentCode laterCode;
  private byte[] backup;

  @BeforeEach
  void changeInvitationsAfterABackup() throws IOException {
    laptop = new TestEnrolment(program.getDirectory());
    cancelledCode = laptop.inviteDevice(createEnrolment("grace"));
    laptop.invitations.issueInvitations(
        List.of(createEnrolment("joy")), Map.of("lab", List.of("joy")), false, Duration.ofDays(1));
    backup = Files.readAllBytes(getRosterFile());
    laptop.invitations.cancelInvitations(List.of("grace"));
    correctedCode = laptop.inviteDevice(createEnrolment("joy"));
    laterCode = laptop.inviteDevice(createEnrolment("ruth"));
  }

  @AfterEach
  void stopServer() throws IOException {
    laptop.close();
  }

  @ParameterizedTest
  @EnumSource
  void changesThatSurvivedAnywhereAreRecovered(Survivor survivor) throws IOException {
    switch (survivor) {
      case STATE_DIRECTORY -> program.rollBackRoster(backup);
      case DEVICE -> {
        TestNode clinic = pushRoster(program.startNode("clinic"));
        restoreOnAnotherMachine();
        pushRoster(clinic);
      }
      case OTHER_LAPTOP -> {
        Path other = Files.copy(getRosterFile(), otherDirectory.resolve("roster.bin"));
        restoreOnAnotherMachine();
        try (ProgramDirectory directory = ProgramDirectory.open(program.getDirectory())) {
          assertThat(directory.mergeInvitations(other, line -> {})).isTrue();
        }
        assertRefused(laterCode, Refusal.SERVER_FAILED);
        laptop.invitations.confirmCodes();
      }
    }

    assertRefused(cancelledCode, Refusal.UNKNOWN);
    enrollDevice("joy", correctedCode);
    enrollDevice("ruth", laterCode);
    Roster roster = DataDirectory.readRoster(getRosterFile());
    assertThat(roster.findMember("ruth")).isNotNull();
    assertThat(roster.findMember("lab")).isNull();
  }

  /** The laptop's files equal those of one that changed nothing after its backup. */
  @Test
  void codesOfABackupEnrolNobodyIfNothingLaterSurvived() throws IOException {
    restoreOnAnotherMachine();
    TestNode clinic = program.startNode("clinic");
    EnrolmentCode newCode = laptop.inviteDevice(createEnrolment("mary"));
    pushRoster(pushRoster(clinic));

    assertRefused(cancelledCode, Refusal.SERVER_FAILED);
    assertThat(laptop.events).singleElement().asString().contains("'grace' is unconfirmed");
    assertThat(laptop.invitations.describeUnconfirmedCodes()).get().asString().contains(": 2.");
    enrollDevice("mary", newCode);

    laptop.invitations.cancelInvitations(List.of("grace"));
    laptop.invitations.confirmCodes();

    assertRefused(cancelledCode, Refusal.UNKNOWN);
    enrollDevice("joy", correctedCode);
  }

  @Test
  void deviceThatWasRestoredConfirmsNoCode() throws IOException {
    restoreOnAnotherMachine();
    laptop.invitations.confirmCodes();
    pushRoster(program.startNode("clinic")).stopNode();
    Path store = program.getDataDirectory("clinic").path();
    Path storeBackup = otherDirectory.resolve("clinic");
    copyFiles(store, storeBackup);
    laptop.invitations.cancelInvitations(List.of("grace"));
    pushRoster(program.startNode("clinic")).stopNode();
    DurableFiles.deleteRecursively(store);
    copyFiles(storeBackup, store);
    restoreOnAnotherMachine();

    pushRoster(pushRoster(program.startNode("clinic")));

    assertRefused(cancelledCode, Refusal.SERVER_FAILED);
  }

  private static void copyFiles(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  private void restoreOnAnotherMachine() throws IOException {
    program.rollBackRoster(backup);
    Files.delete(ProgramDirectory.getStateFile(program.getDirectory(), ".invitations"));
  }

  private TestNode pushRoster(TestNode node) throws IOException {
    new RosterExchange(program.getDirectory(), node.client(), line -> {}).exchangeEntries();
    return node;
  }

  private void assertRefused(EnrolmentCode code, Refusal expected) {
    assertThatThrownBy(() -> enrollDevice("refused-" + code.getSelector(), code))
        .isInstanceOfSatisfying(
            RefusedException.class, e -> assertThat(e.getRefusal()).isEqualTo(expected));
  }

  private void enrollDevice(String directoryName, EnrolmentCode code) throws IOException {
    new EnrolmentClient(
            program.getDataDirectory(directoryName),
            new FileKeyStorage(program.getKeyDirectory()),
            List.of(),
            SocketRouter.SYSTEM)
        .enrollDevice(code);
  }

  private Path getRosterFile() {
    return ProgramDirectory.getRosterFile(program.getDirectory());
  }

  private static Enrolment createEnrolment(String deviceId) {
    return new Enrolment(deviceId, deviceId, "Maseno", false);
  }
}
