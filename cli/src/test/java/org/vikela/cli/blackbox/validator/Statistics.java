package org.vikela.cli.blackbox.validator;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.vikela.cli.blackbox.log.Event;
import org.vikela.cli.blackbox.validator.NoteIndex.SavedNote;

/** What a run exercised, and its delays. A count that would be 0 is absent. */
final class Statistics {
  private static final List<Integer> PERCENTILES = List.of(50, 90, 99, 100);

  /** A gap that is this close to the expiry was released by the destination's timer. */
  private static final long MAX_TIMER_DELAY_MILLIS = 10_000;

  private final ClientRecord record;
  private final NoteIndex notes;
  private final Map<String, Long> values = new TreeMap<>();

  Statistics(ClientRecord record, NoteIndex notes, Timelines<Event.CatalogEntry> catalogs) {
    this.record = record;
    this.notes = notes;
    countEvents(Event.NoteSent.class, sent -> "notes_sent");
    countEvents(Event.NoteRefused.class, refused -> "notes_refused");
    countEvents(Event.FileSaved.class, saved -> "titles_saved");
    countEvents(Event.InboxRead.class, read -> "inbox_reads");
    countEvents(Event.FaultInjected.class, fault -> "faults_" + fault.kind());
    record
        .selectEvents(Event.ContentRead.class)
        .forEach(read -> countCall("content_status_" + read.status(), read.call()));
    record
        .selectEvents(Event.CallFailed.class)
        .forEach(failure -> countCall("failed_calls_status_" + failure.status(), failure.call()));
    for (Event.RequestSaved saved : record.selectEvents(Event.RequestSaved.class)) {
      Optional<Event.CatalogEntry> entry =
          catalogs.findFinalValue(saved.call(), saved.request().sha256());
      countOutcome("requests_", saved.call(), entry.map(Event.CatalogEntry::requestState));
    }
    countNotes();
    countSnapshots();
    addDelays();
  }

  Map<String, Long> getValues() {
    return values;
  }

  private <T> void countEvents(Class<T> type, Function<T, String> classifier) {
    record.selectEvents(type).forEach(event -> addCount(classifier.apply(event), 1));
  }

  /** Omits a {@code call} in the scenario's tail, which must not supply a required statistic. */
  private void countCall(String name, Event.Call call) {
    addCount(name, record.isAfterRecovery(call) ? 0 : 1);
  }

  private void addCount(String name, long count) {
    if (count > 0) {
      values.merge(name, count, Long::sum);
    }
  }

  private void countOutcome(String prefix, Event.Call confirmation, Optional<String> state) {
    String suffix = record.isFinal(record.findDisk(confirmation)) ? "" : "_on_lost_disk";
    addCount(prefix + state.orElse("unlisted") + suffix, 1);
  }

  private void countNotes() {
    for (SavedNote note : notes.savedByBody.values()) {
      countOutcome(
          "notes_", note.saved().call(), notes.findFinalEntry(note).map(Event.OutboxEntry::state));
      addCount("notes_renumbered", notes.listSequences(note).size() - 1);
      notes.listGaps(note).stream()
          .filter(gap -> notes.computeGapDelayMillis(note, gap) < MAX_TIMER_DELAY_MILLIS)
          .forEach(gap -> countCall("gaps_at_expiry", gap.call()));
    }
    addCount("notes_confirmed", notes.savedByBody.size());
    addCount("notes_shown", notes.shownByBody.size());
    notes
        .answersByKey
        .values()
        .forEach(answers -> addCount("repeated_answers", answers.size() - 1));
    notes.gaps.forEach(gap -> countCall("gaps", gap.call()));
    notes.inboxByDisk.values().forEach(inbox -> countResumedStreams(inbox.values()));
  }

  /** Counts the streams whose first entry on a disk skips sequences. */
  private void countResumedStreams(Collection<NoteIndex.ShownEntry> inbox) {
    Set<String> senders = new HashSet<>();
    for (NoteIndex.ShownEntry shown : inbox) {
      if (senders.add(shown.entry().sender()) && shown.entry().sequence() > 1) {
        countCall("streams_resumed", shown.call());
      }
    }
  }

  private void countSnapshots() {
    for (Event.Snapshot snapshot : SnapshotRules.mergeSnapshots(record)) {
      boolean complete = snapshot.flashByDevice().size() == record.getSettings().devices().size();
      addCount(complete ? "snapshots_of_all_devices" : "snapshots_of_some_devices", 1);
      for (Map<String, Integer> holders : SnapshotRules.groupHolders(snapshot).values()) {
        addCount("copies_inspected", holders.size());
        values.merge("copies_max", (long) holders.size(), Math::max);
      }
    }
  }

  /**
   * Delays run from the first attempt. Notes that can expire are omitted, as they would bias them.
   */
  private void addDelays() {
    long endMillis =
        record.selectEvents(Event.InboxRead.class).stream()
            .mapToLong(read -> read.call().endMillis())
            .max()
            .orElse(0);
    Map<String, List<Long>> samples = new HashMap<>();
    BiConsumer<String, Long> sampler =
        (name, value) -> samples.computeIfAbsent(name, key -> new ArrayList<>()).add(value);
    for (SavedNote note : notes.savedByBody.values()) {
      Event.NoteSent sent = note.sent();
      sampler.accept("save_wall_ms", note.saved().call().endMillis() - sent.timeMillis());
      if (!record.mayHaveExpired(sent.timeMillis(), sent.ttlSeconds(), endMillis)) {
        for (NoteIndex.ShownEntry shown : notes.listShownEntries(sent)) {
          long wallMillis = shown.call().endMillis() - sent.timeMillis();
          sampler.accept(
              sent.urgent() ? "wait_urgent_virtual_s" : "wait_routine_virtual_s",
              TimeUnit.MILLISECONDS.toSeconds(wallMillis * record.getSettings().speed()));
        }
      }
    }
    samples.forEach(this::addPercentiles);
  }

  private void addPercentiles(String name, List<Long> samples) {
    Collections.sort(samples);
    for (int percentile : PERCENTILES) {
      values.put(name + "_p" + percentile, samples.get((samples.size() - 1) * percentile / 100));
    }
  }
}
