package org.vikela.replay.cluster.host;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.vikela.replay.cluster.protocol.Message;
import org.vikela.runtime.driver.DaemonThreads;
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

  /** Repeats the requests of every queue, so that a waiting thread costs no CPU time. */
  private static final ScheduledExecutorService TIMER =
      Executors.newSingleThreadScheduledExecutor(new DaemonThreads("call-retries"));

  private static final class Call {
    final FutureTask<?> task;
    final boolean mayWrite;
    long dueMicros = UNSCHEDULED;
    int attempt;
    boolean expedited;

    Call(FutureTask<?> task, boolean mayWrite) {
      this.task = task;
      this.mayWrite = mayWrite;
    }
  }

  private final NavigableMap<Long, Call> callsByTicket = new TreeMap<>();
  private final int device;
  private final Consumer<Message> replayer;
  private final int attemptCount;
  private @Nullable Future<?> retries;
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
    return awaitAction(action, true);
  }

  /** Is {@link #awaitCall} for an {@code action} that only reads, and so starts no lifetime. */
  <T> T awaitQuery(Supplier<T> action) {
    return awaitAction(action, false);
  }

  private <T> T awaitAction(Supplier<T> action, boolean mayWrite) {
    FutureTask<T> task = new FutureTask<>(action::get);
    replayer.accept(enqueueCall(new Call(task, mayWrite)));
    updateTimer();
    try {
      return task.get();
    } catch (CancellationException e) {
      throw new DeviceUnavailableException("the device is not running; nothing was changed");
    } catch (ExecutionException | InterruptedException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }

  /** Returns how far behind the present the calls last taken are run. */
  synchronized long getLagMicros() {
    return lagMicros;
  }

  synchronized void scheduleCalls(long lastScheduledTicket, long dueMicros, long earliestMicros) {
    earliestExpeditedMicros = Math.max(earliestExpeditedMicros, earliestMicros);
    callsByTicket
        .headMap(lastScheduledTicket, true)
        .values()
        .forEach(call -> call.dueMicros = Math.min(call.dueMicros, dueMicros));
  }

  /** Removes and returns the calls for a step at {@code timeMicros}, in order of arrival. */
  synchronized List<Runnable> takeDueCalls(long timeMicros) {
    bootRequired = false;
    List<Runnable> tasks = new ArrayList<>();
    for (Iterator<Call> calls = callsByTicket.values().iterator(); calls.hasNext(); ) {
      Call call = calls.next();
      boolean mayRunEarly =
          call.expedited && call.dueMicros != UNSCHEDULED && timeMicros >= earliestExpeditedMicros;
      if (call.dueMicros <= timeMicros || mayRunEarly) {
        lagMicros = Math.max(tasks.isEmpty() ? 0 : lagMicros, call.dueMicros - timeMicros);
        tasks.add(call.task);
        calls.remove();
      }
    }
    updateTimer();
    return tasks;
  }

  private synchronized Message enqueueCall(Call call) {
    callsByTicket.put(++lastTicket, call);
    return new Message.CallsQueued(device, lastTicket, false, call.mayWrite);
  }

  /** Keeps the timer running exactly while a call waits. */
  private synchronized void updateTimer() {
    if (retries != null && callsByTicket.isEmpty()) {
      retries.cancel(false);
      retries = null;
    } else if (retries == null && !callsByTicket.isEmpty()) {
      retries =
          TIMER.scheduleWithFixedDelay(
              () -> countAttempt().forEach(replayer),
              RETRY_MILLIS,
              RETRY_MILLIS,
              TimeUnit.MILLISECONDS);
    }
  }

  /**
   * Refuses the calls that have timed out, and returns one request for all others: the last may
   * have been lost with a connection.
   */
  private synchronized List<Message> countAttempt() {
    int firstLateAttempt = lagMicros > 0 ? 1 : attemptCount;
    for (Iterator<Call> calls = callsByTicket.values().iterator(); calls.hasNext(); ) {
      Call call = calls.next();
      call.expedited = ++call.attempt >= firstLateAttempt;
      if (call.attempt >= 2 * attemptCount) {
        calls.remove();
        call.task.cancel(false);
      }
    }
    updateTimer();
    if (callsByTicket.isEmpty()) {
      return List.of();
    }
    Call oldest = callsByTicket.firstEntry().getValue();
    boolean mayWrite = callsByTicket.values().stream().anyMatch(call -> call.mayWrite);
    Message queued = new Message.CallsQueued(device, lastTicket, oldest.expedited, mayWrite);
    return oldest.attempt < firstLateAttempt + EXPEDITED_ATTEMPT_COUNT
        ? List.of(queued)
        : List.of(queued, new Message.CallsOverdue(device, bootRequired));
  }
}
