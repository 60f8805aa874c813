package org.vikela.replay.scheduler;

/**
 * What the scheduler submits to its executor. Any order gives the same results; the highest {@code
 * rank} first gives the shortest run.
 *
 * @param rank the estimated cost of the longest chain of encounters that waits for this task
 */
public record RankedTask(long rank, Runnable action) implements Runnable {
  @Override
  public void run() {
    action.run();
  }
}
