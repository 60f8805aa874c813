package org.vikela.replay.simulation;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.vikela.replay.scheduler.RankedTask;

/** The runnable tasks of a {@link WorkerPool}, highest rank first. Thread-safe. */
final class TaskQueue {
  private final Queue<RankedTask> tasks =
      new PriorityQueue<>(Comparator.comparingLong(task -> -task.rank()));

  /** Mirrors guarded state, so that a spinning thread need not take the lock. */
  private volatile boolean empty = true;

  private volatile boolean closed;

  synchronized void addTask(RankedTask task) {
    tasks.add(task);
    empty = false;
    notify();
  }

  /** Removes and returns the first task, or returns null at once if there is none. */
  @Nullable RankedTask pollTask() {
    if (empty) {
      return null;
    }
    synchronized (this) {
      RankedTask task = tasks.poll();
      empty = tasks.isEmpty();
      return task;
    }
  }

  /** Unless {@code hasOtherWork}, blocks until a task, {@link #wakeWaiters} or {@link #close}. */
  @SuppressWarnings("WaitNotInLoop") // The caller's loop also has other conditions to test.
  synchronized void awaitTask(BooleanSupplier hasOtherWork) throws InterruptedException {
    if (empty && !closed && !hasOtherWork.getAsBoolean()) {
      wait();
    }
  }

  synchronized void wakeWaiters() {
    notifyAll();
  }

  boolean isClosed() {
    return closed;
  }

  synchronized void close() {
    closed = true;
    notifyAll();
  }
}
