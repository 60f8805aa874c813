package org.vikela.analysis.check;

import static org.vikela.history.HistoryRecord.NEVER;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.analysis.finding.Findings;
import org.vikela.analysis.finding.Rule;
import org.vikela.analysis.finding.Violation;
import org.vikela.analysis.scan.DeviceResult;
import org.vikela.analysis.scan.InboxEntry;
import org.vikela.analysis.scan.Labels;
import org.vikela.history.RunManifest.FacilityInfo;
import org.vikela.scenario.Micros;

/**
 * Compares what a device or a facility's members showed with what the sender saved and reported.
 */
public final class StreamCheck {
  private final NoteStream stream;
  private final DeviceResult sender;
  private final @Nullable FacilityInfo facility;
  private final List<DeviceResult> recipients;
  private final boolean recipientsComplete;
  private final Findings findings;
  private final NavigableMap<Long, SentNote> notes = new TreeMap<>();

  public StreamCheck(
      NoteStream stream,
      @Nullable FacilityInfo facility,
      IntFunction<DeviceResult> devices,
      Findings findings) {
    this.stream = stream;
    this.findings = findings;
    sender = devices.apply(stream.key().sender());
    this.facility = facility;
    List<Integer> indexes =
        facility == null ? List.of(stream.key().destination()) : facility.members();
    recipients = indexes.stream().map(devices::apply).toList();
    recipientsComplete = recipients.stream().allMatch(DeviceResult::complete);
  }

  public void checkStream() {
    for (SentNote note : stream.notes()) {
      if (!notes.isEmpty() && note.sequence() <= notes.lastKey()) {
        findings.addViolation(
            createViolation(
                Rule.ORDER,
                sender.getDevice(),
                note.savedMicros(),
                note.sequence(),
                "was saved after sequence " + notes.lastKey()));
      }
      notes.putIfAbsent(note.sequence(), note);
    }
    stream.entries().stream()
        .collect(Collectors.groupingBy(entry -> List.of(entry.device(), entry.fenceCount())))
        .values()
        .forEach(this::checkInbox);
    Map<Long, Long> shownMicros = stream.indexShownMicros();
    stream
        .notes()
        .forEach(note -> checkOutcome(note, shownMicros.getOrDefault(note.sequence(), NEVER)));
    if (facility != null) {
      checkFirstShowings(shownMicros);
      checkSecondReceipts();
    }
  }

  /** Checks the entries that one device appended between two fences. */
  private void checkInbox(List<InboxEntry> entries) {
    // A restored member's cursor is known only to lie between these two.
    long cursor = Long.MIN_VALUE;
    long maxCursor = entries.get(0).fenceCount() == 0 ? cursor : Long.MAX_VALUE;
    for (InboxEntry entry : entries) {
      if (entry.kind() == InboxEntry.Kind.RESTORED_CURSOR) {
        maxCursor = entry.lastSequence();
        continue;
      }
      boolean skipped = entry.firstSequence() <= maxCursor;
      // A later incarnation of the sender can overtake a note without an entry for it.
      if (entry.kind() == InboxEntry.Kind.RECOVERED
          && (skipped || !wasResetBy(sender, stream.key().incarnation(), entry.timeMicros()))) {
        if (!skipped) {
          reportInferred(Rule.ORDER, entry, "was shown as recovered, but had not been skipped");
        }
      } else if (entry.kind() == InboxEntry.Kind.TOMBSTONE && skipped) {
        // It is in the position of a skipped note, and shows nothing.
        checkRange(entry);
        continue;
      } else if (entry.kind() == InboxEntry.Kind.LATE_GAP && entry.lastSequence() <= maxCursor) {
        cursor = Math.max(cursor, entry.lastSequence());
      } else if (entry.firstSequence() <= cursor || entry.lastSequence() < entry.firstSequence()) {
        findings.addViolation(
            createEntryViolation(Rule.ORDER, entry, "entered the inbox after sequence " + cursor));
        continue;
      } else {
        checkNoneOmitted(Math.min(maxCursor, entry.firstSequence() - 1), entry);
        cursor = entry.lastSequence();
        maxCursor = cursor;
      }
      if (entry.hasBody()) {
        checkShownNote(entry);
      } else {
        checkRange(entry);
      }
    }
  }

  private void checkNoneOmitted(long cursor, InboxEntry entry) {
    for (long skipped : notes.subMap(cursor, false, entry.firstSequence(), false).keySet()) {
      reportInferred(
          Rule.ORDER, entry, "entered the inbox before sequence " + skipped + ", with no gap");
    }
  }

  /**
   * Checks the order at the facility as a whole: before a member shows a note or skips one as
   * handled elsewhere, some member has shown or released every note up to that point.
   */
  private void checkFirstShowings(Map<Long, Long> shownMicros) {
    NavigableMap<Long, Long> settledMicros = new TreeMap<>();
    notes
        .keySet()
        .forEach(
            sequence -> settledMicros.put(sequence, shownMicros.getOrDefault(sequence, NEVER)));
    for (InboxEntry entry : stream.entries()) {
      if (entry.isGap() && entry.firstSequence() <= entry.lastSequence()) {
        settledMicros
            .subMap(entry.firstSequence(), true, entry.lastSequence(), true)
            .replaceAll((sequence, micros) -> Math.min(micros, entry.timeMicros()));
      }
    }
    long prefixMicros = Long.MIN_VALUE;
    for (Map.Entry<Long, Long> settled : settledMicros.entrySet()) {
      prefixMicros = Math.max(prefixMicros, settled.getValue());
      settled.setValue(prefixMicros);
    }
    for (InboxEntry entry : stream.entries()) {
      Map.Entry<Long, Long> prefix = settledMicros.floorEntry(entry.lastSequence());
      if (prefix != null && entry.timeMicros() < prefix.getValue()) {
        reportInferred(
            Rule.ORDER,
            entry,
            entry.kind() == InboxEntry.Kind.ELSEWHERE || entry.kind() == InboxEntry.Kind.TOMBSTONE
                ? "was skipped as handled elsewhere before any member had handled it"
                : "entered an inbox before any member had handled its predecessors");
      }
    }
  }

  private void checkSecondReceipts() {
    Map<Long, Long> secondMicros = stream.indexReplicatedMicros();
    for (SentNote note : stream.notes()) {
      if (note.replicatedMicros() < secondMicros.getOrDefault(note.sequence(), NEVER)) {
        findings.addInferredViolation(
            recipientsComplete,
            createViolation(
                Rule.REPORTING,
                sender.getDevice(),
                note.replicatedMicros(),
                note.sequence(),
                "got a second receipt before two members had shown it"));
      }
    }
  }

  private void checkRange(InboxEntry gap) {
    Collection<SentNote> missing =
        notes.subMap(gap.firstSequence(), true, gap.lastSequence(), true).values();
    if (missing.isEmpty()) {
      findings.addInferredViolation(
          sender.complete(),
          createEntryViolation(
              Rule.ORDER, gap, "was released as a gap, but never saved for this incarnation"));
    }
    for (SentNote note : missing) {
      if (gap.isGap() && gap.timeMicros() < note.getExpiryMicros()) {
        findings.addViolation(
            createViolation(
                Rule.ORDER,
                gap.device(),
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
          recipientsComplete,
          createViolation(
              Rule.REPORTING,
              sender.getDevice(),
              note.receiptMicros(),
              note.sequence(),
              "was reported delivered before it was shown"));
    }
    if (note.undeliverableMicros() != NEVER && !hasEndedBy(note.undeliverableMicros())) {
      findings.addInferredViolation(
          recipientsComplete,
          createViolation(
              Rule.REPORTING,
              sender.getDevice(),
              note.undeliverableMicros(),
              note.sequence(),
              "was reported undeliverable, but its destination had not been reset"));
    }
  }

  /** Returns whether the destination was reset, replaced or revoked by {@code timeMicros}. */
  private boolean hasEndedBy(long timeMicros) {
    long incarnation = stream.key().destinationIncarnation();
    DeviceResult destination = recipients.get(0);
    return facility == null
        && (wasResetBy(destination, incarnation, timeMicros)
            || destination.withdrawals().stream()
                .anyMatch(
                    withdrawal ->
                        withdrawal.nextIncarnation() > incarnation
                            && withdrawal.timeMicros() < timeMicros + Micros.PER_SECOND));
  }

  /** A reduced history has rounded {@code timeMicros} down to a second. */
  private static boolean wasResetBy(DeviceResult device, long incarnation, long timeMicros) {
    return device.fences().stream()
        .anyMatch(
            fence ->
                fence.incarnation() > incarnation
                    && fence.timeMicros() < timeMicros + Micros.PER_SECOND);
  }

  private void reportInferred(Rule rule, InboxEntry entry, String problem) {
    findings.addInferredViolation(recipientsComplete, createEntryViolation(rule, entry, problem));
  }

  private Violation createEntryViolation(Rule rule, InboxEntry entry, String problem) {
    return createViolation(
        rule, entry.device(), entry.timeMicros(), entry.firstSequence(), problem);
  }

  private Violation createViolation(
      Rule rule, int device, long timeMicros, long sequence, String problem) {
    return new Violation(
        rule,
        device,
        timeMicros,
        "sequence "
            + sequence
            + " from "
            + sender.info().id()
            + " (incarnation "
            + stream.key().incarnation()
            + ") to "
            + (facility == null ? recipients.get(0).info().id() : facility.id())
            + " "
            + problem);
  }
}
