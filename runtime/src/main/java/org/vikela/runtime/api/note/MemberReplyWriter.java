package org.vikela.runtime.api.note;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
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
final class MemberReplyWriter {
  private record PendingReply(long messageId, long sentWallMillis) {}

  private final JsonGenerator json;
  private final Request request;
  private final List<PendingReply> pending = new ArrayList<>();

  MemberReplyWriter(JsonGenerator json, Request request) {
    this.json = json;
    this.request = request;
  }

  /** Writes the replies that precede an inbox or outbox {@code entry}, and then that. */
  void writeEntry(ObjectNode entry) throws IOException {
    String time = entry.path(entry.has("saved_at") ? "saved_at" : "sent_at").asText();
    long sentMillis = time.isEmpty() ? 0 : Instant.parse(time).toEpochMilli();
    Long answeredId = MessageIds.parse(entry.path("in_reply_to").asText());
    int count = pending.size();
    while (count > 0
        && pending.get(count - 1).sentWallMillis > sentMillis
        && !Objects.equals(answeredId, pending.get(count - 1).messageId)) {
      count--;
    }
    writeReplies(count);
    json.writeTree(entry);
    Long messageId = MessageIds.parse(entry.path("message_id").asText());
    if (messageId != null) {
      List<PendingReply> replies =
          request.getDevice().query(services -> listReplies(services.messages(), messageId));
      pending.addAll(replies);
      pending.sort(Comparator.comparingLong(PendingReply::sentWallMillis));
    }
  }

  void writeRemainingReplies() throws IOException {
    writeReplies(pending.size());
  }

  private void writeReplies(int count) throws IOException {
    for (int index = 0; index < count; index++) {
      long messageId = pending.remove(0).messageId;
      Optional<ObjectNode> encoded =
          request
              .getDevice()
              .query(
                  services ->
                      Optional.ofNullable(services.messages().findMemberReply(messageId))
                          .map(reply -> encodeReply(reply, services.messages())));
      if (encoded.isPresent()) {
        json.writeTree(encoded.get());
      }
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
    if (reply.retractionId() != null) {
      encoded.put("retracted_by", MessageIds.format(reply.retractionId()));
    }
    return AttachmentHandlers.putAttachments(
        encoded, messages.getAttachments().listCopied(reply), request);
  }
}
