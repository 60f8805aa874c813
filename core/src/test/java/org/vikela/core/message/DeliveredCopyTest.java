package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;

/** Copies that one member of a facility has, and that wait for a second. */
class DeliveredCopyTest extends FacilityFixture {
  private static final int NOTE_COUNT = 200;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hubTakesUrgentNotesWhileTheSecondMemberIsOff(boolean metered) {
    if (metered) {
      network.getRadio().useMeteredUplinks();
    }
    // The quota of a stream is then about 70 notes.
    carrier.getStore().setMaxFreeBytes((4 << 20) + 100_000);
    network.getRadio().startUplink(worker, carrier);
    network.getRadio().startUplink(dayNurse, carrier);

    for (int index = 0; index < NOTE_COUNT; index++) {
      sendNote(worker, "referral " + index, Priority.URGENT, 7 * Micros.DAY);
      network.runFor(10 * Micros.SECOND);
    }

    assertThat(readEntries(dayNurse)).hasSize(NOTE_COUNT);
  }

  @Test
  void hubTakesPhotosWhileTheSecondMemberIsOff() {
    carrier.getStore().setMaxFreeBytes((16 << 20) + 100_000);
    network.getRadio().startUplink(worker, carrier);
    network.getRadio().startUplink(dayNurse, carrier);

    for (int index = 0; index < 20; index++) {
      TestAttachments.sendReferral(
          worker, CLINIC, TestAttachments.createPhoto(index + ".jpg", 40_000));
      network.runFor(Micros.MINUTE);
    }

    assertThat(TestAttachments.listReceived(dayNurse))
        .hasSize(20)
        .allMatch(item -> TestAttachments.readContent(dayNurse, item.id()) != null);
  }

  @Test
  void carrierWithoutFlashEvictsOnlyDeliveredCopiesForANote() {
    long deliveredId = sendNote("delivered");
    network.runSessions(worker, carrier, dayNurse);
    long undeliveredId = sendNote("undelivered");
    network.runSessions(worker, carrier);
    carrier.getStore().setMaxFreeBytes(3 << 20);
    carrier.boot();
    assertThat(TestApp.getTokenCount(carrier, deliveredId)).isPositive();

    sendNote(secondCarrier, "refused", Priority.URGENT, Micros.DAY);
    network.runSessions(secondCarrier, carrier);

    assertThat(TestApp.getTokenCount(carrier, deliveredId)).isZero();
    assertThat(TestApp.getTokenCount(carrier, undeliveredId)).isPositive();
  }

  @Test
  void copyFollowsALivePathToTheOtherMemberAlthoughTheHolderIsNearer() {
    network.getRadio().startContact(worker, dayNurse);
    sendNote("retraction");
    network.runFor(Micros.MINUTE);
    assertThat(readEntries(dayNurse)).containsExactly("retraction");

    network.getRadio().startContact(carrier, nightNurse);
    network.runFor(Micros.MINUTE);
    network.getRadio().startContact(worker, carrier);
    network.runFor(Micros.MINUTE);

    assertThat(readEntries(nightNurse)).containsExactly("retraction");
  }
}
