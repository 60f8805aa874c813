package org.vikela.core.uplink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.testing.TestApp.getState;
import static org.vikela.core.testing.TestApp.readTexts;
import static org.vikela.core.testing.TestApp.sendNote;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.FileState;
import org.vikela.core.identity.Hub;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.session.Uplink;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;

class UplinkTest extends UplinkFixture {
  @Test
  void aCourierTakesAReferralOutAndANeighborBringsItsReceiptBack() {
    authority.setHubs(hub);
    connectSite(clinic);
    String text = "r".repeat(3_000);
    long messageId = sendNote(worker, clinic, text, Priority.URGENT);
    network.runSessions(worker, courier);

    passThroughCoverage(courier);
    assertThat(readTexts(clinic)).containsExactly(text);
    passThroughCoverage(neighbor);
    network.runSessions(neighbor, worker);

    assertThat(getState(worker, messageId)).isEqualTo(OutboxState.DELIVERED);
  }

  @Test
  void twoSitesExchangeNotesOverOneSessionWithoutAHub() {
    connectSite(clinic);
    worker.connectToMains(clinic);
    internet.connect(worker);
    network.runFor(Micros.HOUR);

    long referralId = sendNote(worker, clinic, "referral");
    long replyId = sendNote(clinic, worker, "reply");
    network.runFor(5 * Micros.SECOND);

    assertThat(getState(worker, referralId)).isEqualTo(OutboxState.DELIVERED);
    assertThat(getState(clinic, replyId)).isEqualTo(OutboxState.DELIVERED);
    assertThat(internet.getDialCount(worker)).isEqualTo(1);
  }

  @Test
  void aNoteCrossesFromOneHubToAnother() {
    authority.setHubs(hub, secondHub);
    internet.setBlocked(worker, secondHub, true);
    internet.setBlocked(clinic, hub, true);
    connectSite(worker);
    connectSite(clinic);

    long messageId = sendNote(worker, clinic, "referral", Priority.URGENT);
    network.runFor(10 * Micros.SECOND);

    assertThat(getState(worker, messageId)).isEqualTo(OutboxState.DELIVERED);
  }

  @Test
  void aPhoneGetsANoteThatWaitsAtAnotherHub() {
    authority.setHubs(hub, secondHub);
    internet.setBlocked(worker, secondHub, true);
    internet.setBlocked(clinic, hub, true);
    connectSite(clinic);
    sendNote(clinic, worker, "reply");
    network.runFor(Micros.HOUR);

    passThroughCoverage(worker);

    assertThat(readTexts(worker)).containsExactly("reply");
  }

  @ParameterizedTest
  @CsvSource({"0,true", "1,true", "0,false", "1,false"})
  void anUrgentNoteSurvivesTheLossOfEitherHubAtAnyMoment(int hubIndex, boolean paused) {
    authority.setHubs(hub, secondHub);
    connectSite(worker);
    connectSite(clinic);
    TestDevice failing = network.getDevice(hubIndex);
    for (long delayMicros = 0; delayMicros < 3 * Micros.SECOND; delayMicros += Micros.SECOND / 4) {
      long messageId = sendNote(worker, clinic, "referral " + delayMicros, Priority.URGENT);
      network.runFor(delayMicros);
      if (paused) {
        failing.setPaused(true);
      } else {
        failing.restoreDisk(new MemoryStore());
      }
      network.runUntil(
          () -> getState(worker, messageId) == OutboxState.DELIVERED, 15 * Micros.SECOND);
      failing.boot();
      network.runFor(6 * Micros.MINUTE);
      // The hub that has just returned becomes the one in use.
      network.getDevice(1 - hubIndex).boot();
      network.runFor(6 * Micros.MINUTE);
    }
  }

  @Test
  void aSiteRedialsAfterASilentOutage() {
    authority.setHubs(hub);
    connectSite(worker);
    connectSite(clinic);
    internet.setBlocked(clinic, hub, true);
    long messageId = sendNote(worker, clinic, "referral");
    network.runFor(Micros.HOUR);
    assertThat(readTexts(clinic)).isEmpty();

    internet.setBlocked(clinic, hub, false);

    network.runUntil(
        () -> getState(worker, messageId) == OutboxState.DELIVERED, 90 * Micros.SECOND);
  }

  @Test
  void thirtySecondsOfSignalMoveEveryUrgentNoteAheadOfABacklog() {
    authority.setHubs(hub);
    connectSite(clinic);
    for (int index = 0; index < 100; index++) {
      sendNote(worker, courier, REFERRAL);
    }
    for (int index = 0; index < 10; index++) {
      sendNote(worker, clinic, REFERRAL, Priority.URGENT);
    }

    passThroughCoverage(worker);

    assertThat(readTexts(clinic)).hasSize(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aPhoneUsesItsThirtySecondsAlthoughOneHubIsPaused(int hubIndex) {
    authority.setHubs(hub, secondHub);
    connectSite(clinic);
    network.getDevice(hubIndex).setPaused(true);
    long messageId = sendNote(worker, clinic, REFERRAL, Priority.URGENT);

    passThroughCoverage(worker);

    assertThat(getState(worker, messageId)).isEqualTo(OutboxState.DELIVERED);
  }

  @Test
  void urgentNotesCrossADozingLinkAtOnceAndRoutineOnesWait() {
    authority.setHubs(hub);
    connectSite(clinic);
    startCoverage(worker);
    network.runFor(Micros.MINUTE);

    long routineId = sendNote(clinic, worker, "routine");
    network.runFor(Micros.MINUTE);
    assertThat(readTexts(worker)).isEmpty();
    waitUntilDelivered(clinic, routineId, Uplink.MAX_DOZE_MICROS);
    network.runFor(Micros.MINUTE);

    waitUntilDelivered(
        clinic, sendNote(clinic, worker, "urgent", Priority.URGENT), 6 * Micros.SECOND);
    network.runFor(Micros.MINUTE);
    waitUntilDelivered(
        worker, sendNote(worker, clinic, "answer", Priority.URGENT), 6 * Micros.SECOND);
    assertThat(internet.getDialCount(worker)).isEqualTo(1);
  }

  @Test
  void anUrgentNoteLeavesSoonAfterADozingLinkHasDiedSilently() {
    authority.setHubs(hub);
    connectSite(clinic);
    startCoverage(worker);
    network.runFor(Micros.MINUTE);
    internet.setBlocked(worker, hub, true);
    long messageId = sendNote(worker, clinic, REFERRAL, Priority.URGENT);
    network.runFor(Micros.SECOND);

    internet.setBlocked(worker, hub, false);

    waitUntilDelivered(worker, messageId, 15 * Micros.SECOND);
  }

  @Test
  void aDeviceThatMissedTwoGroupKeysGetsInAndARevokedOneLearnsOfIt() {
    authority.setHubs(hub);
    connectSite(clinic);
    authority.revokeDevice(neighbor, hub);
    authority.revokeDevice(courier, hub);
    network.runFor(Micros.HOUR);
    long messageId = sendNote(worker, clinic, "referral", Priority.URGENT);
    sendNote(courier, clinic, "forged", Priority.URGENT);

    passThroughCoverage(worker);
    startCoverage(courier);
    network.runFor(Micros.DAY);

    assertThat(getState(worker, messageId)).isEqualTo(OutboxState.DELIVERED);
    assertThat(readTexts(clinic)).containsExactly("referral");
    assertThat(courier.<Boolean>read(services -> services.membership().isWithdrawn())).isTrue();
    assertThat(internet.getDialCount(courier)).isEqualTo(1);
  }

  @Test
  void aDozingPhoneLearnsOfItsRevocationAtOnce() {
    authority.setHubs(hub);
    startCoverage(worker);
    network.runFor(Micros.MINUTE);

    authority.revokeDevice(worker, hub);
    network.runFor(2 * Micros.SECOND);

    assertThat(worker.<Boolean>read(services -> services.membership().isWithdrawn())).isTrue();
  }

  @Test
  void aHubRelaysATitleWithoutBecomingItsCustodian() {
    authority.setHubs(hub);
    List.of(worker, clinic).forEach(this::connectSite);
    FileId id =
        clinic.call(services -> TestApp.publishFile(services, new byte[300_000], Micros.DAY));
    network.runFor(15 * Micros.SECOND);

    worker.call(services -> services.files().requestFile(id, Micros.DAY));
    network.runFor(Micros.MINUTE);

    assertThat(List.of(hub, worker))
        .map(device -> device.read(services -> services.files().findFile(id)))
        .allMatch(file -> file.state() == FileState.COMPLETE)
        .map(FileInfo::custody)
        .containsExactly(false, true);
  }

  @Test
  void anUrgentNoteReachesAPhoneThatDozesOnAnotherHubThanItsNeighbor() {
    authority.setHubs(hub, secondHub);
    internet.setBlocked(worker, secondHub, true);
    internet.setBlocked(neighbor, hub, true);
    internet.setBlocked(clinic, hub, true);
    List.of(worker, neighbor).forEach(this::startCoverage);
    connectSite(clinic);

    waitUntilDelivered(
        clinic, sendNote(clinic, worker, "reply", Priority.URGENT), 10 * Micros.SECOND);
  }

  @Test
  void aNoteFromANewlyEnrolledDeviceCrossesSessionsThatWereAlreadyOpen() {
    authority.setHubs(hub);
    connectSite(clinic);
    TestDevice newcomer = authority.enrollDevice(DeviceSettings.DEFAULT);
    long messageId = sendNote(newcomer, clinic, "referral", Priority.URGENT);

    passThroughCoverage(newcomer);

    assertThat(getState(newcomer, messageId)).isEqualTo(OutboxState.DELIVERED);
  }

  @Test
  void onlyTheListedDeviceMayAnswerAtAHubsEndpoint() {
    authority
        .getAuthority()
        .setSettings(
            ProgramSettings.DEFAULT.withHubs(
                List.of(new Hub(hub.getIndex(), courier.getDeviceId()))));
    authority.pushRoster(worker);
    internet.connect(courier);
    sendNote(worker, courier, "referral", Priority.URGENT);

    passThroughCoverage(worker);

    assertThat(internet.getDialCount(worker)).isPositive();
    assertThat(readTexts(courier)).isEmpty();
  }

  @Test
  void aFullHubTakesARefusedNoteOnceItHasSpace() {
    authority.setHubs(hub);
    connectSite(worker);
    connectSite(clinic);
    hub.getStore().setLowOnSpace(true);
    long messageId = sendNote(worker, clinic, "referral");
    network.runFor(10 * Micros.SECOND);

    hub.getStore().setLowOnSpace(false);

    waitUntilDelivered(worker, messageId, Micros.MINUTE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDeviceWhoseCommitsFailBacksOffAndResumes(boolean mainsPowered) {
    authority.setHubs(hub);
    if (mainsPowered) {
      worker.connectToMains();
    }
    worker.getStore().setFull(true, false);
    authority.revokeDevice(courier, hub);
    internet.connect(worker);
    network.runFor(6 * Micros.HOUR);
    assertThat(internet.getDialCount(worker)).isLessThan(40);

    worker.getStore().setFull(false, false);

    network.runUntil(
        () ->
            worker.read(
                services ->
                    services.membership().findWithdrawal(courier.getIdentity().getMember())
                        != null),
        Micros.HOUR);
  }

  @Test
  void oneFloodingHandsetGetsABoundedShareOfAHub() {
    authority.setHubs(hub);
    connectSite(worker);
    connectSite(courier);
    byte[] body = new byte[NoteRequest.MAX_BODY_BYTES];
    for (int byteCount = 0; byteCount < 80 << 20; byteCount += body.length) {
      courier.call(
          services ->
              services
                  .messages()
                  .send(NoteRequest.of(clinic.getDeviceId(), body, Priority.ROUTINE)));
    }
    network.runFor(10 * Micros.MINUTE);
    long messageId = sendNote(worker, clinic, "referral");
    network.runFor(5 * Micros.SECOND);

    assertThat(TestApp.getStatistics(hub).storedBytes()).isBetween(60L << 20, 65L << 20);
    assertThat(TestApp.getTokenCount(hub, messageId)).isPositive();
  }

  @Test
  void tokensThatASignalsEndLeftInDoubtReturnAfterManyOtherSessions() {
    authority.setHubs(hub);
    long messageId = sendNote(worker, clinic, REFERRAL, Priority.URGENT);
    int tokenCount = TestApp.getTokenCount(worker, messageId);
    startCoverage(worker);
    network.runUntil(() -> TestApp.getTokenCount(worker, messageId) < tokenCount, Micros.MINUTE);
    internet.endCoverage(worker);
    network.runFor(Micros.HOUR);
    assertThat(TestApp.getTokenCount(hub, messageId)).isZero();
    connectSite(courier);
    for (int index = 0; index < 300; index++) {
      sendNote(courier, clinic, "note " + index, Priority.ROUTINE, Micros.MINUTE);
      network.runFor(5 * Micros.SECOND);
      courier.boot();
    }

    passThroughCoverage(worker);

    assertThat(TestApp.getTokenCount(worker, messageId) + TestApp.getTokenCount(hub, messageId))
        .isEqualTo(tokenCount);
  }

  @Test
  void aDeviceThatCannotLoadDoesNotResetItsRadioInALoop() {
    authority.setHubs(hub);
    connectSite(worker);
    connectSite(clinic);
    List<RadioCommand> commands = new ArrayList<>();
    network.addObserver(
        new NetworkObserver() {
          @Override
          public void onRadioCommand(TestDevice device, RadioCommand command) {
            if (device.equals(worker) && command instanceof RadioCommand.Reset) {
              commands.add(command);
              assertThat(commands).hasSizeLessThan(50);
            }
          }
        });
    worker.restoreDisk(new MemoryStore());
    worker.getStore().setFull(true, false);
    worker.boot();
    network.runFor(Micros.HOUR);

    worker.getStore().setFull(false, false);
    network.runFor(10 * Micros.MINUTE);

    assertThat(getStatus(worker).sessionCount()).isEqualTo(1);
  }

  @Test
  void aRestoredImageIsFencedByItsHub() {
    authority.setHubs(hub);
    connectSite(worker);
    connectSite(clinic);
    MemoryStore image = worker.getStore().takeSnapshot();
    long counter = worker.getCounter().read();
    long incarnation = worker.read(services -> services.status().getIncarnation());
    waitUntilDelivered(worker, sendNote(worker, clinic, "referral"), 5 * Micros.SECOND);

    worker.restoreDisk(image);
    worker.getCounter().write(counter);
    worker.boot();
    network.runFor(Micros.MINUTE);

    assertThat(worker.<Long>read(services -> services.status().getIncarnation()))
        .isGreaterThan(incarnation);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 600, 900, 1_200, 2_000, 3_000})
  void queuedPhotosReachAFacilityThatConnectsAtAboutTheSameTime(int delayMillis) {
    TestDevice colleague = network.getDevice(7);
    authority.createFacility("ward", clinic, colleague);
    authority.setHubs(hub);
    long messageId =
        TestAttachments.sendReferral(worker, "ward", TestAttachments.createPhoto("a.jpg", 150_000));
    network.getRadio().startContact(clinic, colleague);
    for (TestDevice site : List.of(worker, clinic)) {
      site.connectToMains();
      internet.connect(site);
      network.runFor(delayMillis * Micros.MILLISECOND);
    }

    network.runFor(40 * Micros.SECOND);

    assertThat(TestAttachments.listSent(worker, messageId).pending()).isFalse();
  }

  @Test
  void aCatalogEntryAndAFleetReportCrossOpenSessions() {
    authority.setHubs(secondHub);
    List.of(hub, worker, clinic).forEach(this::connectSite);
    network.runFor(Micros.MINUTE);
    assertThat(
            hub.read(services -> services.fleet().listReports(worker.getIndex(), 1))
                .get(0)
                .latest())
        .isNotNull();

    clinic.call(services -> TestApp.publishFile(services, new byte[100], Micros.DAY));
    network.runFor(15 * Micros.SECOND);

    assertThat(worker.<Integer>read(services -> services.files().listFiles().size())).isEqualTo(1);
  }
}
