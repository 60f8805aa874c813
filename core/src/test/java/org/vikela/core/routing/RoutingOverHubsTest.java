package org.vikela.core.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.testing.TestApp.getState;
import static org.vikela.core.testing.TestApp.getTokenCount;
import static org.vikela.core.testing.TestApp.readTexts;
import static org.vikela.core.testing.TestApp.sendNote;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Policies;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.ReferralState;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;
import org.vikela.core.testing.TestInternet;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.testing.TestSettings;

/** Each village has three devices with consecutive indexes. */
class RoutingOverHubsTest {
  private static final String BODY = "r".repeat(60_000);

  private TestNetwork network = new TestNetwork(1);
  private TestInternet internet = network.getInternet();
  private TestDevice hub = network.getDevice(0);
  private TestDevice worker = hub;
  private TestDevice neighbor = hub;
  private TestDevice gateway = hub;
  private TestDevice clinic = hub;
  private TestDevice villager = hub;
  private TestDevice courier = hub;
  private TestDevice otherSite = hub;

  @Test
  void aHubHoldsANoteThroughAnOutageAndCopiesItToNoOtherSite() {
    createNetwork(48);
    List.of(worker, otherSite, courier, clinic).forEach(this::connectSite);
    internet.setBlocked(clinic, hub, true);
    long messageId = sendNote(worker, clinic, BODY, Priority.URGENT);
    network.runFor(2 * Micros.HOUR);

    assertThat(getTokenCount(hub, messageId)).isEqualTo(12);
    assertThat(getTokenCount(worker, messageId)).isEqualTo(36);
    internet.setBlocked(clinic, hub, false);
    network.runUntil(() -> getState(worker, messageId) == OutboxState.DELIVERED, 2 * Micros.MINUTE);
    assertThat(countCrossings(worker, clinic, otherSite, courier)).containsExactly(1L, 1L, 0L, 0L);
  }

  @Test
  void aCarriersOnlyTokenCrossesTheHubToAVillagerWhoKeepsIt() {
    createNetwork(2);
    long messageId = sendNote(worker, clinic, BODY, Priority.URGENT);
    passThroughCoverage(worker);
    passThroughCoverage(courier);
    assertThat(getTokenCount(hub, messageId)).isEqualTo(1);

    passThroughCoverage(villager);
    network.runFor(4 * Micros.HOUR);
    passThroughCoverage(villager);
    network.runSessions(villager, clinic);

    assertThat(readTexts(clinic)).containsExactly(BODY);
    assertThat(countCrossings(villager, courier)).containsExactly(1L, 0L);
  }

  @Test
  void aVillagerWhoNeverMeetsTheDestinationReturnsTheOnlyToken() {
    createNetwork(2);
    sendNote(worker, clinic, BODY, Priority.URGENT);
    passThroughCoverage(worker);
    connectSite(villager);
    network.runFor(Micros.HOUR);
    connectSite(clinic);

    network.runUntil(() -> !readTexts(clinic).isEmpty(), 15 * Micros.HOUR);
  }

  @Test
  void aHubKeepsItsOnlyTokenForADestinationThatWasConnectedLately() {
    createNetwork(2);
    passThroughCoverage(clinic);
    network.runFor(Micros.HOUR);
    sendNote(worker, clinic, BODY, Priority.URGENT);
    List.of(worker, villager, clinic).forEach(this::passThroughCoverage);

    assertThat(readTexts(clinic)).containsExactly(BODY);
  }

  @Test
  void aNeighborBringsAStatusWithTheReceiptToAWorkerWhoWasConnectedLately() {
    createNetwork(48);
    connectSite(clinic);
    long messageId = sendNote(worker, clinic, "referral", Priority.URGENT);
    passThroughCoverage(worker);
    network.runFor(Micros.HOUR);

    new TestInbox(clinic).markEntries(TestInbox.READ, 1);
    passThroughCoverage(neighbor);
    network.runSessions(neighbor, worker);

    assertThat(findState(worker, messageId)).isEqualTo(ReferralState.HANDLED);
  }

  @Test
  @ExpectedToFail(message = "state of the referral")
  void aStatusOfAnUrgentReferralUsesTheUrgentShareOfTheBudget() {
    createNetwork(48);
    connectSite(clinic);
    worker.call(
        services -> {
          services.uplinks().setDataBudget(1L);
          return true;
        });
    internet.startCoverage(worker, 100_000, true);
    long messageId = sendNote(worker, clinic, BODY, Priority.URGENT);
    for (int count = 0; count < 11; count++) {
      sendNote(worker, clinic, BODY, Priority.URGENT);
    }
    network.runFor(Micros.HOUR);
    assertThat(getState(worker, messageId)).isEqualTo(OutboxState.DELIVERED);

    new TestInbox(clinic).markEntries(TestInbox.READ, 1);
    network.runFor(2 * Micros.HOUR);

    assertThat(findState(worker, messageId))
        .as("state of the referral")
        .isEqualTo(ReferralState.HANDLED);
  }

  @Test
  @ExpectedToFail(message = "routine notes of the worker")
  void aNeighborBringsARoutineNoteToAWorkerWhoWasConnectedLately() {
    createNetwork(48);
    connectSite(clinic);
    passThroughCoverage(worker);
    network.runFor(Micros.HOUR);

    sendNote(clinic, worker, "stock");
    passThroughCoverage(neighbor);
    network.runSessions(neighbor, worker);

    assertThat(readTexts(worker)).as("routine notes of the worker").containsExactly("stock");
  }

  @Test
  void aHubGivesANoteToTheCourierWhoHasLearnedTheWayAndToNoStranger() {
    createNetwork(48);
    for (int hour = 0; hour < 5 * 24; hour += 4) {
      network.runSessions(courier, clinic);
      network.runFor(4 * Micros.HOUR);
    }
    long messageId = sendNote(worker, clinic, BODY, Priority.URGENT);

    List.of(worker, otherSite, courier).forEach(this::passThroughCoverage);

    assertThat(List.of(hub, otherSite, courier))
        .extracting(device -> getTokenCount(device, messageId))
        .containsExactly(10, 0, 2);
  }

  @ParameterizedTest
  @CsvSource({"URGENT,8", "ROUTINE,1"})
  void aHubThatIsRefilledSendsANoteToFewCarriersInHalfADay(Priority priority, int carrierCount) {
    createNetwork(48);
    List<TestDevice> couriers = network.getDevices().subList(9, 19);
    for (int hour = 0; hour < 5 * 24; hour += 4) {
      for (TestDevice device : couriers) {
        network.runSessions(device, clinic);
        network.runFor(4 * Micros.HOUR / couriers.size());
      }
    }
    connectSite(worker);
    long messageId = sendNote(worker, clinic, BODY, priority);

    for (TestDevice device : couriers) {
      network.runFor(65 * Micros.MINUTE);
      passThroughCoverage(device);
    }

    assertThat(couriers)
        .filteredOn(device -> getTokenCount(device, messageId) > 0)
        .hasSize(carrierCount);
    assertThat(countCrossings(worker)).containsExactly(1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void carriersWhoFindASignalTogetherSendANoteOnceEvenIfOneLosesIt(boolean firstCut) {
    createNetwork(48);
    connectSite(clinic);
    sendNote(worker, clinic, BODY, Priority.URGENT);
    network.runSessions(worker, courier);
    network.runFor(Micros.HOUR);

    internet.startCoverage(worker, 30_000, true);
    network.runFor(Micros.SECOND / 10);
    internet.startCoverage(courier, 30_000, true);
    network.runUntil(() -> internet.getByteCount(worker) > 0, Micros.MINUTE);
    network.runFor(3 * TestInternet.ROUND_TRIP_MICROS);
    if (firstCut) {
      internet.endCoverage(worker);
    }
    network.runFor(20 * Micros.SECOND);

    assertThat(readTexts(clinic)).containsExactly(BODY);
    assertThat(countCrossings(courier)).containsExactly(firstCut ? 1L : 0L);
  }

  @Test
  void theOnlyTokenGoesToTheNeighborWhoOftenFindsASignal() {
    createNetwork(2);
    for (int day = 0; day < 8; day++) {
      network.runSessions(worker, neighbor, gateway, worker);
      network.runFor(2 * Micros.HOUR);
      passThroughCoverage(gateway);
      network.runFor(22 * Micros.HOUR);
    }
    network.getDevices().forEach(TestDevice::boot);
    long messageId = sendNote(worker, clinic, BODY, Priority.URGENT);

    network.runSessions(worker, neighbor, gateway, neighbor);

    assertThat(List.of(neighbor, gateway))
        .extracting(device -> getTokenCount(device, messageId))
        .containsExactly(0, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 48})
  void notesAndReceiptsCrossTwoGatewaysAsSoonAsOneRegainsItsLink(int copyLimit) {
    createNetwork(copyLimit);
    connectSite(otherSite);
    network.getRadio().startContact(otherSite, clinic);
    network.getRadio().startContact(worker, neighbor);
    network.getRadio().startContact(neighbor, gateway);
    sendNote(worker, clinic, "report");
    long messageId = sendNote(worker, clinic, "referral", Priority.URGENT);
    network.runFor(20 * Micros.MINUTE);

    connectSite(gateway);

    network.runUntil(() -> getState(worker, messageId) == OutboxState.DELIVERED, Micros.MINUTE);
    assertThat(readTexts(clinic)).containsExactly("report", "referral");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNoteWithNoSpareTokenCrossesOnlyOnceItsDestinationIsConnected(boolean throughGateway) {
    createNetwork(2);
    long messageId = sendNote(worker, clinic, BODY, Priority.URGENT);
    passThroughCoverage(worker);
    hub.restoreDisk(new MemoryStore());
    hub.boot();
    TestDevice site = throughGateway ? gateway : worker;
    connectSite(site);
    if (throughGateway) {
      network.getRadio().startContact(worker, gateway);
    }
    long startBytes = internet.getByteCount(site);
    network.runFor(3 * Micros.HOUR);
    assertThat(internet.getByteCount(site) - startBytes).isLessThan(BODY.length());

    connectSite(clinic);

    network.runUntil(() -> getState(worker, messageId) == OutboxState.DELIVERED, 2 * Micros.HOUR);
  }

  @Test
  void aPhoneSendsANoteWithNoSpareTokenInOneShortSignal() {
    createNetwork(2);
    sendNote(worker, clinic, BODY, Priority.URGENT);
    passThroughCoverage(worker);
    hub.restoreDisk(new MemoryStore());
    hub.boot();
    connectSite(clinic);
    network.runFor(Micros.HOUR);

    passThroughCoverage(worker);

    assertThat(readTexts(clinic)).containsExactly(BODY);
  }

  @Test
  void urgentNotesFindTheOnlyOnlinePhoneInACrowd() {
    createNetwork(2, 40);
    TestDevice hospital = network.getDevice(1);
    connectSite(hospital);
    internet.startCoverage(courier, 50_000, true);
    List<TestDevice> crowd = network.getDevices().subList(3, 40);
    List<TestDevice> senders = crowd.subList(20, 30);
    senders.forEach(sender -> sendNote(sender, hospital, "referral", Priority.URGENT));
    for (TestDevice first : crowd) {
      crowd
          .subList(0, crowd.indexOf(first))
          .forEach(second -> network.getRadio().startContact(first, second));
    }

    network.runUntil(() -> readTexts(hospital).size() == senders.size(), 90 * Micros.SECOND);
  }

  private static @Nullable ReferralState findState(TestDevice sender, long messageId) {
    OutboxEntry entry = TestApp.getOutboxEntry(sender, messageId);
    return sender.read(services -> services.messages().getStatuses().getStatus(entry)).findState();
  }

  private void createNetwork(int copyLimit) {
    createNetwork(copyLimit, 19);
  }

  private void createNetwork(int copyLimit, int deviceCount) {
    network = new TestNetwork(1, deviceCount, TestSettings.create(Policies.OWN, copyLimit));
    internet = network.getInternet();
    hub = network.getDevice(0);
    worker = network.getDevice(3);
    neighbor = network.getDevice(4);
    gateway = network.getDevice(5);
    clinic = network.getDevice(6);
    villager = network.getDevice(7);
    courier = network.getDevice(9);
    otherSite = network.getDevice(12);
    new TestAuthority(network).setHubs(hub);
  }

  /** Returns how many whole bodies fit in each device's metered bytes. */
  private List<Long> countCrossings(TestDevice... devices) {
    return List.of(devices).stream()
        .map(device -> internet.getByteCount(device) / BODY.length())
        .toList();
  }

  private void connectSite(TestDevice site) {
    site.connectToMains();
    internet.connect(site);
    network.runFor(30 * Micros.SECOND);
  }

  private void passThroughCoverage(TestDevice phone) {
    internet.startCoverage(phone, 20_000, true);
    network.runFor(30 * Micros.SECOND);
    internet.endCoverage(phone);
  }
}
