package org.vikela.cli.blackbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Runs each task on its own thread, so that a blocked call does not reduce the offered load. */
final class TaskGroup implements AutoCloseable {
  interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();

  synchronized void startTask(Task task) {
    if (executor.isShutdown()) {
      return;
    }
    executor.execute(
        () -> {
          try {
            task.run();
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          } catch (IOException | RuntimeException | AssertionError e) {
            failures.add(e);
          }
        });
  }

  /** Interrupts the tasks, and throws if any of them has failed. */
  @Override
  public void close() throws InterruptedException {
    synchronized (this) {
      executor.shutdownNow();
    }
    assertThat(executor.awaitTermination(1, TimeUnit.MINUTES)).as("all tasks ended").isTrue();
    if (!failures.isEmpty()) {
      throw new AssertionError(failures.size() + " client task(s) failed", failures.peek());
    }
  }
}
