package org.vikela.core.routing.reach;

import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Roster;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** What one device says of itself as a carrier at the start of a session. */
public record CarrierProfile(Member member, Roster roster, Advert advert, Activity activity) {
  /** The cost from any member of a village to a given one, where nothing better is known. */
  private static final int WITHIN_VILLAGE_COST = 96;

  public static CarrierProfile read(Member member, Roster roster, ByteReader reader) {
    return new CarrierProfile(member, roster, Advert.read(reader), Activity.read(reader));
  }

  public void write(ByteWriter writer) {
    advert.write(writer);
    activity.write(writer);
  }

  /** Returns the route to {@code destination}; null stands for one that the roster lacks. */
  public Route findRoute(@Nullable Member destination) {
    boolean resident = destination != null && destination.villageIndex() == member.villageIndex();
    int key = chooseKey(destination, resident);
    int meanCost = addLastLeg(key, advert.getMeanCost(key));
    Advert.Forecast forecast = advert.findForecast(key);
    int[] laterCosts = new int[Route.LATER_HOURS.size()];
    for (int index = 0; index < laterCosts.length; index++) {
      laterCosts[index] =
          forecast == null
              ? meanCost
              : addLastLeg(key, forecast.getCost(Route.LATER_HOURS.get(index)));
    }
    int cost = forecast == null ? meanCost : addLastLeg(key, forecast.getCost(0));
    return new Route(key, resident, forecast != null, cost, laterCosts, meanCost);
  }

  private int chooseKey(@Nullable Member destination, boolean resident) {
    if (destination == null) {
      return Targets.BACKBONE_KEY;
    }
    int deviceKey = Targets.getDeviceKey(destination);
    if (advert.getMeanCost(deviceKey) < Reach.MAX_COST) {
      return deviceKey;
    }
    if (resident) {
      return Targets.getLocalKey(destination, roster);
    }
    int villageKey = Targets.getVillageKey(destination);
    return advert.getMeanCost(villageKey) < Reach.MAX_COST ? villageKey : Targets.BACKBONE_KEY;
  }

  /**
   * Returns the cost of a destination from the {@code cost} of its target; any route beats the
   * default one.
   */
  private static int addLastLeg(int key, int cost) {
    if (key == Targets.BACKBONE_KEY) {
      return cost + Reach.MAX_COST + WITHIN_VILLAGE_COST;
    }
    if (Targets.isLocalKey(key)) {
      return Math.min(cost, WITHIN_VILLAGE_COST);
    }
    return Targets.isVillageKey(key) ? cost + WITHIN_VILLAGE_COST : cost;
  }
}
