package org.vikela.analysis.check;

import static org.vikela.history.HistoryRecord.NEVER;

import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.vikela.analysis.finding.Findings;
import org.vikela.analysis.finding.Rule;
import org.vikela.analysis.finding.Violation;
import org.vikela.analysis.scan.DeviceResult;
import org.vikela.analysis.scan.InboxEntry;
import org.vikela.analysis.scan.Labels;
import org.vikela.scenario.Micros;

/** Compares what a destination showed with what the sender saved and reported. */
public final class StreamCheck {
  private final NoteStream stream;
  private final DeviceResult sender;
  private final DeviceResult destination;
  private final Findings findings;
  private final NavigableMap<Long, SentNote> notes = new TreeMap<>();

  public StreamCheck(NoteStream stream, IntFunction<DeviceResult> devices, Findings findings) {
    this.stream = stream;
    this.findings = findings;
    sender = devices.apply(stream.key().sender());
    destination = devices.apply(stream.key().destination());
  }

  public void checkStream() {
    for (SentNote note : stream.notes()) {
      if (!notes.isEmpty() && note.sequence() <= notes.lastKey()) {
        findings.addViolation(
            createViolation(
                Rule.ORDER,
                sender,
                note.savedMicros(),
                note.sequence(),
                "was saved after sequence " + notes.lastKey()));
      }
      notes.putIfAbsent(note.sequence(), note);
    }
    long cursor = Long.MIN_VALUE;
    for (InboxEntry entry : stream.entries()) {
      if (entry.firstSequence() <= cursor || entry.lastSequence() < entry.firstSequence()) {
        findings.addViolation(
            createEntryViolation(Rule.ORDER, entry, "entered the inbox after sequence " + cursor));
        continue;
      }
      for (long skipped : notes.subMap(cursor, false, entry.firstSequence(), false).keySet()) {
        findings.addInferredViolation(
            destination.complete(),
            createEntryViolation(
                Rule.ORDER,
                entry,
                "entered the inbox before sequence " + skipped + ", with no gap"));
      }
      if (entry.gap()) {
        checkGap(entry);
      } else {
        checkShownNote(entry);
      }
      cursor = entry.lastSequence();
    }
    Map<Long, Long> shownMicros = stream.indexShownMicros();
    stream
        .notes()
        .forEach(note -> checkOutcome(note, shownMicros.getOrDefault(note.sequence(), NEVER)));
  }

  private void checkGap(InboxEntry gap) {
    Collection<SentNote> missing =
        notes.subMap(gap.firstSequence(), true, gap.lastSequence(), true).values();
    if (missing.isEmpty()) {
      findings.addInferredViolation(
          sender.complete(),
          createEntryViolation(
              Rule.ORDER, gap, "was released as a gap, but never saved for this incarnation"));
    }
    for (SentNote note : missing) {
      if (gap.timeMicros() < note.getExpiryMicros()) {
        findings.addViolation(
            createViolation(
                Rule.ORDER,
                destination,
                gap.timeMicros(),
                note.sequence(),
                "was released as a gap before its expiry at "
                    + Labels.formatTime(note.getExpiryMicros())));
      }
    }
  }

  private void checkShownNote(InboxEntry entry) {
    SentNote note = notes.get(entry.firstSequence());
    if (note == null) {
      findings.addInferredViolation(
          sender.complete(),
          createEntryViolation(
              Rule.AT_MOST_ONCE,
              entry,
              "was shown, but never saved for this device and incarnation"));
    } else if (note.fingerprint() != entry.fingerprint()) {
      findings.addViolation(
          createEntryViolation(Rule.AT_MOST_ONCE, entry, "was shown with a different id or body"));
    } else if (entry.timeMicros() < note.savedMicros()) {
      findings.addViolation(
          createEntryViolation(Rule.DURABILITY, entry, "was shown before it was saved"));
    }
  }

  /** A fenced destination cannot know what it showed, so its senders may report either outcome. */
  private void checkOutcome(SentNote note, long shownMicros) {
    if (note.receiptMicros() < shownMicros) {
      findings.addInferredViolation(
          destination.complete(),
          createViolation(
              Rule.REPORTING,
              sender,
              note.receiptMicros(),
              note.sequence(),
              "was reported delivered before it was shown"));
    }
    if (note.undeliverableMicros() != NEVER && !wasResetBy(note.undeliverableMicros())) {
      findings.addInferredViolation(
          destination.complete(),
          createViolation(
              Rule.REPORTING,
              sender,
              note.undeliverableMicros(),
              note.sequence(),
              "was reported undeliverable, but its destination had not been reset"));
    }
  }

  /** A reduced history has rounded {@code timeMicros} down to a second. */
  private boolean wasResetBy(long timeMicros) {
    return destination.fences().stream()
        .anyMatch(
            fence ->
                fence.incarnation() > stream.key().destinationIncarnation()
                    && fence.timeMicros() < timeMicros + Micros.PER_SECOND);
  }

  private Violation createEntryViolation(Rule rule, InboxEntry entry, String problem) {
    return createViolation(rule, destination, entry.timeMicros(), entry.firstSequence(), problem);
  }

  private Violation createViolation(
      Rule rule, DeviceResult device, long timeMicros, long sequence, String problem) {
    return new Violation(
        rule,
        device.getDevice(),
        timeMicros,
        "sequence "
            + sequence
            + " from "
            + sender.info().id()
            + " (incarnation "
            + stream.key().incarnation()
            + ") to "
            + destination.info().id()
            + " "
            + problem);
  }
}
