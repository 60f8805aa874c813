package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAuthority;

/** The date of a revocation precedes a genuine retraction, which arrived before the signing. */
class EarlySigningDateTest extends NoteFixture {
  private final TestAuthority authority = new TestAuthority(network);
  private long messageId;
  private long retractionId;

  @BeforeEach
  void deliverRetractedReferral() {
    messageId = TestApp.sendNote(sender, destination, "referral");
    network.runSessions(sender, destination);
    network.runFor(Micros.DAY);
    retractionId = TestApp.retractNote(sender, messageId, "");
    network.runSessions(sender, destination);
  }

  @Test
  void earlyDateOfTheAuthorityUndoesNoRetraction() {
    assertRetractionSurvivesPush(false);
  }

  @Test
  @ExpectedToFail(message = "the genuine retraction")
  void forwardCorrectionOfTheAuthorityUndoesNoRetraction() {
    assertRetractionSurvivesPush(true);
  }

  private void assertRetractionSurvivesPush(boolean correctedBeforePush) {
    network.runFor(Micros.MINUTE);
    setEarlySigningDate(correctedBeforePush);

    authority.revokeDevice(sender, destination);

    assertRetractionApplies();
  }

  @Test
  void restoreUndoesNoRetractionFromBeforeTheCutoff() {
    assertRetractionSurvivesRestore(false);
  }

  @Test
  @ExpectedToFail(message = "the genuine retraction")
  void restoreAfterAForwardCorrectionUndoesNoRetraction() {
    assertRetractionSurvivesRestore(true);
  }

  private void assertRetractionSurvivesRestore(boolean correctedBeforePush) {
    MemoryStore snapshot = destination.getStore().takeSnapshot();
    network.runFor(Micros.MINUTE);
    setEarlySigningDate(correctedBeforePush);
    authority.revokeDevice(sender, destination);

    restoreAndBoot(destination, snapshot);

    assertRetractionApplies();
  }

  @Test
  void earlyDateUndoesNoRetractionIfACarrierBringsAMeasuredCutoff() {
    assertRetractionSurvivesRelay(false);
  }

  @Test
  @ExpectedToFail(message = "the genuine retraction")
  void forwardCorrectionUndoesNoRetractionIfACarrierBringsTheCutoff() {
    assertRetractionSurvivesRelay(true);
  }

  private void assertRetractionSurvivesRelay(boolean correctedBeforePush) {
    network.runFor(Micros.MINUTE);
    setEarlySigningDate(correctedBeforePush);
    authority.revokeDevice(sender, carrier);

    network.runSessions(carrier, secondCarrier, destination);

    assertRetractionApplies();
  }

  private void setEarlySigningDate(boolean correctedBeforePush) {
    long offsetMicros = -Micros.DAY - Micros.MINUTE;
    if (correctedBeforePush) {
      long signingMillis = destination.getWallMillis() + offsetMicros / Micros.MILLISECOND;
      authority.getAuthority().setWallClock(() -> signingMillis);
    } else {
      authority.setClockOffsets(offsetMicros, 0);
    }
  }

  private void assertRetractionApplies() {
    assertThat(TestApp.getMessage(destination, messageId).retractionId())
        .as("the genuine retraction")
        .isEqualTo(retractionId);
  }
}
