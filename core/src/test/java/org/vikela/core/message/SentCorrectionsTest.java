package org.vikela.core.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestApp;

/** What a correction names, and what its sender then knows of the original. */
class SentCorrectionsTest extends NoteFixture {
  @Test
  void correctionNamesEveryEarlierVersionAlsoAfterCancellationAndDeletion() {
    long firstId = saveNote(createRequest("first"));
    long resendId = saveNote(createRequest("resend").withReferences(null, firstId));
    network.runSessions(sender, destination);
    long cancelledId = saveCorrection("cancelled", firstId);
    sender.call(services -> services.messages().getRecalls().cancelNote(cancelledId));
    assertThat(findCorrectionId(firstId)).isNull();
    sender.call(
        services -> {
          services.messages().deleteSentNote(cancelledId);
          return services;
        });

    long lastId = saveCorrection("last", cancelledId);

    assertThat(deliverCorrectedIds(lastId)).containsExactly(cancelledId, resendId, firstId);
    assertThat(findCorrectionId(firstId)).isEqualTo(lastId);
    assertThat(findCorrectionId(lastId)).isNull();
  }

  @Test
  void secondCorrectionOfOneNoteReplacesTheFirst() {
    long originalId = saveNote(createRequest("original"));
    long firstId = saveCorrection("first", originalId);

    assertThat(deliverCorrectedIds(saveCorrection("second", originalId)))
        .containsExactly(originalId, firstId);
  }

  @Test
  void correctionCanBeSentAgainAndItsOriginalCannot() {
    long originalId = saveNote(createRequest("original"));
    long correctionId = saveCorrection("correction", originalId);

    assertThatThrownBy(() -> saveNote(createRequest("stale").withReferences(null, originalId)))
        .hasMessageContaining("was corrected by");
    long resendId = saveNote(createRequest("resend").withReferences(null, correctionId));
    assertThat(deliverCorrectedIds(resendId)).containsExactly(originalId);
  }

  @Test
  void correctionGoesElsewhereOnlyAfterARetractionAndItsOriginalDoesNotFollow() {
    long originalId = saveNote(createRequest("original"));
    NoteRequest elsewhere = NoteRequest.of(carrier.getDeviceId(), new byte[1], Priority.URGENT);
    NoteRequest correction = elsewhere.withCorrectedIds(List.of(originalId));

    assertThatThrownBy(() -> saveNote(correction)).hasMessageContaining("retract that note first");
    TestApp.retractNote(sender, originalId, "");
    saveNote(correction);

    assertThatThrownBy(() -> saveNote(elsewhere.withReferences(null, originalId)))
        .hasMessageContaining("was corrected by");
  }

  @Test
  void retractionOfACorrectionThatExpiresCoversItsOriginal() {
    long originalId = saveNote(createRequest("original"));
    network.runSessions(sender, destination);
    long correctionId = saveCorrection("correction", originalId);
    TestApp.retractNote(sender, correctionId, "wrong patient");
    network.runFor(2 * Micros.DAY);

    network.runSessions(sender, destination);

    assertThat(TestApp.getMessage(destination, originalId).retractionId()).isNotNull();
  }

  @Test
  void correctionOfAnUrgentNoteIsUrgentAlsoWhenRepeatedOrSentAgain() {
    long originalId = saveNote(createRequest("original"));
    NoteRequest routine =
        new NoteRequest(
            destination.getDeviceId(), new byte[1], Priority.ROUTINE, Micros.DAY, "", "key");
    long correctionId = saveNote(routine.withCorrectedIds(List.of(originalId)));
    long resendId =
        saveNote(
            NoteRequest.of(destination.getDeviceId(), new byte[1], Priority.ROUTINE)
                .withReferences(null, correctionId));

    assertThat(saveNote(routine.withCorrectedIds(List.of(originalId)))).isEqualTo(correctionId);
    assertThat(List.of(correctionId, resendId))
        .map(id -> TestApp.getOutboxEntry(sender, id).priority())
        .containsOnly(Priority.URGENT);
  }

  @Test
  void repeatedRequestMustCorrectTheSameNote() {
    long originalId = saveNote(createRequest("original"));
    long otherId = saveNote(createRequest("other"));
    long correctionId = saveCorrection("correction", originalId);

    assertThat(saveCorrection("correction", originalId)).isEqualTo(correctionId);
    assertThatThrownBy(() -> saveCorrection("correction", otherId))
        .hasMessageContaining("Idempotency-Key");
    assertThatThrownBy(() -> saveNote(createRequest("correction")))
        .hasMessageContaining("Idempotency-Key");
    saveNote(createRequest("resend").withReferences(null, otherId));
    assertThatThrownBy(() -> saveNote(createRequest("resend")))
        .hasMessageContaining("Idempotency-Key");
    assertThatThrownBy(() -> saveCorrection("unknown", 7)).hasMessageContaining("outbox");
  }

  private NoteRequest createRequest(String key) {
    return new NoteRequest(
        destination.getDeviceId(), key.getBytes(UTF_8), Priority.URGENT, Micros.DAY, "", key);
  }

  private long saveNote(NoteRequest request) {
    return sender.call(services -> services.messages().send(request)).messageId();
  }

  private long saveCorrection(String key, long correctedId) {
    return saveNote(createRequest(key).withCorrectedIds(List.of(correctedId)));
  }

  private @Nullable Long findCorrectionId(long messageId) {
    return sender.call(
        services -> services.messages().getCorrections().findCorrectionId(messageId));
  }

  private List<Long> deliverCorrectedIds(long messageId) {
    network.runSessions(sender, destination);
    return TestApp.getMessage(destination, messageId).content().correctedIds();
  }
}
