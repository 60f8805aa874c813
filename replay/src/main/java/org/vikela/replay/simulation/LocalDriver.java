package org.vikela.replay.simulation;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.vikela.replay.handset.Handset;
import org.vikela.replay.handset.HandsetDriver;
import org.vikela.replay.handset.HandsetReply;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.scenario.Micros;

/**
 * Steps handsets in this process: on the calling thread, helped by others when a batch is large.
 */
final class LocalDriver implements HandsetDriver {
  /** Waking a thread costs about as much as this many typical steps. */
  private static final int STEPS_PER_THREAD = 4;

  private final List<Handset> handsets;
  private final Executor executor;
  private final int threadCount;

  LocalDriver(List<Handset> handsets, Executor executor, int threadCount) {
    this.handsets = handsets;
    this.executor = executor;
    this.threadCount = threadCount;
  }

  @Override
  public CompletableFuture<List<HandsetReply>> stepHandsets(List<HandsetRequest> requests) {
    Batch batch = new Batch(requests);
    for (int helper = 1;
        helper < Math.min(threadCount, requests.size() / STEPS_PER_THREAD);
        helper++) {
      executor.execute(batch::runUnclaimedSteps);
    }
    batch.runUnclaimedSteps();
    return batch.completion;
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
