package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.vikela.core.testing.TestApp.getState;
import static org.vikela.core.testing.TestApp.getStatistics;
import static org.vikela.core.testing.TestApp.readTexts;

import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.RequestRejectedException.Reason;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.FaultyStore;
import org.vikela.core.testing.TestApp;

class SendTest extends NoteFixture {
  private static final byte[] BODY = {1, 2, 3};

  @Test
  void largestNoteArrivesWithItsContentType() {
    byte[] body = new byte[NoteRequest.MAX_BODY_BYTES];
    new SplittableRandom(1).nextBytes(body);
    String contentType = "x".repeat(NoteRequest.MAX_CONTENT_TYPE_LENGTH);
    sendRequest(
        new NoteRequest(
            "device-4", body, Priority.URGENT, NoteRequest.MAX_TTL_MICROS, contentType, null));
    sendNote("");
    network.runSessions(sender, carrier, destination);
    InboxEntry.Message message =
        Objects.requireNonNull(TestApp.readInbox(destination).get(0).message());
    assertThat(message.content().body()).isEqualTo(body);
    assertThat(message.content().contentType()).isEqualTo(contentType);
    assertThat(readTexts(destination)).hasSize(2).last().isEqualTo("");
  }

  @Test
  void invalidRequestNamesTheFieldAndSavesNothing() {
    assertRejected(
        NoteRequest.of("nobody", BODY, Priority.URGENT), Reason.INVALID, "destination 'nobody'");
    assertRejected(
        NoteRequest.of("device-0", BODY, Priority.URGENT), Reason.INVALID, "is this device");
    byte[] oversized = new byte[NoteRequest.MAX_BODY_BYTES + 1];
    assertRejected(
        NoteRequest.of("device-4", oversized, Priority.URGENT), Reason.TOO_LARGE, "65537");
    assertRejected(
        new NoteRequest("device-4", BODY, Priority.URGENT, 0, "", null), Reason.INVALID, "ttl_s");
    assertRejected(
        new NoteRequest("device-4", BODY, Priority.URGENT, 1, "a\r\nb", null),
        Reason.INVALID,
        "content_type");
    assertRejected(
        new NoteRequest("device-4", BODY, Priority.URGENT, 1, "", ""),
        Reason.INVALID,
        "Idempotency-Key");
    assertThat(getStatistics(sender).outboxCount()).isZero();
  }

  @Test
  void repeatedRequestMayHaveAnotherLifetimeExtension() {
    NoteRequest request = new NoteRequest("device-4", BODY, Priority.URGENT, Micros.DAY, "", "key");
    OutboxEntry first = sender.call(services -> services.messages().send(request, Micros.HOUR));
    assertThat(first.ttlMicros()).isEqualTo(Micros.DAY + Micros.HOUR);
    assertThat(sendRequest(request).messageId()).isEqualTo(first.messageId());
  }

  @Test
  void idempotencyKeySurvivesCrashBeforeTheReply() {
    NoteRequest request = new NoteRequest("device-4", BODY, Priority.URGENT, Micros.DAY, "", "key");
    sender.getStore().scheduleCrash(1);
    assertThatThrownBy(() -> sendRequest(request)).isInstanceOf(FaultyStore.CrashException.class);
    sender.boot();
    network.runSessions(sender, destination);
    OutboxEntry repeated = sendRequest(request);
    assertThat(repeated.sequence()).isOne();
    assertThat(repeated.state()).isEqualTo(OutboxState.SAVED);
    assertThat(getState(sender, repeated.messageId())).isEqualTo(OutboxState.DELIVERED);
    for (NoteRequest other :
        List.of(
            new NoteRequest("device-3", BODY, Priority.URGENT, Micros.DAY, "", "key"),
            new NoteRequest("device-4", new byte[1], Priority.URGENT, Micros.DAY, "", "key"),
            new NoteRequest("device-4", BODY, Priority.ROUTINE, Micros.DAY, "", "key"),
            new NoteRequest("device-4", BODY, Priority.URGENT, Micros.HOUR, "", "key"),
            new NoteRequest("device-4", BODY, Priority.URGENT, Micros.DAY, "text/plain", "key"))) {
      assertRejected(other, Reason.CONFLICT, MessageIds.format(repeated.messageId()));
    }
    assertThat(getStatistics(sender).outboxCount()).isOne();
  }

  @Test
  void unconfirmedUrgentNoteBecomesOverdueAndKeepsItsContent() {
    long urgentId = TestApp.sendNote(sender, destination, "urgent", Priority.URGENT);
    long routineId = sendNote("routine");
    assertThat(TestApp.getOutboxEntry(sender, urgentId).overdue()).isFalse();
    network.runFor(25 * Micros.HOUR);
    assertThat(TestApp.getOutboxEntry(sender, urgentId).overdue()).isTrue();
    assertThat(TestApp.getOutboxEntry(sender, routineId).overdue()).isFalse();
    network.runFor(3 * Micros.DAY);
    NoteContent content =
        sender.read(
            services -> Objects.requireNonNull(services.messages().findOutboxContent(urgentId)));
    assertThat(content.body()).asString().isEqualTo("urgent");
  }

  @Test
  void outboxAndInboxArePagedByIndex() {
    List.of("a", "b", "c", "d").forEach(this::sendNote);
    network.runSessions(sender, destination);
    List<OutboxEntry> sent = sender.read(services -> services.messages().listOutbox(1, 2));
    List<InboxEntry> received = destination.read(services -> services.messages().readInbox(3, 2));
    assertThat(sent).extracting(OutboxEntry::sequence).containsExactly(2L, 3L);
    assertThat(received).extracting(InboxEntry::index).containsExactly(4L);
  }

  @Test
  void messageIdIsSixteenHexadecimalDigits() {
    assertThat(MessageIds.parse(MessageIds.format(-2))).isEqualTo(-2);
    assertThat(MessageIds.format(255)).isEqualTo("00000000000000ff");
    assertThat(MessageIds.parse("+0000000000000ff")).isNull();
  }

  private OutboxEntry sendRequest(NoteRequest request) {
    return sender.call(services -> services.messages().send(request));
  }

  private void assertRejected(NoteRequest request, Reason expectedReason, String expectedText) {
    assertThatThrownBy(() -> sendRequest(request))
        .hasMessageContaining(expectedText)
        .isInstanceOfSatisfying(
            RequestRejectedException.class,
            error -> assertThat(error.getReason()).isEqualTo(expectedReason));
  }
}
