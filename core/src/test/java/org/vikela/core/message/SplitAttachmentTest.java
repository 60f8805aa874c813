package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;

/** The fragments of one attachment reach different members of a facility. */
class SplitAttachmentTest extends FacilityFixture {
  @Test
  @ExpectedToFail(message = "a photo that the facility has never had whole")
  void deliveredAttachmentHasBeenWholeAtTheFacility() {
    long messageId =
        TestAttachments.sendReferral(
            worker, CLINIC, TestAttachments.createPhoto("wound.jpg", 900_000));
    network.getRadio().openLink(worker, dayNurse);
    network.runUntil(() -> getSentPhoto(messageId).transferredBytes() > 0, Micros.HOUR);
    network.getRadio().endContact(worker, dayNurse);
    network.runUntilLinksClose();
    assertPhotoIncomplete(dayNurse);
    wipeDevice(dayNurse);

    network.runSessions(worker, carrier, nightNurse, carrier, worker);

    assertPhotoIncomplete(nightNurse);
    assertThat(getSentPhoto(messageId).state())
        .as("a photo that the facility has never had whole")
        .isEqualTo(AttachmentState.SAVED);
  }

  private AttachmentList.Item getSentPhoto(long messageId) {
    return TestAttachments.listSent(worker, messageId).items().get(0);
  }

  private static void assertPhotoIncomplete(TestDevice member) {
    assertThat(TestAttachments.listReceived(member))
        .noneMatch(photo -> photo.state() == AttachmentState.COMPLETE);
  }
}
