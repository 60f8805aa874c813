package org.vikela.core.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestAttachments;

/** A member gets the text of a colleague's reply, but not its photo, before both expire. */
class ColleagueReplyAttachmentTest extends FacilityFixture {
  @Test
  void attachmentOfASharedReplyIsMissingUntilTheMembersMeet() {
    long noteId = sendNote("referral");
    network.runSessions(worker, dayNurse, nightNurse);
    deliverTextOnly(createRequest().withReferences(noteId, null));
    AttachmentState earlierState = getState();

    network.runSessions(dayNurse, nightNurse);

    assertThat(List.of(earlierState, getState()))
        .containsExactly(AttachmentState.MISSING, AttachmentState.COMPLETE);
  }

  private NoteRequest createRequest() {
    return NoteRequest.of(nightNurse.getDeviceId(), "see this".getBytes(UTF_8), Priority.URGENT)
        .withAttachments(List.of(TestAttachments.createPhoto("wound.jpg", 100)));
  }

  /** A device that is short of space takes no fragment. Returns after the note's expiry. */
  private void deliverTextOnly(NoteRequest request) {
    dayNurse.call(services -> services.messages().send(request));
    nightNurse.getStore().setMaxFreeBytes(8 << 20);
    network.runSessions(dayNurse, carrier, nightNurse);
    nightNurse.getStore().setMaxFreeBytes(Long.MAX_VALUE);
    network.runFor(10 * Micros.DAY);
  }

  private AttachmentState getState() {
    return TestAttachments.listReceived(nightNurse).get(0).state();
  }
}
