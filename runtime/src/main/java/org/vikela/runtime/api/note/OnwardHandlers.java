package org.vikela.runtime.api.note;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import java.util.Optional;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteOrigin;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Onward;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.Priority;
import org.vikela.runtime.http.Fields;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;

/** Sending a received referral onward, and the JSON fields of such a note. */
final class OnwardHandlers {
  private OnwardHandlers() {}

  static Response sendOnward(Request request) throws IOException {
    long index = InboxHandlers.parseIndex(request);
    Fields body = request.parseJsonBody("destination", "priority", "ttl_s", "comment", "author");
    String destination = body.getText("destination");
    Optional<Priority> priority = body.findEnum("priority", Priority.class);
    Optional<Long> ttlMicros = body.findMicros("ttl_s");
    byte[] comment = body.findText("comment").orElse("").trim().getBytes(UTF_8);
    String author = NoteParser.parseAuthor(body);
    String key = request.findHeader("Idempotency-Key").orElse(null);
    Long expectedMessageId = InboxHandlers.parseExpectedMessageId(request);
    // A retry may follow the deletion of the referral, whose priority is the default.
    Priority firstPriority =
        request
            .getDevice()
            .query(services -> Optional.ofNullable(key).map(services.messages()::findFirstAnswer))
            .map(OutboxEntry::priority)
            .orElse(Priority.URGENT);
    OutboxEntry entry =
        InboxHandlers.changeEntry(
            request.getDevice(),
            request,
            index,
            inbox -> {
              InboxEntry.Message referral = inbox.getEntry(index).message();
              Priority chosen =
                  priority.orElse(referral == null ? firstPriority : referral.priority());
              NoteRequest note =
                  new NoteRequest(
                      destination,
                      comment,
                      chosen,
                      ttlMicros.orElse(chosen.getDefaultTtlMicros()),
                      "",
                      key);
              return inbox.sendOnward(
                  index,
                  note.withAuthor(author),
                  request.getDevice().getLagMicros(),
                  expectedMessageId);
            });
    return MessageHandlers.createSavedResponse(request, entry);
  }

  /** Adds {@code onward} and {@code origin} to the {@code json} of a note with {@code content}. */
  static void putOnwardFields(ObjectNode json, NoteContent content, Messages messages) {
    if (content.onward() != null) {
      json.put("onward", Json.formatEnum(content.onward().kind()));
    }
    NoteOrigin origin = messages.findOrigin(content);
    if (origin == null) {
      return;
    }
    Enrolment sender = origin.sender().enrolment();
    ObjectNode fields =
        json.putObject("origin")
            .put("sender", sender.deviceId())
            .put("sender_name", sender.name())
            .put("sender_village", sender.village())
            .put("sender_status", Json.formatEnum(origin.senderStatus()))
            .put("verified", origin.verified());
    if (origin.senderWallMillis() != null) {
      fields.put("sender_clock", Instant.ofEpochMilli(origin.senderWallMillis()).toString());
    }
    if (!origin.author().isEmpty()) {
      fields.put("author", origin.author());
    }
    ArrayNode attachments = fields.putArray("attachments");
    origin.attachments().stream()
        .filter(attachment -> !attachment.isOmitted())
        .forEach(
            attachment ->
                attachments
                    .addObject()
                    .put("name", attachment.name())
                    .put("sha256", attachment.sha256()));
  }

  static void putReceivedFields(ObjectNode json, InboxEntry.Message message, Messages messages) {
    putOnwardFields(json, message.content(), messages);
    Onward.Kind warning =
        json.has("onward") ? messages.findOriginWarning(message.messageId()) : null;
    if (warning != null) {
      json.put("origin_warning", Json.formatEnum(warning));
    }
  }
}
