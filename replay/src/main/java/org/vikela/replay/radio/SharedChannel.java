package org.vikela.replay.radio;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.replay.time.EventQueue;

/**
 * The BLE band or one Wi-Fi channel, shared as a fluid among the flows that have a frame on the
 * air. A flow occupies every radio in range of its sender, and the most occupied of those radios
 * sets its share. Shares are recomputed only when the flows or the range change.
 */
final class SharedChannel {
  /** Absorbs floating-point error in a frame's remaining airtime. */
  private static final double TOLERANCE_MICROS = 0.01;

  private final EventQueue queue;
  private final int capacity;
  private final boolean collisions;
  private final List<Flow> flows = new ArrayList<>(0);
  private long timeMicros;
  private boolean sharesValid = true;
  private long frameEndMicros = EventQueue.NEVER;

  /** The flow whose frame ends at {@code frameEndMicros}; null if that must be computed. */
  private @Nullable Flow nextFlow;

  /**
   * Creates a channel that carries {@code capacity} flows at their full rate.
   *
   * @param collisions whether {@link ContentionCurve} applies
   */
  SharedChannel(EventQueue queue, int capacity, boolean collisions) {
    this.queue = queue;
    this.capacity = capacity;
    this.collisions = collisions;
  }

  void addFlow(Flow flow) {
    invalidateShares();
    flows.add(flow);
  }

  /** Removes {@code flow}, after crediting it with its airtime until now. */
  void removeFlow(Flow flow) {
    invalidateShares();
    flows.remove(flow);
  }

  /** Integrates the current shares until now; they are computed again before time advances. */
  void invalidateShares() {
    advanceFlows();
    sharesValid = false;
    nextFlow = null;
  }

  /** Returns when the next frame ends, or never. Must be called before time advances. */
  long getFrameEndMicros() {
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
    double[] demands = new double[flows.size()];
    double totalDemand = 0;
    for (int index = 0; index < demands.length; index++) {
      demands[index] = flows.get(index).computeDemand();
      totalDemand += demands[index];
    }
    Map<Radio, Double> loads =
        totalDemand <= capacity || hasCommonNeighbor() ? null : sumLoads(demands);
    for (int index = 0; index < demands.length; index++) {
      Flow flow = flows.get(index);
      double load = loads == null ? totalDemand : findMaxLoad(flow.getSender(), loads);
      flow.setShare(
          demands[index] * Math.min(1, capacity / load),
          collisions ? ContentionCurve.getEfficiency((int) Math.round(load)) : 1);
    }
  }

  /** Returns whether every sender occupies the first one, whose load is then the total demand. */
  private boolean hasCommonNeighbor() {
    Radio first = flows.get(0).getSender();
    for (Flow flow : flows) {
      if (flow.getSender() != first && !first.range.contains(flow.getSender())) {
        return false;
      }
    }
    return true;
  }

  private Map<Radio, Double> sumLoads(double[] demands) {
    Map<Radio, Double> loads = new HashMap<>();
    for (int index = 0; index < demands.length; index++) {
      for (Radio radio : flows.get(index).getSender().range.listRadios()) {
        loads.merge(radio, demands[index], Double::sum);
      }
    }
    return loads;
  }

  private static double findMaxLoad(Radio sender, Map<Radio, Double> loads) {
    double maxLoad = 0;
    for (Radio radio : sender.range.listRadios()) {
      maxLoad = Math.max(maxLoad, loads.getOrDefault(radio, 0.0));
    }
    return maxLoad;
  }
}
