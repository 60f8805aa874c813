package org.vikela.core.advice;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.vikela.core.testing.TestApp.getOutboxEntry;
import static org.vikela.core.testing.TestApp.retractNote;
import static org.vikela.core.testing.TestApp.sendNote;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.Priority;
import org.vikela.core.routing.Trips;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/** All of a village passes its post daily, and its traveller goes on to the clinic. */
class AdviceTest {
  private static final List<String> VILLAGES =
      List.of("home", "home", "home", "home", "home", "town", "server", "other");

  private final TestNetwork network =
      new TestNetwork(
          1,
          IntStream.range(0, VILLAGES.size())
              .mapToObj(index -> new Enrolment("d" + index, "D", VILLAGES.get(index), false))
              .toList(),
          DeviceSettings.DEFAULT);
  private final TestAuthority authority = new TestAuthority(network);
  private final TestDevice worker = network.getDevice(0);
  private final TestDevice post = network.getDevice(1);
  private final TestDevice traveller = network.getDevice(2);
  private final TestDevice neighbor = network.getDevice(3);
  private final TestDevice otherNeighbor = network.getDevice(4);
  private final TestDevice clinic = network.getDevice(5);
  private final TestDevice hub = network.getDevice(6);
  private final TestDevice stranger = network.getDevice(7);

  /** Ends just after the worker's meetings, so that her next ones are almost a day away. */
  @BeforeEach
  void learnHabits() {
    authority.setHubs(hub);
    for (int day = 0; day < 8; day++) {
      waitUntilHour(24 * day + 8);
      network.runSessions(neighbor, post, otherNeighbor);
      network.runSessions(worker, post);
      if (day % 3 == 1) {
        network.runSessions(worker, neighbor);
      }
      if (day < 7) {
        waitUntilHour(24 * day + 13);
        network.runSessions(post, traveller);
        waitUntilHour(24 * day + 15);
        network.runSessions(traveller, clinic);
      }
    }
    network.runFor(Micros.HOUR);
  }

  @Test
  void onlyADeviceThatBeatsWaitingIsAdvisedAndItDeliversThatDay() {
    long messageId = sendReferral(worker);
    assertThat(findAdvice(worker, sendNote(worker, stranger, "report"))).isNull();
    assertThat(findAdvice(worker, sendNote(worker, stranger, "x", Priority.URGENT))).isNull();
    assertThat(findAdvice(traveller, sendReferral(traveller))).isNull();
    worker.boot();

    assertThat(listVisits(messageId)).containsExactly("d1 RELAY");
    network.runSessions(worker, post);
    network.runFor(Micros.HOUR);
    assertThat(findAdvice(worker, messageId)).isNull();
    network.runSessions(post, traveller, clinic);
    assertThat(clinic.<Long>read(services -> services.messages().getStatistics().inboxCount()))
        .isEqualTo(2);
  }

  @Test
  void aRecipientInTheVillageIsAdvisedUntilItIsInRange() {
    network.getRadio().startContact(worker, neighbor);
    network.runFor(Micros.MINUTE);
    assertThat(findAdvice(worker, sendNote(worker, neighbor, "x", Priority.URGENT))).isNull();
    network.runFor(Micros.MINUTE);
    network.getRadio().endContact(worker, neighbor);
    network.runFor(Micros.HOUR);

    long messageId = sendNote(worker, neighbor, "referral", Priority.URGENT);
    assertThat(listVisits(messageId)).containsExactly("d3 RECIPIENT");
    network.runSessions(worker, neighbor);
    network.runFor(Micros.HOUR);
    assertThat(findAdvice(worker, messageId)).isNull();
  }

  @Test
  void aRevokedDeviceIsNeverAdvised() {
    long messageId = sendReferral(worker);
    authority.revokeDevice(post, worker);

    assertThat(findAdvice(worker, messageId)).isNull();
    assertThat(findRelay(worker, Micros.HOUR)).isNull();
  }

  @Test
  void aDeviceThatWasNotMetForAWeekIsNotAdvised() {
    network.runFor(7 * Micros.DAY);

    assertThat(findAdvice(worker, sendReferral(worker))).isNull();
  }

  @Test
  void aRetractedNoteHasNoAdvice() {
    long messageId = sendReferral(worker);
    network.runSessions(worker, neighbor);
    retractNote(worker, messageId, "wrong patient");

    assertThat(findAdvice(worker, messageId)).isNull();
  }

  @Test
  void theLastSignalHasOnlyTheTimeAndCompanyThatTheDeviceKnows() {
    assertThat(getAdvice(sendReferral(worker)).lastSignal()).isNull();
    network.runSessions(worker, neighbor);
    passThroughCoverage(worker);
    network.runFor(5 * Micros.HOUR);
    long messageId = sendNote(worker, stranger, "referral", Priority.URGENT);

    assertThat(getSignal(messageId).ageMicros())
        .isCloseTo(5 * Micros.HOUR, within(5 * Micros.MINUTE));
    assertThat(getSignal(messageId).nearDevice()).isEqualTo(neighbor.getIdentity().getMember());

    authority.revokeDevice(neighbor, worker);
    worker.crash();
    worker.setWallMillis(0);
    worker.boot();
    assertThat(getSignal(messageId)).isEqualTo(new Advice.LastSignal(null, null));

    passThroughCoverage(worker);
    network.runFor(Micros.HOUR);
    assertThat(findAdvice(worker, messageId)).as("the hub has the note").isNull();
  }

  @Test
  void noSignalIsAdvisedToAPhoneThatMayUseNoData() {
    passThroughCoverage(worker);
    network.runFor(Micros.HOUR);
    long messageId = sendNote(worker, stranger, "referral", Priority.URGENT);
    assertThat(getSignal(messageId).nearDevice()).isNull();

    worker.call(
        services -> {
          services.uplinks().setDataBudget(0L);
          return null;
        });

    assertThat(findAdvice(worker, messageId)).isNull();
  }

  @Test
  void aNeighborWhoOftenFindsASignalIsAdvised() {
    for (int day = 8; day < 15; day++) {
      waitUntilHour(24 * day + 8);
      network.runSessions(worker, otherNeighbor);
      if (day < 14) {
        waitUntilHour(24 * day + 13);
        passThroughCoverage(otherNeighbor);
      }
    }
    network.runFor(Micros.HOUR);

    assertThat(listVisits(sendNote(worker, stranger, "referral", Priority.URGENT)))
        .containsExactly("d4 SIGNAL");
  }

  @Test
  void aDepartingTravellerIsAskedToPassTheRelay() {
    assertThat(findRelay(worker, Micros.HOUR)).isEqualTo(post.getIndex());
    assertThat(findRelay(worker, -Micros.HOUR)).isNull();
    assertThat(findRelay(post, Micros.HOUR)).isNull();
    network.runSessions(worker, post);
    assertThat(findRelay(worker, 0)).isNull();
  }

  private long sendReferral(TestDevice sender) {
    return sendNote(sender, clinic, "referral", Priority.URGENT);
  }

  private static @Nullable Advice findAdvice(TestDevice sender, long messageId) {
    OutboxEntry entry = getOutboxEntry(sender, messageId);
    return sender.read(services -> services.messages().getHandovers().findAdvice(entry));
  }

  private Advice getAdvice(long messageId) {
    return Objects.requireNonNull(findAdvice(worker, messageId));
  }

  private Advice.LastSignal getSignal(long messageId) {
    return Objects.requireNonNull(getAdvice(messageId).lastSignal());
  }

  private List<String> listVisits(long messageId) {
    return getAdvice(messageId).visits().stream()
        .map(visit -> visit.device().enrolment().deviceId() + " " + visit.reason())
        .toList();
  }

  private static @Nullable Integer findRelay(TestDevice device, long leadMicros) {
    Member relay =
        device.read(
            services ->
                services.advisor().findRelayToPass(new Trips.DeclaredTrip("town", leadMicros)));
    return relay == null ? null : relay.index();
  }

  private void passThroughCoverage(TestDevice phone) {
    network.getInternet().startCoverage(phone, 20_000, true);
    network.runFor(30 * Micros.SECOND);
    network.getInternet().endCoverage(phone);
  }

  private void waitUntilHour(int hour) {
    network.runFor(hour * Micros.HOUR - network.getNowMicros());
  }
}
