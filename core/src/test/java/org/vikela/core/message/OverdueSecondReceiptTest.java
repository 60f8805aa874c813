package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;

class OverdueSecondReceiptTest extends FacilityFixture {
  @Test
  void directlyDeliveredNoteIsRelayedAfterItsOnlyMemberIsWiped() {
    long messageId = sendNote(worker, "referral", Priority.URGENT, 4 * Micros.DAY);
    network.runSessions(dayNurse, worker, carrier);
    wipeDevice(dayNurse);
    network.runFor(Micros.DAY);
    network.runSessions(worker, carrier);
    assertThat(TestApp.getTokenCount(carrier, messageId)).isZero();

    network.runFor(Micros.DAY + Micros.HOUR);
    network.runSessions(worker, carrier, secondCarrier, nightNurse);

    assertThat(readEntries(nightNurse)).containsExactly("referral");
  }

  @Test
  void suspendedNoteFollowsALivePathAfterItsMemberFailsSilently() {
    sendNote("referral");
    network.runSessions(dayNurse, worker, carrier);
    dayNurse.crash();
    network.runFor(Micros.HOUR);

    connectWorkerThroughCarrier(nightNurse);

    assertThat(readEntries(nightNurse)).containsExactly("referral");
  }

  @Test
  void overdueNoteWithNoSpareTokenFollowsALivePath() {
    sendNote("referral");
    network.runSessions(worker, dayNurse);
    discardSpareTokens(copy -> true);
    wipeDevice(dayNurse);

    connectWorkerThroughCarrier(dayNurse);

    assertThat(readEntries(dayNurse)).containsExactly("referral");
  }

  @Test
  void holdersOfAnOverdueNoteDoNotExchangeItsBodyAgain() {
    String text = "x".repeat(20_000);
    sendNote(text);
    network.runSessions(worker, carrier, dayNurse, worker);
    network.runFor(3 * Micros.DAY);
    AtomicLong sentBytes = new AtomicLong();
    network
        .getRadio()
        .setFrameFilter(
            (sender, frame) -> {
              sentBytes.addAndGet(frame.length);
              return frame;
            });

    network.runSessions(worker, carrier);

    assertThat(sentBytes.get()).isBetween(1L, (long) text.length());
  }

  @Test
  void laterUrgentNoteDoesNotSuspendRerouting() {
    sendNote(worker, "first", Priority.ROUTINE, 4 * Micros.DAY);
    network.runSessions(worker, dayNurse);
    network.runFor(2 * Micros.DAY);

    sendNote(worker, "second", Priority.URGENT, 4 * Micros.DAY);
    network.runSessions(worker, carrier, nightNurse);

    assertThat(readEntries(nightNurse)).containsExactly("first", "second");
  }

  @Test
  void wipeOfAMemberInAnotherVillageEndsTheSuspension() {
    sendNote("referral");
    network.runSessions(worker, dayNurse);
    network.runFor(Micros.HOUR);
    wipeDevice(dayNurse);

    network.runSessions(dayNurse, carrier, worker);
    network.runSessions(carrier, nightNurse);

    assertThat(readEntries(nightNurse)).containsExactly("referral");
  }

  @Test
  void removalOfAMemberEndsTheSuspensionOfEarlierNotesOnly() {
    long earlierId = sendNote("earlier");
    network.runSessions(worker, dayNurse);
    addMember(newNurse);
    removeMember(dayNurse, worker, carrier, nightNurse, newNurse);
    worker.boot();

    network.runSessions(worker, carrier);
    assertThat(TestApp.getTokenCount(carrier, earlierId)).isPositive();

    long laterId = sendNote("later");
    network.runSessions(nightNurse, worker, carrier);
    assertThat(TestApp.getTokenCount(carrier, laterId)).isZero();
  }

  private void connectWorkerThroughCarrier(TestDevice member) {
    network.getRadio().startContact(carrier, member);
    network.getRadio().startContact(worker, carrier);
    network.runFor(10 * Micros.MINUTE);
  }
}
