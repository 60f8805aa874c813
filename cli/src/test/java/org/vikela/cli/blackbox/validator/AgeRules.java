package org.vikela.cli.blackbox.validator;

import java.util.concurrent.TimeUnit;
import org.vikela.cli.blackbox.log.Event.OutboxEntry;
import org.vikela.cli.blackbox.log.Event.StatedAge;
import org.vikela.cli.blackbox.validator.NoteIndex.SavedNote;
import org.vikela.cli.blackbox.validator.NoteIndex.ShownEntry;

/** An inbox entry states its note's true age. The scenarios' handset clocks are all correct. */
record AgeRules(ClientRecord record, NoteIndex notes) {
  /** Covers the clocks' difference and the rounding to seconds. */
  private static final long TOLERANCE_SECONDS = 2;

  /** No device counts a note's time on the air, and each hop rounds its age down. */
  private static final long MAX_UNCOUNTED_SECONDS = 60;

  void checkRules() {
    for (SavedNote note : notes.savedByBody.values()) {
      for (ShownEntry shown : notes.listShownEntries(note.sent())) {
        notes.findFinalEntry(note).ifPresent(saved -> checkAge(saved, shown));
      }
    }
  }

  private void checkAge(OutboxEntry saved, ShownEntry shown) {
    StatedAge age = shown.entry().age();
    long delaySeconds =
        TimeUnit.MILLISECONDS.toSeconds(
            shown.entry().deviceClockMillis() - saved.deviceClockMillis());
    boolean correct =
        age != null
            && TimeUnit.MILLISECONDS.toSeconds(age.sentMillis() - saved.deviceClockMillis()) == 0
            && age.minDelaySeconds() <= age.delaySeconds()
            && age.delaySeconds() <= delaySeconds + TOLERANCE_SECONDS
            && age.delaySeconds() >= delaySeconds - MAX_UNCOUNTED_SECONDS
            && matchesOverrun(age.late(), age.minDelaySeconds() - saved.ttlSeconds())
            && matchesOverrun(age.possiblyLate(), age.delaySeconds() - saved.ttlSeconds());
    record.checkRule(Rule.WRONG_AGE, correct, shown, saved);
  }

  private static boolean matchesOverrun(boolean flag, long overrunSeconds) {
    return flag ? overrunSeconds >= 0 : overrunSeconds <= 0;
  }
}
