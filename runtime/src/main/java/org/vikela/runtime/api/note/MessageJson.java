package org.vikela.runtime.api.note;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import org.vikela.core.advice.Advice;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.ReceiptDelay;
import org.vikela.core.message.api.Replication;
import org.vikela.core.message.api.UndeliverableReason;
import org.vikela.core.message.api.Whereabouts;
import org.vikela.runtime.api.common.RosterJson;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Request;

/** The JSON form of outbox entries and of a note's content. */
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

  static ObjectNode encodeOutboxEntry(OutboxEntry entry, Messages messages) {
    ObjectNode json =
        encodeSaved(entry)
            .put("state", Json.formatEnum(entry.state()))
            .put("overdue", entry.overdue())
            .put("dismissed", entry.dismissed())
            .put("deleted", entry.deleted())
            .put("cancellable", messages.getRecalls().isCancellable(entry))
            .put("index", entry.index())
            .put("destination", entry.destination().enrolment().deviceId())
            .put("destination_name", entry.destination().enrolment().name())
            .put("priority", Json.formatEnum(entry.priority()))
            .put("size_bytes", entry.sizeBytes())
            .put("ttl_s", entry.ttlMicros() / Micros.SECOND)
            .put("age_s", entry.age().estimateMicros() / Micros.SECOND)
            .put("min_age_s", entry.age().minimumMicros() / Micros.SECOND)
            .put("age_uncertain", entry.age().isUncertain())
            .put("saved_at", Instant.ofEpochMilli(entry.savedWallMillis()).toString());
    if (entry.retractionId() != null) {
      json.put("retracted_by", MessageIds.format(entry.retractionId()));
    }
    OutboxState retractionState = messages.getRecalls().findRetractionState(entry);
    if (retractionState != null) {
      json.put("retraction_state", Json.formatEnum(retractionState));
    }
    if (messages.getRecalls().isRetractionRepeatable(entry)) {
      json.put("retraction_repeatable", true);
    }
    OutboxEntry resend = messages.getRecalls().findResend(entry);
    if (resend != null) {
      json.put(
          resend.state() == OutboxState.CANCELLED ? "cancelled_resend" : "resent_as",
          MessageIds.format(resend.messageId()));
    }
    Long correctionId = messages.getCorrections().findCorrectionId(entry.messageId());
    if (correctionId != null) {
      json.put("corrected_by", MessageIds.format(correctionId));
    }
    putWhereabouts(json, entry, messages);
    StatusJson.putSentStatus(json, entry, messages);
    if (entry.state() == OutboxState.SAVED) {
      ArrayNode delays = json.putArray("recent_receipt_delays_s");
      for (ReceiptDelay delay : messages.listReceiptDelays(entry.destination())) {
        delays.add(delay.delayMicros() == null ? null : delay.delayMicros() / Micros.SECOND);
      }
    }
    Replication replication = messages.findReplication(entry);
    if (replication != null) {
      json.put("replication", Json.formatEnum(replication));
    }
    if (entry.state() == OutboxState.DELIVERED) {
      json.put("loss_suspected", messages.isLossSuspected(entry));
    }
    UndeliverableReason reason = entry.reason();
    return reason == null ? json : json.put("reason", Json.formatEnum(reason));
  }

  static ObjectNode encodeWithContent(OutboxEntry entry, Messages messages, Request request) {
    ObjectNode json = encodeOutboxEntry(entry, messages);
    Advice advice = messages.getHandovers().findAdvice(entry);
    if (advice != null) {
      json.set("advice", encodeAdvice(advice));
    }
    return putSentContent(json, entry.messageId(), messages, request);
  }

  /** Adds the body and attachments of the sent note with {@code messageId}, if they are stored. */
  static ObjectNode putSentContent(
      ObjectNode json, long messageId, Messages messages, Request request) {
    if (messages.getLock().isLocked()) {
      return AttachmentHandlers.putAttachments(json, AttachmentList.EMPTY, request);
    }
    StoredNote note = StoredNote.readSent(messageId, messages);
    if (note.content() != null) {
      putContent(json, note.content());
      OnwardHandlers.putOnwardFields(json, note.content(), messages);
    }
    return AttachmentHandlers.putAttachments(json, note.attachments(), request);
  }

  static void putContent(ObjectNode json, NoteContent content) {
    if (!content.contentType().isEmpty()) {
      json.put("content_type", content.contentType());
    }
    if (content.inReplyTo() != null) {
      json.put("in_reply_to", MessageIds.format(content.inReplyTo()));
    }
    if (content.getRetractedId() != null) {
      json.put("retracts", MessageIds.format(content.getRetractedId()));
    }
    if (content.getCorrectedId() != null) {
      json.put("corrects", MessageIds.format(content.getCorrectedId()));
    }
    if (!content.author().isEmpty()) {
      json.put("author", content.author());
    }
    json.put("body_base64", content.body());
  }

  private static ObjectNode encodeAdvice(Advice advice) {
    ObjectNode json = Json.createObject();
    ArrayNode visits = json.putArray("visits");
    for (Advice.Visit visit : advice.visits()) {
      visits
          .addObject()
          .put("reason", Json.formatEnum(visit.reason()))
          .set("device", RosterJson.encodeMember(visit.device()));
    }
    Advice.LastSignal signal = advice.lastSignal();
    if (signal != null) {
      ObjectNode fields = json.putObject("last_signal");
      if (signal.ageMicros() != null) {
        fields.put("age_s", signal.ageMicros() / Micros.SECOND);
      }
      if (signal.nearDevice() != null) {
        fields.set("near", RosterJson.encodeMember(signal.nearDevice()));
      }
    }
    return json;
  }

  /** Adds what is known about the copies of {@code entry}, if it is in state {@code saved}. */
  private static void putWhereabouts(ObjectNode json, OutboxEntry entry, Messages messages) {
    Whereabouts whereabouts = messages.getHandovers().findWhereabouts(entry);
    if (whereabouts == null) {
      return;
    }
    ArrayNode takers =
        json.put("location", Json.formatEnum(whereabouts.location())).putArray("taken_by");
    for (Whereabouts.Taker taker : whereabouts.takers()) {
      takers.add(
          RosterJson.encodeMember(taker.member())
              .put("taken_at", Instant.ofEpochMilli(taker.wallMillis()).toString()));
    }
    if (whereabouts.exportedWallMillis() != null) {
      json.put("exported_at", Instant.ofEpochMilli(whereabouts.exportedWallMillis()).toString());
    }
  }
}
