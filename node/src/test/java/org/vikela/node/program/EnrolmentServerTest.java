package org.vikela.node.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.commons.io.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Roster;
import org.vikela.node.testing.LossyProxy;
import org.vikela.node.testing.TestEnrolment;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.enrol.EnrolmentClient;
import org.vikela.runtime.enrol.EnrolmentCode;
import org.vikela.runtime.enrol.Refusal;
import org.vikela.runtime.enrol.RefusedException;
import org.vikela.runtime.lan.SocketRouter;
import org.vikela.runtime.store.DataDirectory;
import org.vikela.runtime.store.FileKeyStorage;

class EnrolmentServerTest {
  private static final Enrolment GRACE = new Enrolment("grace", "Grace Atieno", "Maseno", false);
  private static final Duration VALIDITY = Duration.ofDays(1);

  @RegisterExtension final TestProgram program = new TestProgram();
  private TestEnrolment laptop;
  private EnrolmentCode code;

  @BeforeEach
  void startServer() throws IOException {
    laptop = new TestEnrolment(program.getDirectory());
    code = laptop.inviteDevice(GRACE);
  }

  @AfterEach
  void stopServer() throws IOException {
    laptop.close();
  }

  @Test
  void typedCodeFindsItsServerBesideAnotherProgramme(@TempDir Path otherDirectory)
      throws IOException {
    ProgramDirectory.createProgram(otherDirectory, List.of());
    TestNode clinic = program.startNode("clinic");
    try (TestEnrolment other = new TestEnrolment(otherDirectory)) {
      createClient("grace", other.getAddress(), laptop.getAddress())
          .enrollDevice(EnrolmentCode.parseText(code.formatShortCode()));
    }

    program.startNode("grace", clinic).deliverNote("clinic", "fever");

    assertThat(clinic.readInboxTexts()).containsExactly("fever");
  }

  @Test
  void earlierDeviceLearnsOfALaterOneWithoutAnyNote() throws IOException {
    enrollDevice("grace", code);
    TestNode grace = program.startNode("grace");
    enrollDevice("joy", laptop.inviteDevice(createEnrolment("joy")));

    program.startNode("joy", grace);

    await()
        .untilAsserted(
            () ->
                assertThat(grace.client().getJson("/v1/roster").findValuesAsText("device_id"))
                    .contains("joy"));
  }

  @Test
  void sameCodeRepairsTheLossOfAnyFrameAndAServerRestart() throws IOException {
    for (int frameIndex = 0; frameIndex < LossyProxy.FRAME_COUNT; frameIndex++) {
      String deviceId = "worker" + frameIndex;
      EnrolmentCode workerCode = laptop.inviteDevice(createEnrolment(deviceId));
      int expectedVersion = readRoster().getVersion() + 1;
      enrollWithLoss(deviceId, workerCode, frameIndex);
      laptop.restartServer(Duration.ZERO);

      assertThat(enrollDevice(deviceId, workerCode).version()).isEqualTo(expectedVersion);
      assertThat(readRoster().getVersion()).isEqualTo(expectedVersion);
    }
  }

  @Test
  void lostAnswerIsRepairedAfterExpiryAndAnotherCodeButOnlyForTheSameKey() throws IOException {
    enrollWithLoss("grace", code, LossyProxy.FRAME_COUNT - 1);
    enrollWithLoss(
        "grace", laptop.inviteDevice(createEnrolment("joy")), LossyProxy.FRAME_COUNT - 1);
    laptop.restartServer(Duration.ofDays(2));

    assertRefused(code, Refusal.USED);
    assertThat(enrollDevice("grace", code).enrolment()).isEqualTo(GRACE);
    assertThat(readRoster().getLog().readKeys(3).signingKey())
        .isNotEqualTo(readRoster().getLog().readKeys(4).signingKey());
  }

  @Test
  void trafficAndFilesHoldNoPlaintextSecret() throws IOException {
    try (LossyProxy proxy = new LossyProxy(laptop.getAddress(), LossyProxy.FRAME_COUNT, () -> {})) {
      createClient("grace").enrollDevice(proxy.redirectCode(code));
      assertThat(proxy.getTrafficText())
          .contains(code.getSelector())
          .doesNotContain(code.symbols().substring(4), "grace", "Maseno");
    }
    Path directory = program.getDataDirectory("grace").path();
    assertThat(directory.resolve("roster.bin"))
        .content(StandardCharsets.ISO_8859_1)
        .doesNotContain("Maseno");
    assertThat(directory.resolve("device.key"))
        .content(StandardCharsets.ISO_8859_1)
        .doesNotContainPattern("[0-9a-f]{64}");
    assertThat(directory.resolve("enrolment")).doesNotExist();
  }

  @Test
  void keyThatCannotBeSavedIsNotOffered() throws IOException {
    Files.createFile(program.getKeyDirectory());

    assertThatThrownBy(() -> enrollDevice("grace", code))
        .hasMessageContaining("cannot save the data key");

    assertThat(readRoster().findMember("grace")).isNull();
    Files.delete(program.getKeyDirectory());
    assertThat(enrollDevice("grace", code).enrolment()).isEqualTo(GRACE);
  }

  @Test
  void wrongAttemptsLockOneCodeUntilTheServerRestarts() throws IOException {
    for (int attempt = 0; attempt < Registrar.MAX_WRONG_ATTEMPTS; attempt++) {
      assertRefused(
          new EnrolmentCode(code.getSelector() + "0000000" + attempt, null), Refusal.WRONG_CODE);
    }

    assertRefused(code, Refusal.LOCKED);
    assertThat(program.getDataDirectory("refused").path().resolve("enrolment")).doesNotExist();
    enrollDevice("joy", laptop.inviteDevice(createEnrolment("joy")));
    laptop.restartServer(Duration.ZERO);
    assertThat(enrollDevice("grace", code).enrolment()).isEqualTo(GRACE);
  }

  @Test
  void expiredAndCancelledCodesAreRefused() throws IOException {
    assertThat(laptop.inviteDevice(GRACE)).isEqualTo(code);
    laptop.restartServer(VALIDITY);
    assertRefused(code, Refusal.EXPIRED);

    laptop.invitations.cancelInvitations(List.of("grace"));

    assertRefused(code, Refusal.UNKNOWN);
    assertThat(laptop.inviteDevice(GRACE).symbols()).isNotEqualTo(code.symbols());
  }

  @Test
  void restoredRosterReopensNoUsedCode() throws IOException {
    Path rosterFile = ProgramDirectory.getRosterFile(program.getDirectory());
    byte[] backup = Files.readAllBytes(rosterFile);
    enrollDevice("grace", code);

    program.rollBackRoster(backup);

    assertRefused(code, Refusal.USED);
  }

  @Test
  void revocationEndsAnEarlierInvitationButNotALaterOne() throws IOException {
    enrollDevice("grace", code);
    EnrolmentCode earlier = inviteReplacement();
    program.changeRoster(authority -> authority.revoke("grace"));
    assertRefused(earlier, Refusal.REVOKED);

    Member replacement = enrollDevice("replacement", inviteReplacement());

    assertThat(replacement.generation()).isEqualTo(1);
    assertThat(replacement.revoked()).isFalse();
  }

  @Test
  void rosterConflictIsReportedOnBothSidesAndEnrolsNothing() throws IOException {
    laptop.invitations.issueInvitations(
        List.of(GRACE), Map.of("maseno", List.of("grace")), false, VALIDITY);
    try (ProgramDirectory directory = ProgramDirectory.open(program.getDirectory())) {
      directory.enrollDevices(List.of(createEnrolment("maseno")));
    }

    assertRefused(code, Refusal.SERVER_FAILED);

    assertThat(laptop.events).singleElement().asString().contains("'maseno' is a device");
    assertThat(readRoster().findMember("grace")).isNull();
  }

  @Test
  void thirtyDevicesWithFifteenCodesEnrolOnceEachWhileTheRosterChanges() throws Exception {
    List<String> ids = IntStream.range(0, 15).mapToObj(index -> "nurse" + index).toList();
    List<Callable<Boolean>> tasks = new ArrayList<>();
    for (Invitation invitation :
        laptop.invitations.issueInvitations(
            ids.stream().map(EnrolmentServerTest::createEnrolment).toList(),
            Map.of("maseno", ids),
            false,
            VALIDITY)) {
      for (String suffix : List.of("a", "b")) {
        tasks.add(
            () -> {
              try {
                return !enrollDevice(
                        invitation.enrolment().deviceId() + suffix, invitation.toCode())
                    .revoked();
              } catch (RefusedException e) {
                assertThat(e.getRefusal()).isEqualTo(Refusal.USED);
                program.changeRoster(authority -> authority.revoke("juma"));
                return false;
              }
            });
      }
    }
    ExecutorService executor = Executors.newCachedThreadPool();
    int enrolledCount = 0;
    for (Future<Boolean> result : executor.invokeAll(tasks)) {
      enrolledCount += result.get() ? 1 : 0;
    }
    executor.shutdown();

    assertThat(enrolledCount).isEqualTo(15);
    assertThat(readRoster().findMember("maseno").facility().memberIndexes()).hasSize(15);
    assertThat(readRoster().findMember("juma").revoked()).isTrue();
  }

  @Test
  void idleConnectionsBlockNoDevice() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < EnrolmentServer.MAX_CONNECTIONS) {
        sockets.add(new Socket(laptop.getAddress().getAddress(), laptop.getAddress().getPort()));
      }
      assertThat(enrollDevice("grace", code).enrolment()).isEqualTo(GRACE);
    } finally {
      sockets.forEach(IOUtils::closeQuietly);
    }
  }

  @Test
  void directoryOfADeviceOrOfTheProgrammeIsNotOverwritten() throws IOException {
    for (String directoryName : List.of("amina", "..")) {
      assertThatThrownBy(() -> enrollDevice(directoryName, code))
          .hasMessageContaining("enrol in a new directory");
    }
    assertThat(readRoster().findMember("grace")).isNull();
  }

  private EnrolmentCode inviteReplacement() throws IOException {
    return laptop
        .invitations
        .issueInvitations(List.of(GRACE), Map.of(), true, VALIDITY)
        .get(0)
        .toCode();
  }

  private void enrollWithLoss(String directoryName, EnrolmentCode usedCode, int frameIndex)
      throws IOException {
    try (LossyProxy proxy = new LossyProxy(laptop.getAddress(), frameIndex, () -> {})) {
      assertThatThrownBy(
              () -> createClient(directoryName).enrollDevice(proxy.redirectCode(usedCode)))
          .hasMessageContaining("try the same code again");
    }
    assertThat(program.getDataDirectory(directoryName).isEnrolled()).isFalse();
  }

  private void assertRefused(EnrolmentCode usedCode, Refusal expected) {
    assertThatThrownBy(() -> enrollDevice("refused", usedCode))
        .isInstanceOfSatisfying(
            RefusedException.class, e -> assertThat(e.getRefusal()).isEqualTo(expected));
  }

  private Member enrollDevice(String directoryName, EnrolmentCode usedCode) throws IOException {
    EnrolmentClient client = createClient(directoryName);
    client.enrollDevice(new EnrolmentCode(usedCode.symbols(), laptop.getAddress()));
    return client.directory().readIdentity(client.keys()).getMember();
  }

  private EnrolmentClient createClient(String directoryName, InetSocketAddress... probeTargets) {
    return new EnrolmentClient(
        program.getDataDirectory(directoryName),
        new FileKeyStorage(program.getKeyDirectory()),
        List.of(probeTargets),
        SocketRouter.SYSTEM);
  }

  private Roster readRoster() throws IOException {
    return DataDirectory.readRoster(ProgramDirectory.getRosterFile(program.getDirectory()));
  }

  private static Enrolment createEnrolment(String deviceId) {
    return new Enrolment(deviceId, deviceId, "Maseno", false);
  }
}
