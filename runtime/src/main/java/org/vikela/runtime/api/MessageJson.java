package org.vikela.runtime.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.UndeliverableReason;
import org.vikela.runtime.http.Json;

/** The JSON form of outbox and inbox entries. */
final class MessageJson {
  private MessageJson() {}

  /** Returns the answer to a send, which is the same whenever the send is repeated. */
  static ObjectNode encodeSaved(OutboxEntry entry) {
    return Json.createObject()
        .put("message_id", MessageIds.format(entry.messageId()))
        .put("incarnation", entry.incarnation())
        .put("sequence", entry.sequence())
        .put("state", Json.formatEnum(OutboxState.SAVED));
  }

  static ObjectNode encodeOutboxEntry(OutboxEntry entry) {
    ObjectNode json =
        encodeSaved(entry)
            .put("state", Json.formatEnum(entry.state()))
            .put("overdue", entry.overdue())
            .put("index", entry.index())
            .put("destination", entry.destination().enrolment().deviceId())
            .put("destination_name", entry.destination().enrolment().name())
            .put("priority", Json.formatEnum(entry.priority()))
            .put("size_bytes", entry.sizeBytes())
            .put("ttl_s", entry.ttlMicros() / Micros.SECOND)
            .put("age_s", entry.ageMicros() / Micros.SECOND)
            .put("saved_at", Instant.ofEpochMilli(entry.savedWallMillis()).toString());
    UndeliverableReason reason = entry.reason();
    return reason == null ? json : json.put("reason", Json.formatEnum(reason));
  }

  static ObjectNode encodeInboxEntry(InboxEntry entry) {
    InboxEntry.Message message = entry.message();
    ObjectNode json =
        Json.createObject()
            .put("index", entry.index())
            .put("kind", message == null ? "gap" : "message")
            .put("sender", entry.sender().enrolment().deviceId())
            .put("sender_name", entry.sender().enrolment().name())
            .put("incarnation", entry.incarnation())
            .put("sequence", entry.sequence())
            .put("device_incarnation", entry.destinationIncarnation())
            .put("received_at", Instant.ofEpochMilli(entry.appendedWallMillis()).toString());
    if (message == null) {
      return json.put("last_sequence", entry.lastSequence())
          .putNull("message_id")
          .putNull("body_base64");
    }
    json.put("message_id", MessageIds.format(message.messageId()))
        .put("priority", Json.formatEnum(message.priority()))
        .put("delay_s", message.delayMicros() / Micros.SECOND);
    putContent(json, message.content());
    return json;
  }

  static void putContent(ObjectNode json, NoteContent content) {
    if (!content.contentType().isEmpty()) {
      json.put("content_type", content.contentType());
    }
    json.put("body_base64", content.body());
  }
}
