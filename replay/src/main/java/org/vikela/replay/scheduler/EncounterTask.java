package org.vikela.replay.scheduler;

import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.replay.engine.Demand;
import org.vikela.replay.engine.EncounterRun;
import org.vikela.replay.engine.EnginePorts;
import org.vikela.replay.engine.ParticipantTable;
import org.vikela.replay.engine.RunContext;
import org.vikela.replay.engine.StayListener;
import org.vikela.replay.plan.Encounter;
import org.vikela.replay.plan.Stay;
import org.vikela.replay.state.Handover;
import org.vikela.replay.uplink.Grant;
import org.vikela.replay.uplink.GroupReport;
import org.vikela.replay.uplink.UplinkPort;

/**
 * Drives one {@link EncounterRun} on the executor. Any thread may post to it; it occupies a thread
 * only while it can make progress, and holds no run before its first arrival or after its end.
 */
final class EncounterTask {
  /**
   * What all tasks of a scheduler share.
   *
   * @param completion fails when a task does, which stops the others
   */
  record Host(
      RunContext run,
      EnginePorts ports,
      UplinkPort uplinks,
      StayListener listener,
      Consumer<Stay> onBlocked,
      CompletableFuture<Void> completion) {}

  /** An action on the participants, and what replaces it once the encounter has ended. */
  private record Message(Consumer<ParticipantTable> action, Runnable fallback) {}

  private final Host host;
  private final Encounter encounter;
  private final long rank;
  private final Executor executor;
  private final Queue<Message> mailbox = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean active = new AtomicBoolean();
  private volatile boolean ended;
  private @Nullable EncounterRun run;
  private @Nullable Demand lastDemand;

  /** Creates a task that runs with the given {@link RankedTask#rank}. */
  EncounterTask(Host host, Encounter encounter, long rank) {
    this.host = host;
    this.encounter = encounter;
    this.rank = rank;
    executor = action -> host.ports().executor().execute(new RankedTask(rank, action));
  }

  /** Applies {@code action} between two batches of steps, unless the run has ended. */
  void postMessage(Consumer<ParticipantTable> action) {
    enqueueMessage(new Message(action, () -> {}));
  }

  /** See {@link ParticipantTable#admitDevice}. */
  void admitDevice(Stay stay, Handover handover) {
    enqueueMessage(
        new Message(
            participants -> {
              resetDemand(stay);
              participants.admitDevice(stay, handover);
            },
            () -> host.listener().onReleased(stay, handover.state())));
  }

  /** Releases the device of {@code stay}. An unpaced encounter then waits for it to rejoin. */
  void evictDevice(Stay stay) {
    postMessage(
        participants -> {
          resetDemand(stay);
          participants.evictDevice(stay, host.ports().pacer().isUnlimited());
        });
  }

  /**
   * Every other group may be waiting for this one, so it resumes first; a gathering keeps its rank,
   * by which an executor recognizes it. Packets that come after the end go back to the router.
   */
  private void postGrant(Grant grant) {
    enqueueMessage(
        new Message(
            participants -> Objects.requireNonNull(run).acceptGrant(grant),
            () ->
                host.uplinks()
                    .submitReport(
                        GroupReport.returnPackets(grant.group(), grant.packets()),
                        this::postGrant)),
        encounter.gatherings().isEmpty() ? Long.MAX_VALUE : rank);
  }

  /** Has the next demand for {@code stay} announced, even if it equals the last one. */
  private void resetDemand(Stay stay) {
    if (lastDemand instanceof Demand.Arrival arrival && arrival.stay().equals(stay)) {
      lastDemand = null;
    }
  }

  private void enqueueMessage(Message message) {
    enqueueMessage(message, rank);
  }

  private void enqueueMessage(Message message, long resumeRank) {
    mailbox.add(message);
    if (ended) {
      runFallbacks();
    } else if (active.compareAndSet(false, true)) {
      host.ports().executor().execute(new RankedTask(resumeRank, () -> resumeRun(null)));
    }
  }

  private void runFallbacks() {
    for (Message message = mailbox.poll(); message != null; message = mailbox.poll()) {
      message.fallback().run();
    }
  }

  private void resumeRun(@Nullable CompletableFuture<Void> batchCompletion) {
    try {
      if (run == null) {
        run =
            new EncounterRun(
                host.run(),
                encounter,
                host.listener(),
                report -> host.uplinks().submitReport(report, this::postGrant));
      }
      EncounterRun current = run;
      if (batchCompletion != null) {
        batchCompletion.join();
        current.finishBatch();
      }
      boolean runnable = true;
      while (runnable && !host.completion().isCompletedExceptionally()) {
        runnable = advanceRun(current);
      }
    } catch (RuntimeException | Error e) {
      host.completion().completeExceptionally(e);
    }
  }

  /** Returns whether the calling thread still owns the run and should continue. */
  @SuppressWarnings("FutureReturnValueIgnored") // resumeRun joins the batch, and reports a failure.
  private boolean advanceRun(EncounterRun current) {
    for (var message = mailbox.poll(); message != null; message = mailbox.poll()) {
      message.action().accept(current.getParticipants());
    }
    Demand demand = current.advanceUntil(host.ports().pacer().getLimitMicros());
    if (demand instanceof Demand.Steps steps) {
      CompletableFuture<Void> completion = host.ports().driver().runBatch(steps.batch());
      if (completion.isDone()) {
        completion.join();
        current.finishBatch();
        return true;
      }
      completion.whenCompleteAsync((result, failure) -> resumeRun(completion), executor);
      return false;
    }
    if (demand instanceof Demand.Finished) {
      run = null;
      ended = true;
      runFallbacks();
      return false;
    }
    if (!demand.equals(lastDemand)) {
      lastDemand = demand;
      announceDemand(demand);
    }
    active.set(false);
    return !mailbox.isEmpty() && active.compareAndSet(false, true);
  }

  private void announceDemand(Demand demand) {
    if (demand instanceof Demand.Time time) {
      host.ports().pacer().runWhenReached(time.timeMicros(), () -> postMessage(unused -> {}));
    } else if (demand instanceof Demand.Arrival arrival) {
      host.onBlocked().accept(arrival.stay());
    }
  }
}
