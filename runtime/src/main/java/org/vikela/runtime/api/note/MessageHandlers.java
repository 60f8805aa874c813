package org.vikela.runtime.api.note;

import java.io.IOException;
import java.util.Optional;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.QueueStatistics;
import org.vikela.runtime.api.common.LongPoll;
import org.vikela.runtime.http.Fields;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Status;

/** Sending and the outbox. */
final class MessageHandlers {
  private MessageHandlers() {}

  static Response sendMessage(Request request) throws IOException {
    NoteRequest note = NoteParser.parseNote(request);
    OutboxEntry entry =
        request
            .getDevice()
            .call(services -> services.messages().send(note, request.getDevice().getLagMicros()));
    return Response.fromJson(Status.CREATED, MessageJson.encodeSaved(entry))
        .setHeader(
            "Location",
            request.target().basePath() + "/v1/messages/" + MessageIds.format(entry.messageId()));
  }

  static Response getMessage(Request request) {
    long messageId = parseMessageId(request);
    OutboxEntry entry =
        LongPoll.waitUntil(
                request,
                services -> Optional.ofNullable(services.messages().findOutboxEntry(messageId)),
                found -> !found.isPresent() || found.get().state() != OutboxState.SAVED)
            .orElseThrow(MessageHandlers::createNotFound);
    return createEntryResponse(request, entry);
  }

  static Response markMessage(Request request) throws IOException {
    long messageId = parseMessageId(request);
    boolean dismissed =
        request
            .parseJsonBody("dismissed")
            .findBoolean("dismissed")
            .orElseThrow(() -> HttpException.createBadRequest("dismissed is required"));
    return createEntryResponse(
        request,
        request
            .getDevice()
            .call(
                services ->
                    Optional.ofNullable(services.messages().setDismissed(messageId, dismissed)))
            .orElseThrow(MessageHandlers::createNotFound));
  }

  static Response deleteMessage(Request request) {
    long messageId = parseMessageId(request);
    request.getDevice().run(services -> services.messages().deleteSentNote(messageId));
    Erasures.requireFinishedErasure(request);
    return Response.fromStatus(Status.NO_CONTENT);
  }

  static Response listOutbox(Request request) throws IOException {
    Fields query = request.parseQuery();
    OutboxReader reader =
        new OutboxReader(
            request,
            query.findEnum("state", OutboxState.class).orElse(null),
            query.getFlag("overdue"));
    return new LogListing(
            "messages", QueueStatistics::outboxCount, (messages, afterIndex) -> true, reader)
        .createResponse(request);
  }

  static long parseMessageId(Request request) {
    return Optional.ofNullable(MessageIds.parse(request.getPathParameter("message_id")))
        .orElseThrow(MessageHandlers::createNotFound);
  }

  static Response createEntryResponse(Request request, OutboxEntry entry) {
    return Response.fromJson(
        Status.OK,
        request
            .getDevice()
            .query(services -> MessageJson.encodeWithContent(entry, services.messages(), request)));
  }

  private static HttpException createNotFound() {
    return new HttpException(Status.NOT_FOUND, "this device has sent no note with that message_id");
  }
}
