package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.status.StatusSender;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;

/**
 * A note stays retracted or outdated when its destination is restored, with no action of its
 * sender.
 */
class LostRevisionTest extends FacilityFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredDestinationMarksTheNoteAgain(boolean isForFacility) {
    long validId = sendNoteTo(isForFacility);
    long messageId = sendNoteTo(isForFacility);
    network.runSessions(worker, dayNurse);
    MemoryStore backup = dayNurse.getStore().takeSnapshot();
    long retractionId = TestApp.retractNote(worker, messageId, "wrong patient");
    network.runSessions(worker, dayNurse);
    network.runFor(30 * Micros.DAY);

    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      NoteFixture.restoreAndBoot(dayNurse, backup.takeSnapshot());
      assertThat(TestApp.getMessage(dayNurse, messageId).retractionId()).isNull();
      network.runSessions(dayNurse, worker, carrier, dayNurse, worker);

      assertThat(TestApp.getMessage(dayNurse, messageId).retractionId()).isEqualTo(retractionId);
      assertThat(TestApp.getMessage(dayNurse, validId).retractionId()).isNull();
      assertThat(readEntries(dayNurse)).containsExactly("referral", "referral");
    }
    worker.boot();
    network.runFor(StatusSender.TTL_MICROS + Micros.HOUR);
    assertThat(CopyBuffer.readCopies(worker.getStore()))
        .noneMatch(copy -> copy.isStatus() && copy.getDestination() == dayNurse.getIndex());
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true", "true,true"})
  void restoredDestinationDoesNotShowACorrectedNoteAsValid(
      boolean isForFacility, boolean isInBackup) {
    long messageId = sendNoteTo(isForFacility);
    network.runSessions(worker, dayNurse);
    MemoryStore backup = dayNurse.getStore().takeSnapshot();
    NoteRequest request =
        NoteRequest.of(
                isForFacility ? CLINIC : dayNurse.getDeviceId(), new byte[] {14}, Priority.ROUTINE)
            .withCorrectedIds(List.of(messageId));
    long correctionId = worker.call(services -> services.messages().send(request)).messageId();
    network.runSessions(worker, dayNurse);
    network.runFor(30 * Micros.DAY);
    if (isInBackup) {
      backup = dayNurse.getStore().takeSnapshot();
      TestApp.sendNote(dayNurse, nightNurse, "a commit that the restore loses");
    }
    worker.boot();
    NoteFixture.restoreAndBoot(dayNurse, backup);

    network.runSessions(dayNurse, worker, carrier, dayNurse);

    InboxEntry.Message message = TestApp.getMessage(dayNurse, messageId);
    assertThat(message.correctionId()).isEqualTo(isInBackup ? correctionId : null);
    assertThat(message.missingCorrectionId()).isEqualTo(isInBackup ? null : correctionId);

    long resendId = worker.call(services -> services.messages().send(request)).messageId();
    network.runSessions(worker, dayNurse);
    assertThat(TestApp.getMessage(dayNurse, messageId).correctionId()).isEqualTo(resendId);
    assertThat(TestApp.getMessage(dayNurse, resendId).missingCorrectionId()).isNull();
  }

  @Test
  void retractionThatTheFenceMadeUndeliverableMarksItsNote() {
    long messageId = sendNoteTo(false);
    network.runSessions(worker, dayNurse);
    MemoryStore backup = dayNurse.getStore().takeSnapshot();
    long retractionId = TestApp.retractNote(worker, messageId, "wrong patient");
    network.runSessions(worker, carrier);
    network.runFor(Micros.HOUR);
    TestApp.sendNote(dayNurse, nightNurse, "a commit that the restore loses");
    NoteFixture.restoreAndBoot(dayNurse, backup);

    network.runSessions(dayNurse, worker, dayNurse);

    assertThat(TestApp.getMessage(dayNurse, messageId).retractionId()).isEqualTo(retractionId);
  }

  @Test
  void expiredRestatementIsRepeatedAfterARestart() {
    long messageId = sendNoteTo(false);
    network.runSessions(worker, dayNurse);
    MemoryStore backup = dayNurse.getStore().takeSnapshot();
    long retractionId = TestApp.retractNote(worker, messageId, "wrong patient");
    network.runSessions(worker, dayNurse);
    NoteFixture.restoreAndBoot(dayNurse, backup);
    TestApp.sendNote(worker, dayNurse, "addressed to the lost disk");
    network.runSessions(dayNurse, carrier, worker, carrier, worker);
    worker.boot();
    network.runFor(StatusSender.TTL_MICROS + Micros.DAY);
    assertThat(TestApp.getMessage(dayNurse, messageId).retractionId()).isNull();

    network.runSessions(worker, secondCarrier, dayNurse);

    assertThat(TestApp.getMessage(dayNurse, messageId).retractionId()).isEqualTo(retractionId);
  }

  @Test
  void diskThatHasKeptTheRetractionListsNothingNew() {
    long messageId = sendNoteTo(false);
    network.runSessions(worker, dayNurse);
    long retractionId = TestApp.retractNote(worker, messageId, "wrong patient");
    network.runSessions(worker, dayNurse);
    MemoryStore backup = dayNurse.getStore().takeSnapshot();
    TestApp.sendNote(dayNurse, nightNurse, "a commit that the restore loses");
    NoteFixture.restoreAndBoot(dayNurse, backup);

    network.runSessions(dayNurse, worker, dayNurse);

    assertThat(readEntries(dayNurse)).containsExactly("referral", "wrong patient");
    assertThat(TestApp.getMessage(dayNurse, messageId).retractionId()).isEqualTo(retractionId);
  }

  private long sendNoteTo(boolean isForFacility) {
    return isForFacility ? sendNote("referral") : TestApp.sendNote(worker, dayNurse, "referral");
  }
}
