package org.vikela.core.routing;

import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;

/** Reads the cost of a destination from one device's advert. */
record AdvertisedReach(Membership membership, Member member, Advert advert) {
  /** The cost from any member of a village to a given one, where nothing better is known. */
  private static final int WITHIN_VILLAGE_COST = 96;

  /** One device's route to a destination; a {@code resident} lives in the destination's village. */
  record Route(int memberIndex, int key, int cost, boolean resident, float contactsPerDay) {}

  Route findRoute(int destinationIndex) {
    Member destination = membership.findMember(destinationIndex);
    boolean resident = destination != null && destination.villageIndex() == member.villageIndex();
    int key = chooseKey(destination, resident);
    return new Route(member.index(), key, computeCost(key), resident, advert.contactsPerDay());
  }

  /** Returns the most specific target of {@code destination} that the device has a route to. */
  private int chooseKey(@Nullable Member destination, boolean resident) {
    if (destination == null) {
      return Targets.BACKBONE_KEY;
    }
    int deviceKey = Targets.getDeviceKey(destination);
    if (advert.getMeanCost(deviceKey) < Reach.MAX_COST) {
      return deviceKey;
    }
    if (resident) {
      return Targets.getLocalKey(destination, membership.getBaseRoster());
    }
    int villageKey = Targets.getVillageKey(destination);
    return advert.getMeanCost(villageKey) < Reach.MAX_COST ? villageKey : Targets.BACKBONE_KEY;
  }

  /**
   * Returns the cost of a destination whose key is {@code key}; any route beats the default one.
   */
  private int computeCost(int key) {
    int cost = advert.getPresentCost(key);
    if (key == Targets.BACKBONE_KEY) {
      return cost + Reach.MAX_COST + WITHIN_VILLAGE_COST;
    }
    if (Targets.isLocalKey(key)) {
      return Math.min(cost, WITHIN_VILLAGE_COST);
    }
    return Targets.isVillageKey(key) ? cost + WITHIN_VILLAGE_COST : cost;
  }
}
