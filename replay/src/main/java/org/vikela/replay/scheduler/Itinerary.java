package org.vikela.replay.scheduler;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.replay.plan.Encounter;
import org.vikela.replay.plan.Stay;
import org.vikela.replay.state.DeviceState;
import org.vikela.replay.state.Handover;
import org.vikela.replay.state.WorkloadItem;
import org.vikela.replay.time.EventQueue;
import org.vikela.scenario.Micros;

/**
 * A local device's position in its sequence of encounters and the intervals between. Thread-safe.
 */
final class Itinerary {
  /**
   * A stay, and where it runs.
   *
   * @param task null if the home replayer of {@code arbiterDevice} is another one
   * @param rank the {@link RankedTask#rank} of the encounter
   */
  record Visit(Stay stay, int arbiterDevice, @Nullable EncounterTask task, long rank) {}

  /** A visit that begins, with a wake that may have been lost at the end of the previous one. */
  record Departure(Visit visit, Handover handover, long wakeMicros) {}

  /** How long a device runs alone between its attempts to rejoin a stay. */
  private static final long REJOIN_INTERVAL_MICROS = 60 * Micros.PER_SECOND;

  private final EncounterTask.Host host;
  private final Deque<Visit> visits = new ArrayDeque<>();
  private final List<WorkloadItem> workload;
  private int workloadIndex;
  private @Nullable Visit current;

  /** The latest stay in an encounter; if it is not over, a failure has interrupted it. */
  private @Nullable Visit latestEncounter;

  private boolean rejoinDue;
  private long wakeMicros = EventQueue.NEVER;
  private volatile DeviceState checkpoint;

  Itinerary(EncounterTask.Host host, int device, List<WorkloadItem> workload) {
    this.host = host;
    this.workload = workload;
    checkpoint = DeviceState.createInitial(device);
  }

  DeviceState getCheckpoint() {
    return checkpoint;
  }

  synchronized void addVisit(Visit visit) {
    visits.add(visit);
  }

  /** Orders the added visits by start time. Call this before any method that reads them. */
  synchronized void sortVisits() {
    List<Visit> sorted = new ArrayList<>(visits);
    sorted.sort(Comparator.comparingLong(visit -> visit.stay().startMicros()));
    visits.clear();
    visits.addAll(sorted);
  }

  synchronized void skipVisitsBefore(long timeMicros) {
    while (!visits.isEmpty() && visits.element().stay().endMicros() <= timeMicros) {
      visits.remove();
    }
  }

  /** Returns whether {@code stay} has been left or skipped. */
  synchronized boolean hasPassed(Stay stay) {
    return !isCurrent(stay)
        && (visits.isEmpty() || visits.element().stay().startMicros() > stay.startMicros());
  }

  synchronized void saveCheckpoint(Stay stay, DeviceState state) {
    if (isCurrent(stay)) {
      checkpoint = state;
    }
  }

  /** Ends {@code stay}, and returns false if it had already ended. */
  synchronized boolean endVisit(Stay stay) {
    boolean ended = isCurrent(stay);
    if (ended) {
      current = null;
    }
    return ended;
  }

  /** Begins what follows {@code state}, or returns null at the end of the run. */
  synchronized @Nullable Departure beginNextVisit(DeviceState state) {
    checkpoint = state;
    long durationMicros = host.run().header().durationMicros();
    if (state.timeMicros() >= durationMicros) {
      return null;
    }
    current = selectVisit(state, durationMicros);
    Departure departure =
        new Departure(
            current,
            new Handover(state, selectWorkload(state.timeMicros(), current.stay().endMicros())),
            wakeMicros);
    if (wakeMicros < current.stay().endMicros()) {
      wakeMicros = EventQueue.NEVER;
    }
    return departure;
  }

  /** Remembers a wake for the next visit, and returns the current one. */
  synchronized @Nullable Visit recordWake(long timeMicros) {
    wakeMicros = timeMicros;
    return current;
  }

  private Visit selectVisit(DeviceState state, long durationMicros) {
    Visit latest = latestEncounter;
    if (latest != null && rejoinDue) {
      rejoinDue = false;
      return latest;
    }
    if (latest != null
        && state.getResumeMicros() < latest.stay().endMicros() - REJOIN_INTERVAL_MICROS) {
      rejoinDue = true;
      return createSolitaryVisit(
          state, state.getResumeMicros() + REJOIN_INTERVAL_MICROS, latest.rank());
    }
    Visit next = visits.peek();
    if (next == null) {
      return createSolitaryVisit(state, durationMicros, 0);
    }
    if (next.stay().startMicros() > state.timeMicros()) {
      return createSolitaryVisit(state, next.stay().startMicros(), next.rank());
    }
    latestEncounter = visits.remove();
    return next;
  }

  private Visit createSolitaryVisit(DeviceState state, long endMicros, long rank) {
    Stay stay = new Stay(state.device(), state.timeMicros(), endMicros);
    return new Visit(
        stay, stay.device(), new EncounterTask(host, Encounter.createSolitary(stay), rank), rank);
  }

  private boolean isCurrent(Stay stay) {
    return current != null && current.stay().equals(stay);
  }

  private List<WorkloadItem> selectWorkload(long startMicros, long endMicros) {
    workloadIndex = findItemIndex(startMicros);
    return List.copyOf(workload.subList(workloadIndex, findItemIndex(endMicros)));
  }

  private int findItemIndex(long timeMicros) {
    int index = workloadIndex;
    while (index < workload.size() && workload.get(index).timeMicros() < timeMicros) {
      index++;
    }
    return index;
  }
}
