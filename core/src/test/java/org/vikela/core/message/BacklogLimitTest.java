package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.Replication;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;

/** A backlog beyond an internal limit is delayed at worst. */
class BacklogLimitTest extends FacilityFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hundredsOfCancellationsGiveNoEntry(boolean isForFacility) {
    List<String> expectedTexts = new ArrayList<>();
    for (int index = 0; index < 270; index++) {
      long wrongId = sendNoteTo(isForFacility, "wrong");
      sendNoteTo(isForFacility, "right " + index);
      TestApp.cancelNote(worker, wrongId);
      expectedTexts.add("right " + index);
    }

    network.runSessions(worker, dayNurse, nightNurse);

    assertThat(readEntries(dayNurse)).isEqualTo(expectedTexts);
    assertThat(readEntries(nightNurse)).isEqualTo(isForFacility ? expectedTexts : List.of());
  }

  @Test
  void retractionBehindHundredsOfHeldBackNotesMarksItsNote() {
    long retractedId = sendNote("wrong patient");
    network.runSessions(worker, secondCarrier);
    long delayedId = sendNote("delayed");
    discardSpareTokens(copy -> copy.getMessageId() == retractedId);
    discardSpareTokens(copy -> copy.getMessageId() == delayedId);
    for (int index = 0; index < 270; index++) {
      sendNote(worker, "urgent", Priority.URGENT, Micros.DAY);
    }
    long retractionId = TestApp.retractNote(worker, retractedId, "");
    network.runSessions(worker, carrier, dayNurse, nightNurse);
    assertThat(readEntries(dayNurse)).isEmpty();

    network.runSessions(secondCarrier, nightNurse);

    assertThat(readEntries(nightNurse)).containsExactly("wrong patient");
    assertThat(TestApp.getMessage(nightNurse, retractedId).retractionId()).isEqualTo(retractionId);
  }

  @Test
  void membersOwnNoteGetsASoleReceiptWhenHerColleagueIsRemoved() {
    long messageId = sendNote(dayNurse, "walk-in patient", Priority.ROUTINE, Micros.DAY);
    network.runFor(Micros.MINUTE);
    assertThat(findReplication(dayNurse, messageId)).isEqualTo(Replication.PENDING);

    removeMember(nightNurse, dayNurse);
    network.runFor(Micros.MINUTE);

    assertThat(findReplication(dayNurse, messageId)).isEqualTo(Replication.SINGLE_MEMBER);
  }

  @Test
  void fencedDestinationRequestsThousandsOfAttachments() {
    int noteCount = 4_200;
    List<Long> ids = new ArrayList<>();
    for (int index = 0; index < noteCount; index++) {
      ids.add(
          TestAttachments.sendReferral(
              worker, carrier.getDeviceId(), TestAttachments.createPhoto("wound.jpg", 20)));
    }
    carrier.getStore().setMaxFreeBytes(CopyBuffer.FRAGMENT_RESERVE_BYTES - 1);
    network.runSessions(worker, carrier);
    carrier.getStore().setMaxFreeBytes(Long.MAX_VALUE);
    assertThat(TestAttachments.listReceived(carrier))
        .hasSize(noteCount)
        .allMatch(item -> item.state() == AttachmentState.PENDING);
    carrier.getCounter().write(CommitCounter.LOST);
    carrier.boot();

    network.runSessions(worker, carrier);
    carrier.boot();
    network.runFor(Micros.DAY + Micros.HOUR);
    network.runSessions(worker, carrier, worker);

    assertThat(TestAttachments.listReceived(carrier))
        .filteredOn(item -> item.state() != AttachmentState.COMPLETE)
        .isEmpty();
  }

  private long sendNoteTo(boolean isForFacility, String text) {
    return isForFacility ? sendNote(text) : TestApp.sendNote(worker, dayNurse, text);
  }
}
