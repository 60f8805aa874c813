package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.runtime.http.Json;

/** Sends each post as JSON, with a key by which the receiver drops repeats. */
public final class Webhook extends RecordsSystem {
  /** The fields besides the position that are equal on every member of a facility. */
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

  /** The further fields of a note for one device, which a retry, restore or roster can change. */
  private static final List<String> LOCAL_FIELDS =
      List.of(
          "device_id",
          "last_sequence",
          "received_at",
          "sent_at",
          "sender_clock",
          "delay_s",
          "min_delay_s",
          "age_uncertain",
          "late",
          "possibly_late",
          "index",
          "device_epoch",
          "device_incarnation",
          "recovered",
          "out_of_order",
          "accepted_from",
          "sender_status",
          "sender_name",
          "sender_village",
          "destination_name",
          "reply_to",
          "reply_to_name",
          "repeat_of");

  private static final List<String> ATTACHMENT_FIELDS =
      List.of("name", "content_type", "size_bytes", "sha256");

  public Webhook(RecordsClient client) {
    super(client);
  }

  /**
   * Returns the fields of a note for one device in the payload's order, with null for each value
   * that cannot change. Any other post has no value that can, and gets null.
   */
  static @Nullable ObjectNode selectLocalFields(Post post) {
    if (post.type() != Post.Type.ENTRY || !Post.isPersonal(post.entry())) {
      return null;
    }
    ObjectNode fields = Json.createObject();
    for (Map.Entry<String, JsonNode> field : post.entry().properties()) {
      if (isPosted(field.getKey())) {
        fields.set(field.getKey(), LOCAL_FIELDS.contains(field.getKey()) ? field.getValue() : null);
      }
    }
    // A post that an earlier release attempted without recording it must keep its bytes.
    if (!fields.path("possibly_late").asBoolean()) {
      fields.remove("possibly_late");
    }
    return fields;
  }

  @Override
  boolean takesOnlySubmissions() {
    return false;
  }

  @Override
  void negotiateAuthentication() {}

  @Override
  Acceptance sendRequest(Request request) throws IOException {
    Post post = request.post();
    ObjectNode payload = post.type() == Post.Type.ENTRY ? encodeEntry(request) : post.header();
    for (AttachedFile file : request.files()) {
      payload.put("content_type", file.contentType()).put("body_base64", file.content());
    }
    ServerAnswer answer = client.postJson(payload, post.key());
    if (answer.isLoginPage()) {
      throw ApiException.createInterception(answer.describeStatus() + " and a login page");
    }
    return new Acceptance(true, "", answer.hasHtmlBody(), answer.isHtmlPage());
  }

  @Override
  boolean isEntryRefused(JsonNode entry, ApiException refusal) {
    return refusal.isContentRefused();
  }

  private static ObjectNode encodeEntry(Request request) {
    JsonNode entry = request.post().entry();
    ObjectNode localFields = request.localFields();
    if (localFields != null && Post.isPersonal(entry)) {
      ObjectNode payload = Json.createObject();
      for (Map.Entry<String, JsonNode> field : localFields.properties()) {
        JsonNode value = field.getValue().isNull() ? entry.get(field.getKey()) : field.getValue();
        if (value != null && isPosted(field.getKey())) {
          payload.set(field.getKey(), value);
        }
      }
      return putAttachments(payload, entry);
    }
    ObjectNode payload =
        request.post().header().deepCopy().setAll(Post.selectFields(entry, SHARED_FIELDS));
    if (entry.path("kind").asText().equals("gap")) {
      return payload.set("last_sequence", payload.get("sequence"));
    }
    payload.set("sent_at", entry.get("sender_clock"));
    // A submission names its own files, and its list of them can still grow.
    return OpenRosaServer.isSubmission(entry) ? payload : putAttachments(payload, entry);
  }

  private static boolean isPosted(String name) {
    return Post.POSITION_FIELDS.contains(name)
        || SHARED_FIELDS.contains(name)
        || LOCAL_FIELDS.contains(name);
  }

  private static ObjectNode putAttachments(ObjectNode payload, JsonNode entry) {
    for (JsonNode attachment : entry.path("attachments")) {
      if (!attachment.path("added").asBoolean()) {
        payload
            .withArrayProperty("attachments")
            .add(Post.selectFields(attachment, ATTACHMENT_FIELDS));
      }
    }
    return payload;
  }
}
