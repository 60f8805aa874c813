package org.vikela.cli.client.note;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.stream.Collectors;
import org.vikela.cli.client.Terminal;
import org.vikela.node.client.DeviceClient;

/** Describes sent notes for a person at a terminal. */
final class OutboxFormat {
  private OutboxFormat() {}

  static String formatState(JsonNode note) {
    return note.path("state").asText()
        + (note.has("reason") ? " (" + note.path("reason").asText() + ")" : "")
        + formatReplication(note)
        + (note.path("overdue").asBoolean() ? ", OVERDUE: escalate by other means" : "")
        + (note.has("arrival_probability_24h") ? "; " + formatForecast(note) : "");
  }

  private static String formatReplication(JsonNode note) {
    return switch (note.path("replication").asText()) {
      case "pending" -> " to one member";
      case "confirmed" -> " to two members";
      case "unconfirmed" ->
          note.path("loss_suspected").asBoolean()
              ? " to one member, WARNING: no second member has confirmed it, and it may be lost"
              : " to one member, no second member has confirmed it yet";
      default ->
          note.path("loss_suspected").asBoolean()
              ? " to the only member, WARNING: the facility has since lost a disk, and it may be lost"
              : "";
    };
  }

  static String formatForecast(JsonNode note) {
    long dayPercent = Math.round(100 * note.path("arrival_probability_24h").asDouble());
    JsonNode wait = note.path("likely_arrival_in_s");
    if (note.path("overdue").asBoolean() || (wait.isNumber() && wait.asLong() <= 0)) {
      return Math.round(100 * note.path("arrived_probability").asDouble())
          + "% likely to have arrived";
    }
    boolean unlikely = dayPercent < 50 && note.path("priority").asText().equals("urgent");
    return dayPercent
        + "% likely to arrive within 24 h"
        + (wait.isNumber() ? ", expected in " + Terminal.formatSeconds(wait) : "")
        + (unlikely ? "; UNLIKELY: escalate by other means" : "");
  }

  static String formatWithContent(DeviceClient client, JsonNode note) {
    return NoteFormat.formatNote(
        client, "/v1/messages/" + note.path("message_id").asText(), formatHeading(note), note);
  }

  static String formatNote(JsonNode note) {
    return formatHeading(note)
        + note.path("attachments")
            .valueStream()
            .map(attachment -> "\n    " + NoteFormat.formatAttachment(attachment))
            .collect(Collectors.joining());
  }

  static String formatHeading(JsonNode note) {
    return String.join(
            "  ",
            "#" + note.path("index").asLong(),
            note.path("message_id").asText(),
            "to " + note.path("destination").asText(),
            note.path("priority").asText(),
            Terminal.formatSeconds(note.path("age_s"))
                + (note.path("age_uncertain").asBoolean() ? " old (uncertain)" : " old"),
            formatState(note))
        + NoteFormat.listLabels(note).stream()
            .map(label -> "; " + label)
            .collect(Collectors.joining())
        + formatWhereabouts(note)
        + (note.path("dismissed").asBoolean() ? "; dismissed" : "")
        + (note.path("deleted").asBoolean() ? "; deleted" : "")
        + (note.has("resent_as") ? "; sent again as " + note.path("resent_as").asText() : "");
  }

  /** Returns the suffix that says where the copies of a sent {@code note} are. */
  private static String formatWhereabouts(JsonNode note) {
    String takers =
        note.path("taken_by")
            .valueStream()
            .map(
                taker ->
                    taker.path("device_id").asText()
                        + " at "
                        + Instant.parse(taker.path("taken_at").asText())
                            .truncatedTo(ChronoUnit.SECONDS))
            .collect(Collectors.joining(", "));
    String location =
        switch (note.path("location").asText()) {
          case "only_here" -> "; only on this device";
          case "unconfirmed" -> "; no device has confirmed a copy";
          case "carried" -> "; taken by " + takers;
          default -> "";
        };
    return location + (note.has("exported_at") ? "; exported to a file" : "");
  }
}
