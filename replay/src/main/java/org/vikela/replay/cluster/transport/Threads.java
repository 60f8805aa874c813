package org.vikela.replay.cluster.transport;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Waiting in processes that end by exit or kill, never by interruption. */
public final class Threads {

  private Threads() {}

  /** Sleeps for at most {@code millis}; callers poll in a loop. */
  public static void sleepMillis(long millis) {
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
  }
}
