package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.Replication;
import org.vikela.core.platform.Frame;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestSettings;

/** What the order of a session must not cost. {@link UrgentLivenessTest} has what it gains. */
class SessionSchedulingTest extends FacilityFixture {
  private static final String TEXT = "x".repeat(3_000);

  @BeforeEach
  void useSlowLinks() {
    for (TestDevice device : network.getDevices()) {
      device.setSettings(TestSettings.removeWifi(NoteFixture.SETTINGS));
      device.boot();
    }
    network.getRadio().setBaseBytesPerSecond(12_000);
  }

  @Test
  void memberWhoLacksFewNotesGetsThemInSendOrder() {
    sendNote("first");
    sendNote("second");
    network.runSessions(worker, dayNurse);
    sendNote(worker, "third", Priority.URGENT, Micros.DAY);

    network.runSessions(worker, nightNurse);

    assertThat(readEntries(nightNurse)).containsExactly("first", "second", "third");
  }

  /** With an offer, the nurse would send a frame more before the body: its answer. */
  @Test
  void firstUrgentNoteCrossesWithoutAnOffer() {
    assertThat(countNurseFramesBeforeBody(Priority.URGENT))
        .isLessThan(countNurseFramesBeforeBody(Priority.ROUTINE));
  }

  private int countNurseFramesBeforeBody(Priority priority) {
    sendNote(worker, TEXT, priority, Micros.DAY);
    List<Boolean> isBodyByFrame = new ArrayList<>();
    TestDevice nurse = priority == Priority.URGENT ? dayNurse : nightNurse;
    network.addObserver(
        new NetworkObserver() {
          @Override
          public void onFrameSent(TestDevice sender, TestDevice receiver, Frame frame) {
            if (sender.equals(nurse) || frame.payloadBytes() > 0) {
              isBodyByFrame.add(frame.payloadBytes() > 0);
            }
          }
        });
    network.runSessions(worker, nurse);
    assertThat(isBodyByFrame).contains(true);
    return isBodyByFrame.indexOf(true);
  }

  @Test
  void copiesThatThePeerHoldsAreStillOffered() {
    List<Long> messageIds = IntStream.range(0, 600).mapToObj(index -> sendNote("note")).toList();
    network.runSessions(worker, dayNurse, nightNurse);
    network.runSessions(worker, dayNurse);

    assertThat(messageIds).allMatch(id -> findReplication(worker, id) == Replication.CONFIRMED);
  }

  @Test
  void shortContactsWithEachMemberContinueWhereTheLastOneEnded() {
    IntStream.range(0, 3_000).forEach(index -> sendNote("note"));
    network.runSessions(worker, dayNurse);

    // The members never meet, and their path through the worker expires between the contacts.
    for (int contact = 0; contact < 60; contact++) {
      for (TestDevice member : List.of(nightNurse, dayNurse)) {
        network.getRadio().openLink(worker, member);
        network.runFor(2 * Micros.SECOND);
        network.getRadio().endContact(worker, member);
        network.runFor(5 * Micros.MINUTE);
      }
    }

    assertThat(readEntries(nightNurse))
        .filteredOn(entry -> entry.startsWith("note"))
        .hasSize(3_000);
  }

  /** A note is saved in each round trip, so one is always on its way. */
  @Test
  void continuousUrgentNotesLeaveTheSpareCapacityToRoutineOnes() {
    for (int index = 0; index < 20; index++) {
      TestApp.sendNote(carrier, worker, TEXT);
      TestApp.sendNote(worker, secondCarrier, TEXT);
    }
    network.getRadio().setBaseBytesPerSecond(100_000);
    TestApp.sendNote(worker, carrier, "referral", Priority.URGENT);
    network.getRadio().openLink(worker, carrier);

    for (int index = 0; index < 1_000; index++) {
      TestApp.sendNote(worker, carrier, "referral", Priority.URGENT);
      network.runFor(10 * Micros.MILLISECOND);
    }

    assertThat(TestApp.readInbox(worker)).hasSize(20);
    assertThat(TestApp.getStatistics(carrier).relayedCount()).isEqualTo(20);
  }

  /** The carrier accepts the urgent note, which expires before the answer arrives. */
  @Test
  void takerResumesWhenAnAcceptedUrgentNoteIsDropped() {
    for (int delayMillis = 0; delayMillis < 300; delayMillis += 10) {
      IntStream.range(0, 5).forEach(index -> TestApp.sendNote(carrier, worker, TEXT));
      TestApp.sendNote(worker, carrier, "referral", Priority.URGENT, Micros.SECOND);
      network.runFor(2 * Micros.SECOND - delayMillis * Micros.MILLISECOND);

      network.runSessions(worker, carrier);

      assertThat(TestApp.getStatistics(carrier).pendingCount())
          .as("delay %d", delayMillis)
          .isZero();
    }
  }

  @Test
  void runningSessionFollowsANewPathToAMember() {
    sendNote(worker, "referral", Priority.URGENT, Micros.DAY);
    discardSpareTokens(copy -> true);
    IntStream.range(0, 600).forEach(index -> TestApp.sendNote(carrier, worker, TEXT));
    network.getRadio().openLink(worker, carrier);
    network.runFor(10 * Micros.SECOND);

    network.getRadio().startContact(carrier, dayNurse);
    network.runFor(Micros.MINUTE);

    assertThat(readEntries(dayNurse)).containsExactly("referral");
  }
}
