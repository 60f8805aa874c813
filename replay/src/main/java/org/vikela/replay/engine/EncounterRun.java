package org.vikela.replay.engine;

import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.replay.plan.Encounter;
import org.vikela.replay.plan.Stay;
import org.vikela.replay.radio.Medium;
import org.vikela.replay.radio.RadioContext;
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

  private final EventQueue queue = new EventQueue();
  private final Medium medium;
  private final StepQueue steps = new StepQueue();
  private final Deque<TraceEntry> trace;
  private final long lookaheadMicros;
  private final ParticipantTable participants;
  private @Nullable ParticipantBatch pendingBatch;
  private long nextCheckpointMicros;

  public EncounterRun(RunContext run, Encounter encounter, StayListener listener) {
    this.run = run;

    medium = new Medium(new RadioContext(run.settings(), queue, run.history(), run.loop()));

    participants = new ParticipantTable(run, encounter, listener, queue, medium, steps);
    lookaheadMicros = Math.max(0, run.settings().radio().link().latencyMicros() - 1);
    nextCheckpointMicros = encounter.stays().get(0).startMicros() + CHECKPOINT_INTERVAL_MICROS;
    trace =
        TraceEntry.listEntries(
            encounter,
            run.header().durationMicros(),
            medium,
            participants::beginStay,
            participants::endStay);
  }

  public ParticipantTable getParticipants() {
    return participants;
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
    Stay interrupted = participants.findInterruptedStay();
    if (interrupted != null) {
      return new Demand.Arrival(interrupted);
    }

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
        if (arrival != null && participants.isAwaited(arrival)) {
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
      participants.reportCheckpoints();
    }
    pendingBatch = new ParticipantBatch(steps.takeBatch(nowMicros, horizonMicros), run.loop());
    return new Demand.Steps(pendingBatch);
  }
}
