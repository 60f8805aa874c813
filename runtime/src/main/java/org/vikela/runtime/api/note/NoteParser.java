package org.vikela.runtime.api.note;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import org.bouncycastle.util.encoders.Hex;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Hashes;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.runtime.http.Fields;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Status;

/** Reads the note of a send request. */
final class NoteParser {
  /** Fits a note with all its attachments in base64, with line breaks and escaped slashes. */
  private static final int MAX_REQUEST_BYTES =
      Request.MAX_JSON_BYTES + Attachment.MAX_BYTES_PER_NOTE / 3 * 4;

  private NoteParser() {}

  /** Returns the note, and then its copy if the request has {@code copy_to}. */
  static List<NoteRequest> parseNotes(Request request) throws IOException {
    if (request.findContentLength().orElse(0L) > MAX_REQUEST_BYTES) {
      throw new HttpException(
          Status.CONTENT_TOO_LARGE,
          String.format(
              Locale.ROOT,
              "body_base64 must decode to at most %d bytes, each attachment to %d, and all attachments to %d",
              NoteRequest.MAX_BODY_BYTES,
              Attachment.MAX_BYTES,
              Attachment.MAX_BYTES_PER_NOTE));
    }
    Fields body =
        request.parseJsonBody(
            MAX_REQUEST_BYTES,
            "destination",
            "body_base64",
            "priority",
            "ttl_s",
            "content_type",
            "author",
            "in_reply_to",
            "resend_of",
            "corrects",
            "copy_to",
            "attachments");
    Priority priority = body.findEnum("priority", Priority.class).orElse(Priority.ROUTINE);
    Long correctedId = parseMessageId(body, "corrects");
    NoteRequest note =
        new NoteRequest(
            body.getText("destination"),
            body.getBase64("body_base64"),
            priority,
            body.findMicros("ttl_s").orElse(priority.getDefaultTtlMicros()),
            body.findText("content_type").orElse(""),
            request.findHeader("Idempotency-Key").orElse(null),
            parseMessageId(body, "in_reply_to"),
            parseMessageId(body, "resend_of"),
            body.listObjects("attachments", "name", "content_type", "body_base64").stream()
                .map(NoteParser::parseAttachment)
                .collect(Collectors.toList()),
            parseAuthor(body),
            false,
            correctedId == null ? List.of() : List.of(correctedId),
            null);
    return body.findText("copy_to")
        .map(destination -> List.of(note, createCopy(note, destination)))
        .orElse(List.of(note));
  }

  private static NoteRequest createCopy(NoteRequest note, String destination) {
    if (destination.equals(note.destination())
        || note.resendOf() != null
        || !note.correctedIds().isEmpty()) {
      throw HttpException.createBadRequest(
          "copy_to must differ from destination, and excludes resend_of and corrects");
    }
    String key = note.idempotencyKey();
    return new NoteRequest(
            destination,
            note.body(),
            note.priority(),
            note.ttlMicros(),
            note.contentType(),
            key == null
                ? null
                : "copy:" + Hex.toHexString(Hashes.computeSha256(key.getBytes(UTF_8))))
        .withReferences(note.inReplyTo(), null)
        .withAttachments(note.attachments())
        .withAuthor(note.author());
  }

  static String parseAuthor(Fields body) {
    return body.findText("author").orElse("").trim();
  }

  private static Attachment parseAttachment(Fields fields) {
    return Attachment.of(
        fields.getText("name"),
        fields.findText("content_type").orElse(""),
        fields.getBase64("body_base64"));
  }

  private static @Nullable Long parseMessageId(Fields body, String name) {
    Optional<String> text = body.findText(name);
    Long messageId = text.map(MessageIds::parse).orElse(null);
    if (text.isPresent() && messageId == null) {
      throw HttpException.createBadRequest(name + " must be a message_id of 16 hexadecimal digits");
    }
    return messageId;
  }
}
