package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.HandoverStatus;
import org.vikela.core.message.api.HandoverStatus.Failure;
import org.vikela.core.message.api.HandoverStatus.State;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.Whereabouts;
import org.vikela.core.message.api.Whereabouts.Location;
import org.vikela.core.platform.ScanMode;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestHandovers;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.testing.TestRouters;
import org.vikela.core.testing.TestSettings;

/** The router gives every token to a peer with a lower index, and none to the couriers. */
class ManualHandoverTest {
  private final TestNetwork network =
      new TestNetwork(1, 6, TestSettings.create(TestRouters.CLIMB, 48));
  private final TestDevice clinic = network.getDevice(0);
  private final TestDevice carrier = network.getDevice(1);
  private final TestDevice worker = network.getDevice(2);
  private final TestDevice courier = network.getDevice(3);

  @Test
  void takerKeepsItsCopyOnABrokenLivePathAndDeliversOnceItIsRepaired() {
    long messageId = sendReferral();
    runHandover(courier);
    network.runSessions(carrier, clinic);

    network.runSessions(courier, carrier);
    assertThat(TestApp.getTokenCount(courier, messageId)).isOne();

    network.getRadio().startContact(courier, carrier);
    network.getRadio().startContact(carrier, clinic);
    network.runFor(2 * Micros.MINUTE);
    assertThat(TestApp.readTexts(clinic)).containsExactly("referral");
  }

  @Test
  void noteThatItsDestinationShowsIsNotOnlyHereAfterAnyCut() {
    int unreceiptedCount = 0;
    for (int frameIndex = 0; frameIndex < 16; frameIndex++) {
      ManualHandoverTest run = new ManualHandoverTest();
      long messageId = run.sendReferral();
      run.network.getRadio().scheduleCut(frameIndex);
      run.network.runSessions(run.worker, run.clinic);
      if (!TestApp.readTexts(run.clinic).isEmpty()
          && TestApp.getState(run.worker, messageId) == OutboxState.SAVED) {
        unreceiptedCount++;
        assertThat(TestHandovers.getWhereabouts(run.worker, messageId).location())
            .isEqualTo(Location.UNCONFIRMED);
      }
    }
    assertThat(unreceiptedCount).isPositive();
  }

  @Test
  @ExpectedToFail(message = "the location after the crash")
  void noteThatItsDestinationShowsIsNotOnlyHereAfterItsSenderCrashed() {
    long messageId = sendReferral();
    network.getRadio().openLink(worker, clinic);
    for (int count = 0; count < 10_000 && TestApp.readTexts(clinic).isEmpty(); count++) {
      network.runFor(Micros.MILLISECOND / 10);
    }
    worker.crash();
    worker.boot();

    assertThat(TestApp.readTexts(clinic)).hasSize(1);
    assertThat(TestHandovers.getWhereabouts(worker, messageId).location())
        .as("the location after the crash")
        .isEqualTo(Location.UNCONFIRMED);
  }

  @Test
  void takersSurviveACrashAndALaterNoteIsOnlyHere() {
    long takenId = sendReferral();
    network.runSessions(worker, carrier);
    long takenMillis = worker.getWallMillis();
    worker.boot();
    network.runFor(Micros.HOUR);

    assertThat(TestHandovers.getWhereabouts(worker, sendReferral()).location())
        .isEqualTo(Location.ONLY_HERE);
    assertThat(TestHandovers.getWhereabouts(worker, takenId).takers())
        .singleElement()
        .satisfies(
            taker -> {
              assertThat(taker.member().index()).isEqualTo(carrier.getIndex());
              assertThat(taker.wallMillis()).isBetween(takenMillis - 1_000, takenMillis);
            });
  }

  @Test
  void cutAtAnyFrameReportsNoCopyThatTheTakerLacks() {
    Set<Location> locations = EnumSet.noneOf(Location.class);
    boolean cut = true;
    for (int frameIndex = 0; cut; frameIndex++) {
      ManualHandoverTest run = new ManualHandoverTest();
      long messageId = run.sendReferral();
      run.network.getRadio().scheduleCut(frameIndex);
      HandoverStatus status = run.runHandover(run.courier);
      cut = !run.network.getRadio().isCutPending();

      Whereabouts whereabouts = TestHandovers.getWhereabouts(run.worker, messageId);
      locations.add(whereabouts.location());
      assertThat(status.confirmedCount())
          .isEqualTo(whereabouts.takers().size())
          .isLessThanOrEqualTo(TestApp.getTokenCount(run.courier, messageId));
      run.network.getRadio().scheduleCut(-1);
      run.network.runSessions(run.worker, run.courier);
      assertThat(run.worker.read(TestHandovers::getStatus).state())
          .as("cut at frame %d", frameIndex)
          .isEqualTo(State.COMPLETE);
    }
    assertThat(locations)
        .containsExactly(Location.ONLY_HERE, Location.UNCONFIRMED, Location.CARRIED);
  }

  @Test
  void courierGetsPredecessorsAndAttachmentsAfterTheRouterSpreadTheTokensAndKeepsThem() {
    TestApp.sendNote(worker, clinic, "earlier");
    Attachment photo = TestAttachments.createPhoto("wound.jpg", 100_000);
    TestAttachments.sendReferral(worker, clinic.getDeviceId(), photo);
    TestApp.sendNote(worker, clinic, "later");
    network.runSessions(worker, carrier);

    HandoverStatus status = runHandover(courier);
    courier.boot();
    network.runSessions(worker, courier, carrier);
    network.runSessions(courier, clinic);

    assertThat(status.state()).isEqualTo(State.COMPLETE);
    assertThat(status.confirmedCount()).isEqualTo(2);
    assertThat(TestApp.readTexts(clinic)).containsExactly("earlier", "referral");
    assertThat(
            TestAttachments.readContent(clinic, TestAttachments.listReceived(clinic).get(0).id()))
        .isEqualTo(photo.getContent());
  }

  @Test
  void spentManualTokenIsReplacedByACarrier() {
    long messageId = sendReferral();
    network.runSessions(worker, carrier, worker, carrier);

    assertThat(runHandover(courier).state()).isEqualTo(State.COMPLETE);
    assertThat(runHandover(courier).state()).isEqualTo(State.COMPLETE);
    assertThat(runHandover(network.getDevice(4)).failure()).isEqualTo(Failure.COPY_LIMIT);
    network.runSessions(worker, carrier);
    assertThat(runHandover(network.getDevice(4)).state()).isEqualTo(State.COMPLETE);
    network.getRadio().startContact(worker, carrier);
    network.runFor(Micros.MINUTE);
    worker.call(services -> TestHandovers.exportNote(services, messageId));
    network.runFor(Micros.MINUTE);

    assertThat(network.getDevices())
        .map(device -> TestApp.getTokenCount(device, messageId))
        .containsExactly(0, 43, 2, 1, 1, 0);
  }

  @Test
  void scanIsContinuousUntilALateTakerHasTheNote() {
    network.getRadio().getAdverts().requireScan();
    sendReferral();
    network.runFor(Micros.DAY);
    worker.call(services -> TestHandovers.startHandover(services, courier));
    network.runFor(50 * Micros.SECOND);
    assertThat(network.getRadio().getAdverts().getScan(worker)).isEqualTo(ScanMode.CONTINUOUS);

    network.getRadio().startContact(courier, worker);
    network.runFor(8 * Micros.SECOND);

    assertThat(worker.read(TestHandovers::getStatus).state()).isEqualTo(State.COMPLETE);
    assertThat(network.getRadio().getAdverts().getScan(worker)).isNotEqualTo(ScanMode.CONTINUOUS);
  }

  @Test
  void failureNamesItsCause() {
    long messageId = sendReferral();
    worker.call(services -> TestHandovers.startHandover(services, courier));
    network.runFor(61 * Micros.SECOND);
    network.runSessions(worker, courier);
    assertThat(worker.read(TestHandovers::getStatus).failure()).isEqualTo(Failure.NOT_FOUND);

    courier.drainBattery(EnergyUse.URGENT_NOTES);
    assertThat(runHandover(courier).failure()).isEqualTo(Failure.REFUSED);

    worker.drainBattery(EnergyUse.URGENT_NOTES);
    assertThat(runHandover(courier).failure()).isEqualTo(Failure.LOW_BATTERY);
    assertThat(TestHandovers.getWhereabouts(worker, messageId).location())
        .isEqualTo(Location.ONLY_HERE);
  }

  @Test
  void cancelledPredecessorIsNeitherCountedNorShown() {
    long cancelledId = sendReferral();
    long messageId = sendReferral();
    TestApp.cancelNote(worker, cancelledId);

    List<byte[]> file = worker.call(services -> TestHandovers.exportNote(services, messageId));
    assertThatThrownBy(() -> TestApp.cancelNote(worker, messageId))
        .isInstanceOf(RequestRejectedException.class);
    assertThat(runHandover(courier))
        .extracting(HandoverStatus::state, HandoverStatus::noteCount)
        .containsExactly(State.COMPLETE, 1);
    TestHandovers.importFile(clinic, file);
    assertThat(TestApp.readTexts(clinic)).containsExactly("referral");
  }

  @Test
  void handoverToTheDestinationCountsAsDelivery() {
    sendReferral();

    assertThat(runHandover(clinic))
        .extracting(HandoverStatus::state, HandoverStatus::deliveredCount)
        .containsExactly(State.COMPLETE, 1);
    assertThatThrownBy(() -> runHandover(courier)).hasMessageContaining("nothing to hand over");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void departedNeighborIsHiddenWithinAMinuteAndSoonerDuringAScan(boolean scanning) {
    network.getRadio().startContact(worker, courier);
    network.runFor(10 * Micros.MINUTE);
    assertThat(listNeighbors()).hasSize(1);

    network.getRadio().endContact(worker, courier);
    if (scanning) {
      worker.call(
          services -> {
            services.messages().getHandovers().startScan();
            return services;
          });
    }
    network.runFor((scanning ? 22 : 61) * Micros.SECOND);

    assertThat(listNeighbors()).isEmpty();
  }

  private List<Member> listNeighbors() {
    return worker.read(services -> services.status().listNeighbors());
  }

  private long sendReferral() {
    return TestApp.sendNote(worker, clinic, "referral", Priority.URGENT);
  }

  private HandoverStatus runHandover(TestDevice taker) {
    worker.call(services -> TestHandovers.startHandover(services, taker));
    network.runSessions(worker, taker);
    return worker.read(TestHandovers::getStatus);
  }
}
