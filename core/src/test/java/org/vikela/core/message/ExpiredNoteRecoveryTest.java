package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.Replication;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;

/** A note that only a lost member has shown reaches another member after its expiry. */
class ExpiredNoteRecoveryTest extends FacilityFixture {
  private static final Attachment PHOTO = TestAttachments.createPhoto("wound.jpg", 20_000);
  private static final long TTL_MICROS = 3 * Micros.DAY;

  @Test
  void restartedSenderWarnsOfAWipeUntilItHasDeliveredAgain() {
    long messageId = sendReferral();
    network.runSessions(worker, dayNurse);
    network.runFor(TTL_MICROS + Micros.DAY);
    wipeDevice(dayNurse);
    worker.boot();
    network.runSessions(dayNurse, carrier, worker);
    assertThat(listWarnings()).hasSize(1);

    network.runSessions(worker, dayNurse);
    assertThat(readEntries(dayNurse)).containsExactly("referral");
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.UNCONFIRMED);
    assertThat(listWarnings()).isEmpty();

    network.runSessions(dayNurse, nightNurse, worker);
    assertThat(readEntries(nightNurse)).containsExactly("referral");
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
    assertThat(listWarnings()).isEmpty();
    assertThat(TestApp.getStatistics(worker).storedBytes()).isZero();
  }

  @Test
  void newCarriersTakeTheNoteAndPhotoWithoutNewsOfTheLoss() {
    TestAttachments.sendReferral(worker, CLINIC, PHOTO);
    network.runSessions(worker, dayNurse);
    dayNurse.crash();
    network.runFor(TTL_MICROS + Micros.HOUR);

    network.runSessions(worker, carrier);
    network.runFor(Micros.DAY);
    carrier.boot();
    network.runSessions(carrier, secondCarrier, nightNurse);

    assertThat(TestAttachments.listReceived(nightNurse))
        .map(item -> TestAttachments.readContent(nightNurse, item.id()))
        .containsExactly(PHOTO.getContent());
  }

  @Test
  void senderThatGetsTheFirstReceiptAfterExpiryDeliversAgain() {
    long messageId = sendReferral();
    network.runSessions(worker, carrier, dayNurse);
    removeMember(dayNurse, worker, nightNurse);
    network.runFor(TTL_MICROS + Micros.HOUR);
    assertThat(TestApp.getState(worker, messageId)).isEqualTo(OutboxState.EXPIRED_UNCONFIRMED);
    worker.boot();

    network.runSessions(carrier, worker, nightNurse);

    assertThat(readEntries(nightNurse)).containsExactly("referral");
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.SINGLE_MEMBER);
  }

  @Test
  void routineNoteKeepsItsReceiptForOverAWeek() {
    sendNote("report");
    network.runSessions(worker, dayNurse);
    network.runFor(9 * Micros.DAY);
    worker.boot();

    network.runSessions(worker, nightNurse);

    assertThat(readEntries(nightNurse)).containsExactly("report");
  }

  @Test
  void expiredNoteThatNoMemberHasShownIsAGap() {
    sendReferral();
    network.runSessions(worker, carrier);
    sendNote("later");
    network.runFor(TTL_MICROS + Micros.HOUR);

    network.runSessions(carrier, worker, nightNurse, carrier);

    assertThat(readEntries(nightNurse)).containsExactly("GAP 1-1", "later");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void successorDoesNotWaitForARetainedNoteWhoseExpiryAPeerProved(boolean relayed) {
    sendReferral();
    network.runSessions(worker, carrier);
    network.runFor(Micros.HOUR);
    worker.crash();
    network.runFor(TTL_MICROS + Micros.HOUR);
    worker.boot();
    sendNote("later");
    network.runSessions(worker, carrier);

    network.runSessions(worker, relayed ? secondCarrier : nightNurse);
    network.runSessions(secondCarrier, nightNurse);

    assertThat(readEntries(nightNurse)).containsExactly("GAP 1-1", "later");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 7})
  void copiesEndAfterASecondLifetimeOfAtMostThreeDays(long ttlDays) {
    sendNote(worker, "referral", Priority.URGENT, ttlDays * Micros.DAY);
    network.runSessions(worker, carrier, dayNurse, worker);
    network.runFor((ttlDays + Math.min(ttlDays, 3)) * Micros.DAY + Micros.HOUR);

    network.runSessions(worker, nightNurse, carrier);
    assertThat(readEntries(nightNurse)).isEmpty();
    assertThat(listWarnings()).hasSize(1);

    network.runFor(4 * Micros.HOUR);
    assertThat(TestApp.getStatistics(worker).storedBytes()).isZero();
    assertThat(TestApp.getStatistics(carrier).storedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionDiscardsTheRetainedCopies(boolean delivered) {
    long messageId = TestAttachments.sendReferral(worker, CLINIC, PHOTO);
    network.runSessions(worker, delivered ? dayNurse : carrier);
    network.runFor(TTL_MICROS + Micros.HOUR);

    worker.call(
        services -> {
          services.messages().deleteSentNote(messageId);
          return messageId;
        });

    assertThat(MessageInspector.listCopies(worker.getStore())).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {24, 73})
  void retractedNoteIsNotRetained(long retractionHours) {
    long messageId = TestAttachments.sendReferral(worker, CLINIC, PHOTO);
    network.runSessions(worker, dayNurse);
    network.runFor(retractionHours * Micros.HOUR);
    TestApp.retractNote(worker, messageId, "mistake");
    network.runFor((74 - retractionHours) * Micros.HOUR);

    network.runSessions(worker, nightNurse);

    assertThat(readEntries(nightNurse)).containsExactly("ELSEWHERE 1-1", "mistake");
    assertThat(MessageInspector.listCopies(worker.getStore())).hasSize(1);
  }

  @Test
  void retractionOutlivesTheGracePeriodOfACarriedNote() {
    long messageId = sendReferral();
    network.runSessions(worker, carrier, dayNurse);
    wipeDevice(dayNurse);
    long retractionId = TestApp.retractNote(worker, messageId, "mistake");
    network.runSessions(worker, carrier);
    network.runFor(2 * TTL_MICROS - Micros.HOUR);

    network.runSessions(carrier, nightNurse);

    assertThat(TestApp.getMessage(nightNurse, messageId).retractionId()).isEqualTo(retractionId);
  }

  @Test
  void restoredSenderDeliversARetainedNoteOnce() {
    sendReferral();
    network.runSessions(worker, dayNurse);
    network.runFor(TTL_MICROS + Micros.HOUR);
    MemoryStore backup = worker.getStore().takeSnapshot();
    network.runFor(Micros.DAY);

    NoteFixture.restoreAndBoot(worker, backup);
    network.runSessions(dayNurse, worker, nightNurse);

    assertThat(readEntries(dayNurse)).containsExactly("referral");
    assertThat(readEntries(nightNurse)).containsExactly("referral");
  }

  private long sendReferral() {
    return sendNote(worker, "referral", Priority.URGENT, TTL_MICROS);
  }

  private List<OutboxEntry> listWarnings() {
    return worker.read(services -> services.messages().listOverdue(0, Integer.MAX_VALUE));
  }
}
