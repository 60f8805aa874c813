package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.testing.TestApp.getState;
import static org.vikela.core.testing.TestApp.getTokenCount;
import static org.vikela.core.testing.TestApp.readTexts;

import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.testing.TestApp;

class OrderingTest extends NoteFixture {
  @Test
  void noteWaitsForItsPredecessor() {
    sendNoteWithoutSpareTokens("first", Micros.DAY);
    long secondId = sendNote("second");
    network.runSessions(sender, carrier, destination);
    assertThat(readTexts(destination)).isEmpty();
    assertThat(getTokenCount(destination, secondId)).isOne();
    network.runSessions(carrier, sender);
    assertThat(getState(sender, secondId)).isEqualTo(OutboxState.SAVED);
    destination.boot();
    network.runSessions(sender, destination);
    assertThat(readTexts(destination)).containsExactly("first", "second");
    assertThat(getState(sender, secondId)).isEqualTo(OutboxState.DELIVERED);
  }

  @Test
  void gapIsReleasedOnlyAfterExpiryAndHeldNoteOutlivesItsOwn() {
    sendNoteWithoutSpareTokens("lost", Micros.DAY);
    sendNote("second", Micros.HOUR);
    network.runSessions(sender, carrier, destination);
    destination.setWallMillis(destination.getWallMillis() + 30 * Micros.DAY / Micros.MILLISECOND);
    destination.boot();
    network.runFor(Micros.DAY - network.getNowMicros());
    assertThat(readTexts(destination)).isEmpty();
    network.runFor(5 * Micros.MINUTE);
    assertThat(readTexts(destination)).containsExactly(TestApp.GAP, "second");
  }

  @Test
  void copyThatArrivesAfterItsGapIsRefused() {
    long lateId = sendNoteWithoutSpareTokens("late", Micros.HOUR);
    sendNote("second");
    network.runSessions(sender, carrier, destination);
    sender.crash();
    network.runFor(2 * Micros.HOUR);
    sender.boot();
    destination.boot();
    network.runSessions(sender, destination);
    assertThat(readTexts(destination)).containsExactly(TestApp.GAP, "second");
    network.runFor(2 * Micros.HOUR);
    assertThat(getState(sender, lateId)).isEqualTo(OutboxState.EXPIRED_UNCONFIRMED);
  }

  @Test
  void deliveredPredecessorDoesNotDelayLaterGap() {
    sendNote("long-lived", 7 * Micros.DAY);
    network.runSessions(sender, secondCarrier, destination);
    sendNoteWithoutSpareTokens("lost", Micros.HOUR);
    sendNote("third");
    network.runSessions(sender, carrier, destination);
    network.runFor(Micros.HOUR + Micros.MINUTE);
    assertThat(readTexts(destination)).containsExactly("long-lived", TestApp.GAP, "third");
  }

  @Test
  void noteWithExpiredPredecessorsDoesNotOvertakeHeldBackNote() {
    sendNoteWithoutSpareTokens("lost", Micros.HOUR);
    sendNote("held back", Micros.HOUR);
    network.runSessions(sender, carrier, destination);
    destination.crash();
    network.runFor(2 * Micros.HOUR);
    destination.boot();
    sendNote("third");
    network.runSessions(sender, destination);
    assertThat(readTexts(destination)).containsExactly(TestApp.GAP, "held back", "third");
  }

  @Test
  void longRunOfExpiredNotesIsOneGap() {
    int lostCount = InboxEntry.MAX_SEPARATE_GAPS + 1;
    for (int index = 0; index < lostCount; index++) {
      sendNote("lost", Micros.SECOND);
    }
    network.runFor(Micros.MINUTE);
    sendNote("last");
    network.runSessions(sender, destination);
    assertThat(readTexts(destination)).containsExactly(TestApp.GAP, "last");
    assertThat(TestApp.readInbox(destination).get(0).lastSequence()).isEqualTo(lostCount);
  }
}
