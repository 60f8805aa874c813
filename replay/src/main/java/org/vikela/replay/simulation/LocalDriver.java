package org.vikela.replay.simulation;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.handset.BatchRunner;
import org.vikela.replay.handset.Handset;
import org.vikela.replay.handset.HandsetFactory;
import org.vikela.replay.handset.HandsetReply;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.handset.MemoryStorage;
import org.vikela.replay.handset.StepBatch;
import org.vikela.replay.handset.ValueInterner;
import org.vikela.replay.settings.RunSettings;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Scenario;

/**
 * Steps handsets in this process, on in-memory disks: those of a gathering on the pool's reserved
 * workers, and all others on the calling thread.
 */
final class LocalDriver implements BatchRunner {
  private static final int STEP_WORK_MICROS = 100;
  private static final CompletableFuture<Void> COMPLETED = CompletableFuture.completedFuture(null);

  private final List<MemoryStorage> storages;
  private final List<Handset> handsets;
  private final WorkerPool pool;

  LocalDriver(
      Scenario scenario, RunSettings settings, Consumer<HistoryRecord> history, WorkerPool pool) {
    this.pool = pool;
    HandsetFactory factory = new HandsetFactory(scenario.devices(), scenario.fileSizes(), settings);
    int deviceCount = scenario.devices().size();
    ValueInterner interner = new ValueInterner();
    storages =
        Stream.generate(() -> new MemoryStorage(history, interner)).limit(deviceCount).toList();
    handsets =
        IntStream.range(0, deviceCount)
            .mapToObj(device -> factory.createHandset(device, storages.get(device)))
            .toList();
  }

  @Override
  public CompletableFuture<Void> runBatch(StepBatch batch) {
    pool.helpLatestLoop();
    int stepCount = batch.getStepCount();
    if (pool.shouldShare(stepCount, stepCount * STEP_WORK_MICROS)) {
      pool.runSharedLoop(stepCount, index -> batch.runStep(index, this::runStep));
    } else {
      for (int index = 0; index < stepCount; index++) {
        batch.runStep(index, this::runStep);
      }
    }
    return COMPLETED;
  }

  List<Handset> getHandsets() {
    return handsets;
  }

  /** Passes the end of each device's commits to {@code history}. Call it after the last step. */
  void recordCommitsEnded(Consumer<HistoryRecord> history) {
    handsets.forEach(handset -> history.accept(handset.createCommitsEnded()));
  }

  /** A reserved worker leaves the update of the disk's rows to the time between two batches. */
  private HandsetReply runStep(HandsetRequest request) {
    HandsetReply reply = handleRequest(request);
    if (reply instanceof HandsetReply.Stepped stepped && stepped.output().commitCount() > 0) {
      pool.deferAction(storages.get(request.device())::applyQueuedWrites);
    }
    return reply;
  }

  private HandsetReply handleRequest(HandsetRequest request) {
    try {
      return handsets.get(request.device()).handleRequest(request);
    } catch (RuntimeException e) {
      throw new IllegalStateException(
          "device index %d failed at %s s"
              .formatted(request.device(), Micros.formatSeconds(request.timeMicros())),
          e);
    }
  }
}
