package org.vikela.replay.handset;

import java.util.concurrent.CompletableFuture;

/** Runs the steps of an encounter. Called from the scheduler's executor. */
public interface BatchRunner {
  /** Starts {@code batch} without waiting for another process. A failed future fails the run. */
  CompletableFuture<Void> runBatch(StepBatch batch);
}
