package org.vikela.replay.cluster.transport;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Waiting in processes that end by exit or kill, never by interruption. */
public final class Threads {
  /** About a microsecond, during which a sibling hardware thread has the core. */
  private static final int PAUSES_PER_POLL = 32;

  private static final int POLLS_PER_YIELD = 16;

  private Threads() {}

  /** Pauses after poll number {@code pollIndex}, and regularly yields to runnable threads. */
  @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on the yield.
  public static void pausePolling(int pollIndex) {
    if (pollIndex % POLLS_PER_YIELD == POLLS_PER_YIELD - 1) {
      Thread.yield();
    }
    for (int count = 0; count < PAUSES_PER_POLL; count++) {
      Thread.onSpinWait();
    }
  }

  /** Sleeps for at most {@code millis}; callers poll in a loop. */
  public static void sleepMillis(long millis) {
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
  }
}
