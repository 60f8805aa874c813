package org.vikela.core.message.exchange;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.message.buffer.Copy;

/** Offers again, with a backoff for each, the copies that a persistent session could not move. */
final class SkippedCopies {
  /** A roster entry that the peer lacked has usually arrived by then. */
  private static final long MIN_DELAY_MICROS = 5 * Micros.SECOND;

  private static final long MAX_DELAY_MICROS = Micros.HOUR;
  private static final int BACKOFF_FACTOR = 4;

  /** {@code dueMicros} is {@code Long.MAX_VALUE} from a retry until the copy is skipped again. */
  private record Retry(long delayMicros, long dueMicros) {}

  private final DeviceClock clock;
  private final Timers.Timer timer;
  private final Consumer<List<Copy>> retrier;
  private final Map<Copy, Retry> retries = new LinkedHashMap<>();
  private long nextMicros = Long.MAX_VALUE;

  SkippedCopies(Kernel kernel, Consumer<List<Copy>> retrier) {
    clock = kernel.getClock();
    timer = kernel.getTimers().createTimer(this::retryDueCopies);
    this.retrier = retrier;
  }

  void addCopy(Copy copy) {
    Retry previous = retries.get(copy);
    if (copy.getTokenCount() == 0 || isWaiting(copy)) {
      return;
    }
    long delayMicros =
        previous == null
            ? MIN_DELAY_MICROS
            : Math.min(MAX_DELAY_MICROS, BACKOFF_FACTOR * previous.delayMicros());
    long dueMicros = clock.getMonotonicMicros() + delayMicros;
    retries.put(copy, new Retry(delayMicros, dueMicros));
    nextMicros = Math.min(nextMicros, dueMicros);
    timer.scheduleAt(nextMicros);
  }

  boolean isWaiting(Copy copy) {
    Retry retry = retries.get(copy);
    return retry != null && retry.dueMicros() != Long.MAX_VALUE;
  }

  /** Forgets the copies whose retry has succeeded. No offer may be outstanding. */
  void removeFinished() {
    retries.keySet().removeIf(copy -> copy.getTokenCount() == 0 || !isWaiting(copy));
  }

  void cancelRetries() {
    timer.cancel();
  }

  private void retryDueCopies() {
    long nowMicros = clock.getMonotonicMicros();
    List<Copy> due = new ArrayList<>();
    nextMicros = Long.MAX_VALUE;
    for (Map.Entry<Copy, Retry> entry : retries.entrySet()) {
      if (entry.getValue().dueMicros() <= nowMicros) {
        due.add(entry.getKey());
        entry.setValue(new Retry(entry.getValue().delayMicros(), Long.MAX_VALUE));
      }
      nextMicros = Math.min(nextMicros, entry.getValue().dueMicros());
    }
    nextMicros = Math.max(nextMicros, nowMicros + MIN_DELAY_MICROS);
    timer.scheduleAt(nextMicros);
    due.sort(Copy.SEND_ORDER);
    retrier.accept(due);
  }
}
