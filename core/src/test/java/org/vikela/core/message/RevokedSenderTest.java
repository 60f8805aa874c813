package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.vikela.core.message.api.InboxEntry.Kind.MESSAGE;
import static org.vikela.core.message.api.InboxEntry.Kind.QUARANTINED;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxMarks;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

/**
 * The rules for a revoked handset's notes. {@link InboxPropertiesTest} varies orders and clocks.
 */
class RevokedSenderTest extends FacilityFixture {
  private final TestInbox dayInbox = new TestInbox(dayNurse);
  private final TestInbox nightInbox = new TestInbox(nightNurse);
  private long referralId;

  @BeforeEach
  void deliverReferral() {
    referralId = sendNote("referral");
    network.runSessions(worker, carrier);
    network.runSessions(worker, dayNurse);
  }

  @Test
  void onlyNotesThatAMemberHandledBeforeSheKnewEscapeQuarantine() {
    List.of("forwarded", "untouched", "read too late").forEach(this::sendNote);
    network.runSessions(worker, dayNurse);
    dayInbox.markEntries(TestInbox.READ, 1);
    dayInbox.markEntries(new InboxMarks.Update(false, null, null, null), 1);
    dayInbox.markEntries(TestInbox.FORWARDED, 2);
    authority.revokeDevice(worker, dayNurse);
    dayInbox.markEntries(TestInbox.READ, 4);

    network.runSessions(dayNurse, nightNurse);

    for (TestInbox inbox : List.of(dayInbox, nightInbox)) {
      assertThat(inbox.listKinds()).containsExactly(MESSAGE, MESSAGE, QUARANTINED, QUARANTINED);
      assertThat(inbox.getCounts().undecidedCount()).isEqualTo(2);
    }
  }

  @Test
  void colleagueWhoReadTheNoteEndsItsQuarantine() {
    dayInbox.markEntries(TestInbox.READ, 1);
    authority.revokeDevice(worker, nightNurse);
    network.runSessions(carrier, nightNurse);
    assertThat(nightInbox.listKinds()).containsExactly(QUARANTINED);

    network.runSessions(dayNurse, nightNurse);

    assertThat(nightInbox.listKinds()).containsExactly(QUARANTINED, MESSAGE);
  }

  @Test
  void revocationCoversAReplacedHandsetAndNotALaterOne() {
    authority.enrollReplacement(worker);
    authority.revokeDevice(worker, dayNurse);
    authority.replaceHandset(worker);
    sendNote("from the third handset");
    network.runSessions(worker, dayNurse, worker);

    assertThat(dayInbox.listKinds()).containsExactly(QUARANTINED, MESSAGE);
  }

  @Test
  void retiredHandsetDisputesNothing() {
    long retractionId = deliverRetraction();
    authority.getAuthority().retire(worker.getDeviceId());
    authority.pushRoster(dayNurse);

    assertThat(dayInbox.listKinds()).containsExactly(MESSAGE, MESSAGE);
    assertThat(getReferral(dayNurse).retractionId()).isEqualTo(retractionId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptanceAppendsOnlyANoteThatACursorMayHaveSkipped(boolean listed) {
    authority.revokeDevice(worker, dayNurse);
    if (listed) {
      dayInbox.runAction(inbox -> inbox.recordWithheldListing(1));
    }
    dayNurse.boot();

    dayInbox.runAction(inbox -> inbox.acceptEntry(1));
    dayInbox.runAction(inbox -> inbox.acceptEntry(1));

    assertThat(dayInbox.listKinds())
        .isEqualTo(listed ? List.of(QUARANTINED, MESSAGE) : List.of(MESSAGE));
  }

  @Test
  void acceptanceAppendsANoteWhoseListingARestoreMayHaveErased() {
    authority.revokeDevice(worker, dayNurse);
    MemoryStore backup = dayNurse.getStore().takeSnapshot();
    dayInbox.runAction(inbox -> inbox.recordWithheldListing(1));
    NoteFixture.restoreAndBoot(dayNurse, backup);

    dayInbox.runAction(inbox -> inbox.acceptEntry(1));

    assertThat(dayInbox.listKinds()).containsExactly(QUARANTINED, MESSAGE);
  }

  @Test
  void membersAgreeOnARetractionThatIsCopiedBetweenRevokeAndPush() {
    long retractionId = deliverRetraction();
    authority.revokeDevice(worker);
    network.runSessions(dayNurse, nightNurse);
    authority.pushRoster(dayNurse, nightNurse);

    for (TestDevice member : List.of(dayNurse, nightNurse)) {
      assertThat(getReferral(member).retractionId()).isNull();
      assertThat(getReferral(member).disputedRetractionId()).isEqualTo(retractionId);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletedRetractionIsDisputedOnANewMemberUntilSheDecides(boolean accepted) {
    dayInbox.markEntries(TestInbox.READ, 1);
    long retractionId = deliverRetraction();
    network.runSessions(dayNurse, nightNurse);
    nightInbox.deleteEntry(2);
    authority.revokeDevice(worker);
    addMember(newNurse);
    network.runSessions(nightNurse, newNurse);
    assertThat(getReferral(newNurse).disputedRetractionId()).isEqualTo(retractionId);

    new TestInbox(newNurse).runAction(inbox -> inbox.decideDispute(1, accepted));
    network.runSessions(newNurse, nightNurse, dayNurse);

    for (TestDevice member : List.of(dayNurse, nightNurse, newNurse)) {
      InboxEntry.Message referral = getReferral(member);
      assertThat(referral.disputedRetractionId()).isNull();
      assertThat(referral.retractionId()).isEqualTo(accepted ? retractionId : null);
      assertThat(referral.rejectedRetractionId()).isEqualTo(accepted ? null : retractionId);
      assertThat(new TestInbox(member).getCounts().undecidedCount()).isZero();
    }
  }

  @Test
  void rejectionOutranksAConcurrentAcceptanceAndNotALaterOne() {
    long retractionId = deliverRetraction();
    authority.revokeDevice(worker, dayNurse);
    network.runSessions(dayNurse, nightNurse);
    dayInbox.runAction(inbox -> inbox.acceptEntry(2));
    nightInbox.runAction(inbox -> inbox.rejectEntry(2));

    network.runSessions(dayNurse, nightNurse);
    assertThat(getReferral(dayNurse).rejectedRetractionId()).isEqualTo(retractionId);
    assertThat(TestApp.getMessage(dayNurse, retractionId).rejected()).isTrue();

    nightInbox.runAction(inbox -> inbox.acceptEntry(2));
    network.runSessions(dayNurse, nightNurse);
    assertThat(getReferral(dayNurse).retractionId()).isEqualTo(retractionId);
  }

  @Test
  void retractionOfAnEnrolledHandsetCannotBeRejected() {
    deliverRetraction();

    assertThatThrownBy(() -> dayInbox.runAction(inbox -> inbox.rejectEntry(2)))
        .hasMessageContaining("no disputed retraction");
    assertThatThrownBy(() -> dayInbox.runAction(inbox -> inbox.decideDispute(1, false)))
        .hasMessageContaining("no disputed retraction");
  }

  @Test
  void retentionSparesADisputedReferralAndItsRetraction() {
    deliverRetraction();
    dayInbox.markEntries(TestInbox.READ, 1, 2);
    authority.getAuthority().setSettings(new ProgramSettings(3_600));
    authority.revokeDevice(worker, dayNurse);

    network.runFor(Micros.DAY);

    assertThat(dayInbox.listKinds()).containsExactly(MESSAGE, QUARANTINED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedDecisionAboutARetractionLeavesACorrectionDisputed(boolean accepted) {
    dayInbox.markEntries(TestInbox.READ, 1);
    deliverRetraction();
    NoteRequest request =
        NoteRequest.of(CLINIC, new byte[1], Priority.URGENT).withCorrectedIds(List.of(referralId));
    long correctionId = worker.call(services -> services.messages().send(request)).messageId();
    network.runSessions(worker, dayNurse);
    authority.revokeDevice(worker, dayNurse);

    dayInbox.runAction(inbox -> inbox.decideDispute(1, accepted));
    dayInbox.runAction(inbox -> inbox.decideDispute(1, accepted));

    assertThat(getReferral(dayNurse).disputedRetractionId()).isNull();
    assertThat(getReferral(dayNurse).disputedCorrectionId()).isEqualTo(correctionId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void correctionIsDisputedUntilAPersonDecidesEvenIfItIsDeleted(boolean accepted) {
    dayInbox.markEntries(TestInbox.READ, 1);
    NoteRequest request =
        NoteRequest.of(CLINIC, new byte[1], Priority.URGENT).withCorrectedIds(List.of(referralId));
    long correctionId = worker.call(services -> services.messages().send(request)).messageId();
    network.runSessions(worker, dayNurse);
    assertThat(getReferral(dayNurse).correctionId()).isEqualTo(correctionId);

    authority.revokeDevice(worker, dayNurse);
    dayInbox.deleteEntry(2);
    network.runSessions(dayNurse, nightNurse);
    assertThat(getReferral(nightNurse).correctionId()).isNull();
    assertThat(getReferral(nightNurse).disputedCorrectionId()).isEqualTo(correctionId);
    assertThat(nightInbox.getCounts().undecidedCount()).isOne();

    nightInbox.runAction(accepted ? inbox -> inbox.acceptEntry(2) : inbox -> inbox.rejectEntry(2));
    network.runSessions(dayNurse, nightNurse);
    assertThat(getReferral(dayNurse).correctionId()).isEqualTo(accepted ? correctionId : null);
    assertThat(getReferral(dayNurse).disputedCorrectionId()).isNull();
    assertThat(dayInbox.getCounts().undecidedCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retentionSparesANoteThatBecomesValidBehindAForwardersPosition(boolean disputed) {
    authority.getAuthority().setSettings(new ProgramSettings(3_600));
    if (disputed) {
      dayInbox.markEntries(TestInbox.READ, 1);
      deliverRetraction();
    }
    authority.revokeDevice(worker, dayNurse);
    dayInbox.runAction(inbox -> inbox.registerForwarder("webhook", 2));
    dayInbox.runAction(
        disputed ? inbox -> inbox.decideDispute(1, false) : inbox -> inbox.acceptEntry(1));
    dayInbox.markEntries(TestInbox.READ, 1);

    network.runFor(2 * Micros.DAY);
    assertThat(dayInbox.listKinds()).startsWith(MESSAGE);

    dayInbox.markEntries(TestInbox.FORWARDED, 1);
    network.runFor(2 * Micros.DAY);
    assertThat(dayInbox.listKinds()).startsWith(InboxEntry.Kind.DELETED);
  }

  private long deliverRetraction() {
    long retractionId = TestApp.retractNote(worker, referralId, "wrong patient");
    network.runSessions(worker, dayNurse);
    return retractionId;
  }

  private InboxEntry.Message getReferral(TestDevice member) {
    return TestApp.getMessage(member, referralId);
  }
}
