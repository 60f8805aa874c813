package org.vikela.core.platform;

import java.util.List;

/** Runs computations that share no state, so their order cannot change a result. */
@FunctionalInterface
public interface TaskRunner {
  TaskRunner SEQUENTIAL = tasks -> tasks.forEach(Runnable::run);

  /** Returns once all {@code tasks} have run, on any threads, and their writes are visible. */
  void runAll(List<Runnable> tasks);
}
