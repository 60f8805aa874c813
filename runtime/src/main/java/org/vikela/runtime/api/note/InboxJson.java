package org.vikela.runtime.api.note;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxMarks;
import org.vikela.core.message.api.MessageIds;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Request;

/** The JSON form of inbox entries. */
final class InboxJson {
  private InboxJson() {}

  /** Encodes {@code entry} outside a device call. */
  static ObjectNode encodeEntry(InboxEntry entry, Request request) {
    return request.getDevice().query(services -> encodeEntry(entry, services.messages(), request));
  }

  static ObjectNode encodeEntry(InboxEntry entry, Messages messages, Request request) {
    ObjectNode json = encodeEntry(entry);
    if (entry.mayHaveBeenMessage()) {
      return json;
    }
    String instanceId =
        entry.deleted() ? messages.getInbox().getErasedInstanceId(entry.index()) : "";
    if (!instanceId.isEmpty()) {
      json.put("instance_id", instanceId);
    }
    StatusJson.putReceivedStatus(json, entry, messages);
    Member replyAddress = messages.findReplyFacility(entry);
    if (replyAddress != null) {
      json.put("reply_to", replyAddress.enrolment().deviceId())
          .put("reply_to_name", replyAddress.enrolment().name());
    }
    AttachmentList attachments = messages.getAttachments().listReceived(entry);
    AttachmentHandlers.putAttachments(json, attachments, request);
    InboxEntry.Message message = entry.message();
    if (message != null) {
      OnwardHandlers.putReceivedFields(json, message, messages);
    }
    int initialCount = message == null ? 0 : message.content().attachments().size();
    for (int index = 0; index < attachments.items().size(); index++) {
      if (attachments.items().get(index).id().position() >= initialCount) {
        json.withObject("/attachments/" + index).put("added", true);
      }
    }
    return json;
  }

  /** Encodes {@code entry} without its attachments. */
  static ObjectNode encodeEntry(InboxEntry entry) {
    // The cursor rules of release 0.5.0 skip a repeat only if its predecessor is a damaged gap.
    boolean damaged = entry.kind() == InboxEntry.Kind.DAMAGED || entry.mayHaveBeenMessage();
    Long messageId = damaged ? null : entry.messageId();
    ObjectNode json =
        Json.createObject()
            .put("index", entry.index())
            .put("kind", Json.formatEnum(damaged ? InboxEntry.Kind.GAP : entry.kind()))
            .put("sender", entry.sender().enrolment().deviceId())
            .put("sender_name", entry.sender().enrolment().name())
            .put("sender_village", entry.sender().enrolment().village())
            .put("destination", entry.destination().enrolment().deviceId())
            .put("destination_name", entry.destination().enrolment().name())
            .put("incarnation", entry.incarnation())
            .put("sequence", entry.sequence())
            .put("sender_status", Json.formatEnum(entry.senderStatus()))
            .put("epoch", entry.epoch())
            .put("device_incarnation", entry.destinationIncarnation())
            .put("device_epoch", entry.destinationEpoch())
            .put("recovered", entry.recovered())
            .put("received_at", formatTime(entry.appendedWallMillis()))
            .put("message_id", messageId == null ? null : MessageIds.format(messageId));
    putMarks(json, entry.marks());
    putLinks(json, entry);
    putDispute(json, entry);
    InboxEntry.Message message = damaged ? null : entry.message();
    if (message == null) {
      if (damaged || entry.kind() == InboxEntry.Kind.GAP) {
        json.put("reason", damaged ? "damaged" : "expired");
      }
      if (entry.kind() == InboxEntry.Kind.GAP && entry.deleted()) {
        json.put("deleted", true);
      }
      return json.put("last_sequence", entry.lastSequence()).putNull("body_base64");
    }
    putMessage(json, message);
    if (entry.kind() == InboxEntry.Kind.QUARANTINED) {
      // A program that forwards every body must not forward this one.
      json.set("quarantined_body_base64", json.replace("body_base64", json.nullNode()));
    }
    return json;
  }

  private static void putMarks(ObjectNode json, InboxMarks marks) {
    json.put("read", marks.read())
        .put("answered", marks.answered())
        .put("forwarded", marks.forwarded());
    if (marks.forwardedHere()) {
      json.put("forwarded_here", true);
    }
    if (marks.possiblyForwarded()) {
      json.put("possibly_forwarded", true);
    }
    if (marks.setAsideReason() != null) {
      json.putObject("set_aside").put("reason", marks.setAsideReason());
    } else if (marks.failingReason() != null) {
      json.putObject("failing").put("reason", marks.failingReason());
    }
  }

  /** A tombstone has these fields too, since a records system may still have its note. */
  private static void putDispute(ObjectNode json, InboxEntry entry) {
    InboxEntry.Dispute dispute = entry.dispute();
    if (dispute != null && json.hasNonNull("message_id")) {
      long decision = dispute.decision();
      String name =
          decision == 0
              ? "disputed_by"
              : decision % 2 == 1 ? "retracted_by" : "rejected_retraction";
      putMessageId(json, name, dispute.retractionId());
      if (decision != 0) {
        json.put("retraction_decision", decision);
      }
    }
    if (entry.undecided()) {
      json.put("undecided", true);
    }
  }

  private static void putLinks(ObjectNode json, InboxEntry entry) {
    putMessageId(json, "retracts", entry.retractedId());
    putMessageId(json, "repeat_of", entry.repeatedMessageId());
    putMessageId(json, "corrects", entry.correctedId());
    entry.replacedIds().forEach(id -> json.withArray("replaces").add(MessageIds.format(id)));
    if (entry.outOfOrder()) {
      json.put("out_of_order", true);
    }
    if (entry.acceptedFromIndex() != 0) {
      json.put("accepted_from", entry.acceptedFromIndex());
    }
    if (entry.successorIndex() != 0) {
      json.put(
          entry.messageId() == null && !entry.accepted() ? "replaced_by" : "accepted_as",
          entry.successorIndex());
    }
  }

  private static void putMessage(ObjectNode json, InboxEntry.Message message) {
    json.put("priority", Json.formatEnum(message.priority()))
        .put("sent_at", formatTime(message.sentWallMillis()))
        .put("delay_s", message.delay().estimateMicros() / Micros.SECOND)
        .put("min_delay_s", message.delay().minimumMicros() / Micros.SECOND)
        .put("age_uncertain", message.delay().isUncertain())
        .put("late", message.late())
        .put("possibly_late", message.possiblyLate());
    if (message.senderWallMillis() != null) {
      json.put("sender_clock", formatTime(message.senderWallMillis()));
    }
    message.repeatIndexes().forEach(index -> json.withArray("repeated_as").add(index));
    putMessageId(json, "retracted_by", message.retractionId());
    putMessageId(json, "corrected_by", message.correctionId());
    putMessageId(json, "missing_correction", message.missingCorrectionId());
    putMessageId(json, "disputed_correction", message.disputedCorrectionId());
    if (message.rejected()) {
      json.put("rejected", true);
    }
    MessageJson.putContent(json, message.content());
  }

  private static void putMessageId(ObjectNode json, String name, @Nullable Long messageId) {
    if (messageId != null) {
      json.put(name, MessageIds.format(messageId));
    }
  }

  private static String formatTime(long wallMillis) {
    return Instant.ofEpochMilli(wallMillis).toString();
  }
}
