package org.vikela.plan.programme;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * A programme's couriers, relays, uplinks, gateways and hubs.
 *
 * @param visitShare the share of referrals that their senders take to the village's centre
 */
public record Network(
    List<Courier> couriers, List<Equipment> equipment, int hubCount, double visitShare) {
  /** Adds {@code carrier}. A courier replaces the one with its id. */
  public Network withCarrier(Carrier carrier) {
    if (carrier instanceof Courier courier) {
      return new Network(
          Stream.concat(withoutCourier(courier.id()).couriers.stream(), Stream.of(courier))
              .toList(),
          equipment,
          hubCount,
          visitShare);
    }
    return new Network(
        couriers,
        Stream.concat(equipment.stream(), Stream.of((Equipment) carrier)).toList(),
        hubCount,
        visitShare);
  }

  public Network withoutCourier(int id) {
    return new Network(
        couriers.stream().filter(courier -> courier.id() != id).toList(),
        equipment,
        hubCount,
        visitShare);
  }

  public Network withHub() {
    return new Network(couriers, equipment, Math.max(1, hubCount), visitShare);
  }

  /** Raises the visit share to {@code minVisitShare}. */
  public Network withVisits(double minVisitShare) {
    return new Network(couriers, equipment, hubCount, Math.max(minVisitShare, visitShare));
  }

  /** Returns the sites that have a narrowband modem. */
  public BitSet findGatewaySites() {
    BitSet sites = new BitSet();
    for (Equipment link : equipment) {
      if (link.narrowband()) {
        sites.set(link.site());
        sites.set(link.otherSite());
      }
    }
    return sites;
  }

  public int findUnusedCourierId() {
    BitSet ids = new BitSet();
    couriers.forEach(courier -> ids.set(courier.id()));
    return ids.nextClearBit(0);
  }
}
