package org.vikela.replay.simulation;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.vikela.core.platform.RadioEvent;
import org.vikela.replay.handset.Handset;
import org.vikela.replay.handset.HandsetDriver;
import org.vikela.replay.handset.HandsetReply;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.scenario.Micros;

/**
 * Steps handsets in this process: on the calling thread, helped by others when a batch is large.
 */
final class LocalDriver implements HandsetDriver {
  /**
   * A helper thread is woken for each this much estimated work; waking it takes about half that.
   */
  private static final int WORK_PER_THREAD_MICROS = 100;

  private static final int FRAME_STEP_MICROS = 100;
  private static final int OTHER_STEP_MICROS = 10;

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
    int workMicros = 0;
    for (HandsetRequest request : requests) {
      workMicros += estimateWorkMicros(request);
    }
    int helperCount = Math.min(threadCount, workMicros / WORK_PER_THREAD_MICROS) - 1;
    for (int helper = 0; helper < helperCount; helper++) {
      executor.execute(batch::runUnclaimedSteps);
    }
    batch.runUnclaimedSteps();
    return batch.completion;
  }

  private static int estimateWorkMicros(HandsetRequest request) {
    List<RadioEvent> events = request.events();
    return !events.isEmpty() && events.get(0) instanceof RadioEvent.FramesReceived
        ? FRAME_STEP_MICROS
        : OTHER_STEP_MICROS;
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
