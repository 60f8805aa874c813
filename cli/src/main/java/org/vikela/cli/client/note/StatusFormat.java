package org.vikela.cli.client.note;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.stream.Collectors;

/** Describes the status of a received or sent note for a person at a terminal. */
final class StatusFormat {
  private StatusFormat() {}

  /** Returns an indented line for each statement, or for the lack of one, after a line break. */
  static String formatStatus(JsonNode note) {
    if (note.at("/status/state").asText().equals("unseen")) {
      return "\n    Status: NOT YET SEEN";
    }
    return note.at("/status/statements")
        .valueStream()
        .map(StatusFormat::formatStatement)
        .collect(Collectors.joining());
  }

  private static String formatStatement(JsonNode statement) {
    String state = statement.path("state").asText();
    StringBuilder line =
        new StringBuilder(
            "\n    Status: %s on %s at %s"
                .formatted(
                    state.equals("handled") ? "handled (perhaps by a program)" : state,
                    statement.path("set_by").asText(),
                    statement.path("set_at").asText()));
    if (statement.has("stated_at")) {
      line.append("; for ").append(statement.path("stated_at").asText());
    }
    if (statement.has("sent_to")) {
      line.append("; to ").append(statement.path("sent_to").asText());
    }
    if (statement.has("replaced_by")) {
      return line.append("; WRONG: it was corrected").toString();
    } else if (statement.has("delivered")) {
      line.append("; id ").append(statement.path("status_id").asText());
      line.append(statement.path("delivered").asBoolean() ? "; delivered" : "; not delivered yet");
    }
    if (statement.has("follow_up_date")) {
      line.append(
          statement.path("followed_up").asBoolean() ? "; followed up for " : "; FOLLOW UP on ");
      line.append(statement.path("follow_up_date").asText());
    }
    if (statement.has("instructions_erased")) {
      line.append("; its INSTRUCTIONS WERE ERASED");
    }
    statement
        .path("instructions")
        .asText()
        .lines()
        .forEach(text -> line.append("\n      ").append(text));
    return line.toString();
  }
}
