package org.vikela.plan.programme;

import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;

/** Prices networks at the monthly costs that a programme enters. */
public record Costs(Programme programme) {
  /**
   * Returns the monthly cost of {@code network} beyond the present one's, or NaN if it adds
   * something whose cost is unknown.
   */
  public double computeAddedCost(Network network) {
    Map<Assumption, Integer> addedCounts = countItems(network);
    countItems(programme.network())
        .forEach((price, count) -> addedCounts.merge(price, -count, Integer::sum));
    double total = 0;
    for (Map.Entry<Assumption, Integer> entry : addedCounts.entrySet()) {
      double price = programme.assumptions().getValue(entry.getKey());
      total += price == 0 && entry.getValue() > 0 ? Double.NaN : price * entry.getValue();
    }
    return total;
  }

  /** Returns the number of paid items of {@code network}, by the assumption that is their price. */
  private Map<Assumption, Integer> countItems(Network network) {
    BitSet relaySites = programme.findFixedDeviceSites(network);
    BitSet connectedSites = programme.findOnlineSites(network);
    connectedSites.and(relaySites);
    relaySites.andNot(programme.findFacilities());
    for (Equipment equipment : network.equipment()) {
      if (equipment.isUplink()) {
        connectedSites.set(equipment.site());
        connectedSites.set(equipment.otherSite());
      }
    }
    int phoneCount =
        network.hubCount() == 0 ? 0 : programme.countWorkers() + network.couriers().size();
    Map<Assumption, Integer> counts = new EnumMap<>(Assumption.class);
    counts.put(Assumption.HUB_MONTHLY_COST, network.hubCount());
    counts.put(Assumption.DATA_MONTHLY_COST, phoneCount + connectedSites.cardinality());
    counts.put(Assumption.RELAY_MONTHLY_COST, relaySites.cardinality());
    counts.put(Assumption.GATEWAY_MONTHLY_COST, network.findGatewaySites().cardinality());
    counts.put(Assumption.COURIER_MONTHLY_COST, network.couriers().size());
    return counts;
  }
}
