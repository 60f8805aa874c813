package org.vikela.runtime.api.note;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.MemberReply;
import org.vikela.core.message.api.MessageIds;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Request;

/**
 * Inserts other members' replies into a conversation: after the note that each answers, before any
 * note that answers it, and otherwise by their senders' clocks.
 */
final class ConversationOrder {
  /** Reads one row of the response within a device call, unless it has been deleted. */
  interface RowEncoder {
    Optional<ObjectNode> encodeRow(Messages messages);
  }

  record PendingReply(long messageId, long sentWallMillis) {}

  /** An inbox or outbox entry, and the other members' replies to it. */
  record Note(RowEncoder encoder, ObjectNode json, List<PendingReply> replies) {}

  private final Request request;
  private final List<PendingReply> pending = new ArrayList<>();
  private final List<RowEncoder> encoders = new ArrayList<>();

  ConversationOrder(Request request) {
    this.request = request;
  }

  /** Returns the note of {@code encoder}, or none. Call it within a device call. */
  static List<Note> readNote(Messages messages, RowEncoder encoder) {
    ObjectNode json = encoder.encodeRow(messages).orElse(null);
    if (json == null) {
      return List.of();
    }
    Long messageId = MessageIds.parse(json.path("message_id").asText());
    return List.of(
        new Note(encoder, json, messageId == null ? List.of() : listReplies(messages, messageId)));
  }

  /** Appends the replies that precede {@code note}, and then that. */
  void addNote(Note note) {
    ObjectNode entry = note.json();
    String time = entry.path(entry.has("saved_at") ? "saved_at" : "sent_at").asText();
    long sentMillis = time.isEmpty() ? 0 : Instant.parse(time).toEpochMilli();
    Long answeredId = MessageIds.parse(entry.path("in_reply_to").asText());
    int count = pending.size();
    while (count > 0
        && pending.get(count - 1).sentWallMillis > sentMillis
        && !Objects.equals(answeredId, pending.get(count - 1).messageId)) {
      count--;
    }
    addReplies(count);
    encoders.add(note.encoder());
    pending.addAll(note.replies());
    pending.sort(Comparator.comparingLong(PendingReply::sentWallMillis));
  }

  /** Appends the remaining replies, and returns all rows in order. */
  List<RowEncoder> listEncoders() {
    addReplies(pending.size());
    return encoders;
  }

  private void addReplies(int count) {
    for (int index = 0; index < count; index++) {
      long messageId = pending.remove(0).messageId;
      encoders.add(
          messages ->
              Optional.ofNullable(messages.findMemberReply(messageId))
                  .map(reply -> encodeReply(reply, messages)));
    }
  }

  /** Omits a reply to this member if the conversation has its inbox entry. */
  private static List<PendingReply> listReplies(Messages messages, long noteId) {
    return messages.listMemberReplyIds(noteId).stream()
        .filter(replyId -> !messages.getConversations().isInSameConversation(replyId, noteId))
        .map(messages::findMemberReply)
        .filter(Objects::nonNull)
        .map(reply -> new PendingReply(reply.messageId(), reply.sentWallMillis()))
        .collect(Collectors.toList());
  }

  private ObjectNode encodeReply(MemberReply reply, Messages messages) {
    Enrolment sender = reply.sender().enrolment();
    ObjectNode encoded =
        Json.createObject()
            .put("direction", "member")
            .put("message_id", MessageIds.format(reply.messageId()))
            .put("sender", sender.deviceId())
            .put("sender_name", sender.name())
            .put("sender_village", sender.village())
            .put("sender_status", Json.formatEnum(reply.senderStatus()))
            .put("destination", reply.destination().enrolment().deviceId())
            .put("destination_name", reply.destination().enrolment().name())
            .put("priority", Json.formatEnum(reply.priority()))
            .put("sent_at", Instant.ofEpochMilli(reply.sentWallMillis()).toString())
            .put("state", Json.formatEnum(reply.state()));
    MessageJson.putContent(encoded, reply.content());
    OnwardHandlers.putOnwardFields(encoded, reply.content(), messages);
    if (reply.retractionId() != null) {
      encoded.put("retracted_by", MessageIds.format(reply.retractionId()));
    }
    return AttachmentHandlers.putAttachments(
        encoded, messages.getAttachments().listCopied(reply), request);
  }
}
