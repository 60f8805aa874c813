package org.vikela.cli.blackbox.judge;

import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.vikela.cli.blackbox.judge.ClientRecord.Disk;
import org.vikela.cli.blackbox.judge.NoteIndex.SavedNote;
import org.vikela.cli.blackbox.judge.NoteIndex.ShownEntry;
import org.vikela.cli.blackbox.log.Event;
import org.vikela.cli.blackbox.log.Event.InboxEntry;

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
            for (SavedNote note : notesByStream.getOrDefault(stream, List.of())) {
              checkGaps(note, entries);
            }
          });
    }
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

  private void checkGaps(SavedNote note, List<ShownEntry> entries) {
    Event.NoteSent sent = note.sent();
    long sequence = note.saved().sequence();
    for (ShownEntry shown : entries) {
      InboxEntry gap = shown.entry();
      if (gap.gap() && gap.sequence() <= sequence && sequence <= gap.lastSequence()) {
        long savedMillis =
            notes.findFinalEntry(note).map(Event.OutboxEntry::deviceClockMillis).orElse(0L);
        boolean expiredOnDevices =
            gap.deviceClockMillis() - savedMillis + DEVICE_CLOCK_TOLERANCE_MILLIS
                >= TimeUnit.SECONDS.toMillis(sent.ttlSeconds());
        boolean expiredOnClient =
            record.mayHaveExpired(sent.timeMillis(), sent.ttlSeconds(), shown.call().endMillis());
        record.checkRule(Rule.EARLY_GAP, expiredOnDevices, "device clocks", shown, note);
        record.checkRule(Rule.EARLY_GAP, expiredOnClient, "client clock", shown, note);
      }
    }
  }

  /**
   * A replaced destination shows no gap for the notes to its old disk. Its first entry may
   * therefore skip notes, but only those whose sender has already reported an outcome.
   */
  private void checkSkippedNote(SavedNote note, ShownEntry first) {
    Event.Call call = first.call();
    boolean skippedWhilePending =
        note.saved().sequence() < first.entry().sequence()
            && notes.isPendingAfter(note, call.endMillis() + ClientRecord.CLOCK_TOLERANCE_MILLIS);
    record.checkRule(Rule.OUT_OF_ORDER, !skippedWhilePending, first, "skips", note);
  }
}
