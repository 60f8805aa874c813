package org.vikela.training.rollout;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.vikela.core.routing.split.AgePolicy;
import org.vikela.core.routing.split.NoteAge;
import org.vikela.scenario.Note;
import org.vikela.training.trace.MeetingGraph;

/**
 * Where the router takes the tokens of a note and its predecessors until a deadline. A token ends
 * when it is delivered or can no longer be. Another split is judged by following only the tokens
 * that differ. Every long here holds {@link Counts}.
 */
final class ChainFlow {
  private static final int URGENT_TOKEN_COUNT = 32;
  private static final AgePolicy POLICY = AgePolicy.DEFAULT;

  /** No single split loses a note that this many carriers deliver, so it is followed no further. */
  static final int SAFE_DELIVERY_COUNT = 4;

  private final MeetingGraph graph;
  private final RouteSplits splits;

  /** By slot, the tokens that arrive there. */
  private final long[] arrivals;

  /** By meeting, the tokens that side 0 leaves with. */
  private final long[] firstResults;

  /** By slot, how many more tokens arrive than {@link #arrivals} says. */
  private final long[] changes;

  private final IntHeapPriorityQueue changedMeetings = new IntHeapPriorityQueue();
  private final IntList meetings = new IntArrayList();
  private Note[] chain = {};
  private int endMeeting;
  private long deliveries;

  ChainFlow(MeetingGraph graph, RouteSplits splits) {
    this.graph = graph;
    this.splits = splits;
    firstResults = new long[graph.getMeetingCount()];
    arrivals = new long[2 * firstResults.length];
    changes = new long[arrivals.length];
  }

  /**
   * Routes {@code notes}, the latest first, in place of the previous chain. Returns false if not
   * even flooding delivers the latest by the deadline.
   */
  boolean routeChain(List<Note> notes, long deadlineMicros) {
    meetings.forEach(meeting -> recordMeeting(meeting, 0, 0, 0));
    meetings.clear();
    deliveries = 0;
    chain = notes.toArray(Note[]::new);
    splits.selectStream(chain[0]);
    endMeeting = graph.countMeetingsUntil(deadlineMicros);
    if (!isUseful(graph.findSlot(chain[0].sender(), chain[0].timeMicros()))) {
      return false;
    }
    for (int index = 0; index < chain.length; index++) {
      Note note = chain[index];
      addChange(
          graph.findSlot(note.sender(), note.timeMicros()),
          Counts.packCount(index, note.urgent() ? URGENT_TOKEN_COUNT : POLICY.routineCopyLimit()));
    }
    deliveries = propagateChanges(true);
    return true;
  }

  /** Returns how many carriers deliver each note. */
  long getDeliveries() {
    return deliveries;
  }

  int countLateNotes(long deliveryCounts) {
    int lateCount = chain.length;
    for (long rest = deliveryCounts; rest != 0; rest = Counts.clearFirstNote(rest)) {
      lateCount--;
    }
    return lateCount;
  }

  /** Returns the meetings at which the router divided tokens. */
  int[] listSplits() {
    return meetings.intStream().filter(meeting -> !isDelivery(meeting)).toArray();
  }

  private long getArrivals(int meeting, int side) {
    return arrivals[2 * meeting + side];
  }

  long getResult(int meeting, int side) {
    return side == 0
        ? firstResults[meeting]
        : getArrivals(meeting, 0) + getArrivals(meeting, 1) - firstResults[meeting];
  }

  /** Returns the deliveries if {@code side} had left {@code meeting} with {@code moved} more. */
  long computeDeliveries(int meeting, int side, long moved) {
    addChange(graph.getNextSlot(2 * meeting + side), moved);
    addChange(graph.getNextSlot(2 * meeting + 1 - side), -moved);
    return deliveries + propagateChanges(false);
  }

  /** Every copy of a note inherits the priority of a successor as soon as that is sent. */
  NoteAge getAge(int noteIndex, int meeting) {
    long nowMicros = graph.getTimeMicros(meeting);
    int source = 0;
    while (source < noteIndex
        && !(chain[source].urgent() && chain[source].timeMicros() < nowMicros)) {
      source++;
    }
    long startMicros = chain[source].timeMicros();
    return new NoteAge(
        nowMicros - startMicros,
        chain[noteIndex].expiryMicros() - startMicros,
        chain[source].urgent());
  }

  /** Returns the change in deliveries, and stores the changed meetings if {@code record} is set. */
  private long propagateChanges(boolean record) {
    long deliveryChange = 0;
    while (!changedMeetings.isEmpty()) {
      int meeting = changedMeetings.dequeueInt();
      long first = takeArrivals(2 * meeting);
      long second = takeArrivals(2 * meeting + 1);
      long changedNotes = (first ^ getArrivals(meeting, 0)) | (second ^ getArrivals(meeting, 1));
      long oldTotal = getArrivals(meeting, 0) + getArrivals(meeting, 1);
      long firstChange = 0;
      long secondChange = 0;
      for (long rest = changedNotes; rest != 0; rest = Counts.clearFirstNote(rest)) {
        int note = Counts.findFirstNote(rest);
        int total = Counts.getCount(first + second, note);
        int oldCount = Counts.getCount(oldTotal, note);
        if (isDelivery(meeting)) {
          deliveryChange +=
              Counts.packCount(note, Integer.signum(total) - Integer.signum(oldCount));
        } else if (!record || Counts.getCount(deliveryChange, note) < SAFE_DELIVERY_COUNT) {
          int result =
              splitTokens(
                  meeting, note, Counts.getCount(first, note), Counts.getCount(second, note));
          int change = result - Counts.getCount(firstResults[meeting], note);
          firstChange += Counts.packCount(note, change);
          secondChange += Counts.packCount(note, total - oldCount - change);
        }
      }
      addChange(graph.getNextSlot(2 * meeting), firstChange);
      addChange(graph.getNextSlot(2 * meeting + 1), secondChange);
      if (record && changedNotes != 0) {
        meetings.add(meeting);
        recordMeeting(meeting, first, second, firstChange);
      }
    }
    return deliveryChange;
  }

  /** Returns side 0's tokens of one note after {@code meeting}. */
  private int splitTokens(int meeting, int noteIndex, int firstCount, int secondCount) {
    if (firstCount + secondCount == 0) {
      return 0;
    }
    RouteSplits.Decision decision = splits.getDecision(meeting);
    NoteAge age = getAge(noteIndex, meeting);
    return firstCount
        - POLICY.countTokensToGive(
            decision.split(), decision.first(), age, decision.inCrowd(), firstCount, secondCount)
        + POLICY.countTokensToGive(
            decision.split().swapSides(),
            decision.second(),
            age,
            decision.inCrowd(),
            secondCount,
            firstCount);
  }

  private void recordMeeting(int meeting, long first, long second, long firstResult) {
    arrivals[2 * meeting] = first;
    arrivals[2 * meeting + 1] = second;
    firstResults[meeting] = firstResult;
  }

  private long takeArrivals(int slot) {
    long counts = arrivals[slot] + changes[slot];
    changes[slot] = 0;
    return counts;
  }

  private void addChange(int slot, long change) {
    if (change != 0 && isUseful(slot)) {
      changes[slot] += change;
      changedMeetings.enqueue(slot / 2);
    }
  }

  private boolean isUseful(int slot) {
    return slot != MeetingGraph.NO_SLOT && splits.getDeliveryMeeting(slot / 2) < endMeeting;
  }

  private boolean isDelivery(int meeting) {
    return splits.getDeliveryMeeting(meeting) == meeting;
  }
}
