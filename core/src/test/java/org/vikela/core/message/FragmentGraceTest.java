package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestAttachments;

/** Two histories in which a carrier has the first receipts of a photo, but not that of its note. */
class FragmentGraceTest extends FacilityFixture {
  @Test
  void fragmentsOfAShownNoteHaveAGracePeriod() {
    deliverPhotoOfHeldBackNote();
    network.runSessions(worker, dayNurse);

    network.runFor(36 * Micros.HOUR);

    assertThat(readEntries(dayNurse)).hasSize(2);
    assertThat(MessageInspector.listCopies(carrier.getStore())).isNotEmpty();
  }

  @Test
  void fragmentsOfAnUnshownNoteEndWithTheSameGracePeriod() {
    deliverPhotoOfHeldBackNote();

    network.runFor(36 * Micros.HOUR);

    assertThat(readEntries(dayNurse)).isEmpty();
    assertThat(MessageInspector.listCopies(carrier.getStore())).isNotEmpty();
    network.runFor(3 * Micros.DAY - 7 * Micros.HOUR);
    assertThat(MessageInspector.listCopies(carrier.getStore())).isEmpty();
  }

  private void deliverPhotoOfHeldBackNote() {
    sendNote("first");
    discardSpareTokens(copy -> true);
    NoteRequest request =
        new NoteRequest(CLINIC, new byte[1], Priority.URGENT, Micros.DAY, "", null)
            .withAttachments(List.of(TestAttachments.createPhoto("wound.jpg", 20_000)));
    worker.call(services -> services.messages().send(request));
    network.runSessions(worker, carrier, dayNurse);
  }
}
