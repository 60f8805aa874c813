package org.vikela.core.routing.reach;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Roster;

/**
 * Chooses the targets of an advert, so that its size does not depend on the size of the network.
 */
final class AdvertBuilder {
  /** Targets outside the village fill the advert up to this size. */
  private static final int TARGET_KEY_COUNT = 144;

  /** Among strangers, the rarely met ones are those for which a route matters. */
  private static final int MIXING_KEY_COUNT = 512;

  private static final int MIN_FOREIGN_KEY_COUNT = 56;

  /** Knowing routes to half as many villages adds this much cost to the default route. */
  private static final double BACKBONE_COST_PER_HALVING = 48;

  private final Member self;
  private final Roster roster;

  AdvertBuilder(Member self, Roster roster) {
    this.self = self;
    this.roster = roster;
  }

  /**
   * Returns an advert without forecasts: the own village's members and the nearest other targets.
   */
  Advert summarize(ReachTable table, boolean busyDestination) {
    NavigableMap<Integer, Integer> costs = table.listMeanCosts();
    costs.remove(Targets.getDeviceKey(self));
    // A device that mostly meets other villages is found through them, not through its own.
    ContactRate rate = table.getContactRate();
    if (busyDestination || rate.mostlyForeign()) {
      costs.put(Targets.getDeviceKey(self), 0);
    }
    costs.put(Targets.getLocalKey(self, roster), 0);
    costs.put(Targets.getVillageKey(self), 0);
    costs.merge(Targets.BACKBONE_KEY, computeBackboneCost(costs.keySet()), Math::min);
    NavigableMap<Integer, Integer> foreign = costs.tailMap(Targets.BACKBONE_KEY, false);
    int foreignCount = foreign.size();
    int keyCount = rate.isMixing() ? MIXING_KEY_COUNT : TARGET_KEY_COUNT;
    int limit = Math.max(MIN_FOREIGN_KEY_COUNT, keyCount - (costs.size() - foreignCount));
    if (foreignCount > limit) {
      List<Integer> nearestFirst = new ArrayList<>(foreign.keySet());
      nearestFirst.sort(Comparator.comparingInt(key -> costs.getOrDefault(key, 0)));
      nearestFirst.subList(limit, foreignCount).forEach(costs::remove);
    }
    int[] keys = new int[costs.size()];
    byte[] encodedCosts = new byte[keys.length];
    int index = 0;
    for (Map.Entry<Integer, Integer> entry : costs.entrySet()) {
      keys[index] = entry.getKey();
      encodedCosts[index++] = entry.getValue().byteValue();
    }
    return new Advert(table.getContactRate().perDay(), keys, encodedCosts, Collections.emptyList());
  }

  /** Returns {@code summary} with forecasts for the first of {@code demandedKeys} that it has. */
  static Advert addForecasts(
      Advert summary, ReachTable table, List<Integer> demandedKeys, float hourOfDay) {
    List<Advert.Forecast> forecasts = new ArrayList<>();
    for (int key : demandedKeys) {
      int cost = summary.getMeanCost(key);
      boolean needed = forecasts.size() < Advert.MAX_FORECASTS && cost > 0 && cost < Reach.MAX_COST;
      Advert.Forecast forecast = needed ? table.createForecast(key, hourOfDay) : null;
      if (forecast != null) {
        forecasts.add(forecast);
      }
    }
    return new Advert(summary.contactsPerDay(), summary.keys(), summary.costs(), forecasts);
  }

  /** Returns the part of another village's {@code advert} that means the same here. */
  static Advert removeLocalKeys(Advert advert) {
    int found = Arrays.binarySearch(advert.keys(), Targets.LOCAL_KEY_COUNT);
    int start = found < 0 ? -found - 1 : found;
    int end = advert.keys().length;
    List<Advert.Forecast> forecasts = new ArrayList<>(advert.forecasts());
    forecasts.removeIf(forecast -> Targets.isLocalKey(forecast.key()));
    return new Advert(
        advert.contactsPerDay(),
        Arrays.copyOfRange(advert.keys(), start, end),
        Arrays.copyOfRange(advert.costs(), start, end),
        forecasts);
  }

  private int computeBackboneCost(Set<Integer> keys) {
    int knownVillageCount = 0;
    for (int key : keys) {
      knownVillageCount += Targets.isVillageKey(key) ? 1 : 0;
    }
    double halvings =
        StrictMath.log((double) roster.getVillageCount() / knownVillageCount) / StrictMath.log(2);
    return (int) Math.max(0, Math.min(Reach.MAX_COST - 1, halvings * BACKBONE_COST_PER_HALVING));
  }
}
