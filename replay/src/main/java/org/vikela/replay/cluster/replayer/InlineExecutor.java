package org.vikela.replay.cluster.replayer;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;

/**
 * Runs the engine's tasks, which never block, on the thread that received the message they wait
 * for. A task submitted by another runs after it, so the stack stays shallow.
 */
final class InlineExecutor implements Executor {
  private static final ThreadLocal<Deque<Runnable>> TASKS =
      ThreadLocal.withInitial(ArrayDeque::new);

  @Override
  public void execute(Runnable task) {
    Deque<Runnable> tasks = TASKS.get();
    tasks.add(task);
    if (tasks.size() == 1) {
      for (; !tasks.isEmpty(); tasks.remove()) {
        tasks.element().run();
      }
    }
  }
}
