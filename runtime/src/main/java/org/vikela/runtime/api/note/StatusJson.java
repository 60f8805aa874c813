package org.vikela.runtime.api.note;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteStatus;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.ReferralState;
import org.vikela.runtime.http.Json;

/** The JSON form of a note's status. */
final class StatusJson {
  private StatusJson() {}

  static void putReceivedStatus(ObjectNode json, InboxEntry entry, Messages messages) {
    putStatus(json, entry.status(), messages, true);
  }

  static void putSentStatus(ObjectNode json, OutboxEntry entry, Messages messages) {
    NoteStatus status = messages.getStatuses().getStatus(entry);
    if (status.statements().isEmpty() && messages.getStatuses().isUnseen(entry)) {
      json.putObject("status").put("state", "unseen").putArray("statements");
    }
    putStatus(json, status, messages, false);
    putFollowUp(json, messages.getStatuses().findOpenFollowUp(entry));
  }

  /**
   * Replaces the status of a sent note by one that has its instructions on a locked handset too.
   */
  static void putExportedStatus(ObjectNode json, OutboxEntry entry, Messages messages) {
    putStatus(json, messages.getStatuses().getStatusForExport(entry), messages, false);
  }

  private static void putStatus(
      ObjectNode json, NoteStatus status, Messages messages, boolean received) {
    ReferralState state = status.findState();
    if (state == null) {
      return;
    }
    ArrayNode statements =
        json.putObject("status").put("state", Json.formatEnum(state)).putArray("statements");
    for (NoteStatus.Statement statement : status.statements()) {
      Enrolment author = messages.getStatuses().describeAuthor(statement).enrolment();
      ObjectNode fields =
          statements
              .addObject()
              .put("status_id", MessageIds.format(statement.id()))
              .put("state", Json.formatEnum(statement.state()))
              .put("set_by", author.deviceId())
              .put("set_by_name", author.name())
              .put("set_at", Instant.ofEpochMilli(statement.wallMillis()).toString());
      putAddress(fields, "stated_at", statement.statedAtIndex(), messages);
      putAddress(fields, "sent_to", statement.sentToIndex(), messages);
      if (!statement.instructions().isEmpty()) {
        fields.put("instructions", statement.instructions());
      } else if (statement.instructionsErased()) {
        fields.put("instructions_erased", true);
      }
      putFollowUp(fields, statement.followUpDay());
      if (statement.replacedById() != null) {
        fields.put("replaced_by", MessageIds.format(statement.replacedById()));
      }
      if (received && statement.state().isOutcome()) {
        fields.put("delivered", statement.delivered());
      } else if (!received && statement.followUpDay() != null) {
        fields.put("followed_up", statement.followedUp());
      }
    }
  }

  private static void putFollowUp(ObjectNode json, @Nullable Long day) {
    if (day != null) {
      json.put("follow_up_date", LocalDate.ofEpochDay(day).toString());
    }
  }

  private static void putAddress(
      ObjectNode json, String name, @Nullable Integer index, Messages messages) {
    if (index != null) {
      Enrolment address = messages.getStatuses().describeAddress(index).enrolment();
      json.put(name, address.deviceId()).put(name + "_name", address.name());
    }
  }
}
