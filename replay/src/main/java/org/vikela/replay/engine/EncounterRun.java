package org.vikela.replay.engine;

import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.vikela.replay.plan.Encounter;
import org.vikela.replay.plan.Stay;
import org.vikela.replay.radio.Medium;
import org.vikela.replay.radio.RadioContext;
import org.vikela.replay.state.Handover;
import org.vikela.replay.time.EventQueue;
import org.vikela.scenario.Micros;

/**
 * The discrete-event simulation of one encounter, as a state machine that never blocks. Its results
 * depend on the handed-over states and the replies only, not on when or where they are supplied.
 * Not thread-safe.
 */
public final class EncounterRun {
  private static final long CHECKPOINT_INTERVAL_MICROS = Micros.PER_HOUR;

  private final RunContext run;
  private final StayListener listener;
  private final EventQueue queue = new EventQueue();
  private final Medium medium;
  private final StepQueue steps = new StepQueue();
  private final Deque<TraceEntry> trace;
  private final long lookaheadMicros;
  private final Map<Stay, Optional<Handover>> arrivals = new HashMap<>();
  private final Map<Stay, Participant> participants = new LinkedHashMap<>();
  private final Map<Stay, Long> earlyWakeMicros = new HashMap<>();
  private @Nullable ParticipantBatch pendingBatch;
  private long nextCheckpointMicros;

  public EncounterRun(RunContext run, Encounter encounter, StayListener listener) {
    this.run = run;
    this.listener = listener;
    medium = new Medium(new RadioContext(run.settings(), queue, run.history(), run.loop()));

    lookaheadMicros = Math.max(0, run.settings().radio().channel().latencyMicros() - 1);
    nextCheckpointMicros = encounter.stays().get(0).startMicros() + CHECKPOINT_INTERVAL_MICROS;
    trace =
        TraceEntry.listEntries(
            encounter, run.header().durationMicros(), medium, this::beginStay, this::endStay);
  }

  /** Supplies the device of {@code stay}, or with an empty {@code handover} runs without it. */
  public void resolveArrival(Stay stay, Optional<Handover> handover) {
    arrivals.put(stay, handover);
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

  /** Ends the last {@link Demand.Steps}, once it has run; no other method may be called before. */
  public void finishBatch() {
    Objects.requireNonNull(pendingBatch).finishSteps();
    pendingBatch = null;
  }

  /**
   * Runs until something is needed from outside. At one instant the order is: the trace, queued
   * events, the ends of frames, device steps.
   */
  public Demand advanceUntil(long limitMicros) {
    while (!trace.isEmpty()) {
      TraceEntry entry = trace.element();
      long eventMicros = queue.getNextEventMicros();
      long frameMicros = medium.getFrameEndMicros();
      long radioMicros = Math.min(entry.timeMicros(), Math.min(eventMicros, frameMicros));
      long stepMicros = steps.findStepBefore(radioMicros);
      if (stepMicros < radioMicros) {
        long horizonMicros = Math.min(stepMicros + lookaheadMicros, run.header().durationMicros());
        return horizonMicros > limitMicros
            ? new Demand.Time(horizonMicros)
            : beginSteps(stepMicros, horizonMicros);
      }
      if (radioMicros > limitMicros) {
        return new Demand.Time(radioMicros);
      }
      queue.advanceTo(radioMicros);
      if (entry.timeMicros() == radioMicros) {
        Stay arrival = entry.arrival();
        if (arrival != null && !arrivals.containsKey(arrival)) {
          return new Demand.Arrival(arrival);
        }
        trace.remove().action().run();
      } else if (eventMicros == radioMicros) {
        queue.runNextEvent();
      } else {
        medium.endNextFrame();
      }
    }
    return new Demand.Finished();
  }

  private Demand beginSteps(long nowMicros, long horizonMicros) {
    queue.advanceTo(nowMicros);
    if (nowMicros >= nextCheckpointMicros) {
      nextCheckpointMicros = nowMicros + CHECKPOINT_INTERVAL_MICROS;
      participants.forEach(
          (stay, participant) -> listener.onCheckpoint(stay, participant.exportState()));
    }
    pendingBatch = new ParticipantBatch(steps.takeBatch(nowMicros, horizonMicros), run.loop());
    return new Demand.Steps(pendingBatch);
  }

  private void beginStay(Stay stay) {
    Optional<Handover> handover = Objects.requireNonNull(arrivals.remove(stay));
    if (handover.isPresent()) {
      Participant participant = new Participant(run, stay, handover.get(), queue, medium, steps);
      participants.put(stay, participant);
      participant.beginStay(run.header().warmupMicros());
      participant.requestStep(earlyWakeMicros.getOrDefault(stay, EventQueue.NEVER));
    }
  }

  private void endStay(Stay stay) {
    Participant participant = participants.remove(stay);
    if (participant != null) {
      participant.endStay();
      if (stay.endMicros() == run.header().durationMicros()) {
        participant.recordTotals();
      }
      listener.onReleased(stay, participant.exportState());
    }
  }
}
