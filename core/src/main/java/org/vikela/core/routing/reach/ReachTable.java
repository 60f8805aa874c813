package org.vikela.core.routing.reach;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** This device's reach of each target at the start of each hour of its day. */
final class ReachTable {
  private final int[] keys;
  private final float[][] reachByHour;
  private final float[] means;
  private final ContactRate contactRate;

  ReachTable(int[] keys, float[][] reachByHour, ContactRate contactRate) {
    this.keys = keys;
    this.reachByHour = reachByHour;
    this.contactRate = contactRate;
    means = new float[keys.length];
    for (float[] row : reachByHour) {
      for (int index = 0; index < means.length; index++) {
        means[index] += row[index] / Reach.HOURS_PER_DAY;
      }
    }
  }

  ContactRate getContactRate() {
    return contactRate;
  }

  /** Returns the daily mean cost of every target that can be reached, by key. */
  NavigableMap<Integer, Integer> listMeanCosts() {
    NavigableMap<Integer, Integer> costs = new TreeMap<>();
    for (int index = 0; index < keys.length; index++) {
      int cost = Reach.toCost(means[index]) & 0xff;
      if (cost < Reach.MAX_COST) {
        costs.put(keys[index], cost);
      }
    }
    return costs;
  }

  /** Returns the costs of {@code key} from {@code hourOfDay} on, or null if it is unknown. */
  Advert.@Nullable Forecast createForecast(int key, float hourOfDay) {
    int index = Arrays.binarySearch(keys, key);
    if (index < 0) {
      return null;
    }
    int firstHour = (int) hourOfDay;
    float fraction = hourOfDay - firstHour;
    byte[] costs = new byte[Reach.HOURS_PER_DAY];
    for (int offset = 0; offset < costs.length; offset++) {
      float before = reachByHour[(firstHour + offset) % Reach.HOURS_PER_DAY][index];
      float after = reachByHour[(firstHour + offset + 1) % Reach.HOURS_PER_DAY][index];
      costs[offset] = Reach.toCost(before + fraction * (after - before));
    }
    return new Advert.Forecast(key, costs);
  }
}
