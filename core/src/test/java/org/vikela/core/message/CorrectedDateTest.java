package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.message.api.InboxEntry.Kind.MESSAGE;
import static org.vikela.core.message.api.InboxEntry.Kind.QUARANTINED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

/** A member's date is corrected between a retraction's arrival and that of a revocation. */
class CorrectedDateTest extends FacilityFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forwardCorrectionExemptsNoLaterEntry(boolean clockContinuous) {
    if (clockContinuous) {
      dayNurse.markClockContinuous();
    }
    long messageId = deliverReferralWithDateOffset(-2);
    authority.revokeDevice(worker);
    network.runFor(20 * Micros.SECOND);
    sendNote("forged");
    TestApp.retractNote(worker, messageId, "");
    network.runSessions(worker, dayNurse);
    shiftDate(2);

    spreadRevocation();

    for (TestDevice member : List.of(dayNurse, nightNurse)) {
      assertThat(new TestInbox(member).listKinds())
          .containsExactly(MESSAGE, QUARANTINED, QUARANTINED);
      assertThat(TestApp.getMessage(member, messageId).retractionId()).isNull();
    }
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

  private void shiftDate(int hours) {
    dayNurse.setWallMillis(dayNurse.getWallMillis() + hours * Micros.HOUR / Micros.MILLISECOND);
  }

  private void spreadRevocation() {
    authority.pushRoster(dayNurse, nightNurse);
    network.runSessions(dayNurse, nightNurse);
  }
}
