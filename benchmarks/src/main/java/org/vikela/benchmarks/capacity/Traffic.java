package org.vikela.benchmarks.capacity;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.vikela.scenario.Destinations;
import org.vikela.scenario.Lifecycle;
import org.vikela.scenario.Note;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.ScenarioHeader;

/**
 * The notes for one destination, as a whole and by stream. Every list of notes is in send order.
 */
record Traffic(String id, List<Integer> recipients, List<Note> notes, List<List<Note>> streams) {

  /**
   * Groups a scenario's notes. A fault or a roster change at either end can delay, refuse or erase
   * a predecessor, so each note of such a pair is a stream by itself.
   */
  static List<Traffic> groupNotes(Scenario scenario) {
    BitSet disrupted = new BitSet();
    scenario.faults().forEach(fault -> disrupted.set(fault.device()));
    IntStream.range(0, scenario.devices().size())
        .filter(device -> !scenario.devices().get(device).lifecycle().equals(Lifecycle.WHOLE_RUN))
        .forEach(disrupted::set);
    Map<Integer, List<Note>> byDestination = new TreeMap<>();
    for (Note note : scenario.notes()) {
      byDestination.computeIfAbsent(note.destination(), key -> new ArrayList<>()).add(note);
    }
    Destinations destinations = new Destinations(scenario.devices());
    List<Traffic> traffic = new ArrayList<>();
    byDestination.forEach(
        (destination, notes) -> {
          notes.sort(Comparator.comparingLong(Note::timeMicros));
          List<Integer> recipients = destinations.listRecipients(destination);
          boolean ordered = recipients.stream().noneMatch(disrupted::get);
          Map<Integer, List<Note>> streams = new LinkedHashMap<>();
          for (Note note : notes) {
            int key = ordered && !disrupted.get(note.sender()) ? note.sender() : ~note.rowIndex();
            streams.computeIfAbsent(key, unused -> new ArrayList<>()).add(note);
          }
          traffic.add(
              new Traffic(
                  destinations.getId(destination),
                  recipients,
                  notes,
                  List.copyOf(streams.values())));
        });
    return traffic;
  }

  long countScored(Metric metric, ScenarioHeader header) {
    return notes.stream().filter(note -> metric.isScored(note, header)).count();
  }

  /** Counts the scored notes that are shown by their deadline, given each row's arrival. */
  long countShown(Metric metric, ScenarioHeader header, long[] arrivalMicros) {
    long count = 0;
    for (List<Note> stream : streams) {
      long releaseMicros = Long.MIN_VALUE;
      for (Note note : stream) {
        long shownMicros = Math.max(releaseMicros, arrivalMicros[note.rowIndex()]);
        if (metric.isScored(note, header) && shownMicros <= metric.getDeadlineMicros(note)) {
          count++;
        }
        releaseMicros =
            Math.max(releaseMicros, Math.min(arrivalMicros[note.rowIndex()], note.expiryMicros()));
      }
    }
    return count;
  }
}
