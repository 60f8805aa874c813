package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.Replication;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestInbox;

/** A facility's only member may not be the disk that issued a receipt. */
class SoleMemberTest extends FacilityFixture {
  private static final Attachment PHOTO = TestAttachments.createPhoto("wound.jpg", 20_000);

  @Test
  void lateReceiptOfARemovedMemberLeavesAWarning() {
    long messageId = TestAttachments.sendReferral(worker, CLINIC);
    network.runSessions(worker, carrier, dayNurse);
    network.runFor(3 * Micros.DAY + Micros.HOUR);
    removeMember(dayNurse, worker);

    network.runSessions(worker, carrier);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.UNCONFIRMED);
    List<OutboxEntry> overdue = worker.read(services -> services.messages().listOverdue(0, 1));
    assertThat(overdue).hasSize(1);
  }

  @Test
  void receiptFromBeforeAKnownWipeLeavesTheCopies() {
    leaveOneMember();
    long messageId = sendNote("referral");
    network.runSessions(worker, carrier, dayNurse);
    wipeDevice(dayNurse);
    network.runSessions(dayNurse, secondCarrier, worker, carrier);
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.PENDING);

    network.runSessions(worker, dayNurse);

    assertThat(readEntries(dayNurse)).containsExactly("referral");
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.SINGLE_MEMBER);
  }

  @Test
  void carrierTakesANoteAgainWhoseReceiptPrecedesAKnownWipe() {
    leaveOneMember();
    sendNote("referral");
    network.runSessions(worker, carrier, dayNurse);
    wipeDevice(dayNurse);
    network.runSessions(dayNurse, secondCarrier, worker, carrier);

    network.runSessions(worker, carrier, dayNurse);

    assertThat(readEntries(dayNurse)).containsExactly("referral");
  }

  @Test
  void replacementHandsetConfirmsANoteForTheEarlierKeyThroughACarrier() {
    leaveOneMember();
    long messageId = TestAttachments.sendReferral(worker, CLINIC);
    authority.replaceHandset(dayNurse);

    network.runSessions(worker, carrier, dayNurse, carrier, worker);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.SINGLE_MEMBER);
    assertThat(TestApp.getStatistics(worker).storedBytes()).isZero();
  }

  @Test
  void fragmentsWhoseReceiptsPrecedeAWipeOutliveTheirNotesReceipt() {
    leaveOneMember();
    sendNote("first");
    discardSpareTokens(copy -> true);
    TestAttachments.sendReferral(worker, CLINIC, PHOTO);
    network.runSessions(worker, carrier, dayNurse, carrier, worker);
    wipeDevice(dayNurse);

    dayNurse.getStore().setMaxFreeBytes(8 << 20);
    network.runSessions(worker, dayNurse);
    dayNurse.getStore().setMaxFreeBytes(Long.MAX_VALUE);
    network.runSessions(worker, dayNurse);

    assertThat(TestAttachments.listReceived(dayNurse))
        .map(AttachmentList.Item::state)
        .containsExactly(AttachmentState.COMPLETE);
  }

  @Test
  void soleReceiptWaitsForThePhotoThatALostMemberConfirmed() {
    long messageId = TestAttachments.sendReferral(worker, CLINIC, PHOTO);
    network.runSessions(worker, dayNurse);
    removeMember(dayNurse, worker, nightNurse);

    nightNurse.getStore().setMaxFreeBytes(8 << 20);
    network.runSessions(worker, nightNurse, worker);
    assertThat(readEntries(nightNurse)).hasSize(1);
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.PENDING);

    nightNurse.getStore().setMaxFreeBytes(Long.MAX_VALUE);
    network.runSessions(worker, nightNurse);
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.SINGLE_MEMBER);
  }

  @Test
  void newsOfAWipePrecedesTheReceiptThatTheSameCarrierBrings() {
    leaveOneMember();
    sendNote("referral");
    network.runSessions(worker, carrier, dayNurse);
    wipeDevice(dayNurse);

    network.runSessions(dayNurse, carrier, worker, dayNurse);

    assertThat(readEntries(dayNurse)).containsExactly("referral");
    assertThat(listWarnedIds()).isEmpty();
  }

  @Test
  void soleReceiptFromBeforeAKnownWipeEndsNoCopy() {
    long messageId = sendNote("referral");
    leaveOneMember();
    network.runSessions(worker, carrier, dayNurse);
    wipeDevice(dayNurse);
    network.runSessions(dayNurse, secondCarrier, worker, carrier);

    network.runSessions(worker, carrier, dayNurse, carrier, worker);

    assertThat(readEntries(dayNurse)).containsExactly("referral");
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.SINGLE_MEMBER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newsOfALostDiskWarnsOfNotesOfAnyAge(boolean replaced) {
    leaveOneMember();
    long oldId = TestAttachments.sendReferral(worker, CLINIC);
    network.runSessions(worker, dayNurse);
    network.runFor(11 * Micros.DAY);
    long recentId = TestAttachments.sendReferral(worker, CLINIC, PHOTO);
    network.runSessions(worker, dayNurse);
    assertThat(listWarnedIds()).isEmpty();
    if (replaced) {
      authority.replaceHandset(dayNurse);
    } else {
      wipeDevice(dayNurse);
    }

    sendNote("later");
    network.runSessions(worker, dayNurse, worker);

    assertThat(listWarnedIds()).containsExactly(oldId, recentId);
    worker.boot();
    assertThat(listWarnedIds()).containsExactly(oldId, recentId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retentionSparesANoteOnlyWhileItsLossWouldWarn(boolean wiped) {
    leaveOneMember();
    authority.getAuthority().setSettings(new ProgramSettings(Micros.DAY / Micros.SECOND));
    authority.pushRoster(worker);
    long messageId = TestAttachments.sendReferral(worker, CLINIC);
    network.runSessions(worker, dayNurse);
    network.runFor(5 * Micros.DAY);
    if (wiped) {
      wipeDevice(dayNurse);
    }

    network.runSessions(worker, dayNurse, worker);
    network.runFor(2 * Micros.DAY);

    assertThat(listWarnedIds()).isEqualTo(wiped ? List.of(messageId) : List.of());
    assertThat(TestApp.getOutboxEntry(worker, messageId).deleted()).isEqualTo(!wiped);
  }

  @ParameterizedTest
  @CsvSource({"0, -1, true", "0, 0, false", "0, 12, false", "12, -1, true"})
  void warningOfAnErasedNoteIsListedUnlessItsUserDeletedIt(
      int wipeDay, int deletionDay, boolean expected) {
    leaveOneMember();
    authority.getAuthority().setSettings(new ProgramSettings(Micros.DAY / Micros.SECOND));
    authority.pushRoster(worker);
    long messageId = TestAttachments.sendReferral(worker, CLINIC);
    network.runSessions(worker, dayNurse);
    for (int day = 0; day <= 12; day++) {
      if (day == wipeDay) {
        wipeDevice(dayNurse);
      }
      if (day == deletionDay) {
        worker.call(
            services -> {
              services.messages().deleteSentNote(messageId);
              return true;
            });
      }
      network.runFor(Micros.DAY);
    }
    worker.boot();

    network.runSessions(worker, dayNurse, worker);

    OutboxEntry entry = TestApp.getOutboxEntry(worker, messageId);
    boolean lossSuspected = worker.read(services -> services.messages().isLossSuspected(entry));
    assertThat(entry.deleted()).isTrue();
    assertThat(lossSuspected).isTrue();
    assertThat(listWarnedIds()).isEqualTo(expected ? List.of(messageId) : List.of());
  }

  @Test
  void lateNewsOfAnEarlyRemovalWarns() {
    long messageId = deliverToSoleMember();
    addMember(newNurse);
    removeMember(dayNurse, newNurse);
    network.runFor(11 * Micros.DAY);

    network.runSessions(worker, newNurse, worker);

    assertThat(listWarnedIds()).as("warned ids").containsExactly(messageId);
  }

  @Test
  void wipeBeforeADevicesMembershipGivesNoWarning() {
    deliverToSoleMember();
    wipeDevice(newNurse);
    network.runFor(11 * Micros.DAY);
    addMember(newNurse);

    network.runSessions(worker, newNurse, worker);

    assertThat(listWarnedIds()).as("warned ids").isEmpty();
  }

  @Test
  void wipeOfBothMembersWarnsOnNewsOfTheHolder() {
    long messageId = deliverToSoleMember();
    addMember(newNurse);
    network.runSessions(newNurse, dayNurse);
    wipeDevice(dayNurse);
    wipeDevice(newNurse);

    network.runSessions(dayNurse, newNurse, worker);

    assertThat(listWarnedIds()).containsExactly(messageId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void receiptWithoutAHolderCountsForTheMember(boolean wiped) {
    leaveOneMember();
    long messageId = TestAttachments.sendReferral(worker, CLINIC);
    network.runSessions(worker, carrier, dayNurse);
    TestApp.sendNote(carrier, newNurse, "commits the receipt");
    // Release 0.5.0 stores and relays a receipt without its holder.
    NoteFixture.rewriteRows(
        carrier,
        MessageTables.RECEIPT,
        row -> {
          // The flags take two bytes, and the token count, the holder and its coverage follow.
          assertThat(row).endsWith(dayNurse.getIndex(), 1, 4, 0);
          byte[] unnamed = Arrays.copyOf(row, row.length - 5);
          unnamed[unnamed.length - 2] &= 63;
          unnamed[unnamed.length - 1] = row[row.length - 5];
          return unnamed;
        });
    network.runSessions(carrier, worker);
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.SINGLE_MEMBER);
    if (wiped) {
      wipeDevice(dayNurse);
    }

    network.runSessions(worker, dayNurse);

    assertThat(listWarnedIds()).isEqualTo(wiped ? List.of(messageId) : List.of());
  }

  @Test
  void photoThatOnlyALostDiskHadWarnsAlthoughTheTextIsSafe() {
    long messageId = TestAttachments.sendReferral(worker, CLINIC, PHOTO);
    network.runSessions(worker, dayNurse);
    nightNurse.getStore().setMaxFreeBytes(8 << 20);
    network.runSessions(dayNurse, nightNurse, worker);
    assertThat(listWarnedIds()).isEmpty();

    authority.revokeDevice(dayNurse, worker);

    assertThat(listWarnedIds()).containsExactly(messageId);
  }

  @Test
  void wipeBeforeANoteGivesNoWarningAfterAnOutage() {
    leaveOneMember();
    wipeDevice(dayNurse);
    network.runFor(8 * Micros.DAY);
    long messageId = TestAttachments.sendReferral(worker, CLINIC);
    network.runSessions(worker, carrier, dayNurse, carrier, worker);
    worker.crash();
    network.runFor(Micros.DAY);
    worker.boot();

    network.runSessions(worker, dayNurse);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.SINGLE_MEMBER);
    assertThat(listWarnedIds()).isEmpty();
  }

  @Test
  void receiptFromBeforeAWipeDuringTheSendersOutageLeavesTheCopy() {
    leaveOneMember();
    long messageId = TestAttachments.sendReferral(worker, CLINIC);
    network.runSessions(worker, newNurse, carrier, dayNurse);
    wipeMemberDuringAnOutage();
    network.runSessions(dayNurse, secondCarrier, worker);
    worker.boot();

    network.runSessions(carrier, worker);
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.PENDING);
    network.runSessions(worker, dayNurse);

    assertThat(readEntries(dayNurse)).containsExactly("referral");
  }

  @Test
  void deliveryInTheGracePeriodGetsASoleReceipt() {
    leaveOneMember();
    long messageId = TestAttachments.sendReferral(worker, CLINIC);
    network.runSessions(worker, carrier, dayNurse);
    wipeDevice(dayNurse);
    network.runSessions(dayNurse, secondCarrier, worker, carrier);
    network.runFor(4 * Micros.DAY);

    network.runSessions(worker, dayNurse, worker);
    worker.boot();
    network.runFor(Micros.MINUTE);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.SINGLE_MEMBER);
    assertThat(listWarnedIds()).isEmpty();
  }

  @Test
  void secondMemberRaisesNoWarningForAnOldDeletedNote() {
    leaveOneMember();
    long messageId = TestAttachments.sendReferral(worker, CLINIC, PHOTO);
    network.runSessions(worker, dayNurse);
    new TestInbox(dayNurse).deleteEntry(1);
    network.runFor(7 * Micros.DAY);
    addMember(newNurse);

    network.runSessions(newNurse, dayNurse, newNurse, worker, dayNurse);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.SINGLE_MEMBER);
    assertThat(listWarnedIds()).isEmpty();
  }

  @Test
  void secondMemberConfirmsANoteOnlyWithItsPhoto() {
    leaveOneMember();
    long messageId = TestAttachments.sendReferral(worker, CLINIC, PHOTO);
    network.runSessions(worker, dayNurse);
    addMember(newNurse);
    newNurse.getStore().setMaxFreeBytes(8 << 20);
    network.runSessions(newNurse, dayNurse, newNurse, worker);
    worker.boot();
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.SINGLE_MEMBER);

    newNurse.getStore().setMaxFreeBytes(Long.MAX_VALUE);
    network.runSessions(dayNurse, newNurse, worker);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
  }

  private long deliverToSoleMember() {
    leaveOneMember();
    long messageId = TestAttachments.sendReferral(worker, CLINIC);
    network.runSessions(worker, dayNurse);
    return messageId;
  }

  private void wipeMemberDuringAnOutage() {
    worker.crash();
    wipeDevice(dayNurse);
    network.runFor(12 * Micros.HOUR);
    worker.boot();
  }

  private List<Long> listWarnedIds() {
    return worker.read(services -> services.messages().listOverdue(0, Integer.MAX_VALUE)).stream()
        .map(OutboxEntry::messageId)
        .toList();
  }

  private void leaveOneMember() {
    removeMember(nightNurse, worker, carrier, secondCarrier, dayNurse);
  }
}
