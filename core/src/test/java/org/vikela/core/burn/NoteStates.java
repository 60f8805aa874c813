package org.vikela.core.burn;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;

/** Describes what a member shows of each note, as text that is equal on members who agree. */
final class NoteStates {
  private NoteStates() {}

  static Map<Long, String> readStates(TestDevice member) {
    Map<Long, String> states = new TreeMap<>();
    for (InboxEntry entry : TestApp.readInbox(member)) {
      if (entry.messageId() != null) {
        states.put(entry.messageId(), describeState(entry));
      }
    }
    return states;
  }

  private static String describeState(InboxEntry entry) {
    InboxEntry.Message message = entry.message();
    return message == null
        ? "deleted"
        : "%s from %s, read %s, retracted by %s, disputed %s, rejected %s, corrected by %s"
            .formatted(
                entry.kind(),
                entry.sender().enrolment(),
                entry.marks().read(),
                message.retractionId(),
                message.disputedRetractionId(),
                message.rejectedRetractionId(),
                Arrays.asList(
                    message.correctionId(),
                    message.disputedCorrectionId(),
                    message.missingCorrectionId()));
  }

  static boolean hasDeletedLocally(TestDevice member, FacilityNote note) {
    return note.localDeleters.contains(member)
        && "deleted".equals(readStates(member).get(note.messageId));
  }
}
