package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Replication;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

/** A sender and both members of a facility each have an uplink to a hub. */
class FacilityUplinkTest extends FacilityFixture {
  @Test
  void membersWithADirectUplinkConfirmANote() {
    network.getRadio().startUplink(nightNurse, dayNurse);

    assertNoteIsConfirmed();
  }

  @Test
  void membersThatOnlyAHubJoinsConfirmANote() {
    assertNoteIsConfirmed();
  }

  @Test
  void membersThatOnlyAHubJoinsConfirmAnAttachment() {
    connectToHub(worker, dayNurse, nightNurse);

    long messageId =
        TestAttachments.sendReferral(worker, CLINIC, TestAttachments.createPhoto("a.jpg", 40_000));
    network.runFor(3 * Micros.HOUR);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
    for (TestDevice member : List.of(dayNurse, nightNurse)) {
      assertThat(TestAttachments.listReceived(member))
          .singleElement()
          .matches(item -> TestAttachments.readContent(member, item.id()) != null);
    }
  }

  @Test
  void memberWithoutTheAttachmentConfirmsNoNote() {
    // This is enough space for a text, but not for a fragment.
    nightNurse.getStore().setMaxFreeBytes(8 << 20);
    connectToHub(worker, dayNurse, nightNurse);

    long messageId =
        TestAttachments.sendReferral(worker, CLINIC, TestAttachments.createPhoto("a.jpg", 40_000));
    network.runFor(3 * Micros.HOUR);

    assertThat(readEntries(nightNurse)).containsExactly("referral");
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.PENDING);
  }

  @Test
  void memberWithoutTheNoteConfirmsNoNote() {
    nightNurse.getStore().setMaxFreeBytes(512 << 10);
    connectToHub(worker, dayNurse, nightNurse);

    long messageId = sendNote("referral");
    network.runFor(3 * Micros.HOUR);

    assertThat(readEntries(nightNurse)).isEmpty();
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.PENDING);
  }

  @Test
  void membersThatAreNeverConnectedTogetherConfirmANote() {
    long messageId = deliverInTwoShifts();
    dayNurse.boot();

    runShift(dayNurse);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
  }

  /** Each member has had the note, but never while the other had it. */
  @Test
  void wipedMembersChallengeConfirmsNoNote() {
    connectToHub(worker);
    runShift(nightNurse);
    long messageId = sendNote("referral");
    runShift(dayNurse);
    wipeDevice(dayNurse);
    runShift(nightNurse);
    wipeDevice(nightNurse);

    runShift(dayNurse);

    assertThat(readEntries(dayNurse)).containsExactly("referral");
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.PENDING);
  }

  @Test
  void removedMembersResponseConfirmsNoNote() {
    long messageId = deliverInTwoShifts();
    addMember(newNurse);
    removeMember(nightNurse, dayNurse, worker);

    runShift(dayNurse);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.PENDING);
  }

  @Test
  void localDeletionConfirmsNoNoteAndNoAttachment() {
    connectToHub(worker);
    long messageId =
        TestAttachments.sendReferral(worker, CLINIC, TestAttachments.createPhoto("a.jpg", 40_000));
    runShift(dayNurse);
    addMember(newNurse);
    removeMember(dayNurse, dayNurse);
    new TestInbox(dayNurse).deleteEntry(1);
    addMember(dayNurse);
    removeMember(newNurse, worker, carrier, dayNurse, nightNurse);

    connectToHub(dayNurse, nightNurse);
    network.runFor(3 * Micros.HOUR);

    assertThat(readEntries(nightNurse)).containsExactly("referral");
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.PENDING);
    assertThat(CopyBuffer.readCopies(worker.getStore())).anyMatch(Copy::isFragment);
  }

  @Test
  void absentThirdMemberStillGetsTheNote() {
    long messageId = sendNoteWithoutThirdMember();
    network.runFor(Micros.DAY);

    runShift(newNurse);

    assertThat(readEntries(newNurse)).containsExactly("referral");
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
  }

  @Test
  void twoOfThreeMembersConfirmANoteAfterHalfItsLifetime() {
    long messageId = sendNoteWithoutThirdMember();

    network.runFor(88 * Micros.HOUR);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
  }

  @Test
  void absentThirdMemberStillGetsANoteThatAColleagueDeleted() {
    long messageId = deleteNoteBeforeSecondMemberConnects();
    network.runFor(Micros.DAY);

    runShift(newNurse);

    assertThat(readEntries(newNurse)).containsExactly("referral");
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
  }

  @Test
  void twoOfThreeMembersConfirmADeletedNoteAfterHalfItsLifetime() {
    long messageId = deleteNoteBeforeSecondMemberConnects();
    new TestInbox(nightNurse).deleteEntry(1);

    network.runFor(88 * Micros.HOUR);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
  }

  @Test
  void twoOfThreeMembersConfirmALateNoteThatBothDeleted() {
    addMember(newNurse);
    authority.pushRoster(worker, carrier, dayNurse, nightNurse);
    connectToHub(worker);
    long messageId = sendNote("referral");
    network.runFor(100 * Micros.HOUR);
    for (TestDevice member : List.of(dayNurse, nightNurse)) {
      runShift(member);
      new TestInbox(member).deleteEntry(1);
    }

    connectToHub(dayNurse, nightNurse);
    network.runFor(Micros.DAY);

    assertThat(findReplication(worker, messageId))
        .as("replication before the expiry")
        .isEqualTo(Replication.CONFIRMED);
  }

  @Test
  void membersBehindARelayOnTheRadioConfirmANote() {
    List.of(worker, dayNurse, nightNurse)
        .forEach(device -> network.getRadio().startContact(device, carrier));

    long messageId = sendNote("referral");
    network.runFor(3 * Micros.HOUR);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
  }

  private long sendNoteWithoutThirdMember() {
    addMember(newNurse);
    authority.pushRoster(worker, carrier, dayNurse, nightNurse);
    connectToHub(worker, dayNurse, nightNurse);
    return sendNote("referral");
  }

  private long deleteNoteBeforeSecondMemberConnects() {
    addMember(newNurse);
    authority.pushRoster(worker, carrier, dayNurse, nightNurse);
    connectToHub(worker, dayNurse);
    long messageId = sendNote("referral");
    network.runFor(Micros.HOUR);
    new TestInbox(dayNurse).deleteEntry(1);
    connectToHub(nightNurse);
    network.runFor(Micros.HOUR);
    return messageId;
  }

  /** Leaves the night nurse's response to the day nurse's challenge on the hub. */
  private long deliverInTwoShifts() {
    connectToHub(worker);
    runShift(nightNurse);
    long messageId = sendNote("referral");
    runShift(dayNurse);
    runShift(nightNurse);
    assertThat(readEntries(nightNurse)).containsExactly("referral");
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.PENDING);
    return messageId;
  }

  private void runShift(TestDevice member) {
    connectToHub(member);
    network.runFor(8 * Micros.HOUR);
    network.getRadio().endContact(member, carrier);
    network.runFor(Micros.HOUR);
  }

  private void connectToHub(TestDevice... devices) {
    List.of(devices).forEach(device -> network.getRadio().startUplink(device, carrier));
  }

  private void assertNoteIsConfirmed() {
    connectToHub(worker, dayNurse, nightNurse);

    long messageId = sendNote("referral");
    network.runFor(3 * Micros.HOUR);

    assertThat(readEntries(dayNurse)).containsExactly("referral");
    assertThat(readEntries(nightNurse)).containsExactly("referral");
    assertThat(findReplication(worker, messageId))
        .as("replication of a note that both members have")
        .isEqualTo(Replication.CONFIRMED);
  }
}
