package org.vikela.replay.cluster.replayer;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs tasks one at a time and in order, on whichever submitting thread finds it idle. */
final class SerialExecutor implements Executor {
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

  /** Counts the running task too; it starts at 1, so that tasks queue until {@link #start}. */
  private final AtomicInteger taskCount = new AtomicInteger(1);

  void start() {
    runQueuedTasks();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (taskCount.getAndIncrement() == 0) {
      tasks.remove().run();
      runQueuedTasks();
    }
  }

  private void runQueuedTasks() {
    while (taskCount.decrementAndGet() > 0) {
      tasks.remove().run();
    }
  }
}
