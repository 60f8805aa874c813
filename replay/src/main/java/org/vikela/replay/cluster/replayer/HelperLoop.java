package org.vikela.replay.cluster.replayer;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.vikela.replay.time.ParallelLoop;
import org.vikela.replay.time.SpinWait;
import org.vikela.runtime.driver.DaemonThreads;

/**
 * A loop for machines that have no cores to spare for polling. Its helpers sleep between loops, and
 * the caller runs every iteration that no helper has claimed, so a late helper delays nothing.
 * Thread-safe; of concurrent loops, helpers join the latest.
 */
final class HelperLoop implements ParallelLoop {
  /** About twice the time in which a sleeping thread resumes on a virtual machine. */
  private static final int MIN_SHARED_WORK_MICROS = 150;

  private record Loop(
      int count,
      IntConsumer body,
      AtomicInteger claimedCount,
      AtomicInteger finishedCount,
      AtomicReference<@Nullable Throwable> failure) {

    void runUnclaimedIterations() {
      for (int index = claimedCount.getAndIncrement();
          index < count;
          index = claimedCount.getAndIncrement()) {
        try {
          body.accept(index);
        } catch (RuntimeException | Error e) {
          failure.set(e);
        }
        finishedCount.incrementAndGet();
      }
    }
  }

  private final List<Thread> helpers = new ArrayList<>();
  private final AtomicReference<@Nullable Loop> latest = new AtomicReference<>();

  /** Starts {@code helperCount} daemon threads. */
  HelperLoop(int helperCount) {
    for (int index = 0; index < helperCount; index++) {
      helpers.add(new DaemonThreads("loop-helper").newThread(this::runHelper));
    }
    helpers.forEach(Thread::start);
  }

  @Override
  public void runIterations(int count, int workMicros, IntConsumer body) {
    if (helpers.isEmpty() || workMicros < MIN_SHARED_WORK_MICROS) {
      SEQUENTIAL.runIterations(count, workMicros, body);
      return;
    }
    Loop loop =
        new Loop(count, body, new AtomicInteger(), new AtomicInteger(), new AtomicReference<>());
    latest.set(loop);
    helpers.forEach(LockSupport::unpark);
    loop.runUnclaimedIterations();
    for (int poll = 0; loop.finishedCount().get() < count; poll++) {
      SpinWait.pause(poll);
    }
    latest.compareAndSet(loop, null);
    Throwable thrown = loop.failure().get();
    if (thrown instanceof Error error) {
      throw error;
    } else if (thrown != null) {
      throw (RuntimeException) thrown;
    }
  }

  private void runHelper() {
    while (true) {
      Loop loop = latest.get();
      if (loop != null) {
        loop.runUnclaimedIterations();
      }
      LockSupport.park();
    }
  }
}
