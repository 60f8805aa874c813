package org.vikela.cli.blackbox.validator;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.vikela.cli.blackbox.log.Event;
import org.vikela.cli.blackbox.log.Event.InboxEntry;
import org.vikela.cli.blackbox.validator.ClientRecord.Disk;
import org.vikela.cli.blackbox.validator.NoteIndex.SavedNote;
import org.vikela.cli.blackbox.validator.NoteIndex.ShownEntry;

/** Each stream is shown in send order, and a gap stands only for notes that have expired. */
record OrderRules(ClientRecord record, NoteIndex notes) {
  /** The most by which two handset clocks with no drift or offset differ, in virtual time. */
  private static final long DEVICE_CLOCK_TOLERANCE_MILLIS = 1_000;

  private record StreamId(String sender, long incarnation, String destination) {}

  void checkRules() {
    Map<StreamId, List<SavedNote>> notesByStream =
        notes.savedByBody.values().stream()
            .collect(Collectors.groupingBy(OrderRules::getSentStream));
    for (Disk disk : notes.inboxByDisk.keySet()) {
      Map<StreamId, List<ShownEntry>> entriesByStream =
          notes.inboxByDisk.get(disk).values().stream()
              .collect(Collectors.groupingBy(OrderRules::getShownStream));
      entriesByStream.forEach(
          (stream, entries) -> {
            checkSequences(disk, entries, notesByStream.getOrDefault(stream, List.of()));
            checkSendOrder(entries);
            checkEpochOrder(entries);
          });
    }
    notes.savedByBody.values().forEach(this::checkGaps);
  }

  private static StreamId getSentStream(SavedNote note) {
    return new StreamId(
        note.sent().sender(), note.saved().incarnation(), note.sent().destination());
  }

  private static StreamId getShownStream(ShownEntry shown) {
    return new StreamId(shown.entry().sender(), shown.entry().incarnation(), shown.call().device());
  }

  private void checkSequences(Disk disk, List<ShownEntry> entries, List<SavedNote> stream) {
    long expectedSequence = 1;
    if (disk.generation() > 0) {
      expectedSequence = entries.get(0).entry().sequence();
      stream.forEach(note -> checkSkippedNote(note, entries.get(0)));
    }
    for (ShownEntry shown : entries) {
      InboxEntry entry = shown.entry();
      record.checkRule(
          Rule.OUT_OF_ORDER,
          entry.sequence() == expectedSequence && entry.lastSequence() >= entry.sequence(),
          shown,
          "expected sequence",
          expectedSequence);
      expectedSequence = entry.lastSequence() + 1;
    }
  }

  /** A note that was confirmed before another was sent precedes it, whatever their sequences. */
  private void checkSendOrder(List<ShownEntry> entries) {
    long latestSentMillis = 0;
    for (ShownEntry shown : entries) {
      SavedNote note = notes.savedByBody.get(shown.entry().bodySha256());
      record.checkRule(
          Rule.OUT_OF_ORDER,
          note == null || note.saved().call().endMillis() >= latestSentMillis,
          shown,
          note);
      Event.NoteSent sent = notes.sentByBody.get(shown.entry().bodySha256());
      latestSentMillis = Math.max(latestSentMillis, sent == null ? 0 : sent.timeMillis());
    }
  }

  /** A sender never returns to an earlier epoch. */
  private void checkEpochOrder(List<ShownEntry> entries) {
    Set<Long> seenEpochs = new HashSet<>();
    long previousEpoch = 0;
    for (ShownEntry shown : entries) {
      long epoch = shown.entry().epochs().sender();
      record.checkRule(
          Rule.OUT_OF_ORDER, seenEpochs.add(epoch) || epoch == previousEpoch, "epoch", shown);
      previousEpoch = epoch;
    }
  }

  private void checkGaps(SavedNote note) {
    Event.NoteSent sent = note.sent();
    for (ShownEntry shown : notes.listGaps(note)) {
      boolean expiredOnDevices =
          notes.computeGapDelayMillis(note, shown) >= -DEVICE_CLOCK_TOLERANCE_MILLIS;
      boolean expiredOnClient =
          record.mayHaveExpired(sent.timeMillis(), sent.ttlSeconds(), shown.call().endMillis());
      record.checkRule(Rule.EARLY_GAP, expiredOnDevices, "device clocks", shown, note);
      record.checkRule(Rule.EARLY_GAP, expiredOnClient, "client clock", shown, note);
    }
  }

  /**
   * A replaced destination shows no gap for the notes to its old disk. Each note that its first
   * entry skips needs an outcome that could be true at that time, whenever the sender was polled.
   */
  private void checkSkippedNote(SavedNote note, ShownEntry first) {
    long firstSequence = first.entry().sequence();
    if (Collections.max(notes.listSequences(note)) >= firstSequence
        || notes.listShownEntries(note.sent()).stream()
            .anyMatch(shown -> shown.entry().sequence() >= firstSequence)) {
      return;
    }

    long skipMillis = first.call().endMillis();
    boolean expired =
        record.mayHaveExpired(note.sent().timeMillis(), note.sent().ttlSeconds(), skipMillis)
            && notes.computeGapDelayMillis(note, first) >= -DEVICE_CLOCK_TOLERANCE_MILLIS;
    boolean outboxLost = !record.isFinal(record.findDisk(note.saved().call()));
    boolean justified =
        notes
            .findFirstOutcome(note)
            .map(outcome -> expired || !outcome.equals("expired_unconfirmed"))
            .orElse(outboxLost);
    boolean pending = notes.isPendingAfter(note, skipMillis + ClientRecord.CLOCK_TOLERANCE_MILLIS);
    record.checkRule(Rule.OUT_OF_ORDER, justified && !pending, first, "skips", note);
  }
}
