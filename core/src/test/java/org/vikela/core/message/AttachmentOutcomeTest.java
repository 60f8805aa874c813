package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

/** An attachment is delivered only if its destination stored it, and is never abandoned. */
class AttachmentOutcomeTest extends NoteFixture {
  private static final Attachment PHOTO = TestAttachments.createPhoto("wound.jpg", 1_000);

  private final TestAuthority authority = new TestAuthority(network);
  private final TestInbox inbox = new TestInbox(destination);

  @Test
  void attachmentOfANoteThatAWipeDestroyedIsUndeliverable() {
    long messageId = deliverTextOnly();
    restoreAndBoot(destination, new MemoryStore());

    network.runSessions(sender, destination, sender);

    assertSentState(messageId, AttachmentState.UNDELIVERABLE);
  }

  @Test
  void attachmentThatIsAddedAfterAWipeIsUndeliverable() {
    long messageId = sendReferral();
    network.runSessions(sender, destination);
    restoreAndBoot(destination, new MemoryStore());
    network.runSessions(sender, destination);

    addAttachment(messageId, PHOTO);
    network.runSessions(sender, destination);

    assertSentState(messageId, AttachmentState.UNDELIVERABLE);
  }

  @Test
  void retentionSparesANoteUntilItsAttachmentHasArrived() {
    authority.getAuthority().setSettings(new ProgramSettings(TimeUnit.DAYS.toSeconds(1)));
    authority.pushRoster(destination);
    deliverTextOnly();
    inbox.markEntries(TestInbox.READ, 1);

    network.runFor(2 * Micros.DAY);
    network.runSessions(sender, destination);
    assertReceivedStates(AttachmentState.COMPLETE);

    network.runFor(Micros.DAY - Micros.HOUR);
    assertReceivedStates(AttachmentState.COMPLETE);
    network.runFor(Micros.DAY);
    assertThat(inbox.listKinds()).containsExactly(InboxEntry.Kind.DELETED);
  }

  @Test
  void sentNoteCanBeDeletedOnlyOnceItsAttachmentHasAnOutcome() {
    long messageId = deliverTextOnly();

    assertThatThrownBy(() -> deleteSentNote(messageId)).hasMessageContaining("wound.jpg");

    network.runSessions(sender, destination);
    assertReceivedStates(AttachmentState.COMPLETE);
    deleteSentNote(messageId);
  }

  @Test
  void fragmentOfADeletedNoteGetsNoReceipt() {
    long messageId = deliverTextOnly();
    inbox.deleteEntry(1);

    network.runSessions(sender, destination);
    network.runFor(4 * Micros.DAY);

    assertSentState(messageId, AttachmentState.EXPIRED_UNCONFIRMED);
  }

  @Test
  void readdressedFragmentKeepsOnlyTheTokensThatAreStillAtItsSender() {
    commitDeferredWrites();
    restoreAndBoot(destination, new MemoryStore());
    network.runFor(Micros.HOUR);
    sendReferral(PHOTO);
    network.runSessions(sender, carrier);
    destination.getStore().setMaxFreeBytes(8 << 20);

    network.runSessions(sender, destination);

    assertThat(countFragmentTokens(carrier)).isPositive();
    assertThat(countFragmentTokens(sender)).isEqualTo(COPY_LIMIT - countFragmentTokens(carrier));
  }

  @Test
  void moreReaddressedFragmentsThanOneCommitPurgesStaySaved() {
    commitDeferredWrites();
    Attachment[] photos =
        IntStream.range(0, Attachment.MAX_COUNT_PER_NOTE)
            .mapToObj(position -> TestAttachments.createPhoto("photo-" + position, 16 * 8_192))
            .toArray(Attachment[]::new);
    List<Long> messageIds = IntStream.range(0, 17).mapToObj(index -> sendReferral(photos)).toList();
    restoreAndBoot(destination, new MemoryStore());
    destination.getStore().setMaxFreeBytes(8 << 20);

    network.runSessions(sender, destination);
    network.runFor(Micros.MINUTE);

    messageIds.forEach(messageId -> assertSentState(messageId, AttachmentState.SAVED));
  }

  @Test
  void attachmentOutlastsALongWaitOfItsHeldBackNote() {
    sendNoteWithoutSpareTokens("first", 60 * Micros.DAY);
    sendReferral(PHOTO);
    network.runSessions(sender, carrier, destination, carrier, sender);

    network.runFor(40 * Micros.DAY);
    network.runSessions(sender, destination);

    assertReceivedStates(AttachmentState.COMPLETE);
  }

  @Test
  void retractedNoteCanBeDeletedWhileItsAttachmentIsPending() {
    long messageId = deliverTextOnly();
    inbox.deleteEntry(1);
    TestApp.retractNote(sender, messageId, "wrong patient");

    deleteSentNote(messageId);

    assertThat(countFragmentTokens(sender)).isZero();
  }

  @Test
  void attachmentFollowsANoteThatSurvivedAFence() {
    long messageId = deliverTextOnly();
    loseDestinationCounter();

    network.runSessions(sender, destination);

    assertReceivedStates(AttachmentState.COMPLETE);
    assertSentState(messageId, AttachmentState.DELIVERED);
  }

  @Test
  void carrierTakesARequestAndItsAttachmentWithinTheCopyLimit() {
    long messageId = deliverTextOnly();
    network.runSessions(sender, secondCarrier);
    loseDestinationCounter();
    destination.boot();

    network.runSessions(destination, carrier, sender);

    assertSentState(messageId, AttachmentState.SAVED);
    assertThat(network.getDevices().stream().mapToInt(device -> countFragmentTokens(device)).sum())
        .isEqualTo(COPY_LIMIT);
    network.runSessions(carrier, destination);
    assertReceivedStates(AttachmentState.COMPLETE);
  }

  @Test
  void restoredDestinationGetsAnAttachmentThatItHadConfirmed() {
    long messageId = deliverTextOnly();
    MemoryStore snapshot = destination.getStore().takeSnapshot();
    network.runSessions(sender, destination);
    restoreAndBoot(destination, snapshot);

    network.runSessions(sender, destination);

    assertReceivedStates(AttachmentState.COMPLETE);
    assertSentState(messageId, AttachmentState.DELIVERED);
  }

  @Test
  void requestOmitsWholeAttachmentsAndCoversLaterOnes() {
    long messageId = sendReferral(PHOTO.withSuccessor());
    network.runSessions(sender, destination);
    deliverRequestOnly();
    assertSentState(messageId, AttachmentState.DELIVERED);
    assertThat(countFragmentTokens(sender)).isZero();
    sender.boot();

    addAttachment(messageId, TestAttachments.createPhoto("second.jpg", 20_000));
    network.runSessions(sender, destination);

    assertReceivedStates(AttachmentState.COMPLETE, AttachmentState.COMPLETE);
  }

  @Test
  void requestedAttachmentSurvivesARestartAndASecondFence() {
    long messageId = deliverTextOnly();
    deliverRequestOnly();
    sender.boot();
    loseDestinationCounter();

    network.runSessions(sender, destination);

    assertReceivedStates(AttachmentState.COMPLETE);
    assertSentState(messageId, AttachmentState.DELIVERED);
  }

  @Test
  void requestFromBeforeAWipeLeavesTheAttachmentUndeliverable() {
    long messageId = deliverTextOnly();
    loseDestinationCounter();
    network.runSessions(destination, carrier);
    restoreAndBoot(destination, new MemoryStore());

    network.runSessions(destination, sender, carrier, sender, destination);

    assertSentState(messageId, AttachmentState.UNDELIVERABLE);
  }

  @Test
  void attachmentOfARetractedNoteIsNotSealedAgain() {
    long messageId = deliverTextOnly();
    TestApp.retractNote(sender, messageId, "wrong patient");

    deliverRequestOnly();

    assertThat(countFragmentTokens(sender)).isZero();
  }

  @Test
  void wholeAttachmentWithNoReceiptIsDeliveredAfterAFence() {
    long messageId = deliverTextOnly();
    network.runSessions(sender, carrier, destination);
    assertReceivedStates(AttachmentState.COMPLETE);
    loseDestinationCounter();

    network.runSessions(sender, destination);

    assertSentState(messageId, AttachmentState.DELIVERED);
  }

  @Test
  void announcedAttachmentThatArrivesAfterItsSendersRevocationIsListedAsUndeliverable() {
    long messageId = sendReferral(PHOTO.withSuccessor());
    network.runSessions(sender, destination);
    addAttachment(messageId, TestAttachments.createPhoto("second.jpg", 20_000));
    network.runSessions(sender, carrier);
    authority.revokeDevice(sender, destination);

    network.runSessions(carrier, destination);

    assertReceivedStates(AttachmentState.COMPLETE, AttachmentState.UNDELIVERABLE);
    assertThat(TestAttachments.listReceived(destination).get(1).transferredBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "retire, COMPLETE",
    "replace, COMPLETE",
    "replace retire-replaced revoke, COMPLETE",
    "replace revoke, UNDELIVERABLE",
    "replace revoke-replaced, UNDELIVERABLE",
    "retire revoke, UNDELIVERABLE"
  })
  void announcedAttachmentIsRefusedOnlyIfItsOwnHandsetIsRevoked(
      String commands, AttachmentState expectedState) {
    long messageId = sendReferral(PHOTO.withSuccessor());
    network.runSessions(sender, destination);
    addAttachment(messageId, TestAttachments.createPhoto("second.jpg", 20_000));
    network.runSessions(sender, carrier);
    ProgramAuthority signer = authority.getAuthority();
    for (String command : commands.split(" ", -1)) {
      switch (command) {
        case "replace" -> authority.enrollReplacement(sender);
        case "retire" -> signer.retire(sender.getDeviceId());
        case "revoke" -> signer.revoke(sender.getDeviceId());
        case "retire-replaced" -> signer.retireReplacedHandsets(sender.getDeviceId());
        default -> signer.revokeReplacedHandsets(sender.getDeviceId());
      }
    }
    authority.pushRoster(destination);

    network.runSessions(carrier, destination);

    assertReceivedStates(AttachmentState.COMPLETE, expectedState);
  }

  /** A destination that is short of flash takes the note, and refuses its fragments. */
  private long deliverTextOnly() {
    long messageId = sendReferral(PHOTO);
    destination.getStore().setMaxFreeBytes(8 << 20);
    network.runSessions(sender, destination);
    destination.getStore().setMaxFreeBytes(Long.MAX_VALUE);
    assertReceivedStates(AttachmentState.PENDING);
    return messageId;
  }

  private void loseDestinationCounter() {
    destination.getCounter().write(CommitCounter.LOST);
    destination.boot();
  }

  private void deliverRequestOnly() {
    loseDestinationCounter();
    destination.getStore().setMaxFreeBytes(8 << 20);
    network.runSessions(sender, destination);
    destination.getStore().setMaxFreeBytes(Long.MAX_VALUE);
  }

  private long sendReferral(Attachment... attachments) {
    return TestAttachments.sendReferral(sender, destination.getDeviceId(), attachments);
  }

  private void addAttachment(long messageId, Attachment attachment) {
    sender.call(
        services -> {
          services.messages().getAttachments().addAttachments(messageId, List.of(attachment));
          return messageId;
        });
  }

  private void deleteSentNote(long messageId) {
    sender.call(
        services -> {
          services.messages().deleteSentNote(messageId);
          return messageId;
        });
  }

  private static int countFragmentTokens(TestDevice device) {
    return CopyBuffer.readCopies(device.getStore()).stream()
        .filter(Copy::isFragment)
        .mapToInt(Copy::getTokenCount)
        .sum();
  }

  private void assertSentState(long messageId, AttachmentState expected) {
    assertThat(TestAttachments.listSent(sender, messageId).items())
        .extracting(AttachmentList.Item::state)
        .containsOnly(expected);
  }

  private void assertReceivedStates(AttachmentState... expected) {
    assertThat(TestAttachments.listReceived(destination))
        .extracting(AttachmentList.Item::state)
        .containsExactly(expected);
  }
}
