package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.testing.TestApp.getStatistics;
import static org.vikela.core.testing.TestApp.getTokenCount;
import static org.vikela.core.testing.TestApp.readInbox;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.Frame;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.testing.TestSettings;

/** What a contact moves first, when it has room for only a part of the notes. */
class ScarceContactTest implements NetworkObserver {
  private static final int NOTE_BYTES = 3_000;
  private static final int SLOW_BYTES_PER_SECOND = 12_000;
  private static final int FAST_BYTES_PER_SECOND = 20_000_000;
  private static final int SENDER_COUNT = 24;
  private static final String CLINIC = "clinic";

  /** A carrier still has spare tokens after halving an urgent note's with every sender. */
  private static final int COPY_LIMIT = 1 << (SENDER_COUNT + 4);

  private final TestNetwork network =
      new TestNetwork(
          1,
          4 + SENDER_COUNT,
          TestSettings.removeWifi(TestSettings.create(TestSettings.SPRAY_AND_WAIT, COPY_LIMIT)));
  private final TestDevice carrier = network.getDevice(0);
  private final TestDevice peer = network.getDevice(1);
  private final TestDevice colleague = network.getDevice(2);
  private final TestDevice absentDevice = network.getDevice(3);
  private final List<TestDevice> senders = network.getDevices().subList(4, 4 + SENDER_COUNT);
  private final Map<TestDevice, Long> sentBytesByDevice = new HashMap<>();
  private final Map<Long, Integer> peerBytesByMicros = new HashMap<>();
  private final List<Long> relayedIds = new ArrayList<>();
  private final SplittableRandom bodyRandom = new SplittableRandom(1);

  @Test
  void shortContactFinishesSomeStreams() {
    for (TestDevice sender : senders) {
      sendNotes(sender, peer.getDeviceId(), 4, 1);
    }
    collectNotes(carrier, senders);

    runContact(10, peer);

    // Ten seconds have room for 39 notes, which are 7 streams.
    assertThat(countUrgentNotes(peer)).isGreaterThanOrEqualTo(6);
  }

  @Test
  void shortStreamsGoFirst() {
    for (TestDevice sender : senders) {
      sendNotes(sender, peer.getDeviceId(), sender.getIndex() % 2 == 0 ? 12 : 2, 1);
    }
    collectNotes(carrier, senders);

    runContact(10, peer);

    assertThat(countUrgentNotes(peer)).isGreaterThanOrEqualTo(11);
  }

  @Test
  void newUrgentNotesPrecedeThoseThatAreADayLate() {
    List<TestDevice> recentSenders = senders.subList(16, SENDER_COUNT);
    senders.subList(0, 16).forEach(sender -> sendNotes(sender, peer.getDeviceId(), 1, 1));
    network.runFor(25 * Micros.HOUR);
    recentSenders.forEach(sender -> sendNotes(sender, peer.getDeviceId(), 1, 1));
    collectNotes(carrier, senders);

    runContact(5, peer);

    assertThat(countUrgentNotes(peer)).isLessThan(SENDER_COUNT / 2);
    assertThat(listUrgentSenders(peer))
        .containsAll(recentSenders.stream().map(TestDevice::getIndex).toList());
  }

  @Test
  void relayedNotesLeaveTheLinkToDeliveriesInTheOtherDirection() {
    for (TestDevice sender : senders) {
      boolean direct = sender.getIndex() % 2 == 0;
      sendNotes(sender, (direct ? peer : absentDevice).getDeviceId(), 2, 1);
      collectNotes(direct ? carrier : peer, List.of(sender));
    }

    runContact(7, peer);

    assertThat(sentBytesByDevice.get(peer)).isLessThan(sentBytesByDevice.get(carrier) / 4);
  }

  @Test
  void pausedDirectionKeepsAShareOfTheLink() {
    sendNotes(peer, absentDevice.getDeviceId(), 10, 0);
    long messageId = sendNote(peer, absentDevice.getDeviceId(), Priority.URGENT, NOTE_BYTES);
    senders.forEach(sender -> sendNotes(sender, peer.getDeviceId(), 0, 20));
    collectNotes(carrier, senders);

    runContact(60, peer);

    assertThat(countUrgentNotes(peer)).isLessThan(20 * SENDER_COUNT);
    assertThat(getTokenCount(carrier, messageId)).isPositive();
  }

  @Test
  void routineDeliveriesGetAFifthOfTheLinkAmongLongRelayedStreams() {
    for (TestDevice sender : senders) {
      sendNotes(sender, absentDevice.getDeviceId(), 16, 1);
      sendNotes(sender, peer.getDeviceId(), 1, 0);
    }
    collectNotes(carrier, senders);

    runContact(20, peer);

    long relayedCount = getStatistics(peer).relayedCount();
    assertThat((long) readInbox(peer).size()).isBetween(relayedCount / 6, relayedCount / 3);
    assertThat(relayedCount).isGreaterThan(40);
  }

  @Test
  void twoMembersGetDifferentStreams() {
    new TestAuthority(network).createFacility(CLINIC, peer, colleague);
    senders.forEach(sender -> sendNotes(sender, CLINIC, 2, 1));
    collectNotes(carrier, senders);

    runContact(5, peer, colleague);

    assertThat(countUrgentNotes(peer) + countUrgentNotes(colleague)).isGreaterThanOrEqualTo(8);
    assertThat(listUrgentSenders(colleague))
        .isNotEmpty()
        .doesNotContainAnyElementsOf(listUrgentSenders(peer));
  }

  @Test
  void stalledMemberDoesNotPutANewNoteBehindHerDeliveredOnes() {
    new TestAuthority(network).createFacility(CLINIC, peer, colleague);
    sendNotes(carrier, CLINIC, 0, 100);
    sendNotes(colleague, carrier.getDeviceId(), 200, 0);
    network.getRadio().setBaseBytesPerSecond(SLOW_BYTES_PER_SECOND);
    network.getRadio().openLink(carrier, colleague);
    network.runUntil(() -> countUrgentNotes(colleague) == 100, Micros.MINUTE);
    network.getRadio().openLink(carrier, peer);
    network.runFor(Micros.SECOND);

    network.getRadio().endContactSilently(carrier, colleague);
    long messageId = sendNote(carrier, CLINIC, Priority.URGENT, NOTE_BYTES);
    network.runFor(3 * Micros.SECOND);

    assertThat(readInbox(peer))
        .anyMatch(entry -> entry.message() != null && entry.message().messageId() == messageId);
  }

  @Test
  void unusedTurnsDoNotAddUpToALongBatch() {
    sendNotes(carrier, peer.getDeviceId(), 0, 310);
    network
        .getQueue()
        .scheduleAfter(40 * Micros.SECOND, () -> sendNotes(peer, carrier.getDeviceId(), 100, 0));

    runContact(50, peer);

    assertThat(readInbox(carrier)).isNotEmpty();
    assertThat(countUrgentNotes(peer)).isLessThan(310);
    assertThat(peerBytesByMicros.values()).allMatch(bytes -> bytes < SLOW_BYTES_PER_SECOND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void floodOfSmallNotesLeavesRoomForALargeRelayedOne(boolean floodIsForPeer) {
    String floodAddress = (floodIsForPeer ? peer : absentDevice).getDeviceId();
    for (int index = 0; index < 400; index++) {
      sendNote(carrier, floodAddress, Priority.URGENT, 1_000);
    }
    long messageId = sendNote(colleague, absentDevice.getDeviceId(), Priority.URGENT, 60_000);
    collectNotes(carrier, List.of(colleague));

    runContact(15, peer);

    assertThat(getTokenCount(peer, messageId)).isPositive();
  }

  /** Neither end may wait for ever for the other, whatever each has to send and when it gets it. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void uncutSessionMovesEveryNoteInBothDirections(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<TestDevice> ends = List.of(carrier, peer);
    List<TestDevice> destinations = List.of(carrier, peer, absentDevice);
    Map<TestDevice, Integer> noteCounts = new HashMap<>();
    for (TestDevice sender : senders.subList(0, random.nextInt(SENDER_COUNT))) {
      for (TestDevice destination : destinations) {
        noteCounts.merge(destination, sendRandomNotes(sender, destination, random), Integer::sum);
      }
      collectNotes(ends.get(random.nextInt(2)), List.of(sender));
    }

    relayedIds.removeIf(id -> ends.stream().allMatch(end -> getTokenCount(end, id) < 2));

    network.getRadio().setBaseBytesPerSecond(random.nextBoolean() ? 50_000 : 12_000);
    for (int round = 0; round < 6; round++) {
      TestDevice sender = ends.get(random.nextInt(2));
      TestDevice destination =
          random.nextBoolean() ? absentDevice : ends.get(1 - ends.indexOf(sender));
      noteCounts.merge(destination, sendRandomNotes(sender, destination, random), Integer::sum);
      // The session may have been closing already.
      network.runFor(100 * Micros.MILLISECOND);
      if (network.getRadio().getLinkCount() == 0) {
        network.getRadio().openLink(carrier, peer);
      }
      network.runFor(round < 5 ? random.nextLong(3 * Micros.SECOND) : 0);
    }
    network.runUntil(() -> network.getRadio().getLinkCount() == 0, 10 * Micros.MINUTE);

    for (TestDevice end : ends) {
      assertThat(readInbox(end)).hasSize(noteCounts.getOrDefault(end, 0));
      assertThat(relayedIds).allMatch(messageId -> getTokenCount(end, messageId) > 0);
    }
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("scarce.seed.count", 30));
  }

  @Override
  public void onFrameSent(TestDevice source, TestDevice receiver, Frame frame) {
    sentBytesByDevice.merge(source, (long) frame.getAirBytes(), Long::sum);
    if (source.equals(peer)) {
      peerBytesByMicros.merge(network.getNowMicros(), (int) frame.getAirBytes(), Integer::sum);
    }
  }

  /** Returns how many notes it has sent. */
  private int sendRandomNotes(TestDevice sender, TestDevice destination, SplittableRandom random) {
    int noteCount = random.nextInt(6);
    for (int index = 0; index < noteCount; index++) {
      Priority priority = random.nextInt(4) == 0 ? Priority.URGENT : Priority.ROUTINE;
      int sizeBytes = 1 + random.nextInt(random.nextInt(20) == 0 ? 60_000 : 5_000);
      long messageId = sendNote(sender, destination.getDeviceId(), priority, sizeBytes);
      if (destination.equals(absentDevice)) {
        relayedIds.add(messageId);
      }
    }
    return noteCount;
  }

  private void sendNotes(TestDevice sender, String address, int routineCount, int urgentCount) {
    for (int index = 0; index < routineCount + urgentCount; index++) {
      sendNote(
          sender, address, index < routineCount ? Priority.ROUTINE : Priority.URGENT, NOTE_BYTES);
    }
  }

  private long sendNote(TestDevice sender, String address, Priority priority, int sizeBytes) {
    byte[] body = new byte[sizeBytes];
    bodyRandom.nextBytes(body);
    NoteRequest request = NoteRequest.of(address, body, priority);
    return sender.call(services -> services.messages().send(request).messageId());
  }

  private void collectNotes(TestDevice collector, List<TestDevice> authors) {
    network.getRadio().setBaseBytesPerSecond(FAST_BYTES_PER_SECOND);
    authors.forEach(author -> network.runSessions(author, collector));
    // Otherwise the collector would take the next contact for one in a crowd.
    network.runFor(10 * Micros.MINUTE);
  }

  private void runContact(int durationSeconds, TestDevice... peers) {
    network.getRadio().setBaseBytesPerSecond(SLOW_BYTES_PER_SECOND);
    network.addObserver(this);
    List.of(peers).forEach(end -> network.getRadio().openLink(carrier, end));
    network.runFor(durationSeconds * Micros.SECOND);
    List.of(peers).forEach(end -> network.getRadio().endContact(carrier, end));
    network.runUntilLinksClose();
  }

  private static List<Integer> listUrgentSenders(TestDevice device) {
    return readInbox(device).stream()
        .filter(entry -> entry.message() != null && entry.message().priority() == Priority.URGENT)
        .map(entry -> entry.sender().index())
        .toList();
  }

  private static int countUrgentNotes(TestDevice device) {
    return listUrgentSenders(device).size();
  }
}
