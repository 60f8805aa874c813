package org.vikela.runtime.api.note;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.vikela.core.message.Messages;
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
    List<NoteRequest> notes = NoteParser.parseNotes(request);
    return createSavedResponse(
        request,
        request
            .getDevice()
            .call(
                services ->
                    notes.stream()
                        .map(
                            note ->
                                services.messages().send(note, request.getDevice().getLagMicros()))
                        .collect(Collectors.toList())
                        .get(0)));
  }

  static Response createSavedResponse(Request request, OutboxEntry entry) {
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
    Fields body = request.parseJsonBody("dismissed", "followed_up");
    Optional<Boolean> dismissed = body.findBoolean("dismissed");
    Optional<Boolean> followedUp = body.findBoolean("followed_up");
    if (!dismissed.isPresent() && !followedUp.isPresent()) {
      throw HttpException.createBadRequest("dismissed or followed_up is required");
    }
    return createEntryResponse(
        request,
        request
            .getDevice()
            .call(
                services -> {
                  Messages messages = services.messages();
                  dismissed.ifPresent(value -> messages.setDismissed(messageId, value));
                  OutboxEntry entry = messages.findOutboxEntry(messageId);
                  if (entry != null && followedUp.isPresent()) {
                    messages.getStatuses().setFollowedUp(entry, followedUp.get());
                  }
                  return Optional.ofNullable(entry);
                })
            .orElseThrow(MessageHandlers::createNotFound));
  }

  static Response deleteMessage(Request request) {
    long messageId = parseMessageId(request);
    request.getDevice().run(services -> services.messages().deleteSentNote(messageId));
    Erasures.requireFinishedErasure(request);
    return Response.fromStatus(Status.NO_CONTENT);
  }

  static Response listOutbox(Request request) throws IOException {
    OutboxReader reader = new OutboxReader(request);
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
