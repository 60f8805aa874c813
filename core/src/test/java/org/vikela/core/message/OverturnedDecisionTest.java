package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

/** The night nurse rejects a note that the day nurse may have read before the revocation. */
class OverturnedDecisionTest extends FacilityFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectedCorrectionIsListedOnlyIfItWasRead(boolean read) {
    sendCorrectedNote();
    if (read) {
      new TestInbox(dayNurse).markEntries(TestInbox.READ, 1, 2);
    }

    rejectEntry(2);

    assertThat(listOverturned(dayNurse)).isEqualTo(read ? List.of(2L) : List.of());
  }

  @Test
  void rejectionOfADeletedCorrectionListsItsOriginal() {
    sendCorrectedNote();
    new TestInbox(dayNurse).markEntries(TestInbox.READ, 1, 2);
    new TestInbox(dayNurse).deleteEntry(2);

    rejectEntry(2);

    assertThat(listOverturned(dayNurse)).containsExactly(1L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void referralIsListedIfItOrItsRetractionWasReadAndIsRejected(int rejectedIndex) {
    long noteId = sendNote("41 kg");
    network.runSessions(worker, dayNurse, nightNurse);
    TestApp.retractNote(worker, noteId, "");
    network.runSessions(worker, dayNurse, nightNurse);
    new TestInbox(dayNurse).markEntries(TestInbox.READ, 1, 2);

    rejectEntry(rejectedIndex);

    assertThat(listOverturned(dayNurse)).containsExactly(1L);
  }

  private void sendCorrectedNote() {
    NoteRequest correction =
        NoteRequest.of(CLINIC, new byte[1], Priority.ROUTINE)
            .withCorrectedIds(List.of(sendNote("41 kg")));
    worker.call(services -> services.messages().send(correction));
    network.runSessions(worker, dayNurse, nightNurse);
  }

  private void rejectEntry(long index) {
    authority.revokeDevice(worker);
    authority.pushRoster(dayNurse, nightNurse);
    new TestInbox(nightNurse).runAction(inbox -> inbox.rejectEntry(index));
    network.runSessions(dayNurse, nightNurse, dayNurse);
    assertThat(listOverturned(nightNurse)).isEmpty();
  }

  private static List<Long> listOverturned(TestDevice member) {
    return member.read(services -> services.messages().getInbox().listOverturnedIndexes());
  }
}
