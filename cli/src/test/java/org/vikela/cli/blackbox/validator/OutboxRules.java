package org.vikela.cli.blackbox.validator;

import java.util.List;
import org.vikela.cli.blackbox.log.Event;
import org.vikela.cli.blackbox.log.Event.OutboxEntry;
import org.vikela.cli.blackbox.validator.NoteIndex.SavedNote;
import org.vikela.cli.blackbox.validator.NoteIndex.ShownEntry;
import org.vikela.cli.blackbox.validator.Timelines.Observation;

/** A saved note stays in its sender's outbox, and ends with one outcome, which is true. */
record OutboxRules(ClientRecord record, NoteIndex notes) {
  void checkRules() {
    for (List<Event.NoteSaved> answers : notes.answersByKey.values()) {
      long distinctCount =
          answers.stream()
              .map(saved -> List.of(saved.messageId(), saved.incarnation(), saved.sequence()))
              .distinct()
              .count();
      record.checkRule(Rule.IDEMPOTENCY_BROKEN, distinctCount == 1, answers);
    }
    notes.savedByBody.values().forEach(this::checkStates);
  }

  private void checkStates(SavedNote note) {
    String previous = "saved";
    for (Observation<OutboxEntry> change :
        notes.outboxes.listChanges(note.saved().call(), note.saved().messageId())) {
      record.checkRule(Rule.SAVED_NOTE_LOST, change.value() != null, note, change);
      if (change.value() == null) {
        return;
      }
      String state = change.value().state();
      boolean lateReceipt = state.equals("delivered");
      record.checkRule(
          Rule.OUTCOME_CHANGED, previous.equals("saved") || lateReceipt, note, previous, change);
      checkOutcome(note, change);
      previous = state;
    }
    boolean erased = !record.isFinal(record.findDisk(note.saved().call()));
    record.checkRule(
        Rule.NOTE_UNRESOLVED,
        erased || !previous.equals("saved"),
        note,
        notes.listShownEntries(note.sent()));
  }

  private void checkOutcome(SavedNote note, Observation<OutboxEntry> change) {
    Event.NoteSent sent = note.sent();
    long seenMillis = change.call().endMillis();
    String state = change.value().state();
    switch (state) {
      case "delivered" ->
          record.checkRule(
              Rule.FALSE_DELIVERY_REPORT, mayHaveBeenShown(sent, seenMillis), note, change);
      case "expired_unconfirmed" -> {
        boolean expired = record.mayHaveExpired(sent.timeMillis(), sent.ttlSeconds(), seenMillis);
        record.checkRule(Rule.EARLY_EXPIRY, expired, note, change);
      }
      case "undeliverable" -> {
        ClientRecord.Disk disk =
            record.findDisk(sent.destination(), seenMillis + ClientRecord.CLOCK_TOLERANCE_MILLIS);
        boolean justified =
            change.value().reason().equals("destination_reset")
                && disk.generation() > (followsKnownReset(note) ? 1 : 0);
        record.checkRule(Rule.FALSE_UNDELIVERABLE_REPORT, justified, note, change);
      }
      default -> record.checkRule(Rule.UNEXPECTED_STATUS, state.equals("saved"), note, change);
    }
  }

  /** Whether the sender had listed a reset of the destination before it saved {@code note}. */
  private boolean followsKnownReset(SavedNote note) {
    ClientRecord.Disk senderDisk = record.findDisk(note.saved().call());
    return notes.savedByBody.values().stream()
        .filter(other -> other.sent().destination().equals(note.sent().destination()))
        .map(SavedNote::saved)
        .filter(saved -> record.findDisk(saved.call()).equals(senderDisk))
        .flatMap(saved -> notes.outboxes.listChanges(saved.call(), saved.messageId()).stream())
        .filter(change -> change.call().endMillis() < note.sent().timeMillis())
        .anyMatch(
            change -> change.value() != null && change.value().state().equals("undeliverable"));
  }

  /** A disk that was lost without a last read may have shown a note after its last poll. */
  private boolean mayHaveBeenShown(Event.NoteSent sent, long reportedMillis) {
    List<ShownEntry> entries = notes.listShownEntries(sent);
    boolean seen = !entries.isEmpty();
    ClientRecord.Disk disk =
        seen
            ? record.findDisk(entries.get(0).call())
            : record.findDisk(sent.destination(), sent.timeMillis());
    long index = seen ? entries.get(0).entry().index() : Long.MAX_VALUE;
    long deadlineMillis = reportedMillis + ClientRecord.CLOCK_TOLERANCE_MILLIS;
    boolean fullyRead =
        record.isFinal(disk)
            || record.selectEvents(Event.LastInboxRead.class).stream()
                .anyMatch(read -> record.findDisk(read.call()).equals(disk));
    return (seen || !fullyRead)
        && notes.readsByDisk.getOrDefault(disk, List.of()).stream()
            .noneMatch(
                read -> read.call().startMillis() > deadlineMillis && read.lastIndex() < index);
  }
}
