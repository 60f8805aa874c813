package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hc.client5.http.classic.methods.HttpHead;
import org.vikela.core.identity.Hashes;
import org.vikela.node.client.RecordsSystem.AttachedFile;
import org.vikela.runtime.http.Json;

/**
 * Posts inbox entries and attachments as JSON, each with a key by which the receiver drops repeats.
 */
public record Webhook(RecordsClient client) implements RecordsSystem {
  /** An entry's position in its programme's streams is unique, and gaps have one too. */
  private static final List<String> POSITION_FIELDS =
      List.of("program_id", "kind", "sender", "incarnation", "epoch", "destination", "sequence");

  /** The other fields that are equal on every member of a facility. */
  private static final List<String> SHARED_FIELDS =
      List.of(
          "reason",
          "message_id",
          "priority",
          "author",
          "in_reply_to",
          "retracts",
          "content_type",
          "body_base64");

  /** The further fields of a note for one device that no retry, restore or roster change alters. */
  private static final List<String> DEVICE_FIELDS =
      List.of(
          "device_id",
          "last_sequence",
          "received_at",
          "sent_at",
          "sender_clock",
          "delay_s",
          "min_delay_s",
          "age_uncertain",
          "late");

  private static final List<String> ATTACHMENT_FIELDS =
      List.of("name", "content_type", "size_bytes", "sha256");

  @Override
  public boolean supportsEntry(JsonNode entry) {
    return true;
  }

  @Override
  public boolean sendEntry(JsonNode entry, List<AttachedFile> files) throws IOException {
    ObjectNode payload =
        selectFields(entry, POSITION_FIELDS).setAll(selectFields(entry, SHARED_FIELDS));
    if (entry.path("destination").equals(entry.path("device_id"))) {
      ObjectNode ordered = entry.deepCopy();
      ordered.retain(
          Stream.of(POSITION_FIELDS, SHARED_FIELDS, DEVICE_FIELDS, PostedFields.MUTABLE_NAMES)
              .flatMap(List::stream)
              .toList());
      postPayload(putAttachments(ordered, entry));
    } else if (entry.path("kind").asText().equals("gap")) {
      // Members may group the same missing notes into different gaps.
      for (long sequence = entry.path("sequence").asLong();
          sequence <= entry.path("last_sequence").asLong();
          sequence++) {
        postPayload(payload.put("sequence", sequence).put("last_sequence", sequence));
      }
    } else {
      payload.set("sent_at", entry.get("sender_clock"));
      // A submission names its own files, and its list of them can still grow.
      postPayload(OpenRosaServer.isSubmission(entry) ? payload : putAttachments(payload, entry));
    }
    return false;
  }

  @Override
  public void sendAttachment(JsonNode entry, AttachedFile file) throws IOException {
    postPayload(
        selectFields(entry, POSITION_FIELDS)
            .put("kind", "attachment")
            .put("message_id", entry.path("message_id").asText())
            .put("name", file.name())
            .put("content_type", file.contentType())
            .put("body_base64", file.content()));
  }

  /** A separate payload with no reason, as members may know different withdrawals, or none yet. */
  void sendFormWithdrawal(JsonNode entry) throws IOException {
    postPayload(
        selectFields(entry, POSITION_FIELDS)
            .put("kind", "form_withdrawal")
            .put("message_id", entry.path("message_id").asText()));
  }

  /** Posts a retraction whose reason is erased. Its key differs from that of the whole note. */
  void sendDeletedRetraction(JsonNode entry) throws IOException {
    postPayload(
        selectFields(entry, POSITION_FIELDS)
            .put("kind", "message")
            .put("deleted", true)
            .put("body_base64", "")
            .setAll(selectFields(entry, List.of("message_id", "retracts"))));
  }

  /** A separate payload, as a member may lack the note that {@code entry} repeats. */
  void sendRepeat(JsonNode entry) throws IOException {
    postPayload(
        selectFields(entry, POSITION_FIELDS)
            .put("kind", "repeat")
            .setAll(selectFields(entry, List.of("message_id", "repeat_of"))));
  }

  @Override
  public int readHeadStatus() throws IOException {
    return client.executeRequest(new HttpHead(client.getUri())).getStatus();
  }

  @Override
  public boolean isEntryRefused(JsonNode entry, ApiException refusal) {
    return refusal.isContentRefused();
  }

  @Override
  public void close() throws IOException {
    client.close();
  }

  private void postPayload(ObjectNode payload) throws IOException {
    ArrayNode identity = Json.MAPPER.createArrayNode();
    POSITION_FIELDS.stream().map(payload::required).forEach(identity::add);
    if (payload.has("name")) {
      identity.add(payload.get("name"));
    } else if (payload.has("deleted")) {
      identity.add("deleted");
    } else if (payload.path("kind").asText().equals("repeat")) {
      identity.add(payload.get("repeat_of"));
    } else if (payload.path("reason").asText().equals("damaged")) {
      identity.add(payload.get("reason"));
    }
    client.postJson(payload, HexFormat.of().formatHex(Hashes.computeSha256(Json.encode(identity))));
  }

  private static ObjectNode putAttachments(ObjectNode payload, JsonNode entry) {
    for (JsonNode attachment : entry.path("attachments")) {
      if (!attachment.path("added").asBoolean()) {
        payload.withArrayProperty("attachments").add(selectFields(attachment, ATTACHMENT_FIELDS));
      }
    }
    return payload;
  }

  private static ObjectNode selectFields(JsonNode source, List<String> names) {
    ObjectNode selected = Json.createObject();
    names.stream().filter(source::has).forEach(name -> selected.set(name, source.get(name)));
    return selected;
  }
}
