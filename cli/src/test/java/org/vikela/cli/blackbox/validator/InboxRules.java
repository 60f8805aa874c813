package org.vikela.cli.blackbox.validator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.vikela.cli.blackbox.log.Event;
import org.vikela.cli.blackbox.log.Event.InboxEntry;
import org.vikela.cli.blackbox.log.Event.InboxRead;
import org.vikela.cli.blackbox.validator.ClientRecord.Disk;
import org.vikela.cli.blackbox.validator.NoteIndex.SavedNote;
import org.vikela.cli.blackbox.validator.NoteIndex.ShownEntry;

/** An inbox is an append-only log of notes that were sent to it, each at most once. */
record InboxRules(ClientRecord record, NoteIndex notes) {
  void checkRules() {
    notes.readsByDisk.forEach(this::checkAppendOnly);
    notes.readsByDisk.forEach(this::checkIncarnation);
    checkEpochs();
    Set<String> refusedKeys =
        record.groupEvents(Event.NoteRefused.class, Event.NoteRefused::key).keySet();
    for (List<ShownEntry> entries : notes.shownByBody.values()) {
      record.checkRule(Rule.NOTE_SHOWN_TWICE, entries.size() == 1, entries);
      checkOrigin(entries.get(0), refusedKeys);
    }
  }

  private void checkAppendOnly(Disk disk, List<InboxRead> reads) {
    long lastIndex = 0;
    for (InboxRead read : reads) {
      long index = read.afterIndex();
      for (InboxEntry entry : read.entries()) {
        index++;
        InboxEntry first = notes.inboxByDisk.get(disk).get(entry.index()).entry();
        record.checkRule(
            Rule.INBOX_NOT_APPEND_ONLY,
            entry.index() == index && entry.equals(first),
            disk,
            first,
            entry);
      }
      record.checkRule(
          Rule.INBOX_NOT_APPEND_ONLY,
          index == read.lastIndex() && index >= lastIndex,
          read.call(),
          "last_index",
          lastIndex,
          read.lastIndex());
      lastIndex = read.lastIndex();
    }
  }

  /** A device takes a new incarnation when its disk is replaced, and at no other time. */
  private void checkIncarnation(Disk disk, List<InboxRead> reads) {
    List<Long> incarnations = reads.stream().map(InboxRead::incarnation).distinct().toList();
    boolean reused =
        notes
            .readsByDisk
            .getOrDefault(new Disk(disk.device(), disk.generation() - 1), List.of())
            .stream()
            .anyMatch(read -> incarnations.contains(read.incarnation()));
    record.checkRule(
        Rule.WRONG_INCARNATION, incarnations.size() == 1 && !reused, disk, incarnations);
  }

  /** A cursor is an epoch and an index, so a replaced disk must repeat no epoch. */
  private void checkEpochs() {
    Map<List<?>, Disk> disksByEpoch = new HashMap<>();
    notes.inboxByDisk.forEach(
        (disk, inbox) -> {
          for (ShownEntry shown : inbox.values()) {
            List<?> epoch = List.of(disk.device(), shown.entry().epochs().destination());
            Disk first = disksByEpoch.computeIfAbsent(epoch, key -> disk);
            record.checkRule(Rule.WRONG_INCARNATION, first.equals(disk), "repeated epoch", epoch);
          }
        });
  }

  /** Only a note to a replaced disk may have a new sequence, which its sender's outbox shows. */
  private boolean hasSequenceOf(ShownEntry shown, SavedNote note) {
    long sequence = shown.entry().sequence();
    if (record.findDisk(shown.call()).generation() == 0) {
      return sequence == note.saved().sequence();
    }
    return record.isFinal(record.findDisk(note.saved().call()))
        ? notes.listSequences(note).contains(sequence)
        : sequence >= note.saved().sequence();
  }

  private void checkOrigin(ShownEntry shown, Set<String> refusedKeys) {
    InboxEntry entry = shown.entry();
    Event.NoteSent sent = notes.sentByBody.get(entry.bodySha256());
    boolean matchesSend =
        sent != null
            && sent.sender().equals(entry.sender())
            && sent.destination().equals(shown.call().device());
    SavedNote note = notes.savedByBody.get(entry.bodySha256());
    boolean matchesAnswer =
        note == null
            || (note.saved().messageId().equals(entry.messageId())
                && note.saved().incarnation() == entry.incarnation()
                && hasSequenceOf(shown, note));
    record.checkRule(Rule.WRONG_NOTE_SHOWN, matchesSend && matchesAnswer, shown, sent, note);
    record.checkRule(
        Rule.REFUSED_NOTE_SHOWN, sent == null || !refusedKeys.contains(sent.key()), shown, sent);
  }
}
