package org.vikela.replay.simulation;

import java.util.List;
import java.util.concurrent.CompletableFuture;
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
  private static final int FRAME_OR_TIMER_STEP_MICROS = 100;
  private static final int OTHER_STEP_MICROS = 30;

  private final List<Handset> handsets;
  private final CooperativeLoop loop;

  LocalDriver(List<Handset> handsets, CooperativeLoop loop) {
    this.handsets = handsets;
    this.loop = loop;
  }

  @Override
  public CompletableFuture<List<HandsetReply>> stepHandsets(List<HandsetRequest> requests) {
    loop.helpSharedLoop();
    return CompletableFuture.completedFuture(
        loop.mapItems(requests, estimateWorkMicros(requests), this::runStep));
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

  private static int estimateWorkMicros(List<HandsetRequest> requests) {
    int workMicros = 0;
    for (HandsetRequest request : requests) {
      List<RadioEvent> events = request.events();
      boolean expensive = events.isEmpty() || events.get(0) instanceof RadioEvent.FramesReceived;
      workMicros += expensive ? FRAME_OR_TIMER_STEP_MICROS : OTHER_STEP_MICROS;
    }
    return workMicros;
  }
}
