package org.vikela.runtime.driver;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Wakes long polls when a device has committed. Thread-safe. */
public final class ChangeSignal {
  private long version;

  public synchronized void notifyChanged() {
    version++;
    notifyAll();
  }

  /**
   * Returns the first result of {@code query} that is ready, or the last one at {@code timeout}.
   */
  public <T> T waitUntil(Supplier<T> query, Predicate<T> isReady, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      long seenVersion = getVersion();
      T result = query.get();
      if (isReady.test(result) || !waitForChange(seenVersion, deadlineNanos)) {
        return result;
      }
    }
  }

  private synchronized long getVersion() {
    return version;
  }

  private synchronized boolean waitForChange(long seenVersion, long deadlineNanos) {
    try {
      while (deadlineNanos - System.nanoTime() > 0) {
        if (version != seenVersion) {
          return true;
        }
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return false;
  }
}
