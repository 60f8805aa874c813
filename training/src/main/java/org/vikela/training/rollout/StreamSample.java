package org.vikela.training.rollout;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.vikela.core.routing.Routing;
import org.vikela.core.routing.estimate.Address;
import org.vikela.core.routing.forecast.Forecast;
import org.vikela.core.routing.forecast.ForecastInputs;
import org.vikela.core.routing.forecast.GivenCopy;
import org.vikela.core.routing.forecast.PendingNote;
import org.vikela.core.routing.score.Network;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Note;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.oracle.Oracle;
import org.vikela.training.fit.Example;

/** Some of a scenario's streams, routed in order, and the forecasts that their senders ask for. */
public final class StreamSample {
  private static final double STREAM_SHARE = 0.12;

  /** Urgent notes are few and matter most, so only this share of the others are forecast. */
  private static final double ROUTINE_QUERY_SHARE = 0.15;

  /** A note that misses the horizon blocks its successors for this long in all. */
  private static final long MISSED_DELAY_MICROS = 4 * Micros.PER_DAY;

  private static final double URGENT_RECEIPT_LAG_HOURS = 1;
  private static final double ROUTINE_RECEIPT_LAG_HOURS = 12;
  private static final int SPEND_COUNT = (int) Routing.ROUTINE_SPEND.defaultValue();

  private final Scenario scenario;
  private final Map<Integer, List<Note>> notesBySender;
  private final List<Note> notes = new ArrayList<>();
  private final List<MeetingLog.Query> queries = new ArrayList<>();

  /** By row: the first urgent note of its stream that is not before it. */
  private final Map<Integer, Note> releasingNotes = new HashMap<>();

  private final Map<Integer, List<Integer>> takerSlots = new HashMap<>();
  private final long[] shownMicros;
  private final long[] receiptMicros;

  public StreamSample(Scenario scenario, SplittableRandom random) {
    this.scenario = scenario;
    notesBySender =
        scenario.notes().stream()
            .sorted(Comparator.comparingLong(Note::timeMicros))
            .collect(Collectors.groupingBy(Note::sender));
    for (List<Note> sent : notesBySender.values()) {
      for (List<Note> stream :
          sent.stream().collect(Collectors.groupingBy(Note::destination)).values()) {
        if (random.nextDouble() < STREAM_SHARE) {
          addStream(stream, random);
        }
      }
    }
    shownMicros = new long[scenario.notes().size()];
    receiptMicros = new long[shownMicros.length];
  }

  /** Returns the times at which a log must describe the senders. */
  public List<MeetingLog.Query> getQueries() {
    return queries;
  }

  /** Routes the streams with {@code network}, and returns an example for each pending query. */
  public List<Example> createExamples(MeetingLog log, Network network) {
    routeStreams(log, network);
    long[] receipts =
        Oracle.of(scenario)
            .computeReceipts(notes, notes.stream().mapToLong(this::drawReceiptStart).toArray());
    for (int index = 0; index < receipts.length; index++) {
      receiptMicros[notes.get(index).rowIndex()] = receipts[index];
    }
    return queries.stream()
        .filter(query -> query.timeMicros() < receiptMicros[query.note().rowIndex()])
        .map(query -> createExample(log, query))
        .toList();
  }

  /** Returns when a flood would have to start to match the note's real, slower receipt. */
  private long drawReceiptStart(Note note) {
    double meanHours = note.urgent() ? URGENT_RECEIPT_LAG_HOURS : ROUTINE_RECEIPT_LAG_HOURS;
    double hours = meanHours * new SplittableRandom(note.rowIndex()).nextExponential();
    return shownMicros[note.rowIndex()] + Math.round(hours * Micros.PER_HOUR);
  }

  private void addStream(List<Note> stream, SplittableRandom random) {
    notes.addAll(stream);
    int releasedCount = 0;
    for (int index = 0; index < stream.size(); index++) {
      Note note = stream.get(index);
      while (note.urgent() && releasedCount <= index) {
        releasingNotes.put(stream.get(releasedCount++).rowIndex(), note);
      }
      boolean decided =
          note.timeMicros() + DestinationWindow.HORIZON_MICROS <= scenario.durationMicros();
      if (decided && (note.urgent() || random.nextDouble() < ROUTINE_QUERY_SHARE)) {
        takerSlots.put(note.rowIndex(), List.of());
        double ageShare = random.nextDouble() * random.nextDouble();
        queries.add(new MeetingLog.Query(note, note.timeMicros()));
        queries.add(
            new MeetingLog.Query(
                note, note.timeMicros() + Math.round(ageShare * DestinationWindow.HORIZON_MICROS)));
      }
    }
  }

  /** A released reserve is routed apart from the tokens that left earlier. */
  private void routeStreams(MeetingLog log, Network network) {
    long[] reserveMicros = new long[shownMicros.length];
    for (List<Note> group : DestinationWindow.groupNotes(notes.stream())) {
      Rollout rollout = new Rollout(new DestinationWindow(log, network, group));
      for (Note note : group) {
        if (note.urgent()) {
          reserveMicros[note.rowIndex()] =
              routeNote(log, rollout, note, Rollout.TOKEN_COUNT - SPEND_COUNT);
        }
        shownMicros[note.rowIndex()] =
            routeNote(log, rollout, note, note.urgent() ? Rollout.TOKEN_COUNT : SPEND_COUNT);
        if (takerSlots.containsKey(note.rowIndex())) {
          // A sender goes on giving tokens until it learns of the delivery.
          rollout.runUntilHorizon();
          takerSlots.put(note.rowIndex(), rollout.listSenderTakers());
        }
      }
    }
    for (int index = 0; index < notes.size(); index++) {
      Note note = notes.get(index);
      Note releasing = releasingNotes.get(note.rowIndex());
      if (releasing != null && !note.urgent()) {
        shownMicros[note.rowIndex()] =
            Math.min(shownMicros[note.rowIndex()], reserveMicros[releasing.rowIndex()]);
      }
      Note previous = notes.get(Math.max(0, index - 1));
      if (previous.sender() == note.sender() && previous.destination() == note.destination()) {
        shownMicros[note.rowIndex()] =
            Math.max(shownMicros[note.rowIndex()], shownMicros[previous.rowIndex()]);
      }
    }
  }

  private static long routeNote(MeetingLog log, Rollout rollout, Note note, int tokenCount) {
    rollout.startNote(note, tokenCount);
    int arrival = rollout.runUntilDelivery();
    return arrival == DestinationWindow.NEVER
        ? note.timeMicros() + MISSED_DELAY_MICROS
        : log.getTimeMicros(arrival);
  }

  private Example createExample(MeetingLog log, MeetingLog.Query query) {
    Note note = query.note();
    Address destination = log.getAddress(note.destination());
    List<GivenCopy> givenCopies = new ArrayList<>();
    for (int slot : takerSlots.getOrDefault(note.rowIndex(), List.of())) {
      if (log.getTimeMicros(slot / 2) < query.timeMicros()) {
        givenCopies.add(
            GivenCopy.of(log.getTimeMicros(slot / 2), log.getAdvert(slot), destination));
      }
    }
    PendingNote pending =
        new PendingNote(
            note.destination(),
            query.timeMicros() - note.timeMicros(),
            note.ttlMicros(),
            note.urgent(),
            listPredecessors(query));
    List<GivenCopy> remembered =
        givenCopies.subList(
            Math.max(0, givenCopies.size() - GivenCopy.MAX_COUNT), givenCopies.size());
    return new ForecastExample(
        ForecastInputs.describeNote(
            pending, log.getAdvert(query), destination, remembered, query.timeMicros()),
        Forecast.findInterval(shownMicros[note.rowIndex()] - note.timeMicros()));
  }

  private List<PendingNote.Predecessor> listPredecessors(MeetingLog.Query query) {
    List<Note> sent = notesBySender.getOrDefault(query.note().sender(), List.of());
    List<PendingNote.Predecessor> predecessors = new ArrayList<>();
    int endIndex =
        Collections.binarySearch(sent, query.note(), Comparator.comparingLong(Note::timeMicros));
    for (int index = endIndex - 1;
        index >= Math.max(0, endIndex - PendingNote.SEARCHED_NOTE_COUNT);
        index--) {
      Note earlier = sent.get(index);
      if (earlier.destination() == query.note().destination()) {
        predecessors.add(
            new PendingNote.Predecessor(
                query.timeMicros() - earlier.timeMicros(),
                receiptMicros[earlier.rowIndex()] <= query.timeMicros()));
      }
    }
    return predecessors;
  }
}
