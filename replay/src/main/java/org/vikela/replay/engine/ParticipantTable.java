package org.vikela.replay.engine;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.vikela.replay.plan.Encounter;
import org.vikela.replay.plan.Stay;
import org.vikela.replay.radio.Medium;
import org.vikela.replay.state.Handover;
import org.vikela.replay.time.EventQueue;
import org.vikela.scenario.Micros;

/**
 * The devices of one encounter. Each admitted device is released exactly once. Without a failure it
 * takes part in its whole stay; after one it may leave early and join late. Not thread-safe.
 */
public final class ParticipantTable {
  /** A device that joins late skips at most this much time, as if it had been paused. */
  private static final long MAX_JOIN_LAG_MICROS = 600 * Micros.PER_SECOND;

  private final RunContext run;
  private final Encounter encounter;
  private final StayListener listener;
  private final EventQueue queue;
  private final Medium medium;
  private final StepQueue steps;

  /** The admitted devices whose time the encounter has not reached. */
  private final Map<Stay, Handover> arrivals = new HashMap<>();

  /** The stays that the encounter does not wait for, or has begun without their device. */
  private final Set<Stay> vacantStays = new HashSet<>();

  /** The vacant stays in progress for whose device the encounter is blocked. */
  private final Set<Stay> interruptedStays = new LinkedHashSet<>();

  private final Map<Stay, Participant> participants = new LinkedHashMap<>();
  private final Map<Stay, Long> earlyWakeMicros = new HashMap<>();

  ParticipantTable(
      RunContext run,
      Encounter encounter,
      StayListener listener,
      EventQueue queue,
      Medium medium,
      StepQueue steps) {
    this.run = run;
    this.encounter = encounter;
    this.listener = listener;
    this.queue = queue;
    this.medium = medium;
    this.steps = steps;
  }

  /** Supplies the device of {@code stay}, or releases it unchanged if it is too late. */
  public void admitDevice(Stay stay, Handover handover) {
    long nowMicros = queue.getNowMicros();
    if (nowMicros >= stay.endMicros()
        || nowMicros - handover.state().getResumeMicros() > MAX_JOIN_LAG_MICROS) {
      listener.onReleased(stay, handover.state());
      return;
    }
    arrivals.put(stay, handover);
    interruptedStays.remove(stay);
    if (vacantStays.contains(stay) || handover.state().timeMicros() > stay.startMicros()) {
      vacantStays.add(stay);
      queue.scheduleAction(handover.state().timeMicros(), () -> joinLate(stay));
    }
  }

  /** Lets the encounter run without the device of {@code stay}, until that is admitted. */
  public void skipStay(Stay stay) {
    interruptedStays.remove(stay);
    vacantStays.add(stay);
  }

  /**
   * Releases the device of {@code stay} now, if it is here, and cuts its links.
   *
   * @param awaitsRejoin whether no more of the stay runs until it is admitted again or skipped
   */
  public void evictDevice(Stay stay, boolean awaitsRejoin) {
    vacantStays.add(stay);
    Participant participant = participants.get(stay);
    if (awaitsRejoin && queue.getNowMicros() < stay.startMicros()) {
      vacantStays.remove(stay);
    } else if (awaitsRejoin && (participant != null || arrivals.containsKey(stay))) {
      interruptedStays.add(stay);
    }

    if (participant != null) {
      participant.leaveRange();
    }
    endStay(stay);
  }

  /** Steps the device of {@code stay} at {@code timeMicros}, or as soon after as it can run. */
  public void wakeParticipant(Stay stay, long timeMicros) {
    Participant participant = participants.get(stay);
    if (participant != null) {
      participant.requestStep(timeMicros);
    } else {
      earlyWakeMicros.put(stay, timeMicros);
    }
  }

  boolean isAwaited(Stay stay) {
    return !arrivals.containsKey(stay) && !vacantStays.contains(stay);
  }

  @Nullable Stay findInterruptedStay() {
    return interruptedStays.isEmpty() ? null : interruptedStays.iterator().next();
  }

  void reportCheckpoints() {
    participants.forEach(
        (stay, participant) -> listener.onCheckpoint(stay, participant.exportState()));
  }

  /** Returns whether the device of {@code stay} was waiting for this time, and now takes part. */
  boolean beginStay(Stay stay) {
    Handover handover = arrivals.get(stay);
    if (handover == null || handover.state().timeMicros() > queue.getNowMicros()) {
      return false;
    }
    arrivals.remove(stay);
    Participant participant = new Participant(run, stay, handover, queue, medium, steps);
    participants.put(stay, participant);
    long warmupMicros = run.header().warmupMicros();
    participant.beginStay(warmupMicros >= handover.state().timeMicros() ? warmupMicros : 0);
    participant.requestStep(earlyWakeMicros.getOrDefault(stay, EventQueue.NEVER));
    return true;
  }

  void endStay(Stay stay) {
    Participant participant = participants.remove(stay);
    if (participant != null) {
      participant.endStay();
      if (queue.getNowMicros() == run.header().durationMicros()) {
        participant.recordTotals();
      }
      listener.onReleased(stay, participant.exportState());
    } else if (arrivals.containsKey(stay)) {
      listener.onReleased(stay, Objects.requireNonNull(arrivals.remove(stay)).state());
    }
  }

  private void joinLate(Stay stay) {
    if (beginStay(stay)) {
      medium.enterRange(stay.device(), encounter.contacts(), encounter.gatherings());
    }
  }
}
