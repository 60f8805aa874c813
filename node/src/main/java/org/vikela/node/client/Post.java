package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.vikela.core.identity.Hashes;
import org.vikela.runtime.http.Json;

/**
 * One thing that a records system is to get about an inbox entry.
 *
 * @param key the idempotency key, which is equal on every member of a facility and in every release
 *     since 0.4.0
 * @param header the fields that identify the post; the whole payload of a notice
 */
record Post(Type type, String key, ObjectNode header, JsonNode entry) {
  /** An entry's position in its programme's streams is unique, and gaps have one too. */
  static final List<String> POSITION_FIELDS =
      List.of("program_id", "kind", "sender", "incarnation", "epoch", "destination", "sequence");

  enum Type {
    /** A note or a gap. */
    ENTRY,
    DELETED_RETRACTION,
    ATTACHMENT,
    /** What can become known after a note is posted. */
    NOTICE
  }

  /** Returns the post of the note at the position of {@code entry}, which may lack that note. */
  static Post ofNote(JsonNode entry) {
    return create(Type.ENTRY, entry, createHeader(entry, "message"));
  }

  /** Members may group missing notes into different gaps, so a facility's has a post for each. */
  static List<Post> listGapPosts(JsonNode entry) {
    long first = entry.path("sequence").asLong();
    long last = isPersonal(entry) ? first : entry.path("last_sequence").asLong();
    String[] suffix = isDamaged(entry) ? new String[] {"damaged"} : new String[0];
    return LongStream.rangeClosed(first, last)
        .mapToObj(sequence -> createHeader(entry, "gap").put("sequence", sequence))
        .map(header -> create(Type.ENTRY, entry, header, suffix))
        .toList();
  }

  /** Returns a post for each attachment that has arrived whole. */
  static List<Post> listAttachmentPosts(JsonNode entry) {
    return entry
        .path("attachments")
        .valueStream()
        .filter(attachment -> attachment.has("content_path"))
        .map(attachment -> ofAttachment(entry, attachment.path("name").asText()))
        .toList();
  }

  static Post ofAttachment(JsonNode entry, String name) {
    return create(
        Type.ATTACHMENT, entry, createNotice(entry, "attachment").put("name", name), name);
  }

  static Post ofDeletedRetraction(JsonNode entry) {
    ObjectNode header = createHeader(entry, "message").put("deleted", true).put("body_base64", "");
    header.setAll(selectFields(entry, List.of("message_id", "retracts")));
    return create(Type.DELETED_RETRACTION, entry, header, "deleted");
  }

  /** Returns the ids of the earlier versions of {@code entry}, latest first. */
  static List<String> listReplacedIds(JsonNode entry) {
    return Stream.concat(entry.path("replaces").valueStream(), Stream.of(entry.path("corrects")))
        .filter(JsonNode::isTextual)
        .map(JsonNode::asText)
        .distinct()
        .toList();
  }

  /** Returns the notice that links {@code entry} to the note with {@code messageId}. */
  static Post ofLink(JsonNode entry, String kind, String field, String messageId) {
    return create(Type.NOTICE, entry, createNotice(entry, kind).put(field, messageId), messageId);
  }

  /** Returns the notice of a decision about the retraction of {@code entry}. An odd one accepts. */
  static Post ofDecision(JsonNode entry, long number) {
    String id =
        entry.path(entry.has("retracted_by") ? "retracted_by" : "rejected_retraction").asText();
    return createDecision(entry, entry.path("message_id").asText(), id, number);
  }

  /** Returns the notice that stands for the retraction in {@code entry} while that waits. */
  static Post ofEarlyRetraction(JsonNode entry) {
    return createDecision(
        entry, entry.path("retracts").asText(), entry.path("message_id").asText(), 1);
  }

  /** Returns the notice of a decision about the quarantined {@code entry}. An odd one accepts. */
  static Post ofNoteDecision(JsonNode entry, long number) {
    ObjectNode header =
        createNotice(entry, "note_decision").put("accepted", number % 2 == 1).put("number", number);
    return create(Type.NOTICE, entry, header, Long.toString(number));
  }

  static Post ofOriginWarning(JsonNode entry) {
    String warning = entry.path("origin_warning").asText();
    ObjectNode header = createNotice(entry, "origin_warning").put("warning", warning);
    return create(Type.NOTICE, entry, header, warning);
  }

  static Post ofFormWithdrawal(JsonNode entry) {
    return create(Type.NOTICE, entry, createNotice(entry, "form_withdrawal"));
  }

  /** Returns this notice under a key that leaves its own unused. */
  Post withProvisionalKey() {
    return create(type, entry, header, key, "provisional");
  }

  /** Returns whether the posts of its sender's later notes wait for this one. */
  boolean isOrdered() {
    return type == Type.ENTRY || type == Type.DELETED_RETRACTION;
  }

  /** Returns whether a refusal is shown on the entry, where a person can ask for a retry. */
  boolean setsEntryAside() {
    return type == Type.ENTRY || type == Type.ATTACHMENT;
  }

  static boolean isPersonal(JsonNode entry) {
    return entry.path("destination").equals(entry.path("device_id"));
  }

  static boolean isDamaged(JsonNode entry) {
    return entry.path("reason").asText().equals("damaged");
  }

  static ObjectNode selectFields(JsonNode source, List<String> names) {
    ObjectNode selected = Json.createObject();
    names.stream().filter(source::has).forEach(name -> selected.set(name, source.get(name)));
    return selected;
  }

  private static Post createDecision(
      JsonNode entry, String messageId, String retractionId, long number) {
    ObjectNode header =
        createHeader(entry, "retraction_decision")
            .put("message_id", messageId)
            .put("retraction_id", retractionId)
            .put("accepted", number % 2 == 1)
            .put("number", number);
    return create(Type.NOTICE, entry, header, retractionId, Long.toString(number));
  }

  private static ObjectNode createHeader(JsonNode entry, String kind) {
    return selectFields(entry, POSITION_FIELDS).put("kind", kind);
  }

  private static ObjectNode createNotice(JsonNode entry, String kind) {
    return createHeader(entry, kind).put("message_id", entry.path("message_id").asText());
  }

  private static Post create(Type type, JsonNode entry, ObjectNode header, String... keySuffix) {
    ArrayNode identity = Json.MAPPER.createArrayNode();
    POSITION_FIELDS.stream().map(header::required).forEach(identity::add);
    List.of(keySuffix).forEach(identity::add);
    String key = HexFormat.of().formatHex(Hashes.computeSha256(Json.encode(identity)));
    return new Post(type, key, header, entry);
  }
}
