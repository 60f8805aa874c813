package org.vikela.cli.blackbox.validator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.vikela.cli.blackbox.log.Event;
import org.vikela.cli.blackbox.log.Event.InboxEntry;
import org.vikela.cli.blackbox.log.Event.InboxRead;
import org.vikela.cli.blackbox.log.Event.NoteSaved;
import org.vikela.cli.blackbox.log.Event.NoteSent;
import org.vikela.cli.blackbox.validator.ClientRecord.Disk;

/** Joins sends, answers and inbox entries. Bodies are unique, so their hash identifies a note. */
final class NoteIndex {
  /** A note with the earliest answer that confirmed it. */
  record SavedNote(NoteSent sent, NoteSaved saved) {}

  /** An inbox entry with the first call that returned it. */
  record ShownEntry(Event.Call call, InboxEntry entry) {}

  final Map<String, NoteSent> sentByBody = new HashMap<>();
  final Map<String, SavedNote> savedByBody = new LinkedHashMap<>();
  final Map<String, List<ShownEntry>> shownByBody = new HashMap<>();
  final Map<Disk, NavigableMap<Long, ShownEntry>> inboxByDisk = new HashMap<>();
  final Map<Disk, List<InboxRead>> readsByDisk;
  final Map<String, List<NoteSaved>> answersByKey;
  final Timelines<Event.OutboxEntry> outboxes;
  final List<ShownEntry> gaps = new ArrayList<>();

  NoteIndex(ClientRecord record) {
    outboxes = new Timelines<>(record, Event.OutboxRead.class);
    answersByKey = record.groupEvents(NoteSaved.class, NoteSaved::key);
    for (NoteSent sent : record.selectEvents(NoteSent.class)) {
      sentByBody.put(sent.bodySha256(), sent);
      answersByKey.getOrDefault(sent.key(), List.of()).stream()
          .min(Comparator.comparingLong(saved -> saved.call().endMillis()))
          .ifPresent(saved -> savedByBody.put(sent.bodySha256(), new SavedNote(sent, saved)));
    }
    readsByDisk = record.groupEvents(InboxRead.class, read -> record.findDisk(read.call()));
    readsByDisk.forEach(this::indexInbox);
  }

  List<ShownEntry> listShownEntries(NoteSent note) {
    return shownByBody.getOrDefault(note.bodySha256(), List.of());
  }

  Optional<Event.OutboxEntry> findFinalEntry(SavedNote note) {
    return outboxes.findFinalValue(note.saved().call(), note.saved().messageId());
  }

  /** Returns the sequence in the note's answer, then those that readdressing gave it. */
  List<Long> listSequences(SavedNote note) {
    return Stream.concat(
            Stream.of(note.saved().sequence()),
            streamEntries(note).map(Event.OutboxEntry::sequence))
        .distinct()
        .toList();
  }

  /** Returns the gaps that stand for {@code note}, on any disk of its destination. */
  List<ShownEntry> listGaps(SavedNote note) {
    List<Long> sequences = listSequences(note);
    return gaps.stream()
        .filter(gap -> gap.call().device().equals(note.sent().destination()))
        .filter(gap -> gap.entry().sender().equals(note.sent().sender()))
        .filter(gap -> gap.entry().incarnation() == note.saved().incarnation())
        .filter(
            gap ->
                sequences.stream()
                    .anyMatch(
                        sequence ->
                            gap.entry().sequence() <= sequence
                                && sequence <= gap.entry().lastSequence()))
        .toList();
  }

  /** Returns the time from the note's expiry to {@code shown}, by the two handsets' clocks. */
  long computeGapDelayMillis(SavedNote note, ShownEntry shown) {
    Optional<Event.OutboxEntry> saved = findFinalEntry(note);
    long ttlSeconds =
        Math.max(note.sent().ttlSeconds(), saved.map(Event.OutboxEntry::ttlSeconds).orElse(0L));
    return shown.entry().deviceClockMillis()
        - saved.map(Event.OutboxEntry::deviceClockMillis).orElse(0L)
        - TimeUnit.SECONDS.toMillis(ttlSeconds);
  }

  Optional<String> findFirstOutcome(SavedNote note) {
    return streamEntries(note)
        .map(Event.OutboxEntry::state)
        .filter(state -> !state.equals("saved"))
        .findFirst();
  }

  /** Whether an outbox listing that started after {@code timeMillis} shows no outcome. */
  boolean isPendingAfter(SavedNote note, long timeMillis) {
    Event.Call instant = new Event.Call(note.sent().sender(), timeMillis, timeMillis);
    return outboxes.listChanges(instant, note.saved().messageId()).stream()
        .anyMatch(change -> change.value() != null && change.value().state().equals("saved"));
  }

  private Stream<Event.OutboxEntry> streamEntries(SavedNote note) {
    return outboxes.listChanges(note.saved().call(), note.saved().messageId()).stream()
        .flatMap(change -> Stream.ofNullable(change.value()));
  }

  private void indexInbox(Disk disk, List<InboxRead> reads) {
    NavigableMap<Long, ShownEntry> inbox = new TreeMap<>();
    for (InboxRead read : reads) {
      for (InboxEntry entry : read.entries()) {
        ShownEntry shown = new ShownEntry(read.call(), entry);
        if (inbox.putIfAbsent(entry.index(), shown) != null) {
          continue;
        }
        if (entry.gap()) {
          gaps.add(shown);
        } else {
          shownByBody.computeIfAbsent(entry.bodySha256(), body -> new ArrayList<>()).add(shown);
        }
      }
    }
    inboxByDisk.put(disk, inbox);
  }
}
