package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.vikela.core.Internals;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentId;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.facility.ChangeLog;
import org.vikela.core.message.facility.Feed;
import org.vikela.core.message.facility.SharedItems;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestHandovers;

class FacilityReferralTest extends FacilityFixture {
  @Test
  void membersJoinTheFragmentsThatEachReceived() {
    Attachment photo = TestAttachments.createPhoto("wound.jpg", 180_000);
    TestAttachments.sendReferral(worker, CLINIC, photo);
    network.runSessions(worker, carrier);
    network.getRadio().setBaseBytesPerSecond(50_000);
    network.getRadio().openLink(carrier, dayNurse);
    network.runFor(Micros.SECOND);
    network.getRadio().endContact(carrier, dayNurse);
    network.runSessions(carrier, nightNurse);
    assertThat(TestAttachments.listReceived(dayNurse).get(0).transferredBytes())
        .isBetween(1, 179_999);
    network.runSessions(dayNurse, nightNurse);
    for (TestDevice member : List.of(dayNurse, nightNurse)) {
      AttachmentId id = TestAttachments.listReceived(member).get(0).id();
      assertThat(TestAttachments.readContent(member, id)).isEqualTo(photo.getContent());
    }
  }

  @Test
  void memberThatHasOnlyTheTombstoneStoresNoFragment() {
    TestAttachments.sendReferral(worker, CLINIC, TestAttachments.createPhoto("wound.jpg", 20_000));
    network.runSessions(carrier, worker, dayNurse);
    dayNurse.call(
        services -> {
          services.messages().getInbox().deleteEntry(1);
          return services;
        });
    network.runSessions(dayNurse, nightNurse, carrier);
    List<byte[]> keys = new ArrayList<>();
    nightNurse.getStore().scan(MessageTables.ATTACHMENT_FRAGMENT, (key, row) -> keys.add(key));
    assertThat(keys).isEmpty();
  }

  @Test
  void followUpToOneMembersReplyJoinsTheReferralOnAnotherMember() {
    long referralId = sendNote("referral");
    network.runSessions(worker, dayNurse);
    long replyId = sendReply(dayNurse, worker.getDeviceId(), referralId);
    network.runSessions(dayNurse, worker);
    sendReply(worker, CLINIC, replyId);
    network.runSessions(worker, dayNurse, nightNurse);
    assertThat(Stream.of(worker, dayNurse, nightNurse))
        .map(device -> countNotes(device, referralId))
        .containsExactly(3, 3, 2);
  }

  @Test
  void retractionGoesToTheDeviceThatHasTheNoteDespiteALaterAlias() {
    long messageId = TestApp.sendNote(worker, dayNurse, "wrong patient");
    network.runSessions(worker, dayNurse);
    authority.getAuthority().addFacilityAliases(CLINIC, List.of(dayNurse.getDeviceId()));
    removeMember(dayNurse, worker, dayNurse);

    long retractionId = TestApp.retractNote(worker, messageId, "");
    network.runSessions(worker, dayNurse);

    assertThat(TestApp.getMessage(dayNurse, messageId).retractionId()).isEqualTo(retractionId);
  }

  @Test
  void senderThatJoinsTheFacilitySharesHerOwnAttachment() {
    TestAttachments.sendReferral(
        newNurse, CLINIC, TestAttachments.createPhoto("wound.jpg", 20_000));
    network.runSessions(newNurse, dayNurse, nightNurse, newNurse);
    addMember(newNurse);
    network.runSessions(newNurse, dayNurse, newNurse);
    wipeDevice(dayNurse);

    network.runSessions(newNurse, dayNurse, newNurse);

    assertPhotoState(dayNurse, AttachmentState.COMPLETE);
  }

  @Test
  void senderSharesAnOwnAttachmentThatIsNotInHerFeed() {
    TestAttachments.sendReferral(
        newNurse, CLINIC, TestAttachments.createPhoto("wound.jpg", 20_000));
    network.runSessions(newNurse, dayNurse, nightNurse, newNurse);
    addMember(newNurse);
    // Release 0.4.0 advanced her checkpoint past the fragments without adding them to her feed.
    Feed feed = new Feed(clinic.index(), SharedItems.FRAGMENT_CODE);
    byte[] checkpoint =
        nightNurse.read(
            services ->
                new ChangeLog(Internals.getKernel(services))
                    .readCheckpoint(feed, dayNurse.getIndex()));
    newNurse.call(
        services -> {
          new ChangeLog(Internals.getKernel(services))
              .saveCheckpoint(feed, dayNurse.getIndex(), checkpoint);
          return services;
        });
    network.runSessions(newNurse, dayNurse, newNurse);
    wipeDevice(dayNurse);

    newNurse.boot();
    network.runSessions(newNurse, dayNurse, newNurse);

    assertPhotoState(dayNurse, AttachmentState.COMPLETE);
  }

  @Test
  void attachmentOfACopiedNoteIsPendingAfterItsLifetime() {
    TestAttachments.sendReferral(worker, CLINIC, TestAttachments.createPhoto("wound.jpg", 20_000));
    network.runSessions(worker, dayNurse);
    network.runFor(4 * Micros.DAY);
    nightNurse.getStore().setMaxFreeBytes(8 << 20);

    network.runSessions(dayNurse, nightNurse);
    assertPhotoState(nightNurse, AttachmentState.PENDING);

    network.runFor(32 * Micros.DAY);
    assertPhotoState(nightNurse, AttachmentState.MISSING);
  }

  @Test
  void attachmentOfALateNoteThatNoColleagueOffersExpiresAfterOneDay() {
    TestAttachments.sendReferral(worker, CLINIC, TestAttachments.createPhoto("wound.jpg", 20_000));
    dayNurse.getStore().setMaxFreeBytes(8 << 20);
    network.runSessions(worker, dayNurse);
    network.runFor(4 * Micros.DAY);

    network.runSessions(dayNurse, nightNurse);
    network.runFor(23 * Micros.HOUR);
    assertPhotoState(nightNurse, AttachmentState.PENDING);

    network.runFor(2 * Micros.HOUR);
    assertPhotoState(nightNurse, AttachmentState.MISSING);
  }

  @Test
  void noteFileHasTheFragmentsThatOnlyAnotherMemberHasConfirmed() {
    long firstId = sendNote("first");
    worker.call(services -> TestHandovers.exportNote(services, firstId));
    discardSpareTokens(copy -> true);
    long messageId =
        TestAttachments.sendReferral(
            worker, CLINIC, TestAttachments.createPhoto("wound.jpg", 20_000));
    network.runSessions(worker, carrier, dayNurse, carrier, worker);

    TestHandovers.importFile(
        nightNurse, worker.call(services -> TestHandovers.exportNote(services, messageId)));

    assertPhotoState(nightNurse, AttachmentState.COMPLETE);
  }

  private static void assertPhotoState(TestDevice member, AttachmentState expected) {
    assertThat(TestAttachments.listReceived(member))
        .map(AttachmentList.Item::state)
        .containsExactly(expected);
  }

  private static int countNotes(TestDevice device, long messageId) {
    return device.read(
        services -> services.messages().getConversations().listNotes(messageId).size());
  }

  private static long sendReply(TestDevice sender, String destination, long answeredId) {
    NoteRequest request =
        NoteRequest.of(destination, new byte[1], Priority.URGENT).withReferences(answeredId, null);
    return sender.call(services -> services.messages().send(request)).messageId();
  }
}
