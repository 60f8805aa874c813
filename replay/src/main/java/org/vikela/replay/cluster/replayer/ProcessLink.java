package org.vikela.replay.cluster.replayer;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.vikela.replay.cluster.config.Timing;
import org.vikela.replay.cluster.protocol.Message;
import org.vikela.replay.cluster.transport.Connection;
import org.vikela.replay.handset.HandsetDriver;
import org.vikela.replay.handset.HandsetReply;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.scenario.Micros;

/**
 * The successive connections to one other process, and the steps in flight on the current one.
 * Between connections the process is first awaited for a grace period, during which steps are held,
 * and then unreachable: steps fail once the {@link OutageWindow} covers them. Thread-safe; futures
 * complete outside the monitor.
 */
final class ProcessLink implements HandsetDriver {
  /** Grace periods are counted in ticks, so that a pause of this process does not consume them. */
  static final int TICK_MILLIS = 100;

  private static final long MAX_UNPACED_RETRY_MICROS = 600 * Micros.PER_SECOND;

  private record PendingStep(
      List<HandsetRequest> requests, CompletableFuture<List<HandsetReply>> replies) {}

  private final Timing timing;
  private final PaceClock clock;
  private final Map<Long, PendingStep> pendingSteps = new LinkedHashMap<>();
  private @Nullable Connection<Message> connection;
  private int graceMillis;
  private OutageWindow outage;
  private long lastStepId;

  ProcessLink(Timing timing, PaceClock clock, int initialGraceMillis) {
    this.timing = timing;
    this.clock = clock;
    graceMillis = initialGraceMillis;
    outage = new OutageWindow(timing);
  }

  synchronized boolean isConnected() {
    return connection != null;
  }

  synchronized boolean isUnreachable() {
    return connection == null && graceMillis <= 0;
  }

  /**
   * Returns whether the run may go from {@code startMicros} to {@code endMicros} without the
   * process.
   */
  synchronized boolean maySkipInterval(long startMicros, long endMicros) {
    return isUnreachable() && endMicros - startMicros < outage.computeRemainingMicros(startMicros);
  }

  /** Returns how far the run may go from {@code startMicros} without the process. */
  synchronized long findSkippableEndMicros(long startMicros) {
    long remainingMicros = isUnreachable() ? outage.computeRemainingMicros(startMicros) : 0;
    return startMicros + Math.max(0, Math.min(remainingMicros, Long.MAX_VALUE - startMicros));
  }

  synchronized boolean isCurrent(Connection<Message> candidate) {
    return candidate.equals(connection);
  }

  /** Makes {@code opened} current, after {@link #dropConnection}, and sends the held steps. */
  synchronized void attachConnection(Connection<Message> opened) {
    connection = opened;
    outage = new OutageWindow(timing);
    pendingSteps.forEach((id, step) -> opened.send(new Message.Step(id, step.requests())));
  }

  /**
   * Closes the current connection, if any, and fails its steps. An unpaced run then waits for the
   * process to restart, since it would otherwise miss hours in each second.
   *
   * @param timedOut whether the failure timeout has passed already
   */
  void dropConnection(boolean timedOut) {
    List<PendingStep> failed;
    synchronized (this) {
      if (connection == null) {
        return;
      }
      connection.close();
      connection = null;
      graceMillis = timedOut || timing.isPaced() ? 0 : timing.failureTimeoutMillis();
      failed = takePendingSteps();
    }
    failed.forEach(step -> failStep(step, Micros.PER_SECOND));
  }

  /** Lets the run continue without the process, until the next connection. */
  synchronized void stopWaiting() {
    graceMillis = 0;
    outage.removeLimit();
  }

  /** Counts one tick of the grace period or the outage, and fails the held steps that are due. */
  void countTick() {
    List<PendingStep> failed = new ArrayList<>();
    synchronized (this) {
      if (isUnreachable()) {
        outage.addElapsedMillis(TICK_MILLIS);
      }
      graceMillis = Math.max(0, graceMillis - TICK_MILLIS);
      pendingSteps.values().removeIf(step -> computeRetryDelayMicros(step) > 0 && failed.add(step));
    }
    failed.forEach(step -> failStep(step, Micros.PER_SECOND));
  }

  /** Returns whether there was a connection to send {@code message} on. */
  synchronized boolean sendMessage(Message message) {
    if (connection != null) {
      connection.send(message);
    }
    return connection != null;
  }

  @Override
  public CompletableFuture<List<HandsetReply>> stepHandsets(List<HandsetRequest> requests) {
    PendingStep step = new PendingStep(requests, new CompletableFuture<>());
    Connection<Message> current;
    long id;
    synchronized (this) {
      long delayMicros = computeRetryDelayMicros(step);
      if (delayMicros > 0) {
        // No callback is registered yet, so none runs in the monitor.
        failStep(step, delayMicros);
        return step.replies();
      }
      id = ++lastStepId;
      pendingSteps.put(id, step);
      current = connection;
    }
    if (current != null) {
      current.send(new Message.Step(id, requests));
    }
    return step.replies();
  }

  void completeStep(Message.StepReply reply) {
    PendingStep step;
    synchronized (this) {
      step = pendingSteps.remove(reply.id());
    }
    if (step != null) {
      step.replies().complete(reply.replies());
    }
  }

  /** Returns a positive delay if {@code step} must fail now. */
  private long computeRetryDelayMicros(PendingStep step) {
    if (!isUnreachable()) {
      return 0;
    }
    long stepMicros = step.requests().get(0).timeMicros();
    return Math.min(MAX_UNPACED_RETRY_MICROS, outage.computeRemainingMicros(stepMicros));
  }

  private List<PendingStep> takePendingSteps() {
    List<PendingStep> steps = List.copyOf(pendingSteps.values());
    pendingSteps.clear();
    return steps;
  }

  private void failStep(PendingStep step, long unpacedDelayMicros) {
    long delayMicros =
        timing.isPaced() ? timing.toVirtualMicros(TICK_MILLIS) + 1 : unpacedDelayMicros;
    List<HandsetReply> replies = new ArrayList<>();
    for (HandsetRequest request : step.requests()) {
      replies.add(
          new HandsetReply.Unavailable(
              Math.max(request.timeMicros(), clock.getPresentMicros()) + delayMicros));
    }
    step.replies().complete(replies);
  }
}
