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
  private static final double PRICE_STEP = 1.4;

  /**
   * Returns the lowest price at which the equally long periods of {@code forecast} are affordable.
   * The search starts from this price, which is seldom more than a step away.
   */
  public EnergyPrice adjustPrice(
      PatternSelector selector, List<Demand> forecast, double affordableWatts) {
    EnergyPrice current = evaluatePrice(selector, forecast, price);
    while (current.meanWatts() <= affordableWatts && current.price() > 1) {
      EnergyPrice lower =
          evaluatePrice(selector, forecast, Math.max(1, current.price() / PRICE_STEP));
      if (lower.meanWatts() > affordableWatts) {
        return current;
      }
      current = lower;
    }
    while (current.meanWatts() > affordableWatts && current.price() < MAX_PRICE) {
      current = evaluatePrice(selector, forecast, current.price() * PRICE_STEP);
    }
    return current;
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
