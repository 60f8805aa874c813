package org.vikela.replay.time;

/** The pause of a thread that polls for work instead of sleeping. */
public final class SpinWait {
  /** About 0.1 microseconds, during which a sibling hardware thread has the core. */
  private static final int PAUSES_PER_POLL = 4;

  private static final int POLLS_PER_YIELD = 256;

  private SpinWait() {}

  /** Pauses after poll number {@code pollIndex}, and regularly yields to runnable threads. */
  @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on the yield.
  public static void pause(int pollIndex) {
    if (Math.floorMod(pollIndex, POLLS_PER_YIELD) == POLLS_PER_YIELD - 1) {
      Thread.yield();
    }
    for (int count = 0; count < PAUSES_PER_POLL; count++) {
      Thread.onSpinWait();
    }
  }
}
