package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

/** Members that get the notes of one request in different orders agree on the original. */
class FacilityRepeatTest extends FacilityFixture {
  @Test
  void membersAgreeOnTheOriginalOfAResend() {
    long firstId = sendReferral(null);
    network.runSessions(worker, dayNurse);
    network.runFor(3 * Micros.DAY);
    long secondId = sendReferral(firstId);
    network.runSessions(worker, nightNurse);
    assertThat(getMessage(nightNurse, secondId).repeatedMessageId()).isNull();

    network.runSessions(dayNurse, nightNurse);
    nightNurse.boot();

    assertRepeatMarks(firstId, secondId, dayNurse, nightNurse);
  }

  @Test
  void quarantinedOriginalMakesNoRepeatOfItsResend() {
    sendNote(worker, "predecessor", Priority.ROUTINE, Micros.DAY);
    discardSpareTokens(copy -> true);
    long firstId = sendReferral(null);
    network.runSessions(worker, carrier, dayNurse);
    dayNurse.getCounter().write(CommitCounter.LOST);
    dayNurse.boot();
    network.runFor(3 * Micros.DAY);
    assertThat(TestApp.readInbox(dayNurse).get(1).kind()).isEqualTo(InboxEntry.Kind.QUARANTINED);

    long secondId = sendReferral(firstId);
    network.runSessions(worker, dayNurse, nightNurse);

    assertThat(getMessage(dayNurse, secondId).repeatedMessageId()).isNull();
    assertThat(getMessage(nightNurse, secondId).repeatedMessageId()).isNull();
    InboxEntry accepted = dayNurse.call(services -> services.messages().getInbox().acceptEntry(2));
    assertThat(Objects.requireNonNull(accepted.message()).repeatIndexes()).containsExactly(3L);
    assertThat(getMessage(dayNurse, secondId).repeatedMessageId()).isEqualTo(firstId);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, Micros.MINUTE})
  void membersAgreeOnTheOriginalOfARetryWithTheSameSequence(long delayMicros) {
    Runnable restoreWorker = NoteFixture.backUpWithCounter(worker);
    long firstId = sendReferral(null);
    network.runSessions(worker, dayNurse);
    restoreWorker.run();
    network.runFor(delayMicros);
    long secondId = sendReferral(null);
    network.runSessions(worker, nightNurse);

    network.runSessions(dayNurse, nightNurse);

    if (firstId < secondId) {
      assertRepeatMarks(firstId, secondId, dayNurse, nightNurse);
    } else {
      assertRepeatMarks(secondId, firstId, nightNurse, dayNurse);
    }
  }

  @Test
  void deletionOfARepeatKeepsThePhotoThatItsOriginalLacks() {
    long firstId = deliverReferralWithoutItsPhoto();
    long secondId = sendReferral(firstId);
    network.runSessions(worker, dayNurse);
    assertThat(getMessage(dayNurse, secondId).repeatedMessageId()).isEqualTo(firstId);
    assertThat(listAttachmentStates(dayNurse))
        .hasSize(2)
        .containsOnlyOnce(AttachmentState.COMPLETE);

    assertDeletionIsRejected(dayNurse, 2);

    assertThat(listAttachmentStates(dayNurse))
        .as("the facility's only photo")
        .contains(AttachmentState.COMPLETE);
  }

  @Test
  void deletionOfARepeatKeepsAPhotoThatIsOnItsWay() {
    long secondId = sendReferral(deliverReferralWithoutItsPhoto());
    discardSpareTokens(copy -> copy.getMessageId() != secondId && copy.getTokenCount() > 1);
    network.runSessions(worker, secondCarrier, dayNurse);
    assertThat(listAttachmentStates(dayNurse)).hasSize(2).doesNotContain(AttachmentState.COMPLETE);

    assertDeletionIsRejected(dayNurse, 2);

    network.runSessions(worker, dayNurse);
    assertThat(listAttachmentStates(dayNurse)).contains(AttachmentState.COMPLETE);
  }

  @Test
  void deletionOfARepeatThatCameFirstKeepsThePhotoThatItsOriginalLacks() {
    sendReferral(deliverReferralWithoutItsPhoto());
    network.runSessions(worker, nightNurse, dayNurse);

    assertDeletionIsRejected(nightNurse, TestApp.readInbox(nightNurse).size() - 1);
  }

  @Test
  void repeatIsDeletableAfterItsOriginal() {
    sendReferral(deliverReferralWithoutItsPhoto());
    network.runSessions(worker, dayNurse, nightNurse);

    new TestInbox(dayNurse).deleteEntry(1);
    new TestInbox(dayNurse).deleteEntry(2);

    network.runSessions(dayNurse, nightNurse);
    assertThat(readEntries(nightNurse)).containsExactly("DELETED 1-1", "DELETED 2-2");
  }

  @Test
  void repeatIsDeletableIfItsOriginalHasThePhoto() {
    long firstId = sendReferralWithPhoto();
    network.runSessions(worker, carrier, dayNurse);
    network.runFor(3 * Micros.DAY);
    long secondId = sendReferral(firstId);
    network.runSessions(worker, dayNurse);
    assertThat(getMessage(dayNurse, secondId).repeatedMessageId()).isEqualTo(firstId);

    new TestInbox(dayNurse).deleteEntry(2);

    assertThat(listAttachmentStates(dayNurse)).containsExactly(AttachmentState.COMPLETE);
  }

  /** Returns the id of an expired note of which only {@code dayNurse} has the text. */
  private long deliverReferralWithoutItsPhoto() {
    long messageId = sendReferralWithPhoto();
    discardSpareTokens(copy -> copy.getMessageId() != messageId);
    network.runSessions(worker, carrier, dayNurse);
    network.runFor(3 * Micros.DAY);
    return messageId;
  }

  private long sendReferralWithPhoto() {
    NoteRequest request =
        new NoteRequest(CLINIC, new byte[1], Priority.URGENT, Micros.DAY, "", "first")
            .withAttachments(List.of(TestAttachments.createPhoto("wound.jpg", 20_000)));
    return worker.call(services -> services.messages().send(request)).messageId();
  }

  private static void assertDeletionIsRejected(TestDevice member, long index) {
    assertThatThrownBy(() -> new TestInbox(member).deleteEntry(index))
        .isInstanceOfSatisfying(
            RequestRejectedException.class,
            rejection -> assertThat(rejection.getCode()).isEqualTo("original_incomplete"));
  }

  private static List<AttachmentState> listAttachmentStates(TestDevice member) {
    return TestApp.readInbox(member).stream()
        .map(
            entry ->
                member.read(services -> services.messages().getAttachments().listReceived(entry)))
        .flatMap(attachments -> attachments.items().stream())
        .map(AttachmentList.Item::state)
        .toList();
  }

  private static void assertRepeatMarks(
      long originalId, long repeatId, TestDevice inOrderMember, TestDevice reorderedMember) {
    assertThat(getMessage(inOrderMember, originalId).repeatedMessageId()).isNull();
    assertThat(getMessage(inOrderMember, repeatId).repeatedMessageId()).isEqualTo(originalId);
    assertThat(getMessage(reorderedMember, originalId).repeatedMessageId()).isNull();
    assertThat(getMessage(reorderedMember, repeatId).repeatedMessageId()).isEqualTo(originalId);
    assertThat(getMessage(reorderedMember, originalId).repeatIndexes())
        .map(index -> TestApp.readInbox(reorderedMember).get(index.intValue() - 1).messageId())
        .containsExactly(repeatId);
  }

  private long sendReferral(@Nullable Long resendOf) {
    NoteRequest request =
        new NoteRequest(CLINIC, new byte[1], Priority.URGENT, Micros.DAY, "", "key-" + resendOf)
            .withReferences(null, resendOf);
    return worker.call(services -> services.messages().send(request)).messageId();
  }

  private static InboxEntry.Message getMessage(TestDevice member, long messageId) {
    return TestApp.readInbox(member).stream()
        .map(InboxEntry::message)
        .filter(Objects::nonNull)
        .filter(message -> message.messageId() == messageId)
        .findFirst()
        .orElseThrow();
  }
}
