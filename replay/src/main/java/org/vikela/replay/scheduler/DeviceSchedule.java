package org.vikela.replay.scheduler;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.replay.plan.Encounter;
import org.vikela.replay.plan.SignalTimeline;
import org.vikela.replay.plan.Stay;
import org.vikela.replay.state.Condition;
import org.vikela.replay.state.DeviceState;
import org.vikela.replay.state.Gateway;
import org.vikela.replay.state.Handover;
import org.vikela.replay.state.Signal;
import org.vikela.replay.state.WorkloadItem;
import org.vikela.replay.time.EventQueue;
import org.vikela.replay.uplink.Promise;
import org.vikela.scenario.Micros;

/**
 * A local device's position in its sequence of encounters and the intervals between. Thread-safe.
 */
final class DeviceSchedule {
  /**
   * A stay, and where it runs.
   *
   * @param task null if the home replayer of {@code arbiterDevice} is another one
   * @param rank the {@link RankedTask#rank} of the encounter
   */
  record Assignment(Stay stay, int arbiterDevice, @Nullable EncounterTask task, long rank) {}

  /**
   * An assignment that begins, with a wake that may have been lost at the end of the previous one.
   */
  record Dispatch(Assignment assignment, Handover handover, long wakeMicros) {}

  /** How long a device runs alone between its attempts to rejoin a stay. */
  private static final long REJOIN_INTERVAL_MICROS = 60 * Micros.PER_SECOND;

  private final EncounterTask.Host host;
  private final Deque<Assignment> assignments = new ArrayDeque<>();
  private final List<WorkloadItem> workload;
  private final SignalTimeline signals;
  private final Gateway gateway;
  private int workloadIndex;
  private @Nullable Assignment current;

  /** The latest stay in an encounter; if it is not over, a failure has interrupted it. */
  private @Nullable Assignment latestEncounter;

  private boolean rejoinDue;
  private long wakeMicros = EventQueue.NEVER;
  private volatile DeviceState checkpoint;

  DeviceSchedule(
      EncounterTask.Host host,
      int device,
      List<WorkloadItem> workload,
      SignalTimeline signals,
      Gateway gateway) {
    this.host = host;
    this.signals = signals;
    this.gateway = gateway;
    this.workload = workload;
    checkpoint = DeviceState.createInitial(device);
  }

  DeviceState getCheckpoint() {
    return checkpoint;
  }

  /** Returns what the device promises if it continues from {@code state}. */
  Promise createPromise(DeviceState state) {
    return new Promise(
        state.device(),
        state.timeMicros(),
        state.timeMicros() >= host.run().header().durationMicros()
            ? EventQueue.NEVER
            : Math.min(
                signals.findCoveredMicros(state.timeMicros()),
                Math.max(state.timeMicros(), gateway.onlineMicros())));
  }

  Condition findCondition(long timeMicros) {
    Condition condition = Condition.HEALTHY;
    for (WorkloadItem item : workload) {
      if (item instanceof WorkloadItem.ChangeCondition change
          && change.timeMicros() <= timeMicros) {
        condition = change.condition();
      }
    }
    return condition;
  }

  long findLastDiskOperationMicros(long timeMicros) {
    long lastMicros = 0;
    for (WorkloadItem item : workload) {
      if (item instanceof WorkloadItem.SubmitOperation submit
          && submit.timeMicros() <= timeMicros
          && submit.operation().operation().isDiskOperation()) {
        lastMicros = submit.timeMicros();
      }
    }
    return lastMicros;
  }

  /** Returns whether a disk operation may have to run before {@code state} resumes. */
  boolean hasDueDiskOperation(DeviceState state) {
    for (WorkloadItem item : workload) {
      if (item instanceof WorkloadItem.SubmitOperation submit
          && submit.timeMicros() >= state.timeMicros()
          && submit.timeMicros() <= state.getResumeMicros()
          && submit.operation().operation().isDiskOperation()) {
        return true;
      }
    }
    return state.process().backlog().operations().stream()
        .anyMatch(numbered -> numbered.operation().isDiskOperation());
  }

  synchronized void addAssignment(Assignment assignment) {
    assignments.add(assignment);
  }

  /** Orders the added assignments by start time. Call this before any method that reads them. */
  synchronized void sortAssignments() {
    List<Assignment> sorted = new ArrayList<>(assignments);
    sorted.sort(Comparator.comparingLong(assignment -> assignment.stay().startMicros()));
    assignments.clear();
    assignments.addAll(sorted);
  }

  synchronized void skipAssignmentsBefore(long timeMicros) {
    while (!assignments.isEmpty() && assignments.element().stay().endMicros() <= timeMicros) {
      assignments.remove();
    }
  }

  /**
   * Returns whether {@code stay} has been left or skipped. A paced encounter does not wait for a
   * rejoin, as its clients would too.
   */
  synchronized boolean hasPassed(Stay stay) {
    boolean rejoinAwaited =
        rejoinDue
            && host.ports().pacer().isUnlimited()
            && latestEncounter != null
            && latestEncounter.stay().equals(stay);
    return !isCurrent(stay)
        && !rejoinAwaited
        && (assignments.isEmpty()
            || assignments.element().stay().startMicros() > stay.startMicros());
  }

  /** Returns whether the next assignment is a stay that a failure has interrupted. */
  synchronized boolean isRejoinDue() {
    return rejoinDue;
  }

  synchronized void saveCheckpoint(Stay stay, DeviceState state) {
    if (isCurrent(stay)) {
      checkpoint = state;
    }
  }

  /** Ends {@code stay}, and returns false if it had already ended. */
  synchronized boolean endAssignment(Stay stay) {
    boolean ended = isCurrent(stay);
    if (ended) {
      current = null;
    }
    return ended;
  }

  /** Begins what follows {@code state}, or returns null at the end of the run. */
  synchronized @Nullable Dispatch beginNextAssignment(DeviceState state) {
    checkpoint = state;
    long durationMicros = host.run().header().durationMicros();
    if (state.timeMicros() >= durationMicros) {
      return null;
    }
    current = selectAssignment(state, durationMicros);
    long endMicros = current.stay().endMicros();
    // The interrupted encounter holds the hubs back, so a device that is to rejoin it has no
    // signal and no narrowband link.
    List<Signal> staySignals =
        rejoinDue
            ? signals.listSignalsAfter(endMicros)
            : signals.listSignals(state.timeMicros(), endMicros);
    Gateway stayGateway =
        rejoinDue
            ? gateway.disconnectUntil(endMicros)
            : gateway.selectInterval(state.timeMicros(), endMicros);
    Dispatch dispatch =
        new Dispatch(
            current,
            new Handover(
                state, selectWorkload(state.timeMicros(), endMicros), staySignals, stayGateway),
            wakeMicros);
    if (wakeMicros < endMicros) {
      wakeMicros = EventQueue.NEVER;
    }
    return dispatch;
  }

  /** Remembers a wake for the next assignment, and returns the current one. */
  synchronized @Nullable Assignment recordWake(long timeMicros) {
    wakeMicros = timeMicros;
    return current;
  }

  private Assignment selectAssignment(DeviceState state, long durationMicros) {
    Assignment latest = latestEncounter;
    if (latest != null && rejoinDue) {
      rejoinDue = false;
      return latest;
    }
    if (latest != null
        && state.getResumeMicros() < latest.stay().endMicros() - REJOIN_INTERVAL_MICROS) {
      rejoinDue = true;
      return createSingleDeviceAssignment(
          state, state.getResumeMicros() + REJOIN_INTERVAL_MICROS, latest.rank());
    }
    Assignment next = assignments.peek();
    if (next == null) {
      return createSingleDeviceAssignment(state, durationMicros, 0);
    }
    if (next.stay().startMicros() > state.timeMicros()) {
      return createSingleDeviceAssignment(state, next.stay().startMicros(), next.rank());
    }
    latestEncounter = assignments.remove();
    return next;
  }

  private Assignment createSingleDeviceAssignment(DeviceState state, long endMicros, long rank) {
    Stay stay = new Stay(state.device(), state.timeMicros(), endMicros);
    return new Assignment(
        stay,
        stay.device(),
        new EncounterTask(host, Encounter.createSingleDevice(stay), rank),
        rank);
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
