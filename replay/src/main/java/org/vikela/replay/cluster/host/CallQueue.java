package org.vikela.replay.cluster.host;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.vikela.node.host.DeviceUnavailableException;

/**
 * A device's HTTP calls that wait for a step at the run's present time. A note that was saved at
 * the stale time of the last step would expire early.
 */
final class CallQueue {
  private static final int RETRY_MILLIS = 250;
  private static final long UNSCHEDULED = Long.MAX_VALUE;

  private record Call(Runnable task, long dueMicros) {}

  private final NavigableMap<Long, Call> callsByTicket = new TreeMap<>();
  private final LongConsumer stepRequester;
  private final int attemptCount;
  private long lastTicket;

  /** {@code stepRequester} asks the replayer to schedule the calls up to a ticket. */
  CallQueue(LongConsumer stepRequester, int failureTimeoutMillis) {
    this.stepRequester = stepRequester;
    attemptCount = Math.max(2, 2 * failureTimeoutMillis / RETRY_MILLIS);
  }

  /**
   * Blocks until a step has run {@code action}. If the device does not reach the present within two
   * failure timeouts, the run is overloaded, and its next step is the device's present.
   *
   * @throws DeviceUnavailableException if no step came, in which case {@code action} never runs
   */
  <T> T awaitCall(Supplier<T> action) {
    FutureTask<T> task = new FutureTask<>(action::get);
    long ticket = enqueueCall(task);
    for (int attempt = 0; attempt < 2 * attemptCount || !cancelCall(ticket); attempt++) {
      if (attempt == attemptCount) {
        expediteCall(ticket);
      }
      stepRequester.accept(ticket);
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

  synchronized void scheduleCalls(long lastScheduledTicket, long dueMicros) {
    callsByTicket
        .headMap(lastScheduledTicket, true)
        .replaceAll((ticket, call) -> new Call(call.task(), Math.min(call.dueMicros(), dueMicros)));
  }

  /** Removes and returns the calls for a step at {@code timeMicros}, in order of arrival. */
  synchronized List<Runnable> takeDueCalls(long timeMicros) {
    List<Runnable> tasks = new ArrayList<>();
    callsByTicket
        .values()
        .removeIf(call -> call.dueMicros() <= timeMicros && tasks.add(call.task()));
    return tasks;
  }

  private synchronized long enqueueCall(Runnable task) {
    callsByTicket.put(++lastTicket, new Call(task, UNSCHEDULED));
    return lastTicket;
  }

  private synchronized void expediteCall(long ticket) {
    callsByTicket.computeIfPresent(ticket, (key, call) -> new Call(call.task(), 0));
  }

  private synchronized boolean cancelCall(long ticket) {
    return callsByTicket.remove(ticket) != null;
  }
}
