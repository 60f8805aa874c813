package org.vikela.runtime;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.StoreFullException;

/**
 * Refuses the repetitions of a write that did not fit, because each failed commit resets the
 * device's links. Not thread-safe.
 */
final class WriteBackoff {
  private static final long MIN_DELAY_MICROS = 15 * Micros.SECOND;
  private static final long MAX_DELAY_MICROS = 5 * Micros.MINUTE;

  /** A write that shrinks by this much is attempted at once. A keystroke stays below it. */
  private static final int MIN_REDUCTION_BYTES = 1024;

  private static final class Failure {
    long delayMicros;
    long retryMicros;
    int byteCount;

    /**
     * The maximum since the write last shrank, so that fluctuating free space causes few of them.
     */
    long freeBytes;
  }

  private final Map<String, Failure> failuresByKey = new HashMap<>();
  private final LongSupplier clockMicros;
  private final LongSupplier freeBytes;

  WriteBackoff(LongSupplier clockMicros, LongSupplier freeBytes) {
    this.clockMicros = clockMicros;
    this.freeBytes = freeBytes;
  }

  <T> T runWrite(String key, int byteCount, Supplier<T> write) {
    Failure previous = failuresByKey.get(key);
    if (previous != null) {
      boolean isSmaller = previous.byteCount - byteCount >= MIN_REDUCTION_BYTES;
      previous.byteCount = byteCount;
      if (isSmaller) {
        previous.freeBytes = 0;
      } else if (clockMicros.getAsLong() < previous.retryMicros
          && freeBytes.getAsLong() <= previous.freeBytes) {
        throw new StoreFullException("the device's storage is full; nothing was saved");
      }
    }
    try {
      T result = write.get();
      failuresByKey.remove(key);
      return result;
    } catch (StoreFullException e) {
      recordFailure(key, byteCount);
      throw e;
    }
  }

  private void recordFailure(String key, int byteCount) {
    long nowMicros = clockMicros.getAsLong();
    failuresByKey.values().removeIf(old -> nowMicros - old.retryMicros > MAX_DELAY_MICROS);
    Failure failure = failuresByKey.computeIfAbsent(key, absent -> new Failure());
    failure.delayMicros =
        Math.min(MAX_DELAY_MICROS, Math.max(MIN_DELAY_MICROS, 2 * failure.delayMicros));
    failure.retryMicros = nowMicros + failure.delayMicros;
    failure.byteCount = byteCount;
    failure.freeBytes = Math.max(failure.freeBytes, freeBytes.getAsLong());
  }
}
