package org.vikela.cli.client.note;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.vikela.cli.client.Terminal;
import org.vikela.node.client.DeviceClient;

/** Describes inbox entries for a person at a terminal. */
final class InboxFormat {
  private InboxFormat() {}

  static String formatEntry(DeviceClient client, JsonNode entry) {
    List<String> labels = new ArrayList<>(describeKind(entry));
    labels.addAll(listMarks(entry));
    String heading =
        "#%s  %s  from %s (%s)  %s"
            .formatted(
                entry.path("index"),
                entry.path("received_at").asText(),
                entry.path("sender").asText(),
                entry.path("sender_village").asText(),
                String.join(", ", labels));
    return NoteFormat.formatNote(
        client,
        "/v1/inbox/" + entry.path("index"),
        heading + StatusFormat.formatStatus(entry),
        entry);
  }

  private static List<String> describeKind(JsonNode entry) {
    long first = entry.path("sequence").asLong();
    long last = entry.path("last_sequence").asLong();
    String notes = first == last ? "note " + first : "notes " + first + " to " + last;
    boolean damaged = entry.path("reason").asText().equals("damaged");
    return switch (entry.path("kind").asText()) {
      case "gap" ->
          List.of(
              damaged && entry.has("accepted_as")
                  ? "MOVED: " + notes + " is listed again"
                  : "GAP: "
                      + notes
                      + (damaged ? " was lost to damaged storage" : " expired on the way"));
      case "elsewhere" -> List.of("ELSEWHERE: " + notes + " reached another member");
      case "deleted" -> List.of("DELETED: message " + entry.path("message_id").asText());
      default -> listLabels(entry);
    };
  }

  private static List<String> listMarks(JsonNode entry) {
    List<String> labels = new ArrayList<>();
    Stream.of("read", "answered", "forwarded")
        .filter(mark -> entry.path(mark).asBoolean())
        .forEach(labels::add);
    if (entry.has("possibly_forwarded") && !entry.path("forwarded").asBoolean()) {
      labels.add("POSSIBLY FORWARDED: check the records system");
    }
    boolean quarantined = entry.path("kind").asText().equals("quarantined");
    if (entry.has("replaced_by")) {
      labels.add("arrived later as #" + entry.path("replaced_by"));
    } else if (entry.has("accepted_as")) {
      labels.add("accepted as #" + entry.path("accepted_as"));
    } else if (entry.has("rejected")) {
      labels.add("REJECTED as not genuine");
    } else if (entry.has("disputed_by") || (quarantined && entry.has("retracts"))) {
      labels.add(
          ("RETRACTION DISPUTED: it came from a revoked handset. Check with the sender, then use"
                  + " --accept-retraction %s or --reject-retraction %<s")
              .formatted(entry.path("index")));
    } else if (quarantined) {
      labels.add(
          "QUARANTINED: check with the sender, then use --reject or --accept "
              + entry.path("index"));
    } else if (entry.has("set_aside")) {
      labels.add(
          "SET ASIDE%s: remove the cause, then use --retry %s"
              .formatted(formatReason(entry.path("set_aside")), entry.path("index")));
    } else if (entry.has("failing")) {
      labels.add(
          "FAILING%s: its sender's later notes wait, unless you use --skip %s"
              .formatted(formatReason(entry.path("failing")), entry.path("index")));
    }
    return labels;
  }

  private static String formatReason(JsonNode mark) {
    return mark.has("reason") ? " (" + mark.path("reason").asText() + ")" : "";
  }

  private static List<String> listLabels(JsonNode entry) {
    List<String> labels = new ArrayList<>(List.of(entry.path("priority").asText()));
    labels.add(
        "written %s (%s before)"
            .formatted(
                entry.path("sent_at").asText(), Terminal.formatSeconds(entry.path("delay_s"))));
    if (entry.path("age_uncertain").asBoolean()) {
      labels.add("AGE UNCERTAIN");
    }
    if (entry.path("late").asBoolean()) {
      labels.add("LATE: past its lifetime");
    } else if (entry.path("possibly_late").asBoolean()) {
      labels.add("POSSIBLY LATE: may be past its lifetime");
    }
    labels.add("message " + entry.path("message_id").asText());
    labels.addAll(NoteFormat.listLabels(entry));
    if (entry.has("in_reply_to") && !entry.has("retracts")) {
      labels.add("in reply to " + entry.path("in_reply_to").asText());
    }
    if (entry.has("disputed_correction")) {
      labels.add("CORRECTION DISPUTED: see message " + entry.path("disputed_correction").asText());
    }
    if (entry.has("missing_correction")) {
      labels.add("OUTDATED: its correction cannot be shown yet; check with the sender");
    }
    entry.path("repeated_as").forEach(index -> labels.add("ORIGINAL of #" + index));
    if (entry.has("repeat_of")) {
      labels.add("REPEAT of message " + entry.path("repeat_of").asText());
    }
    if (entry.path("recovered").asBoolean()) {
      labels.add("recovered");
    }
    NoteFormat.describeSenderStatus(entry).ifPresent(labels::add);
    return labels;
  }
}
