package org.vikela.replay.cluster.transport;

/** Waiting in processes that end by exit or kill, never by interruption. */
public final class Threads {

  private Threads() {}

  /** Sleeps for at least {@code millis}, so callers may count polls as a lower bound of time. */
  public static void sleepMillis(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("a sleep of " + millis + " ms was interrupted", e);
    }
  }
}
