package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.message.api.InboxEntry.Kind.MESSAGE;
import static org.vikela.core.message.api.InboxEntry.Kind.QUARANTINED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

/** A clock is corrected or paused between a retraction's arrival and that of a revocation. */
class CorrectedDateTest extends FacilityFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forwardCorrectionExemptsNoLaterEntry(boolean clockContinuous) {
    if (clockContinuous) {
      dayNurse.markClockContinuous();
    }
    long messageId = deliverReferralWithDateOffset(-2);
    authority.revokeDevice(worker);
    deliverForgedEntries(messageId);
    shiftDate(2);

    spreadRevocation();

    assertForgedEntriesAreQuarantined(messageId);
  }

  /** An offset of the monotonic clock that ends before the push is a pause of the laptop. */
  @ParameterizedTest
  @CsvSource({"0, 20", "60, 0", "10, 0"})
  void pausedOrCorrectedAuthorityExemptsNoLaterEntry(int wallMinutes, int monotonicMinutes) {
    long messageId = deliverReferralWithDateOffset(0);
    authority.setClockOffsets(wallMinutes * Micros.MINUTE, monotonicMinutes * Micros.MINUTE);
    authority.revokeDevice(worker);
    deliverForgedEntries(messageId);
    network.runFor(20 * Micros.MINUTE);
    authority.setClockOffsets(0, 0);

    spreadRevocation();

    assertForgedEntriesAreQuarantined(messageId);
  }

  /** The laptop's readings equal those of a pause. */
  @Test
  void retractionBeforeAForwardCorrectionOfTheAuthorityNeedsAcceptance() {
    long messageId = deliverReferralWithDateOffset(0);
    long retractionId = TestApp.retractNote(worker, messageId, "");
    network.runSessions(worker, dayNurse);
    new TestInbox(dayNurse).markEntries(TestInbox.READ, 1);
    network.runFor(Micros.MINUTE);
    authority.setClockOffsets(-Micros.HOUR, 0);
    authority.revokeDevice(worker);
    authority.setClockOffsets(0, 0);

    authority.pushRoster(dayNurse);

    assertThat(new TestInbox(dayNurse).listKinds()).containsExactly(MESSAGE, QUARANTINED);
    new TestInbox(dayNurse).runAction(inbox -> inbox.acceptEntry(2));
    assertThat(TestApp.getMessage(dayNurse, messageId).retractionId()).isEqualTo(retractionId);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -Micros.HOUR})
  void pausedCarrierOfTheRevocationExemptsNoLaterEntry(long dateOffsetMicros) {
    carrier.setWallMillis(carrier.getWallMillis() + dateOffsetMicros / Micros.MILLISECOND);
    carrier.markClockContinuous();
    long messageId = deliverReferralWithDateOffset(0);
    authority.revokeDevice(worker, carrier);
    carrier.setPaused(true);
    deliverForgedEntries(messageId);
    network.runFor(20 * Micros.MINUTE);
    carrier.resumeWithStoppedClock();

    network.runSessions(carrier, dayNurse, nightNurse);

    assertForgedEntriesAreQuarantined(messageId);
  }

  @Test
  void backwardCorrectionUndoesNoEarlierRetraction() {
    long messageId = deliverReferralWithDateOffset(2);
    long retractionId = TestApp.retractNote(worker, messageId, "");
    network.runSessions(worker, dayNurse);
    shiftDate(-2);
    network.runFor(20 * Micros.SECOND);
    authority.revokeDevice(worker);

    spreadRevocation();

    assertRetractionApplies(messageId, retractionId);
  }

  @Test
  void dateThatIsLostInARebootAndCorrectedUndoesNoEarlierRetraction() {
    long messageId = deliverReferralWithDateOffset(0);
    long retractionId = TestApp.retractNote(worker, messageId, "");
    network.runSessions(worker, dayNurse);
    dayNurse.crash();
    network.runFor(10 * Micros.MINUTE);
    authority.revokeDevice(worker);
    network.runFor(Micros.HOUR);
    shiftDate(-50_000);
    dayNurse.boot();
    shiftDate(50_000);
    network.runFor(Micros.MINUTE);

    spreadRevocation();

    assertRetractionApplies(messageId, retractionId);
  }

  @Test
  void rebootThatCorrectsADateByYearsExemptsNoLaterEntry() {
    long messageId = deliverReferralWithDateOffset(-20_000);
    authority.revokeDevice(worker);
    deliverForgedEntries(messageId);
    dayNurse.crash();
    shiftDate(20_000);
    dayNurse.boot();

    spreadRevocation();

    assertForgedEntriesAreQuarantined(messageId);
  }

  @Test
  @ExpectedToFail(message = "QUARANTINED")
  void rebootThatCorrectsADateByUnderAYearExemptsNoLaterEntry() {
    long messageId = deliverForgedEntriesBeforeACorrectingReboot(2);

    spreadRevocation();

    assertForgedEntriesAreQuarantined(messageId);
  }

  /** The readings equal those of {@link #outageUndoesNoEarlierRetraction} with a correct date. */
  @Test
  @ExpectedToFail(message = "the thief's retraction")
  void rebootThatCorrectsADateExemptsNoBackdatedEntry() {
    shiftDate(worker, -2);
    long messageId = deliverForgedEntriesBeforeACorrectingReboot(2);

    spreadRevocation();

    assertThat(TestApp.getMessage(dayNurse, messageId).retractionId())
        .as("the thief's retraction")
        .isNull();
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "2, 0", "24, 0", "0, -5"})
  void outageUndoesNoEarlierRetraction(int senderOffsetHours, int authorityOffsetHours) {
    shiftDate(worker, senderOffsetHours);
    authority.setClockOffsets(authorityOffsetHours * Micros.HOUR, 0);
    long messageId = deliverReferralWithDateOffset(0);
    new TestInbox(dayNurse).markEntries(TestInbox.READ, 1);
    long retractionId = deliverRetractionBeforeAnOutage(messageId);

    spreadRevocation();

    assertThat(TestApp.getMessage(dayNurse, messageId).retractionId()).isEqualTo(retractionId);
  }

  @ParameterizedTest
  @CsvSource({"5, 0, false", "5, 0, true", "0, -5, false"})
  void dateOffsetOfMinutesAndARebootUndoNoEarlierRetraction(
      int senderOffsetMinutes, int programOffsetMinutes, boolean retractionRead) {
    worker.setWallMillis(worker.getWallMillis() + senderOffsetMinutes * 60_000L);
    dayNurse.setWallMillis(dayNurse.getWallMillis() + programOffsetMinutes * 60_000L);
    authority.setClockOffsets(programOffsetMinutes * Micros.MINUTE, 0);
    long messageId = deliverReferralWithDateOffset(0);
    long retractionId = TestApp.retractNote(worker, messageId, "");
    network.runSessions(worker, dayNurse);
    if (retractionRead) {
      new TestInbox(dayNurse).markEntries(TestInbox.READ, 1, 2);
    }
    dayNurse.crash();
    network.runFor(15 * Micros.SECOND);
    authority.revokeDevice(worker);
    network.runFor(Micros.MINUTE);
    dayNurse.boot();

    spreadRevocation();

    assertRetractionApplies(messageId, retractionId);
  }

  /** A copy after the push has no {@code beforeRevocation} flag, like one from release 0.4.0. */
  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "true, false"})
  void lateCopyUndoesNoRetractionOfAReplacedHandset(
      boolean retractionRead, boolean copiedBeforePush) {
    long messageId = deliverReferralWithDateOffset(0);
    long retractionId = TestApp.retractNote(worker, messageId, "");
    network.runSessions(worker, dayNurse);
    new TestInbox(dayNurse).markEntries(TestInbox.READ, 1);
    if (retractionRead) {
      new TestInbox(dayNurse).markEntries(TestInbox.READ, 2);
    }
    authority.enrollReplacement(worker);
    network.runFor(Micros.HOUR);
    authority.revokeDevice(worker);
    network.runFor(Micros.MINUTE);
    if (copiedBeforePush) {
      network.runSessions(dayNurse, nightNurse);
    }

    spreadRevocation();

    assertRetractionApplies(messageId, retractionId);
  }

  @Test
  @ExpectedToFail(message = "the thief's retraction")
  void earlyDateThatIsLostInARebootExemptsNoLaterEntry() {
    long messageId = deliverReferralWithDateOffset(-2);
    authority.revokeDevice(worker);
    deliverForgedEntries(messageId);
    dayNurse.crash();
    network.runFor(Micros.HOUR);
    shiftDate(-50_000);
    dayNurse.boot();
    shiftDate(50_002);
    network.runFor(Micros.MINUTE);

    spreadRevocation();

    assertThat(TestApp.getMessage(dayNurse, messageId).retractionId())
        .as("the thief's retraction")
        .isNull();
  }

  @Test
  void forwardCorrectionExemptsNoLaterDeletedRetraction() {
    long messageId = deliverReferralWithDateOffset(-2);
    network.runSessions(dayNurse, nightNurse);
    authority.revokeDevice(worker, nightNurse);
    network.runFor(20 * Micros.SECOND);
    deliverAndDeleteRetraction(messageId);
    dayNurse.boot();
    shiftDate(2);

    spreadRevocation();

    assertThat(TestApp.getMessage(nightNurse, messageId).retractionId())
        .as("the thief's retraction")
        .isNull();
  }

  @Test
  void backwardCorrectionWithholdsNoEarlierDeletedRetraction() {
    long messageId = deliverReferralWithDateOffset(2);
    network.runSessions(dayNurse, nightNurse);
    long retractionId = deliverAndDeleteRetraction(messageId);
    shiftDate(-2);
    dayNurse.boot();
    network.runFor(20 * Micros.SECOND);
    authority.revokeDevice(worker);

    spreadRevocation();

    assertColleagueHasRetraction(messageId, retractionId);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, -50_000})
  void outageWithholdsNoEarlierDeletedRetraction(int bootOffsetHours) {
    long messageId = deliverReferralWithDateOffset(0);
    network.runSessions(dayNurse, nightNurse);
    long retractionId = deliverAndDeleteRetraction(messageId);
    dayNurse.crash();
    network.runFor(10 * Micros.MINUTE);
    authority.revokeDevice(worker);
    network.runFor(Micros.HOUR);
    shiftDate(bootOffsetHours);
    dayNurse.boot();
    shiftDate(-bootOffsetHours);
    network.runFor(Micros.MINUTE);

    spreadRevocation();

    assertColleagueHasRetraction(messageId, retractionId);
  }

  /** The member's readings equal those of a forward correction of her date. */
  @Test
  @ExpectedToFail(message = "the genuine retraction")
  void pauseWithholdsNoEarlierDeletedRetraction() {
    long messageId = deliverReferralWithDateOffset(0);
    network.runSessions(dayNurse, nightNurse);
    long retractionId = deliverAndDeleteRetraction(messageId);
    dayNurse.setPaused(true);
    network.runFor(10 * Micros.MINUTE);
    authority.revokeDevice(worker);
    network.runFor(Micros.HOUR);
    dayNurse.resumeWithStoppedClock();

    spreadRevocation();

    assertColleagueHasRetraction(messageId, retractionId);
  }

  @Test
  @ExpectedToFail(message = "the thief's retraction")
  void unmeasuredCutoffExemptsNoLaterDeletedRetraction() {
    long messageId = deliverReferralWithDateOffset(0);
    network.runSessions(dayNurse, nightNurse);
    authority.revokeDevice(worker);
    network.runFor(Micros.MINUTE);
    deliverAndDeleteRetraction(messageId);
    network.runFor(Micros.MINUTE);
    authority.pushRosterAfterReboot(nightNurse);
    authority.pushRosterAfterReboot(dayNurse);

    network.runSessions(dayNurse, nightNurse);

    assertThat(TestApp.getMessage(nightNurse, messageId).retractionId())
        .as("the thief's retraction")
        .isNull();
  }

  private long deliverAndDeleteRetraction(long referralId) {
    long retractionId = TestApp.retractNote(worker, referralId, "");
    network.runSessions(worker, dayNurse);
    new TestInbox(dayNurse).deleteEntry(2);
    return retractionId;
  }

  private void assertColleagueHasRetraction(long messageId, long retractionId) {
    assertThat(TestApp.getMessage(nightNurse, messageId).retractionId())
        .as("the genuine retraction")
        .isEqualTo(retractionId);
  }

  private void assertRetractionApplies(long messageId, long retractionId) {
    for (TestDevice member : List.of(dayNurse, nightNurse)) {
      assertThat(new TestInbox(member).listKinds()).containsExactly(MESSAGE, MESSAGE);
      assertThat(TestApp.getMessage(member, messageId).retractionId()).isEqualTo(retractionId);
    }
  }

  private long deliverReferralWithDateOffset(int offsetHours) {
    shiftDate(offsetHours);
    long messageId = sendNote("referral");
    network.runSessions(worker, dayNurse);
    network.runFor(Micros.MINUTE);
    return messageId;
  }

  private long deliverForgedEntriesBeforeACorrectingReboot(int correctionHours) {
    long messageId = deliverReferralWithDateOffset(-correctionHours);
    authority.revokeDevice(worker);
    deliverForgedEntries(messageId);
    dayNurse.crash();
    shiftDate(correctionHours);
    dayNurse.boot();
    return messageId;
  }

  /** The sender is revoked at the end of the outage. */
  private long deliverRetractionBeforeAnOutage(long referralId) {
    long retractionId = TestApp.retractNote(worker, referralId, "");
    network.runSessions(worker, dayNurse);
    dayNurse.crash();
    network.runFor(2 * Micros.HOUR - 20 * Micros.SECOND);
    authority.revokeDevice(worker);
    network.runFor(20 * Micros.SECOND);
    dayNurse.boot();
    return retractionId;
  }

  private void deliverForgedEntries(long referralId) {
    network.runFor(20 * Micros.SECOND);
    sendNote("forged");
    TestApp.retractNote(worker, referralId, "");
    network.runSessions(worker, dayNurse);
  }

  private void assertForgedEntriesAreQuarantined(long referralId) {
    for (TestDevice member : List.of(dayNurse, nightNurse)) {
      assertThat(new TestInbox(member).listKinds())
          .containsExactly(MESSAGE, QUARANTINED, QUARANTINED);
      assertThat(TestApp.getMessage(member, referralId).retractionId()).isNull();
    }
  }

  private void shiftDate(int hours) {
    shiftDate(dayNurse, hours);
  }

  private static void shiftDate(TestDevice device, int hours) {
    device.setWallMillis(device.getWallMillis() + hours * Micros.HOUR / Micros.MILLISECOND);
  }

  private void spreadRevocation() {
    authority.pushRoster(dayNurse, nightNurse);
    network.runSessions(dayNurse, nightNurse);
  }
}
