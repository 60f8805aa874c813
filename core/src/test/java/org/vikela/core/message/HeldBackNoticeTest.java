package org.vikela.core.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.WaitingNotes;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;

/** Every member shows what one of them holds back, and none shows the note itself. */
class HeldBackNoticeTest extends FacilityFixture {
  private static final long DELAYED_TTL_MICROS = 2 * Micros.DAY;

  /** The ways in which the day nurse stops holding a note without showing it. */
  enum Loss {
    WIPE,
    RESTORE,
    DAMAGE,
    REMOVAL,
    REMOVAL_AND_RETURN,
    REVOCATION
  }

  @Test
  void urgentNoteIsAnnouncedToAMemberUntilSheHasIt() {
    addMember(newNurse);
    holdUrgentNote();
    network.runSessions(dayNurse, nightNurse, newNurse);
    newNurse.boot();

    assertThat(List.of(dayNurse, nightNurse, newNurse))
        .allSatisfy(member -> assertThat(countUrgentNotes(member)).isOne())
        .allSatisfy(member -> assertThat(readEntries(member)).isEmpty());

    network.runSessions(worker, dayNurse);
    assertThat(countUrgentNotes(nightNurse)).as("before she has the note").isOne();
    network.runSessions(newNurse, dayNurse, nightNurse, newNurse);

    assertThat(List.of(dayNurse, nightNurse, newNurse))
        .allSatisfy(member -> assertThat(listWaitingNotes(member)).isEmpty())
        .allSatisfy(member -> assertThat(readEntries(member)).containsExactly("delayed", "urgent"));
  }

  @Test
  void noticeOfAnAbsentHolderOutlastsTheNoteOnlyUntilItsPredecessorExpires() {
    holdUrgentNote();
    network.runSessions(dayNurse, nightNurse);

    network.runFor(DELAYED_TTL_MICROS - Micros.HOUR);
    assertThat(countUrgentNotes(nightNurse)).isEqualTo(countUrgentNotes(dayNurse)).isOne();

    network.runFor(Micros.DAY);
    assertThat(listWaitingNotes(nightNurse)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void noticeEndsWhenItsHolderLosesTheNote(Loss loss) {
    MemoryStore earlierStore = dayNurse.getStore().takeSnapshot();
    holdUrgentNote();
    network.runSessions(dayNurse, nightNurse);
    assertThat(countUrgentNotes(nightNurse)).isOne();

    switch (loss) {
      case WIPE -> wipeDevice(dayNurse);
      case RESTORE -> NoteFixture.restoreAndBoot(dayNurse, earlierStore);
      case DAMAGE -> loseInboxContent(dayNurse);
      case REMOVAL -> removeMember(dayNurse, nightNurse);
      case REMOVAL_AND_RETURN -> {
        removeMember(dayNurse, dayNurse);
        network.runFor(Micros.MINUTE * 30);
        addMember(dayNurse);
      }
      case REVOCATION -> authority.revokeDevice(dayNurse, nightNurse);
    }
    network.runSessions(dayNurse, nightNurse, dayNurse, nightNurse);

    assertThat(listWaitingNotes(nightNurse)).isEmpty();
  }

  @Test
  void retractionMarksItsReferralOnEveryMemberAndOutlivesItsHolder() {
    long referralId = deliverReferral(dayNurse);
    sendDelayedNote();
    long retractionId = TestApp.retractNote(worker, referralId, "wrong patient");
    network.runSessions(worker, carrier, dayNurse, nightNurse);

    for (TestDevice member : List.of(dayNurse, nightNurse)) {
      assertThat(readEntries(member)).containsExactly("referral");
      assertThat(TestApp.getMessage(member, referralId).retractionId()).isEqualTo(retractionId);
    }

    wipeDevice(dayNurse);
    network.runSessions(dayNurse, nightNurse, dayNurse);
    assertThat(TestApp.getMessage(dayNurse, referralId).retractionId()).isEqualTo(retractionId);
  }

  @Test
  void retractionMarksAReferralThatArrivesAfterIt() {
    long referralId = sendNote(worker, "referral", Priority.URGENT, DELAYED_TTL_MICROS);
    network.runSessions(worker, secondCarrier);
    discardSpareTokens(copy -> true);
    sendDelayedNote();
    long retractionId = TestApp.retractNote(worker, referralId, "wrong patient");
    network.runSessions(worker, carrier, dayNurse, nightNurse);
    assertThat(readEntries(nightNurse)).isEmpty();

    network.runSessions(secondCarrier, nightNurse);

    assertThat(readEntries(nightNurse)).containsExactly("referral");
    assertThat(TestApp.getMessage(nightNurse, referralId).retractionId()).isEqualTo(retractionId);
  }

  @Test
  void retractionOfARevokedHandsetIsDisputedWhileItIsHeldBack() {
    long referralId = deliverReferral(dayNurse);
    sendDelayedNote();
    long retractionId = TestApp.retractNote(worker, referralId, "stolen");
    network.runSessions(worker, carrier, dayNurse);

    authority.revokeDevice(worker, dayNurse);

    InboxEntry.Message referral = TestApp.getMessage(dayNurse, referralId);
    assertThat(referral.retractionId()).isNull();
    assertThat(referral.disputedRetractionId()).isEqualTo(retractionId);
  }

  @Test
  void retractionMarksAPersonalNote() {
    long noteId = TestApp.sendNote(worker, newNurse, "note");
    network.runSessions(worker, newNurse);
    TestApp.sendNote(worker, newNurse, "delayed");
    discardSpareTokens(copy -> true);
    long retractionId = TestApp.retractNote(worker, noteId, "wrong patient");
    network.runSessions(worker, carrier, newNurse);

    assertThat(readEntries(newNurse)).containsExactly("note");
    assertThat(TestApp.getMessage(newNurse, noteId).retractionId()).isEqualTo(retractionId);
  }

  @Test
  void correctionIsMissingUntilItReplacesItsOriginal() {
    long referralId = deliverReferral(dayNurse);
    sendDelayedNote();
    NoteRequest request =
        NoteRequest.of(CLINIC, "correction".getBytes(UTF_8), Priority.ROUTINE)
            .withCorrectedIds(List.of(referralId));
    long correctionId = worker.call(services -> services.messages().send(request)).messageId();
    network.runSessions(worker, carrier, dayNurse, nightNurse);

    for (TestDevice member : List.of(dayNurse, nightNurse)) {
      InboxEntry.Message referral = TestApp.getMessage(member, referralId);
      assertThat(referral.missingCorrectionId()).isEqualTo(correctionId);
      assertThat(referral.correctionId()).isNull();
    }

    network.runSessions(worker, dayNurse, nightNurse);
    InboxEntry.Message referral = TestApp.getMessage(nightNurse, referralId);
    assertThat(referral.missingCorrectionId()).isNull();
    assertThat(referral.correctionId()).isEqualTo(correctionId);
  }

  /** Both nurses then have the referral, and the worker has no copy of it. */
  private long deliverReferral(TestDevice member) {
    long referralId = sendNote(worker, "referral", Priority.URGENT, Micros.DAY);
    network.runSessions(worker, member, nightNurse, worker);
    return referralId;
  }

  /** Sends a note that no carrier can take. */
  private void sendDelayedNote() {
    long messageId = sendNote(worker, "delayed", Priority.ROUTINE, DELAYED_TTL_MICROS);
    discardSpareTokens(copy -> copy.getMessageId() == messageId);
  }

  private void holdUrgentNote() {
    sendDelayedNote();
    sendNote(worker, "urgent", Priority.URGENT, Micros.DAY);
    network.runSessions(worker, carrier, dayNurse);
  }

  private static List<WaitingNotes> listWaitingNotes(TestDevice member) {
    return Objects.requireNonNull(member.read(services -> services.messages().listWaitingNotes()));
  }

  private static int countUrgentNotes(TestDevice member) {
    return listWaitingNotes(member).stream().mapToInt(WaitingNotes::urgentCount).sum();
  }
}
