package org.vikela.cli.client.note;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.vikela.cli.client.Terminal;
import org.vikela.core.message.api.NoteContent;
import org.vikela.node.client.DeviceClient;

/** Describes the content of a received or sent note for a person at a terminal. */
final class NoteFormat {
  private NoteFormat() {}

  /**
   * Returns {@code heading}, and below it the content of {@code entry}, which has the API {@code
   * path}.
   */
  static String formatNote(DeviceClient client, String path, String heading, JsonNode entry) {
    JsonNode body =
        entry.has("quarantined_body_base64")
            ? entry.path("quarantined_body_base64")
            : entry.path("body_base64");
    List<String> lines = new ArrayList<>();
    if (body.isTextual()) {
      boolean submission = NoteContent.isSubmissionType(entry.path("content_type").asText());
      lines.add(submission ? formatSubmission(client, path, body) : formatBody(body));
    }
    for (JsonNode attachment : entry.path("attachments")) {
      lines.add(
          "[attachment %s, %s, %s]"
              .formatted(
                  attachment.path("name").asText(),
                  Terminal.formatBytes(attachment.path("size_bytes")),
                  attachment.path("state").asText()));
    }
    return (heading + "\n" + String.join("\n", lines).indent(4)).stripTrailing();
  }

  /** Describes the author, retraction and correction of a received or sent {@code note}. */
  static List<String> listLabels(JsonNode note) {
    List<String> labels = new ArrayList<>();
    JsonNode origin = note.path("origin");
    if (note.has("origin_warning")) {
      labels.add(
          "WARNING: the original referral is "
              + note.path("origin_warning").asText().toUpperCase(Locale.ROOT));
    }
    if (origin.isObject()) {
      labels.add(
          "SENT ONWARD, first written by %s%s (%s) at %s, %s"
              .formatted(
                  origin.has("author") ? origin.path("author").asText() + " on " : "",
                  origin.path("sender").asText(),
                  origin.path("sender_village").asText(),
                  origin.path("sender_clock").asText("an unknown time"),
                  origin.path("verified").asBoolean() ? "signature verified" : "NOT VERIFIED"));
      describeSenderStatus(origin).ifPresent(status -> labels.add("first " + status));
    } else if (note.has("author")) {
      labels.add("stated author " + note.path("author").asText());
    }
    if (note.has("retracts")) {
      labels.add("RETRACTS message " + note.path("retracts").asText());
    }
    if (note.has("retracted_by")) {
      labels.add("RETRACTED by message " + note.path("retracted_by").asText());
    }
    if (note.has("corrects")) {
      labels.add("CORRECTS message " + note.path("corrects").asText());
    }
    if (note.has("corrected_by")) {
      labels.add("REPLACED by message " + note.path("corrected_by").asText());
    }
    return labels;
  }

  /** Returns a warning unless the handset that sent {@code note} is enrolled or retired. */
  static Optional<String> describeSenderStatus(JsonNode note) {
    return Optional.of(note.path("sender_status").asText())
        .filter(status -> !status.equals("enrolled") && !status.equals("retired"))
        .map(status -> "sender's handset " + status.toUpperCase(Locale.ROOT));
  }

  private static String formatSubmission(DeviceClient client, String path, JsonNode bodyBase64) {
    try {
      JsonNode form = client.getJson(path + "/answers");
      StringBuilder text = new StringBuilder(form.path("form_title").asText());
      if (form.has("instance_name")) {
        text.append(": ").append(form.path("instance_name").asText());
      }
      if (form.has("is_correction")) {
        text.append(" (CORRECTED form)");
      }
      if (!form.path("form_available").asBoolean()) {
        text.append(" (raw values)");
      }
      if (form.has("form_withdrawal")) {
        String reason = form.at("/form_withdrawal/reason").asText();
        text.append(" (WITHDRAWN form").append(reason.isEmpty() ? "" : ": " + reason).append(')');
      }
      for (JsonNode answer : form.path("answers")) {
        text.append('\n')
            .append("  ".repeat(1 + answer.path("depth").asInt()))
            .append(answer.path("label").asText())
            .append(answer.has("value") ? ": " + answer.path("value").asText() : "");
      }
      return text.toString();
    } catch (IOException noAnswers) {
      return formatBody(bodyBase64);
    }
  }

  private static String formatBody(JsonNode bodyBase64) {
    byte[] body = Base64.getDecoder().decode(bodyBase64.asText());
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(body)).toString();
    } catch (CharacterCodingException e) {
      return "(" + body.length + " bytes that are not text; --json prints them)";
    }
  }

  static String formatAttachment(JsonNode attachment) {
    return attachment.path("name").asText()
        + "  "
        + Terminal.formatBytes(attachment.path("size_bytes"))
        + "  "
        + attachment.path("state").asText()
        + (attachment.has("output") ? "  wrote " + attachment.path("output").asText() : "");
  }
}
