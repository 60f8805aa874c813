package org.vikela.core.narrowband;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.testing.TestApp.getMessage;
import static org.vikela.core.testing.TestApp.getOutboxEntry;
import static org.vikela.core.testing.TestApp.getState;
import static org.vikela.core.testing.TestApp.getStatistics;
import static org.vikela.core.testing.TestApp.getTokenCount;
import static org.vikela.core.testing.TestApp.publishFile;
import static org.vikela.core.testing.TestApp.readInbox;
import static org.vikela.core.testing.TestApp.readTexts;
import static org.vikela.core.testing.TestApp.sendNote;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.file.model.Alert;
import org.vikela.core.file.model.Audience;
import org.vikela.core.fleet.DeviceReport;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.ReferralState;
import org.vikela.core.message.api.StatusRequest;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestChannel;
import org.vikela.core.testing.TestDevice;

/** What crosses a narrowband link, and what does not. */
class NarrowbandTest extends NarrowbandFixture {
  @Test
  void anUrgentNoteCrossesWithItsPredecessorsAndNothingElse() {
    connectPath(0.1, post, clinic);
    sendNote(worker, clinic, "first");
    sendNote(worker, clinic, "second");
    long referralId = sendNote(worker, clinic, "referral", Priority.URGENT);
    sendNote(worker, clinic, "later");
    sendNote(neighbor, clinic, "routine");

    network.runSessions(neighbor, post, worker);
    network.runFor(Micros.HOUR);
    network.runSessions(post, worker);

    assertThat(readTexts(clinic)).containsExactly("first", "second", "referral");
    assertThat(getState(worker, referralId)).isEqualTo(OutboxState.DELIVERED);
  }

  @Test
  void aPredecessorThatTheDestinationHasDoesNotCross() {
    connectPath(0, post, clinic);
    sendBytes(worker, clinic.getDeviceId(), 20_000, Priority.ROUTINE);
    network.runSessions(worker, post);
    network.runSessions(worker, clinic);
    long startBytes = channel.getByteCount();

    sendNote(worker, clinic, "referral", Priority.URGENT);
    network.runSessions(worker, post);
    network.runFor(Micros.HOUR);

    assertThat(readInbox(clinic)).hasSize(2);
    assertThat(channel.getByteCount() - startBytes).isLessThan(2_000);
  }

  @Test
  void aVillageReachesTheHospitalThroughAGatewayAndItsClinic() {
    TestChannel upperChannel =
        network.getRadio().addChannel(TestChannel.createProfile(5_470, 0.1), seed);
    upperChannel.connectPair(clinic, hospital, 0.1);
    connectPath(0.1, farPost, post, clinic);
    long reportId = sendNote(farWorker, hospital, "report");
    long referralId = sendNote(farWorker, hospital, "referral", Priority.URGENT);

    network.runSessions(farWorker, farPost);
    network.runFor(Micros.HOUR);
    network.runSessions(farWorker, farPost);

    assertThat(readTexts(hospital)).containsExactly("report", "referral");
    assertThat(getState(farWorker, referralId)).isEqualTo(OutboxState.DELIVERED);
    assertThat(getState(farWorker, reportId)).isEqualTo(OutboxState.DELIVERED);
  }

  @Test
  void aVillageReachesTheHospitalThroughItsClinicsUplink() {
    TestDevice hub = posts.get(3);
    authority.setHubs(hub);
    List.of(clinic, hospital).forEach(network.getInternet()::connect);
    connectPath(0.1, post, clinic);
    long referralId = sendNote(worker, hospital, "referral", Priority.URGENT);

    network.runSessions(worker, post);
    network.runFor(10 * Micros.MINUTE);
    assertThat(readTexts(hospital)).containsExactly("referral");
    network.runFor(2 * Micros.HOUR);
    network.runSessions(worker, post);

    assertThat(getState(worker, referralId)).isEqualTo(OutboxState.DELIVERED);
  }

  @Test
  void aRepluggedModemIsUsedAtOnce() {
    connectPath(0, post, clinic);
    network.runFor(Micros.DAY);
    channel.replugModem(post, Micros.MINUTE);

    waitUntilDelivered(post, sendReferral(post, clinic, 1_000), 2 * Micros.MINUTE);

    assertThat(readInbox(clinic)).hasSize(1);
  }

  @Test
  void anUrgentNoteWaitsAtItsVillagesGatewayAndItsReceiptReturns() {
    connectPath(0.1, post, clinic);
    long noteId = sendNote(nurse, worker, "come at once", Priority.URGENT);

    network.runSessions(nurse, clinic);
    network.runFor(Micros.HOUR);
    assertThat(getTokenCount(post, noteId)).isPositive();
    network.runSessions(post, worker);
    network.runFor(Micros.HOUR);
    network.runSessions(nurse, clinic);

    assertThat(readTexts(worker)).containsExactly("come at once");
    assertThat(getState(nurse, noteId)).isEqualTo(OutboxState.DELIVERED);
  }

  @Test
  void aReferralReachesAFacilityAndItsSecondReceiptReturns() {
    authority.createFacility("ward", clinic, nurse);
    authority.pushRoster(clinic, nurse, post, worker);
    connectPath(0.1, post, clinic);
    sendBytes(worker, "ward", 2_000, Priority.URGENT);

    network.runSessions(worker, post);
    network.runFor(Micros.HOUR);
    network.runSessions(clinic, nurse);
    network.runFor(Micros.HOUR);

    assertThat(readInbox(nurse)).hasSize(1);
    assertThat(getStatistics(post).relayedCount()).isZero();
  }

  @Test
  void aRoutineReplyCrossesOnlyIfItAnswersAnUrgentNote() {
    connectPath(0.1, post, clinic);
    long reportId = sendNote(neighbor, nurse, "report");
    long referralId = sendNote(worker, nurse, "referral", Priority.URGENT);
    network.runSessions(neighbor, nurse, worker);
    network.runSessions(nurse, clinic);

    sendReply(neighbor, reportId, "thanks");
    sendReply(worker, referralId, "bring her in");
    network.runSessions(nurse, clinic);
    network.runFor(Micros.HOUR);
    network.runSessions(neighbor, post, worker);

    assertThat(readTexts(worker)).containsExactly("bring her in");
    assertThat(readTexts(neighbor)).isEmpty();
  }

  @Test
  void aReferralsStatusReturnsToItsSender() {
    connectPath(0.1, post, clinic);
    long referralId = sendNote(worker, nurse, "referral", Priority.URGENT);
    network.runSessions(worker, nurse);

    nurse.call(
        services ->
            services
                .messages()
                .getInbox()
                .setStatus(1, new StatusRequest(ReferralState.SEEN), referralId));
    network.runSessions(nurse, clinic);
    network.runFor(Micros.HOUR);
    network.runSessions(post, worker);

    OutboxEntry entry = getOutboxEntry(worker, referralId);
    assertThat(
            worker.read(services -> services.messages().getStatuses().getStatus(entry)).findState())
        .isEqualTo(ReferralState.SEEN);
  }

  @Test
  void theStatusAndTheFleetReportShowAStalledLinkAndItsQueue() {
    connectPath(0, post, clinic);
    channel.disconnectPair(post, clinic);
    network.runFor(3 * Micros.HOUR);
    sendReferral(post, clinic, 2_000);
    network.runFor(Micros.HOUR);
    network.runSessions(post, clinic);
    sendReferral(post, clinic, 2_000);
    network.runFor(Micros.HOUR);

    GatewayStatus.Link link =
        post.read(services -> services.status().listGateways()).get(0).links().get(0);
    assertThat(link.peer().index()).isEqualTo(clinic.getIndex());
    assertThat(link.working()).isFalse();
    assertThat(link.silenceMicros()).isGreaterThan(4 * Micros.HOUR);
    assertThat(link.queuedCount()).isOne();
    assertThat(link.queuedBytes()).isBetween(2_000L, 2_300L);
    DeviceReport.Observation report =
        clinic.read(services -> services.fleet().listReports(0, 15)).get(post.getIndex()).latest();
    assertThat(Objects.requireNonNull(report).health().gateways().get(0).links())
        .singleElement()
        .matches(
            reported -> reported.peerIndex() == clinic.getIndex() && reported.outageMicros() > 0);
  }

  @Test
  void aTransferContinuesAfterAnOutageWhereItStopped() {
    connectPath(0, post, clinic);
    long startBytes = channel.getByteCount();
    long referralId = sendReferral(post, clinic, 30_000);
    network.runUntil(() -> channel.getByteCount() > startBytes + 20_000, Micros.HOUR);

    channel.disconnectPair(post, clinic);
    network.runFor(Micros.DAY);
    channel.connectPair(post, clinic, 0);
    long resumedBytes = channel.getByteCount();
    waitUntilDelivered(post, referralId, Micros.HOUR);

    assertThat(channel.getByteCount() - resumedBytes).isLessThan(15_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 3_000})
  void aNotesAgeIncludesAnOutageThatStartsAsItIsSent(int byteCount) {
    connectPath(0, post, clinic);
    channel.disconnectPair(post, clinic);
    long startMicros = network.getNowMicros();
    long referralId = sendReferral(post, clinic, byteCount);
    network.runFor(10 * Micros.HOUR);
    channel.connectPair(post, clinic, 0);

    network.runUntil(() -> getStatistics(clinic).inboxCount() > 0, Micros.HOUR);

    long trueMicros = network.getNowMicros() - startMicros;
    assertThat(getMessage(clinic, referralId).delay().minimumMicros())
        .isBetween(trueMicros - 2 * Micros.MINUTE, trueMicros);
  }

  @Test
  void carriersStillDeliverWhileTheLinkIsDead() {
    connectPath(0, post, clinic);
    channel.disconnectPair(post, clinic);
    sendNote(worker, clinic, "referral", Priority.URGENT);

    network.runSessions(worker, post);
    network.runSessions(worker, clinic);
    channel.connectPair(post, clinic, 0);
    network.runFor(Micros.HOUR);

    assertThat(readTexts(clinic)).containsExactly("referral");
  }

  @Test
  void aRestartedGatewayIsFoundAgain() {
    connectPath(0.1, post, clinic);
    long referralId = sendReferral(post, clinic, 10_000);
    network.runFor(Micros.MINUTE);

    clinic.boot();
    waitUntilDelivered(post, referralId, Micros.HOUR);

    assertThat(readInbox(clinic)).hasSize(1);
  }

  @Test
  void aRevocationCrossesAndSilencesTheRevokedGateway() {
    channel.connectPair(farPost, clinic, 0.1);
    connectPath(0.1, post, clinic);

    authority.revokeDevice(farPost, post);
    network.runFor(Micros.HOUR);
    long airtimeMicros = channel.getAirtimeMicros(farPost);
    network.runFor(Micros.DAY);

    assertThat(farPost.<Boolean>read(services -> services.membership().isWithdrawn())).isTrue();
    assertThat(channel.getAirtimeMicros(farPost)).isEqualTo(airtimeMicros);
  }

  @Test
  void anAlertAndItsWithdrawalCrossTwoLinksButNoTitleDoes() {
    connectPath(0.1, farPost, post, clinic);
    clinic.call(services -> publishFile(services, new byte[50_000], Micros.DAY));
    long alertId =
        clinic
            .call(
                services ->
                    services
                        .files()
                        .getAlerts()
                        .sendAlert("Boil water", Audience.EVERYONE, Micros.DAY))
            .id();
    network.runFor(Micros.HOUR);
    assertThat(listUnopenedAlerts(farPost)).extracting(Alert::text).containsExactly("Boil water");

    clinic.call(services -> services.files().getAlerts().withdrawAlert(alertId, "Safe again"));
    network.runFor(Micros.HOUR);

    assertThat(farPost.<List<Alert>>read(services -> services.files().getAlerts().listAlerts()))
        .extracting(Alert::reason)
        .containsExactly("Safe again");
    assertThat(channel.getByteCount()).isLessThan(10_000);
  }

  /** The channel fails the test if any hour has too much airtime. */
  @Test
  void theDutyCycleHoldsWhileABackloggedGatewayIsRestoredAgainAndAgain() {
    connectPath(0, post, clinic);
    for (int index = 0; index < 100; index++) {
      sendReferral(post, clinic, 20_000);
    }
    MemoryStore image = post.getStore().takeSnapshot();
    network.runFor(3 * Micros.HOUR);
    assertThat(channel.getAirtimeMicros(post)).isGreaterThan(3 * Micros.HOUR / 11);

    for (int index = 0; index < 40; index++) {
      network.runFor(random.nextLong(10 * Micros.MINUTE));
      post.restoreDisk(image);
      post.boot();
    }

    assertThat(channel.getAirtimeMicros(post)).isGreaterThan(4 * Micros.HOUR / 10);
  }

  private void sendReply(TestDevice destination, long answeredId, String text) {
    NoteRequest request =
        NoteRequest.of(
                destination.getDeviceId(), text.getBytes(StandardCharsets.UTF_8), Priority.ROUTINE)
            .withReferences(answeredId, null);
    nurse.call(services -> services.messages().send(request));
  }

  private static List<Alert> listUnopenedAlerts(TestDevice device) {
    return device.read(services -> services.files().getAlerts().listUnopenedAlerts());
  }
}
