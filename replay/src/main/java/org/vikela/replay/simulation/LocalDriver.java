package org.vikela.replay.simulation;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.vikela.replay.handset.Handset;
import org.vikela.replay.handset.HandsetDriver;
import org.vikela.replay.handset.HandsetReply;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.scenario.Micros;

/**
 * Steps handsets in this process: on the calling thread, helped by others when a batch is large.
 */
final class LocalDriver implements HandsetDriver {
  private static final int STEP_WORK_MICROS = 100;

  private final List<Handset> handsets;
  private final WorkerPool pool;

  LocalDriver(List<Handset> handsets, WorkerPool pool) {
    this.handsets = handsets;
    this.pool = pool;
  }

  @Override
  public CompletableFuture<List<HandsetReply>> stepHandsets(List<HandsetRequest> requests) {
    pool.helpLatestLoop();
    return CompletableFuture.completedFuture(
        pool.mapItems(requests, requests.size() * STEP_WORK_MICROS, this::runStep));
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
