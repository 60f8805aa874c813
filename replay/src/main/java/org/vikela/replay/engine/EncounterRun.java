package org.vikela.replay.engine;

import java.util.Deque;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.replay.plan.Encounter;
import org.vikela.replay.plan.Stay;
import org.vikela.replay.radio.Medium;
import org.vikela.replay.radio.RadioContext;
import org.vikela.replay.time.EventQueue;
import org.vikela.replay.uplink.Grant;
import org.vikela.replay.uplink.Group;
import org.vikela.replay.uplink.GroupId;
import org.vikela.replay.uplink.GroupReport;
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
  private final Group group;
  private final Medium medium;
  private final StepQueue steps = new StepQueue();
  private final Deque<TraceEntry> trace;
  private final long lookaheadMicros;
  private final ParticipantTable participants;
  private @Nullable ParticipantBatch pendingBatch;
  private long nextCheckpointMicros;

  public EncounterRun(
      RunContext run, Encounter encounter, StayListener listener, Consumer<GroupReport> router) {
    this.run = run;

    Stay first = encounter.stays().get(0);
    group = new Group(new GroupId(first.device(), first.startMicros()), router);
    medium = new Medium(new RadioContext(run.settings(), queue, run.history(), run.loop()), group);

    participants = new ParticipantTable(run, encounter, listener, queue, medium, steps);
    lookaheadMicros = Math.max(0, run.settings().radio().link().latencyMicros() - 1);
    nextCheckpointMicros = first.startMicros() + CHECKPOINT_INTERVAL_MICROS;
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

  public void acceptGrant(Grant grant) {
    group.acceptGrant(grant);
  }

  /** Ends the last {@link Demand.Steps}, once it has run; no other method may be called before. */
  public void finishBatch() {
    Objects.requireNonNull(pendingBatch).finishSteps();
    pendingBatch = null;
  }

  /**
   * Runs until something is needed from outside. At one instant the order is: the trace, queued
   * events, the ends of frames, packets, device steps.
   */
  public Demand advanceUntil(long limitMicros) {
    Stay interrupted = participants.findInterruptedStay();
    if (interrupted != null) {
      return blockAt(queue.getNowMicros(), new Demand.Arrival(interrupted));
    }

    while (!trace.isEmpty()) {
      TraceEntry entry = trace.element();
      long eventMicros = queue.getNextEventMicros();
      long frameMicros = medium.getFrameEndMicros();
      long localMicros = Math.min(entry.timeMicros(), Math.min(eventMicros, frameMicros));
      long packetMicros = Math.max(queue.getNowMicros(), group.getNextArrivalMicros());
      long radioMicros = Math.min(localMicros, packetMicros);
      long stepMicros = steps.findStepBefore(radioMicros);
      // Nothing that is due at this instant ahead of its packets has to wait for them.
      if (localMicros > queue.getNowMicros()
          && !group.requestAdvance(Math.min(stepMicros, radioMicros))) {
        return new Demand.Packets();
      }
      if (stepMicros < radioMicros) {
        long horizonMicros = Math.min(stepMicros + lookaheadMicros, run.header().durationMicros());
        return horizonMicros > limitMicros
            ? blockAt(stepMicros, new Demand.Time(horizonMicros))
            : beginSteps(stepMicros, horizonMicros);
      }
      if (radioMicros > limitMicros) {
        return blockAt(radioMicros, new Demand.Time(radioMicros));
      }
      queue.advanceTo(radioMicros);
      if (entry.timeMicros() == radioMicros) {
        Stay arrival = entry.arrival();
        if (arrival != null && participants.isAwaited(arrival)) {
          return blockAt(radioMicros, new Demand.Arrival(arrival));
        }
        trace.remove().action().run();
      } else if (eventMicros == radioMicros) {
        queue.runNextEvent();
      } else if (frameMicros == radioMicros) {
        medium.endNextFrame();
      } else {
        medium.deliverNextPacket();
      }
    }
    return new Demand.Finished();
  }

  private Demand blockAt(long timeMicros, Demand demand) {
    group.reportBound(timeMicros);
    return demand;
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
