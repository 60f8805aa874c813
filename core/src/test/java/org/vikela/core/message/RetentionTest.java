package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.message.api.InboxEntry.Kind.DELETED;
import static org.vikela.core.message.api.InboxEntry.Kind.MESSAGE;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

class RetentionTest extends NoteFixture {
  private final TestAuthority authority = new TestAuthority(network);
  private final TestInbox inbox = new TestInbox(destination);

  @Test
  void deletesNothingByDefault() {
    long messageId = deliverNotes(1);
    inbox.markEntries(TestInbox.READ, 1);
    network.runFor(400 * Micros.DAY);

    assertThat(inbox.listKinds()).containsExactly(MESSAGE);
    assertThat(TestApp.getOutboxEntry(sender, messageId).deleted()).isFalse();
  }

  @Test
  void sparesUnreadSetAsideAndUnconfirmedNotes() {
    setRetentionDays(10);
    long deliveredId = deliverNotes(3);
    long unconfirmedId = sendNote("never delivered");
    inbox.markEntries(TestInbox.READ, 1, 3);
    inbox.markEntries(TestInbox.SET_ASIDE, 3);

    network.runFor(10 * Micros.DAY - Micros.MINUTE);
    assertThat(inbox.listKinds()).containsOnly(MESSAGE);
    network.runFor(Micros.DAY);

    assertThat(inbox.listKinds()).containsExactly(DELETED, MESSAGE, MESSAGE);
    assertThat(TestApp.getOutboxEntry(sender, deliveredId).deleted()).isTrue();
    assertThat(TestApp.getOutboxEntry(sender, unconfirmedId).deleted()).isFalse();
  }

  @Test
  void erasesACancelledNote() {
    setRetentionDays(1);
    long messageId = sendNote("wrong");
    TestApp.cancelNote(sender, messageId);

    network.runFor(2 * Micros.DAY);

    assertThat(TestApp.getOutboxEntry(sender, messageId).deleted()).isTrue();
  }

  @Test
  void periodOfAnOldNoteStartsWhenItIsRead() {
    setRetentionDays(2);
    deliverNotes(1);
    network.runFor(5 * Micros.DAY);
    inbox.markEntries(TestInbox.READ, 1);
    network.runFor(Micros.DAY);
    assertThat(inbox.listKinds()).containsExactly(MESSAGE);
  }

  @Test
  void waitsForTheSlowestForwarder() {
    setRetentionDays(1);
    deliverNotes(3);
    inbox.markEntries(TestInbox.READ, 1, 2, 3);
    inbox.runAction(notes -> notes.registerForwarder("slow", 1));
    inbox.runAction(notes -> notes.registerForwarder("fast", 3));
    destination.boot();
    network.runFor(2 * Micros.DAY);
    assertThat(inbox.listKinds()).containsExactly(DELETED, MESSAGE, MESSAGE);

    inbox.runAction(ReceivedNotes::removeForwarders);
    network.runFor(Micros.DAY);
    assertThat(inbox.listKinds()).containsOnly(DELETED);
  }

  @Test
  void removedForwarderThatStillRunsHasTimeToRegisterAgain() {
    setRetentionDays(1);
    deliverNotes(1);
    inbox.markEntries(TestInbox.READ, 1);
    inbox.runAction(notes -> notes.registerForwarder("running", 0));
    network.runFor(2 * Micros.DAY);

    inbox.runAction(ReceivedNotes::removeForwarders);
    destination.boot();
    network.runFor(20 * Micros.MINUTE);
    inbox.runAction(notes -> notes.registerForwarder("running", 0));
    network.runFor(Micros.DAY);

    assertThat(inbox.listKinds()).containsExactly(MESSAGE);
  }

  @ParameterizedTest
  @CsvSource({"0, MESSAGE", "1, DELETED", "2, DELETED"})
  void pausesOnlyIfTheLostRowIsThatOfTheForwarders(byte lostKey, InboxEntry.Kind expectedKind) {
    setRetentionDays(1);
    deliverNotes(1);
    inbox.markEntries(TestInbox.READ, 1);
    destination.getStore().loseRow(MessageTables.RETENTION, new byte[] {lostKey});
    destination.boot();
    network.runFor(2 * Micros.DAY);

    assertThat(inbox.listKinds()).containsExactly(expectedKind);
  }

  @Test
  void wallClockNeverBringsDeletionForward() {
    setRetentionDays(10);
    long messageId = deliverNotes(1);
    inbox.markEntries(TestInbox.READ, 1);
    for (long jumpDays : List.of(200L, 5_000L, -9_000L, 300L)) {
      for (TestDevice device : List.of(sender, destination)) {
        device.setWallMillis(device.getWallMillis() + TimeUnit.DAYS.toMillis(jumpDays));
        network.runFor(13 * Micros.HOUR);
        device.crash();
        device.setWallMillis(device.getWallMillis() + TimeUnit.DAYS.toMillis(jumpDays));
        device.boot();
      }
      network.runSessions(sender, destination);
    }
    network.runFor(Micros.DAY);

    assertThat(inbox.listKinds()).containsExactly(MESSAGE);
    assertThat(TestApp.getOutboxEntry(sender, messageId).deleted()).isFalse();
  }

  @Test
  void restoredDeviceResumesWithAnUplinkButNotWithOneRadioPeer() {
    setRetentionDays(1);
    deliverNotes(1);
    inbox.markEntries(TestInbox.READ, 1);
    MemoryStore snapshot = destination.getStore().takeSnapshot();
    commitDeferredWrites();
    restoreAndBoot(destination, snapshot);
    network.runSessions(sender, destination);
    network.runFor(2 * Micros.DAY);
    assertThat(inbox.listKinds()).containsExactly(MESSAGE);

    network.getRadio().startUplink(destination, sender);
    network.runFor(4 * Micros.HOUR);

    assertThat(inbox.listKinds()).containsExactly(DELETED);
  }

  @Test
  void stepsOfASweepWithAttachmentsRequireNoErasure() {
    setRetentionDays(1);
    for (int step = 0; step < 3; step++) {
      TestAttachments.sendReferral(
          sender, destination.getDeviceId(), TestAttachments.createPhoto("wound.jpg", 1_000));
      deliverNotes(255);
    }
    inbox.markEntries(TestInbox.READ, LongStream.rangeClosed(1, 3 * 256).toArray());
    AtomicInteger erasureCount = countErasures();

    network.runFor(2 * Micros.DAY);

    assertThat(inbox.listKinds()).hasSize(3 * 256).containsOnly(DELETED);
    // The concurrent sweep of the outbox ends after the first step, with an erasure of its own.
    assertThat(erasureCount).hasValueBetween(1, 2);
  }

  @Test
  void interruptedSweepIsErasedAfterRetentionIsTurnedOff() {
    setRetentionDays(1);
    deliverNotes(600);
    inbox.markEntries(TestInbox.READ, LongStream.rangeClosed(1, 600).toArray());
    network.runUntil(() -> inbox.listKinds().get(300) == DELETED, 2 * Micros.DAY);
    destination.boot();
    assertThat(inbox.listKinds()).contains(MESSAGE);
    AtomicInteger erasureCount = countErasures();

    setRetentionDays(0);
    network.runFor(2 * Micros.MINUTE);

    assertThat(erasureCount).hasValue(1);
  }

  private AtomicInteger countErasures() {
    AtomicInteger erasureCount = new AtomicInteger();
    network.addObserver(
        new NetworkObserver() {
          @Override
          public void onCommit(TestDevice device, WriteBatch batch) {
            if (device == destination && batch.requiresErasure()) {
              erasureCount.incrementAndGet();
            }
          }
        });
    return erasureCount;
  }

  private long deliverNotes(int count) {
    long[] messageIds = IntStream.range(0, count).mapToLong(number -> sendNote("note")).toArray();
    network.runSessions(sender, destination);
    return messageIds[0];
  }

  private void setRetentionDays(int days) {
    authority.getAuthority().setSettings(new ProgramSettings(TimeUnit.DAYS.toSeconds(days)));
    authority.pushRoster(network.getDevices().toArray(TestDevice[]::new));
  }
}
