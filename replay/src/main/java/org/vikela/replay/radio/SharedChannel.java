package org.vikela.replay.radio;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.Bearer;
import org.vikela.replay.time.EventQueue;

/**
 * The BLE band or one Wi-Fi channel, shared as a fluid among the flows that have a frame on the
 * air. A flow loads every radio in range of its sender. On Wi-Fi the most loaded of those sets its
 * share, and on BLE the more loaded of its two ends. Shares are recomputed only when the flows or
 * the range change.
 */
final class SharedChannel {
  /** Absorbs floating-point error in a frame's remaining airtime. */
  private static final double TOLERANCE_MICROS = 0.01;

  private final EventQueue queue;
  private final int capacity;
  private final int channelIndex;
  private final Bearer bearer;
  private final List<Flow> flows = new ArrayList<>(0);
  private long timeMicros;
  private boolean sharesValid = true;
  private long frameEndMicros = EventQueue.NEVER;

  /** The flow whose frame ends at {@code frameEndMicros}; null if that must be computed. */
  private @Nullable Flow nextFlow;

  /** Creates a channel that carries {@code capacity} flows at their full rate. */
  SharedChannel(EventQueue queue, int channelIndex, Bearer bearer, int capacity) {
    this.queue = queue;
    this.capacity = capacity;
    this.channelIndex = channelIndex;
    this.bearer = bearer;
  }

  void addFlow(Flow flow) {
    invalidateShares();
    flows.add(flow);
  }

  /** Removes {@code flow}, after crediting it with its airtime until now. */
  void removeFlow(Flow flow) {
    invalidateShares();
    flows.remove(flow);
    flow.applyDemand(channelIndex, 0);
  }

  void handleRangeChange() {
    invalidateShares();
    flows.forEach(flow -> flow.applyDemand(channelIndex, 0));
  }

  /** Integrates the current shares until now; they are computed again before time advances. */
  private void invalidateShares() {
    advanceFlows();
    sharesValid = false;
    nextFlow = null;
  }

  /** Returns when the next frame ends, or never. Must be called before time advances. */
  long getFrameEndMicros() {
    if (flows.isEmpty()) {
      return EventQueue.NEVER;
    }
    if (nextFlow == null) {
      if (!sharesValid) {
        assignShares();
      }
      frameEndMicros = EventQueue.NEVER;
      for (Flow flow : flows) {
        long endMicros =
            timeMicros
                + (long) Math.max(0, Math.ceil(flow.computeDelayMicros() - TOLERANCE_MICROS));
        if (endMicros < frameEndMicros) {
          frameEndMicros = endMicros;
          nextFlow = flow;
        }
      }
    }
    return frameEndMicros;
  }

  /** Ends the frame that {@link #getFrameEndMicros} announced for now. */
  void endNextFrame() {
    Flow flow = Objects.requireNonNull(nextFlow);
    advanceFlows();
    nextFlow = null;
    flow.completeFrame();
  }

  private void advanceFlows() {
    long elapsedMicros = queue.getNowMicros() - timeMicros;
    if (elapsedMicros > 0) {
      flows.forEach(flow -> flow.advanceBy(elapsedMicros));
      timeMicros += elapsedMicros;
    }
  }

  private void assignShares() {
    sharesValid = true;
    int[] demands = new int[flows.size()];
    int totalDemand = 0;
    for (int index = 0; index < demands.length; index++) {
      demands[index] = flows.get(index).computeDemand();
      totalDemand += demands[index];
    }
    boolean uniform = totalDemand <= capacity * Flow.FULL_DEMAND || isOneClique();
    for (int index = 0; index < demands.length && !uniform; index++) {
      flows.get(index).applyDemand(channelIndex, demands[index]);
    }
    for (int index = 0; index < demands.length; index++) {
      Flow flow = flows.get(index);
      double load = (double) (uniform ? totalDemand : findMaxLoad(flow)) / Flow.FULL_DEMAND;
      flow.setShare(
          Math.min(1, capacity / load) * demands[index] / Flow.FULL_DEMAND,
          bearer == Bearer.WIFI ? ContentionCurve.getEfficiency((int) Math.round(load)) : 1);
    }
  }

  /** Returns true only if every flow's sender is in range of every other's. */
  private boolean isOneClique() {
    ActiveGathering gathering = flows.get(0).getSender().range.findGathering();
    for (Flow flow : flows) {
      List<Range.Presence> presences = flow.getSender().range.presences;
      if (presences.isEmpty()
          || presences.get(0).gathering() != gathering
          || presences.get(0).attendance().position() != null) {
        return false;
      }
    }
    return true;
  }

  private int findMaxLoad(Flow flow) {
    int maxLoad =
        Math.max(
            flow.getSender().channelLoads[channelIndex],
            flow.getReceiver().channelLoads[channelIndex]);
    if (bearer == Bearer.WIFI) {
      for (Radio radio : flow.getSender().range.listRadios()) {
        maxLoad = Math.max(maxLoad, radio.channelLoads[channelIndex]);
      }
    }
    return maxLoad;
  }
}
