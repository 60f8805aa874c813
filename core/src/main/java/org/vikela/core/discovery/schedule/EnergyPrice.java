package org.vikela.core.discovery.schedule;

import java.util.List;

/**
 * The price of a joule at which listening fits the energy that is left.
 *
 * @param price 1 if energy is not scarce
 * @param meanWatts the mean listening power until the next charge at that price
 */
public record EnergyPrice(double price, double meanWatts) {
  private static final double MAX_PRICE = 1 << 16;
  private static final int BISECTION_STEPS = 8;

  /**
   * Returns the lowest price at which the equally long periods of {@code forecast} are affordable.
   */
  public static EnergyPrice findLowest(
      PatternSelector selector, List<Demand> forecast, double affordableWatts) {
    EnergyPrice low = evaluatePrice(selector, forecast, 1);
    if (low.meanWatts() <= affordableWatts) {
      return low;
    }
    EnergyPrice high = new EnergyPrice(MAX_PRICE, Math.max(0, affordableWatts));
    for (int step = 0; step < BISECTION_STEPS; step++) {
      EnergyPrice middle = evaluatePrice(selector, forecast, Math.sqrt(low.price() * high.price()));
      if (middle.meanWatts() <= affordableWatts) {
        high = middle;
      } else {
        low = middle;
      }
    }
    return high;
  }

  private static EnergyPrice evaluatePrice(
      PatternSelector selector, List<Demand> forecast, double price) {
    double totalWatts = 0;
    for (Demand demand : forecast) {
      totalWatts += selector.selectPattern(demand, price, Double.POSITIVE_INFINITY).watts();
    }
    return new EnergyPrice(price, totalWatts / forecast.size());
  }
}
