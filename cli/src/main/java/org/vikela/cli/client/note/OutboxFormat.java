package org.vikela.cli.client.note;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.vikela.cli.client.Terminal;
import org.vikela.node.client.DeviceClient;

/** Describes sent notes for a person at a terminal. */
final class OutboxFormat {
  private static final long DAY_SECONDS = Duration.ofDays(1).toSeconds();

  private OutboxFormat() {}

  static String formatState(JsonNode note) {
    return note.path("state").asText()
        + (note.has("reason") ? " (" + note.path("reason").asText() + ")" : "")
        + formatReplication(note)
        + formatAttachmentCount(note)
        + (note.path("overdue").asBoolean() && !note.has("corrected_by")
            ? ", OVERDUE: escalate by other means"
            : "")
        + (isUrgentAndPending(note) ? "; " + formatReceiptDelays(note) : "");
  }

  private static String formatReplication(JsonNode note) {
    String replication =
        switch (note.path("replication").asText()) {
          case "pending" -> " to one member";
          case "confirmed" -> " to two members";
          case "unconfirmed" -> " to one member, no second member has confirmed it yet";
          default -> "";
        };
    return note.path("loss_suspected").asBoolean()
        ? replication
            + ", WARNING: the "
            + (note.has("replication") ? "facility" : "device")
            + " may have lost it"
        : replication;
  }

  /** The state of a delivered note is that of its text alone. */
  private static String formatAttachmentCount(JsonNode note) {
    JsonNode attachments = note.path("attachments");
    long deliveredCount =
        attachments
            .valueStream()
            .filter(item -> item.path("state").asText().equals("delivered"))
            .count();
    return note.path("state").asText().equals("delivered") && deliveredCount < attachments.size()
        ? ", with " + deliveredCount + " of " + attachments.size() + " attachments"
        : "";
  }

  private static String formatRetraction(JsonNode note) {
    return switch (note.path("retraction_state").asText()) {
      case "", "delivered" -> "";
      case "saved" -> "; the retraction is NOT DELIVERED yet";
      default -> "; the retraction has FAILED";
    };
  }

  static boolean isUrgentAndPending(JsonNode note) {
    return note.path("priority").asText().equals("urgent")
        && note.has("recent_receipt_delays_s")
        && !note.has("retracted_by")
        && !note.has("corrected_by");
  }

  /** Lists the recent receipts' delays, with a warning unless most were within a day. */
  static String formatReceiptDelays(JsonNode note) {
    JsonNode delays = note.path("recent_receipt_delays_s");
    long timelyCount =
        delays
            .valueStream()
            .filter(delay -> !delay.isNull() && delay.asLong() <= DAY_SECONDS)
            .count();
    String history =
        delays.isEmpty()
            ? "no recent receipt from " + note.path("destination").asText()
            : delays
                .valueStream()
                .map(delay -> delay.isNull() ? "none" : Terminal.formatSeconds(delay))
                .collect(Collectors.joining(", ", "recent receipt delays: ", ""));
    return 2 * timelyCount > delays.size() || note.path("overdue").asBoolean()
        ? history
        : history + "; MAY TAKE DAYS: escalate by other means";
  }

  /** Returns a line for each thing that would speed up {@code note}. */
  static List<String> listAdvice(JsonNode note) {
    List<String> lines = new ArrayList<>();
    for (JsonNode visit : note.at("/advice/visits")) {
      String reason =
          switch (visit.path("reason").asText()) {
            case "recipient" -> "its recipient";
            case "relay" -> "which much of the village passes";
            case "signal" -> "who has a faster way to a signal";
            default -> "who has a faster way there";
          };
      lines.add(
          "To speed it up, hand it over to %s (%s), %s."
              .formatted(
                  visit.at("/device/name").asText(),
                  visit.at("/device/device_id").asText(),
                  reason));
    }
    JsonNode signal = note.at("/advice/last_signal");
    if (signal.isObject()) {
      lines.add(
          "To speed it up, find a signal. This device last had one"
              + (signal.has("age_s")
                  ? " about " + Terminal.formatSeconds(signal.path("age_s")) + " ago"
                  : " at an unknown time")
              + (signal.has("near") ? ", near " + signal.at("/near/name").asText() : "")
              + ".");
    }
    return lines;
  }

  private static String formatWithAdvice(JsonNode note) {
    return formatHeading(note)
        + StatusFormat.formatStatus(note)
        + listAdvice(note).stream().map(line -> "\n    " + line).collect(Collectors.joining());
  }

  static String formatWithContent(DeviceClient client, JsonNode note) {
    return NoteFormat.formatNote(
        client, "/v1/messages/" + note.path("message_id").asText(), formatWithAdvice(note), note);
  }

  static String formatNote(JsonNode note) {
    return formatWithAdvice(note)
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
        + formatRetraction(note)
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
