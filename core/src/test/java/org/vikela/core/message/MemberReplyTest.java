package org.vikela.core.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.identity.Standing;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentId;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.MemberReply;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.relay.LegacyReplyRows;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Table;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

class MemberReplyTest extends FacilityFixture {
  private static final Attachment PHOTO = TestAttachments.createPhoto("dosage.jpg", 20_000);
  private static final String TEXT = "Give diazepam";

  private long referralId;

  @BeforeEach
  void deliverReferral() {
    referralId = sendNote("referral");
    network.runSessions(worker, dayNurse, nightNurse);
  }

  @Test
  void replyAndItsOutcomeReachEveryMemberOnceAndOutliveItsSendersDisk() {
    long replyId = sendReply(referralId);
    network.runSessions(dayNurse, nightNurse);
    assertThat(listReplies(dayNurse)).isEmpty();
    assertThat(listReplies(nightNurse)).map(MemberReply::state).containsExactly(OutboxState.SAVED);

    network.runSessions(worker, dayNurse, nightNurse);
    wipeDevice(dayNurse);
    addMember(newNurse);
    network.runSessions(nightNurse, newNurse, dayNurse, newNurse);

    for (TestDevice member : List.of(dayNurse, nightNurse, newNurse)) {
      assertThat(readEntries(member)).containsExactly("referral");
      assertThat(listReplies(member))
          .singleElement()
          .satisfies(
              reply -> {
                assertThat(reply.content().body()).asString(UTF_8).isEqualTo(TEXT);
                assertThat(reply.state()).isEqualTo(OutboxState.DELIVERED);
              });
      assertThat(readPhoto(member, replyId)).isEqualTo(PHOTO.getContent());
    }
  }

  @Test
  void retractionReachesAColleagueAfterRetentionErasedTheReferralOnItsSender() {
    long replyId = sendReply(referralId);
    network.runSessions(worker, dayNurse, nightNurse);
    authority.getAuthority().setSettings(new ProgramSettings(3_600));
    authority.pushRoster(dayNurse);
    network.runFor(Micros.DAY);
    assertThat(readEntries(dayNurse)).containsExactly("DELETED 1-1");

    TestApp.retractNote(dayNurse, replyId, "");
    network.runSessions(dayNurse, nightNurse);

    assertAnswered(false);
    assertThat(listReplies(nightNurse))
        .noneMatch(reply -> !reply.content().retraction() && reply.retractionId() == null);
  }

  @Test
  void colleaguesDeletionErasesTheAuthorsReplyOnceItIsDelivered() {
    long replyId = sendReply(referralId);
    new TestInbox(nightNurse).deleteEntry(1);
    network.runSessions(nightNurse, dayNurse);
    dayNurse.boot();
    assertThat(TestApp.getOutboxEntry(dayNurse, replyId).deleted()).isFalse();

    network.runSessions(worker, dayNurse);
    new TestInbox(worker).markEntries(TestInbox.READ, 1);
    network.runSessions(worker, dayNurse);
    network.runFor(2 * Micros.HOUR);

    assertThat(readPhoto(worker, replyId)).isEqualTo(PHOTO.getContent());
    assertThat(TestApp.getOutboxEntry(dayNurse, replyId).deleted()).isTrue();
    assertThat(readPhoto(dayNurse, replyId)).isNull();
  }

  @Test
  void copiedReplyOfARevokedMemberIsMarked() {
    addMember(newNurse);
    authority.revokeDevice(dayNurse, newNurse);
    sendReply(referralId);

    network.runSessions(dayNurse, nightNurse, newNurse);

    for (TestDevice member : List.of(nightNurse, newNurse)) {
      assertThat(listReplies(member))
          .map(MemberReply::senderStatus)
          .containsExactly(Standing.REVOKED);
    }
  }

  @Test
  void deletingAReplyErasesItsCopiesAndARestoreDoesNotReviveThem() {
    long replyId = sendReply(referralId);
    long secondId = sendReply(replyId);
    network.runSessions(worker, dayNurse, nightNurse);
    MemoryStore backup = nightNurse.getStore().takeSnapshot();
    deleteSentNote(replyId);
    network.runSessions(dayNurse, nightNurse);
    NoteFixture.restoreAndBoot(nightNurse, backup);
    network.runSessions(dayNurse, nightNurse, dayNurse);

    assertThat(listReplies(nightNurse)).map(MemberReply::messageId).containsExactly(secondId);
    assertThat(readPhoto(nightNurse, replyId)).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletingTheReferralLeavesTheReplyOnlyInItsOutbox(boolean copiedFirst) {
    long replyId = sendReply(referralId);
    if (copiedFirst) {
      network.runSessions(dayNurse, nightNurse);
    }
    new TestInbox(nightNurse).deleteEntry(1);
    network.runSessions(dayNurse, nightNurse);

    for (TestDevice member : List.of(dayNurse, nightNurse)) {
      assertThat(listReplies(member)).isEmpty();
      member
          .getStore()
          .scan(
              MessageTables.MEMBER_REPLY,
              (key, row) -> assertThat(row).asString(UTF_8).doesNotContain(TEXT));
    }
    assertThat(listKeys(nightNurse, MessageTables.ATTACHMENT_FRAGMENT)).isEmpty();
    assertThat(readPhoto(dayNurse, replyId)).isEqualTo(PHOTO.getContent());

    addMember(newNurse);
    network.runSessions(newNurse, dayNurse, newNurse);
    assertThat(listKeys(newNurse, MessageTables.ATTACHMENT_FRAGMENT)).isEmpty();
  }

  @Test
  void replyToANoteThatAColleagueHasDeletedStillNamesIt() {
    new TestInbox(nightNurse).deleteEntry(1);
    network.runSessions(dayNurse, nightNurse);
    sendReply(referralId);
    network.runSessions(dayNurse, worker);

    assertThat(
            Objects.requireNonNull(TestApp.readInbox(worker).get(0).message())
                .content()
                .inReplyTo())
        .isEqualTo(referralId);
  }

  @Test
  void replyWhoseSenderWasWipedExpiresOnEveryMember() {
    sendReply(referralId);
    network.runSessions(dayNurse, nightNurse);
    wipeDevice(dayNurse);

    network.runFor(3 * Micros.DAY - Micros.HOUR);
    assertThat(listReplies(nightNurse)).map(MemberReply::state).containsExactly(OutboxState.SAVED);

    network.runFor(2 * Micros.HOUR);
    network.runSessions(dayNurse, nightNurse, dayNurse);
    for (TestDevice member : List.of(dayNurse, nightNurse)) {
      assertThat(listReplies(member))
          .map(MemberReply::state)
          .containsExactly(OutboxState.EXPIRED_UNCONFIRMED);
    }
  }

  @Test
  void attachmentOfAReplyFromARemovedMemberIsSharedWhenSheRejoins() {
    removeMember(dayNurse, dayNurse);
    long replyId = sendReply(referralId);
    addMember(dayNurse);

    network.runSessions(dayNurse, nightNurse, dayNurse);

    assertThat(readPhoto(nightNurse, replyId)).isEqualTo(PHOTO.getContent());
  }

  @Test
  void answerToAColleaguesReplyNamesTheFacilityThatSheWroteTo() {
    Member hospital = authority.createFacility("hospital", newNurse);
    authority.pushRoster(dayNurse, nightNurse);
    long questionId = sendReply(dayNurse, "hospital", referralId, List.of());
    network.runSessions(nightNurse, dayNurse, newNurse);
    sendReply(newNurse, CLINIC, questionId, List.of());
    network.runSessions(newNurse, nightNurse);

    InboxEntry answer = TestApp.readInbox(nightNurse).get(1);
    assertThat(
            nightNurse.<@Nullable Member>read(
                services -> services.messages().findReplyFacility(answer)))
        .isEqualTo(hospital);
  }

  @Test
  void memberOfTwoFacilitiesSharesAPhotoThatSheHasFromTheOtherOnesCopy() {
    authority.createFacility("hospital", newNurse, nightNurse);
    authority.pushRoster(dayNurse, nightNurse);
    long questionId = sendReply(dayNurse, "hospital", referralId, List.of());
    network.runSessions(dayNurse, newNurse);
    NoteRequest request =
        new NoteRequest(CLINIC, "answer".getBytes(UTF_8), Priority.ROUTINE, Micros.HOUR, "", null)
            .withReferences(questionId, null)
            .withAttachments(List.of(PHOTO));
    long answerId = newNurse.call(services -> services.messages().send(request)).messageId();
    network.getRadio().setBaseBytesPerSecond(1_000);
    network.getRadio().openLink(newNurse, nightNurse);
    for (int seconds = 0; seconds < 60 && !readEntries(nightNurse).contains("answer"); seconds++) {
      network.runFor(Micros.SECOND);
    }
    network.getRadio().endContact(newNurse, nightNurse);
    network.getRadio().setBaseBytesPerSecond(1_000_000);
    network.runFor(Micros.DAY);

    network.runSessions(newNurse, nightNurse, dayNurse, nightNurse);

    assertThat(
            TestAttachments.readContent(
                dayNurse, new AttachmentId(newNurse.getIndex(), answerId, 0)))
        .isEqualTo(PHOTO.getContent());
  }

  @Test
  void followUpAndRetractionOfAReplyNameTheFacility() {
    long replyId = sendReply(referralId);
    sendReply(replyId);
    TestApp.retractNote(dayNurse, replyId, "wrong dose");
    network.runSessions(dayNurse, worker);
    List<InboxEntry> entries = TestApp.readInbox(worker);
    Function<InboxEntry, @Nullable Member> facilityFinder =
        entry -> worker.read(services -> services.messages().findReplyFacility(entry));

    assertThat(entries).map(facilityFinder).containsExactly(clinic, clinic, clinic);

    new TestInbox(worker).deleteEntry(1);
    assertThat(facilityFinder.apply(entries.get(1))).isEqualTo(clinic);
  }

  @Test
  void colleaguesReplyOutranksAConcurrentRetraction() {
    TestApp.retractNote(dayNurse, sendReply(referralId), "mistake");
    sendReply(nightNurse, referralId);

    network.runSessions(dayNurse, nightNurse);

    assertAnswered(true);
  }

  @Test
  void concurrentRetractionsOfAllRepliesClearTheMark() {
    long dayReplyId = sendReply(referralId);
    long nightReplyId = sendReply(nightNurse, referralId);
    network.runSessions(dayNurse, nightNurse);
    TestApp.retractNote(dayNurse, dayReplyId, "duplicate");
    TestApp.retractNote(nightNurse, nightReplyId, "duplicate");

    network.runSessions(dayNurse, nightNurse);

    assertAnswered(false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletedReplyKeepsTheMarkUntilItIsRetracted(boolean sameMember) {
    TestDevice member = sameMember ? dayNurse : nightNurse;
    long validId = sendReply(referralId);
    long wrongId = sendReply(member, referralId);
    network.runSessions(worker, dayNurse);
    deleteSentNote(validId);
    network.runSessions(dayNurse, nightNurse);

    TestApp.retractNote(member, wrongId, "mistake");
    network.runSessions(dayNurse, nightNurse);
    assertAnswered(true);

    TestApp.retractNote(dayNurse, validId, "mistake");
    network.runSessions(dayNurse, nightNurse);
    assertAnswered(false);
  }

  @Test
  void replyStaysRetractedAfterItsRetractionIsDeleted() {
    long retractionId = TestApp.retractNote(dayNurse, sendReply(referralId), "wrong dose");
    network.runSessions(worker, dayNurse, nightNurse);
    deleteSentNote(retractionId);
    addMember(newNurse);

    network.runSessions(dayNurse, nightNurse, newNurse, nightNurse);

    assertThat(List.of(nightNurse, newNurse))
        .flatMap(this::listReplies)
        .map(MemberReply::retractionId)
        .containsExactly(retractionId, retractionId);
  }

  @Test
  void replyStoredWithoutATimestampDoesNotExpireEarly() {
    network.runFor(4 * Micros.DAY);
    long replyId = sendReply(referralId);
    network.runSessions(dayNurse, nightNurse);

    nightNurse.call(services -> LegacyReplyRows.clearTimestamp(services, replyId));

    assertThat(listReplies(nightNurse)).map(MemberReply::state).containsExactly(OutboxState.SAVED);
  }

  @Test
  void anyLostRowIsRestored() {
    long replyId = sendReply(referralId);
    network.runSessions(dayNurse, nightNurse);
    assertThat(listKeys(nightNurse, MessageTables.MEMBER_REPLY))
        .hasSize(2)
        .allSatisfy(
            key -> {
              nightNurse.getStore().loseRow(MessageTables.MEMBER_REPLY, key);
              nightNurse.boot();
              network.runSessions(dayNurse, nightNurse, dayNurse);
              assertThat(listReplies(nightNurse))
                  .map(MemberReply::messageId)
                  .containsExactly(replyId);
            });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void photoForTheOwnFacilityStaysUntilBothLogsHaveDeletedItsNote(int firstIndex) {
    long messageId = TestAttachments.sendReferral(dayNurse, CLINIC, PHOTO);
    network.runFor(Micros.MINUTE);
    List<Runnable> deletions =
        List.of(() -> deleteSentNote(messageId), () -> new TestInbox(dayNurse).deleteEntry(2));

    deletions.get(firstIndex).run();
    assertThat(readPhoto(dayNurse, messageId)).isEqualTo(PHOTO.getContent());
    deletions.get(1 - firstIndex).run();
    assertThat(listKeys(dayNurse, MessageTables.SEALED_NOTE)).isEmpty();
    assertThat(listKeys(dayNurse, MessageTables.ATTACHMENT_FRAGMENT)).isEmpty();
  }

  private void assertAnswered(boolean expected) {
    assertThat(List.of(dayNurse, nightNurse))
        .map(member -> TestApp.readInbox(member).get(0).marks().answered())
        .containsOnly(expected);
  }

  private long sendReply(long answeredId) {
    return sendReply(dayNurse, answeredId);
  }

  private long sendReply(TestDevice member, long answeredId) {
    return sendReply(member, worker.getDeviceId(), answeredId, List.of(PHOTO));
  }

  private static long sendReply(
      TestDevice member, String destination, long answeredId, List<Attachment> files) {
    NoteRequest request =
        NoteRequest.of(destination, TEXT.getBytes(UTF_8), Priority.URGENT)
            .withReferences(answeredId, null)
            .withAttachments(files);
    return member.call(services -> services.messages().send(request)).messageId();
  }

  private void deleteSentNote(long messageId) {
    dayNurse.call(
        services -> {
          services.messages().deleteSentNote(messageId);
          return true;
        });
  }

  private byte @Nullable [] readPhoto(TestDevice member, long messageId) {
    return TestAttachments.readContent(member, new AttachmentId(dayNurse.getIndex(), messageId, 0));
  }

  private List<MemberReply> listReplies(TestDevice member) {
    return member.read(
        services ->
            services.messages().listMemberReplyIds(referralId).stream()
                .map(services.messages()::findMemberReply)
                .filter(Objects::nonNull)
                .toList());
  }

  private static List<byte[]> listKeys(TestDevice device, Table table) {
    List<byte[]> keys = new ArrayList<>();
    device.getStore().scan(table, (key, row) -> keys.add(key));
    return keys;
  }
}
