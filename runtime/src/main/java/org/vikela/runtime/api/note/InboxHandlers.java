package org.vikela.runtime.api.note;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.ReceivedNotes;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxMarks;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.QueueStatistics;
import org.vikela.core.message.api.WaitingNotes;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.http.Fields;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Status;

/** Reading, marking and deleting inbox entries. */
final class InboxHandlers {
  private InboxHandlers() {}

  static Response readInbox(Request request) throws IOException {
    Optional<Long> afterEpoch = request.parseQuery().findInteger("after_epoch", 0);
    LogListing.PositionTest positionTest =
        (messages, afterIndex) ->
            afterEpoch
                .map(
                    epoch ->
                        afterIndex <= messages.getStatistics().inboxCount()
                            && epoch == messages.findInboxEpoch(afterIndex))
                .orElse(true);
    if (afterEpoch.isPresent() && request.parseQuery().findBoolean("acknowledge").orElse(true)) {
      StatusHandlers.acknowledgeEntries(request, positionTest);
    }
    LogListing.BatchReader reader = new InboxReader(request);
    return new LogListing("entries", QueueStatistics::inboxCount, positionTest, reader)
        .createResponse(request);
  }

  static Response listWaitingNotes(Request request) {
    ObjectNode json = Json.createObject();
    ArrayNode senders = json.putArray("senders");
    for (WaitingNotes waiting :
        request.getDevice().query(services -> services.messages().listWaitingNotes())) {
      senders
          .addObject()
          .put("sender", waiting.sender().enrolment().deviceId())
          .put("sender_name", waiting.sender().enrolment().name())
          .put("note_count", waiting.noteCount())
          .put("urgent_count", waiting.urgentCount());
    }
    return Response.fromJson(Status.OK, json);
  }

  static Response getEntry(Request request) {
    long index = parseIndex(request);
    return createResponse(
        request,
        request.getDevice().query(services -> services.messages().getInbox().getEntry(index)));
  }

  static Response getEntryById(Request request) {
    Long messageId = MessageIds.parse(request.getPathParameter("message_id"));
    boolean withDeleted = request.parseQuery().getFlag("deleted");
    return createResponse(
        request,
        request
            .getDevice()
            .query(
                services ->
                    Optional.ofNullable(messageId)
                        .map(services.messages().getInbox()::findEntryOrTombstone))
            .filter(entry -> withDeleted || !entry.deleted())
            .orElseThrow(
                () ->
                    new HttpException(
                        Status.NOT_FOUND, "the inbox has no note with that message_id")));
  }

  static Response markEntry(Request request) throws IOException {
    long index = parseIndex(request);
    Fields body =
        request.parseJsonBody(
            "read",
            "answered",
            "forwarded",
            "possibly_forwarded",
            "set_aside",
            "failing",
            "handled");
    InboxMarks.Update update =
        new InboxMarks.Update(
            body.findBoolean("read").orElse(null),
            body.findBoolean("answered").orElse(null),
            body.findBoolean("forwarded").orElse(null),
            parseReason(body, "set_aside"),
            parseReason(body, "failing"),
            body.getFlag("possibly_forwarded"),
            body.getFlag("handled"));
    Long expectedMessageId = parseExpectedMessageId(request);
    boolean sawGap = request.parseQuery().getFlag("gap");
    DeviceAccess device =
        body.getFlag("read")
            ? request.getDevice().applyBackoff("read mark", 0)
            : request.getDevice();
    return createResponse(
        request,
        changeEntry(
            device,
            request,
            index,
            inbox ->
                sawGap
                    ? inbox.markGap(index, update)
                    : inbox.markEntry(index, update, expectedMessageId)));
  }

  static Response acceptEntry(Request request) {
    long index = parseIndex(request);
    boolean retry = request.parseQuery().getFlag("retry");
    return createResponse(
        request,
        changeEntry(
            request, index, inbox -> retry ? inbox.retryEntry(index) : inbox.acceptEntry(index)));
  }

  static Response deleteEntry(Request request) {
    long index = parseIndex(request);
    Long expectedMessageId = parseExpectedMessageId(request);
    changeEntry(request, index, inbox -> inbox.deleteEntry(index, expectedMessageId));
    Erasures.requireFinishedErasure(request);
    return Response.fromStatus(Status.NO_CONTENT);
  }

  static Response registerForwarder(Request request) throws IOException {
    Fields body = request.parseJsonBody("name", "after", "only_submissions");
    boolean onlySubmissions = body.getFlag("only_submissions");
    String name = body.getText("name");
    long afterIndex = body.findInteger("after", 0).orElse(0L);
    request
        .getDevice()
        .run(
            services ->
                services
                    .messages()
                    .getInbox()
                    .registerForwarder(name, afterIndex, onlySubmissions));
    return Response.fromStatus(Status.NO_CONTENT);
  }

  static Response removeForwarders(Request request) {
    request.getDevice().run(services -> services.messages().getInbox().removeForwarders());
    return Response.fromStatus(Status.NO_CONTENT);
  }

  static long parseIndex(Request request) {
    String text = request.getPathParameter("index");
    if (!text.matches("[0-9]{1,18}")) {
      throw HttpException.createBadRequest("index must be a positive integer");
    }
    return Long.parseLong(text);
  }

  /** A wiped or restored device reuses indexes, so a change may name its entry's epoch too. */
  static InboxEntry changeEntry(
      Request request, long index, Function<ReceivedNotes, InboxEntry> change) {
    return changeEntry(request.getDevice(), request, index, change);
  }

  static <T> T changeEntry(
      DeviceAccess device, Request request, long index, Function<ReceivedNotes, T> change) {
    Optional<Long> epoch = request.parseQuery().findInteger("device_epoch", 0);
    return device.call(
        services -> {
          if (epoch.isPresent() && epoch.get() != services.messages().findInboxEpoch(index)) {
            throw new RequestRejectedException(
                RequestRejectedException.Reason.NOT_FOUND,
                "the inbox has no entry with index " + index + " and device_epoch " + epoch.get());
          }
          return change.apply(services.messages().getInbox());
        });
  }

  static @Nullable Long parseExpectedMessageId(Request request) {
    String text = request.parseQuery().findText("message_id").orElse(null);
    Long messageId = text == null ? null : MessageIds.parse(text);
    if (text != null && messageId == null) {
      throw HttpException.createBadRequest("message_id must be 16 hexadecimal digits");
    }
    return messageId;
  }

  private static @Nullable String parseReason(Fields body, String markName) {
    if (body.isNullOrFalse(markName)) {
      return "";
    }
    String reason =
        body.findObject(markName, "reason").map(mark -> mark.getText("reason")).orElse(null);
    if (reason != null && reason.trim().isEmpty()) {
      throw HttpException.createBadRequest("reason must not be blank");
    }
    return reason;
  }

  static Response createResponse(Request request, InboxEntry entry) {
    return Response.fromJson(Status.OK, InboxJson.encodeEntry(entry, request));
  }
}
