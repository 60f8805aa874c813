package org.vikela.replay.cluster.host;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.vikela.replay.cluster.protocol.Message;
import org.vikela.runtime.driver.DeviceUnavailableException;

/**
 * A device's HTTP calls that wait for a step at the run's present time. A note that was saved at
 * the stale time of the last step would expire early.
 */
final class CallQueue {
  private static final int RETRY_MILLIS = 100;

  /** How many retry intervals an expedited call waits for a step before it is overdue. */
  private static final int EXPEDITED_ATTEMPT_COUNT = 5;

  private static final long UNSCHEDULED = Long.MAX_VALUE;

  private record Call(Runnable task, long dueMicros, boolean expedited) {}

  private final NavigableMap<Long, Call> callsByTicket = new TreeMap<>();
  private final int device;
  private final Consumer<Message> replayer;
  private final int attemptCount;
  private long lastTicket;
  private long lagMicros;
  private long earliestExpeditedMicros;
  private boolean bootRequired = true;

  CallQueue(int device, Consumer<Message> replayer, int failureTimeoutMillis) {
    this.device = device;
    this.replayer = replayer;
    attemptCount = Math.max(2, 2 * failureTimeoutMillis / RETRY_MILLIS);
  }

  /**
   * Blocks until a step has run {@code action}. If the device does not reach the present within two
   * failure timeouts, the run is overloaded, and the call runs at the device's own time. So do
   * later calls, after one retry interval, until one reaches the present again. If no step comes at
   * that time either, the replayer is asked to allow the call without one.
   *
   * @throws DeviceUnavailableException if no step came, in which case {@code action} never runs
   */
  <T> T awaitCall(Supplier<T> action) {
    FutureTask<T> task = new FutureTask<>(action::get);
    long ticket = enqueueCall(task);
    for (int attempt = 0; attempt < 2 * attemptCount || !cancelCall(ticket); attempt++) {
      createRequests(ticket, attempt).forEach(replayer);
      try {
        return task.get(RETRY_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        // The request or the step may have been lost with a connection, so it is repeated.
      } catch (ExecutionException | InterruptedException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
      }
    }
    throw new DeviceUnavailableException("the device is not running; nothing was changed");
  }

  /** Returns how far behind the present the calls last taken are run. */
  synchronized long getLagMicros() {
    return lagMicros;
  }

  synchronized void scheduleCalls(long lastScheduledTicket, long dueMicros, long earliestMicros) {
    earliestExpeditedMicros = Math.max(earliestExpeditedMicros, earliestMicros);
    callsByTicket
        .headMap(lastScheduledTicket, true)
        .replaceAll(
            (ticket, call) ->
                new Call(call.task(), Math.min(call.dueMicros(), dueMicros), call.expedited()));
  }

  /** Removes and returns the calls for a step at {@code timeMicros}, in order of arrival. */
  synchronized List<Runnable> takeDueCalls(long timeMicros) {
    bootRequired = false;
    List<Runnable> tasks = new ArrayList<>();
    for (Iterator<Call> calls = callsByTicket.values().iterator(); calls.hasNext(); ) {
      Call call = calls.next();
      boolean mayRunEarly =
          call.expedited()
              && call.dueMicros() != UNSCHEDULED
              && timeMicros >= earliestExpeditedMicros;
      if (call.dueMicros() <= timeMicros || mayRunEarly) {
        lagMicros = Math.max(tasks.isEmpty() ? 0 : lagMicros, call.dueMicros() - timeMicros);
        tasks.add(call.task());
        calls.remove();
      }
    }
    return tasks;
  }

  private synchronized long enqueueCall(Runnable task) {
    callsByTicket.put(++lastTicket, new Call(task, UNSCHEDULED, false));
    return lastTicket;
  }

  /**
   * Only the oldest call repeats its request, for all, so a backlog adds no load to the replayer.
   */
  private synchronized List<Message> createRequests(long ticket, int attempt) {
    int firstLateAttempt = lagMicros > 0 ? 1 : attemptCount;
    boolean late = attempt >= firstLateAttempt;
    callsByTicket.computeIfPresent(
        ticket, (key, call) -> new Call(call.task(), call.dueMicros(), late));
    boolean oldest = callsByTicket.lowerKey(ticket) == null;
    if (attempt > 0 && !oldest) {
      return List.of();
    }
    Message queued = new Message.CallsQueued(device, lastTicket, late);
    return attempt < firstLateAttempt + EXPEDITED_ATTEMPT_COUNT
            || !callsByTicket.containsKey(ticket)
        ? List.of(queued)
        : List.of(queued, new Message.CallsOverdue(device, bootRequired));
  }

  private synchronized boolean cancelCall(long ticket) {
    return callsByTicket.remove(ticket) != null;
  }
}
