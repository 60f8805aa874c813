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
            checkSequences(entries);
            checkSendOrder(entries);
            for (SavedNote note : notesByStream.getOrDefault(stream, List.of())) {
              checkGaps(disk, note, entries);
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

  private void checkSequences(List<ShownEntry> entries) {
    long expectedSequence = 1;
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

  private void checkGaps(Disk disk, SavedNote note, List<ShownEntry> entries) {
    Event.NoteSent sent = note.sent();
    long sequence = note.saved().sequence();
    for (ShownEntry shown : entries) {
      InboxEntry gap = shown.entry();
      if (gap.gap()
          && gap.sequence() <= sequence
          && sequence <= gap.lastSequence()
          && isAddressedTo(disk, note)) {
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
   * Sequences restart when a sender learns that the destination's disk was replaced. A note that it
   * sent in between is for the old disk, and by then has expired or becomes undeliverable.
   */
  private boolean isAddressedTo(Disk disk, SavedNote note) {
    return disk.equals(record.findDisk(disk.device(), note.saved().call().endMillis()))
        && (disk.generation() == 0
            || notes
                .findFinalEntry(note)
                .filter(entry -> entry.state().equals("undeliverable"))
                .isEmpty());
  }
}
