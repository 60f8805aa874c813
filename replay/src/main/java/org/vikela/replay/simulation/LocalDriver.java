package org.vikela.replay.simulation;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.vikela.core.platform.DeviceOutput;
import org.vikela.core.platform.RadioCommand;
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

  private final HandsetFactory factory;
  private final List<MemoryStorage> storages;
  private final List<Handset> handsets;
  private final WorkerPool pool;

  LocalDriver(
      Scenario scenario, RunSettings settings, Consumer<HistoryRecord> history, WorkerPool pool) {
    this.pool = pool;
    factory = new HandsetFactory(scenario.devices(), scenario.fileSizes(), settings);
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
      pool.runSharedLoop(
          stepCount,
          batch::getDevice,
          index -> batch.runStep(index, this::runSharedStep),
          batch::prefetchCommands);
    } else {
      for (int index = 0; index < stepCount; index++) {
        batch.runStep(index, this::runStep);
        storages.get(batch.getDevice(index)).applyQueuedWrites();
      }
    }
    return COMPLETED;
  }

  /** Leaves what the reply does not depend on to the time between two batches. */
  private HandsetReply runSharedStep(HandsetRequest request) {
    HandsetReply reply = runStep(request);
    int device = request.device();
    if (reply instanceof HandsetReply.Stepped stepped) {
      DeviceOutput output = stepped.output();

      if (output.commitCount() > 0) {
        pool.deferAction(storages.get(device)::applyQueuedWrites);
      }
      for (RadioCommand command : output.commands()) {
        if (command instanceof RadioCommand.Connect connect) {
          pool.deferAction(() -> factory.precomputeAgreement(device, connect.address()));
        }
      }
    }
    return reply;
  }

  private HandsetReply runStep(HandsetRequest request) {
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
