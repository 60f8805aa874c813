package org.vikela.replay.simulation;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.RadioEvent;
import org.vikela.replay.handset.Handset;
import org.vikela.replay.handset.HandsetDriver;
import org.vikela.replay.handset.HandsetReply;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.scenario.Micros;

/**
 * Steps handsets in this process. Large batches come from gatherings, which are a run's critical
 * path, so every thread helps with the latest one before it runs a step of its own.
 */
final class LocalDriver implements HandsetDriver {
  /** An idle thread is woken for each this much estimated work. */
  private static final int WORK_PER_THREAD_MICROS = 100;

  private static final int FRAME_STEP_MICROS = 100;
  private static final int OTHER_STEP_MICROS = 10;

  /** How long a caller waits for its helpers, so that its encounter does not queue for a thread. */
  private static final long JOIN_SPIN_NANOS = 1_000_000;

  /** How long a helper waits for the next batch, while most of the threads are free. */
  private static final long HELPER_SPIN_NANOS = 1_000_000;

  private final List<Handset> handsets;
  private final Executor executor;
  private final int threadCount;
  private final AtomicReference<@Nullable Batch> sharedBatch = new AtomicReference<>();
  private final AtomicInteger helperCount = new AtomicInteger();

  LocalDriver(List<Handset> handsets, Executor executor, int threadCount) {
    this.handsets = handsets;
    this.executor = executor;
    this.threadCount = threadCount;
  }

  @Override
  public CompletableFuture<List<HandsetReply>> stepHandsets(List<HandsetRequest> requests) {
    helpSharedBatch();
    Batch batch = new Batch(requests);
    int usefulHelperCount =
        Math.min(threadCount, estimateWorkMicros(requests) / WORK_PER_THREAD_MICROS) - 1;
    if (usefulHelperCount > 0) {
      sharedBatch.set(batch);
      for (int count = helperCount.get(); count < usefulHelperCount; count++) {
        helperCount.incrementAndGet();
        executor.execute(this::runHelper);
      }
    }
    batch.runUnclaimedSteps();
    if (!batch.completion.isDone()) {
      long deadlineNanos = System.nanoTime() + JOIN_SPIN_NANOS;
      while (!batch.completion.isDone() && System.nanoTime() - deadlineNanos < 0) {
        Thread.onSpinWait();
      }
    }
    return batch.completion;
  }

  private void runHelper() {
    long deadlineNanos = System.nanoTime() + HELPER_SPIN_NANOS;
    do {
      if (helpSharedBatch()) {
        deadlineNanos = System.nanoTime() + HELPER_SPIN_NANOS;
      }
      Thread.onSpinWait();
    } while (helperCount.get() <= threadCount / 2 - 2 && System.nanoTime() - deadlineNanos < 0);
    helperCount.decrementAndGet();
  }

  private boolean helpSharedBatch() {
    Batch batch = sharedBatch.get();
    if (batch != null) {
      batch.runUnclaimedSteps();
      sharedBatch.compareAndSet(batch, null);
    }
    return batch != null;
  }

  private static int estimateWorkMicros(List<HandsetRequest> requests) {
    int workMicros = 0;
    for (HandsetRequest request : requests) {
      List<RadioEvent> events = request.events();
      boolean hasFrames = !events.isEmpty() && events.get(0) instanceof RadioEvent.FramesReceived;
      workMicros += hasFrames ? FRAME_STEP_MICROS : OTHER_STEP_MICROS;
    }
    return workMicros;
  }

  private final class Batch {
    final CompletableFuture<List<HandsetReply>> completion = new CompletableFuture<>();

    private final List<HandsetRequest> requests;
    private final HandsetReply[] replies;
    private final AtomicInteger claimedCount = new AtomicInteger();
    private final AtomicInteger finishedCount = new AtomicInteger();

    Batch(List<HandsetRequest> requests) {
      this.requests = requests;
      replies = new HandsetReply[requests.size()];
    }

    void runUnclaimedSteps() {
      for (int index = claimedCount.getAndIncrement();
          index < replies.length;
          index = claimedCount.getAndIncrement()) {
        runStep(index);
      }
    }

    private void runStep(int index) {
      HandsetRequest request = requests.get(index);
      try {
        replies[index] = handsets.get(request.device()).handleRequest(request);
        if (finishedCount.incrementAndGet() == replies.length) {
          completion.complete(Arrays.asList(replies));
        }
      } catch (RuntimeException e) {
        String message =
            "device index %d failed at %s s"
                .formatted(request.device(), Micros.formatSeconds(request.timeMicros()));
        completion.completeExceptionally(new IllegalStateException(message, e));
      } catch (Error e) {
        completion.completeExceptionally(e);
      }
    }
  }
}
