package org.vikela.replay.handset;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Steps handsets that exchange whole batches of requests and replies, as other processes do. */
@FunctionalInterface
public interface HandsetDriver extends BatchRunner {
  /**
   * Starts {@code requests}, which are for distinct devices and may run in parallel, without
   * waiting for another thread or process. A failed future fails the run.
   *
   * @return the replies in the order of {@code requests}
   */
  CompletableFuture<List<HandsetReply>> stepHandsets(List<HandsetRequest> requests);

  @Override
  default CompletableFuture<Void> runBatch(StepBatch batch) {
    return stepHandsets(batch.takeRequests()).thenAccept(batch::setReplies);
  }
}
