package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;

/** Resends of deleted, retracted and corrected notes. */
class ResendTest extends NoteFixture {
  private final List<Attachment> photos = List.of(TestAttachments.createPhoto("a.jpg", 100));
  private final List<Attachment> otherPhotos = List.of(TestAttachments.createPhoto("a.jpg", 200));

  @Test
  void resendOfDeletedNoteMustSupplyTheErasedFields() {
    long firstId = deliverNote(createRequest("first").withAttachments(photos).withAuthor("Amina"));
    deleteNote(firstId);
    NoteRequest resend = createRequest("second").withReferences(null, firstId);

    assertThatThrownBy(() -> deliverNote(resend)).hasMessageContaining("attachments, author");
    assertThatThrownBy(() -> deliverNote(resend.withAuthor("Amina")))
        .hasMessageContaining("attachments");
    long secondId = deliverNote(resend.withAttachments(photos).withAuthor("Amina"));
    assertThat(TestApp.getOutboxEntry(sender, firstId).resentAs()).isEqualTo(secondId);
  }

  @Test
  void deletedRetractionIsNeitherRetractedNorResentAsAnOrdinaryNote() {
    long retractionId = TestApp.retractNote(sender, deliverNote(createRequest("first")), "reason");
    network.runSessions(sender, destination);
    deleteNote(retractionId);
    sender.boot();

    assertThatThrownBy(() -> TestApp.retractNote(sender, retractionId, ""))
        .hasMessageContaining("is a retraction");
    assertThatThrownBy(
            () -> deliverNote(createRequest("second").withReferences(null, retractionId)))
        .hasMessageContaining("is deleted");
  }

  @Test
  void resendOfRetractedNoteIsNoRepeat() {
    long firstId = deliverNote(createRequest("first"));
    TestApp.retractNote(sender, firstId, "reason");
    long secondId = deliverNote(createRequest("second").withReferences(null, firstId));

    assertThat(TestApp.getMessage(destination, secondId).repeatedMessageId()).isNull();
  }

  @Test
  void resendIsARepeatOnlyWithoutNewAttachments() {
    long firstId = deliverNote(createRequest("first").withAttachments(photos));
    long secondId = deliverNote(createRequest("second").withReferences(null, firstId));
    long thirdId =
        deliverNote(
            createRequest("third").withReferences(null, secondId).withAttachments(otherPhotos));

    assertThat(TestApp.getMessage(destination, secondId).repeatedMessageId()).isEqualTo(firstId);
    assertThat(TestApp.getMessage(destination, thirdId).repeatedMessageId()).isNull();
  }

  @Test
  void resendThatAnswersAnotherNoteIsNoRepeat() {
    long wrongId = TestApp.sendNote(destination, sender, "patient A");
    long correctId = TestApp.sendNote(destination, sender, "patient B");
    network.runSessions(destination, sender);
    long firstId = deliverNote(createRequest("first").withReferences(wrongId, null));
    long secondId = deliverNote(createRequest("second").withReferences(null, firstId));
    long thirdId = deliverNote(createRequest("third").withReferences(correctId, secondId));

    assertThat(TestApp.getMessage(destination, secondId).repeatedMessageId()).isEqualTo(firstId);
    assertThat(TestApp.getMessage(destination, thirdId).repeatedMessageId()).isNull();
    TestApp.retractNote(sender, firstId, "wrong patient");
    assertThat(TestApp.getOutboxEntry(sender, secondId).retractionId()).isNotNull();
    assertThat(TestApp.getOutboxEntry(sender, thirdId).retractionId()).isNull();
  }

  @Test
  void retractionOmitsAResendWithACorrectedAttachment() {
    long firstId = deliverNote(createRequest("first").withAttachments(photos));
    long secondId =
        deliverNote(
            createRequest("second").withReferences(null, firstId).withAttachments(otherPhotos));
    TestApp.retractNote(sender, firstId, "wrong photo");

    assertThat(TestApp.getOutboxEntry(sender, secondId).retractionId()).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void retractionCoversOnlyTheRepeatsAmongDeletedNotes(int retractedIndex) {
    long firstId = deliverNote(createRequest("first").withAttachments(photos));
    long repeatId = deliverNote(createRequest("second").withReferences(null, firstId));
    long otherPhotoId =
        deliverNote(
            createRequest("third").withReferences(null, repeatId).withAttachments(otherPhotos));
    long otherTextId =
        deliverNote(
            NoteRequest.of(destination.getDeviceId(), new byte[2], Priority.URGENT)
                .withReferences(null, otherPhotoId)
                .withAttachments(photos));
    List<Long> messageIds = List.of(firstId, repeatId, otherPhotoId, otherTextId);
    messageIds.forEach(this::deleteNote);
    sender.boot();

    TestApp.retractNote(sender, messageIds.get(retractedIndex), "wrong dose");

    assertThat(messageIds)
        .filteredOn(messageId -> TestApp.getOutboxEntry(sender, messageId).isRecalled())
        .containsExactly(firstId, repeatId);
  }

  @Test
  void resendOfACancelledResendOfARetractedNoteIsNoRepeat() {
    long firstId = deliverNote(createRequest("first"));
    NoteRequest resend = createRequest("second").withReferences(null, firstId);
    long cancelledId = sender.call(services -> services.messages().send(resend)).messageId();
    TestApp.cancelNote(sender, cancelledId);
    TestApp.retractNote(sender, firstId, "reason");

    long thirdId = deliverNote(createRequest("third").withReferences(null, cancelledId));

    assertThat(TestApp.getMessage(destination, thirdId).repeatedMessageId()).isNull();
  }

  @Test
  void resendThatReturnsToTheDestinationOfARetractedNoteIsNoRepeat() {
    long firstId = deliverNote(createRequest("first"));
    long redirectedId =
        deliverNote(
            new NoteRequest(
                    carrier.getDeviceId(), new byte[1], Priority.URGENT, Micros.DAY, "", "second")
                .withReferences(null, firstId));
    TestApp.retractNote(sender, firstId, "reason");

    long thirdId = deliverNote(createRequest("third").withReferences(null, redirectedId));
    long fourthId = deliverNote(createRequest("fourth").withReferences(null, thirdId));

    assertThat(TestApp.getMessage(destination, thirdId).repeatedMessageId()).isNull();
    assertThat(TestApp.getMessage(destination, fourthId).repeatedMessageId()).isEqualTo(thirdId);
  }

  @Test
  void resendRepeatsTheLastNoteToItsDestinationDespiteARetractionElsewhere() {
    long firstId = deliverNote(createCarrierRequest("first"));
    TestApp.retractNote(sender, firstId, "reason");
    long secondId = deliverNote(createRequest("second").withReferences(null, firstId));
    long thirdId = deliverNote(createCarrierRequest("third").withReferences(null, secondId));

    long fourthId = deliverNote(createRequest("fourth").withReferences(null, thirdId));

    assertThat(TestApp.getMessage(destination, fourthId).repeatedMessageId()).isEqualTo(secondId);
  }

  private NoteRequest createCarrierRequest(String key) {
    return new NoteRequest(
        carrier.getDeviceId(), new byte[1], Priority.URGENT, Micros.DAY, "", key);
  }

  @Test
  void retractionIsRepeatedOnlyIfItFailedAndIsDeleted() {
    long messageId = deliverNote(createRequest("first"));
    long failedId = TestApp.retractNote(sender, messageId, "wrong dose");
    network.runFor(4 * Micros.DAY);
    assertThat(TestApp.retractNote(sender, messageId, "wrong dose")).isEqualTo(failedId);
    deleteNote(failedId);

    long retractionId = TestApp.retractNote(sender, messageId, "wrong dose");
    network.runSessions(sender, destination);

    assertThat(TestApp.getMessage(destination, messageId).retractionId()).isEqualTo(retractionId);
    deleteNote(retractionId);
    assertThat(TestApp.retractNote(sender, messageId, "wrong dose")).isEqualTo(retractionId);
  }

  @Test
  void resendMustSupplyADamagedAttachment() {
    long firstId = deliverNote(createRequest("first").withAttachments(photos));
    List<byte[]> keys = new ArrayList<>();
    sender.getStore().scan(MessageTables.ATTACHMENT_FRAGMENT, (key, row) -> keys.add(key));
    sender.getStore().loseRow(MessageTables.ATTACHMENT_FRAGMENT, keys.get(0));
    sender.boot();
    NoteRequest resend = createRequest("second").withReferences(null, firstId);

    assertThatThrownBy(() -> deliverNote(resend)).hasMessageContaining("'a.jpg'");

    long secondId = deliverNote(resend.withAttachments(photos));
    assertThat(TestApp.getOutboxEntry(sender, firstId).resentAs()).isEqualTo(secondId);
  }

  private NoteRequest createRequest(String idempotencyKey) {
    return new NoteRequest(
        destination.getDeviceId(), new byte[1], Priority.URGENT, Micros.DAY, "", idempotencyKey);
  }

  private long deliverNote(NoteRequest request) {
    long messageId = sender.call(services -> services.messages().send(request)).messageId();
    network.runSessions(sender, destination);
    return messageId;
  }

  private void deleteNote(long messageId) {
    sender.call(
        services -> {
          services.messages().deleteSentNote(messageId);
          return services;
        });
  }
}
