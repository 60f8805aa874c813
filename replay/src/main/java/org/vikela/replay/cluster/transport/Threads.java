package org.vikela.replay.cluster.transport;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Thread helpers for processes that end by exit or kill, never by interruption. */
public final class Threads {
  private Threads() {}

  public static void startDaemon(String name, Runnable task) {
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    thread.start();
  }

  /** Sleeps for at most {@code millis}; callers poll in a loop. */
  public static void sleepMillis(long millis) {
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
  }
}
