package org.vikela.core.burn;

import java.util.Arrays;
import java.util.List;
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

  /**
   * Returns whether a member's state of {@code note} names a correction or ODK edit that she
   * deleted only locally, and that a colleague lacks. That colleague shows {@code
   * missing_correction}, since a local deletion's tombstone is not copied.
   */
  static boolean hasUnsharedCorrection(
      FacilityNote note, List<FacilityNote> notes, Map<TestDevice, Map<Long, String>> inboxes) {
    for (FacilityNote correction : notes) {
      for (TestDevice deleter : correction.localDeleters) {
        Map<Long, String> inbox = inboxes.getOrDefault(deleter, Map.of());
        if ("deleted".equals(inbox.get(correction.messageId))
            && inbox
                .getOrDefault(note.messageId, "")
                .matches(".*corrected by .*[\\[ ]" + correction.messageId + ",.*")
            && inboxes.values().stream()
                .anyMatch(other -> !other.containsKey(correction.messageId))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Keeps only whether {@code state} warns of a correction. */
  static String omitCorrectionId(String state) {
    return state.replaceFirst("corrected by \\[(?!null, null, null).*", "corrected");
  }

  static boolean hasDeletedLocally(TestDevice member, FacilityNote note) {
    return note.localDeleters.contains(member)
        && "deleted".equals(readStates(member).get(note.messageId));
  }
}
