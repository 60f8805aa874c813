package org.vikela.core.routing;

import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.routing.split.TokenSplit;

/**
 * The gain that a new copy must bring. It grows with age, because most old notes are delivered
 * already.
 */
final class TransferCost {
  private final DeviceClock clock;
  private final float costPerMicro;
  private final float maxCost;

  TransferCost(Kernel kernel) {
    clock = kernel.getClock();
    costPerMicro =
        (float) (kernel.getPolicies().getValue(RoutingParameters.DAILY_TRANSFER_COST) / Micros.DAY);
    maxCost = (float) kernel.getPolicies().getValue(RoutingParameters.MAX_TRANSFER_COST);
  }

  float computeCost(RoutedNote note) {
    long overdueMicros =
        Math.max(0, clock.getAgeMicros() - note.getPriorityStartMicros() - Micros.DAY);
    return Math.min(maxCost, TokenSplit.TRANSFER_COST + costPerMicro * overdueMicros);
  }
}
