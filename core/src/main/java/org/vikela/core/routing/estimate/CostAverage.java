package org.vikela.core.routing.estimate;

/** A weighted mean, for each of a device's landmarks, of the village costs in others' routes. */
final class CostAverage {
  private static final float PRIOR_WEIGHT = 0.3f;

  private final int[] keys;
  private final float[] sums;
  private float totalWeight;

  /** Starts from the device's {@code own} village, which counts for little. */
  CostAverage(Routes own) {
    keys = own.landmarks().keys();
    sums = new float[keys.length];
    addVillage(own, PRIOR_WEIGHT);
  }

  void addVillage(Routes routes, float weight) {
    int[] indexes = routes.landmarks().locateRows(keys);
    for (int row = 0; row < indexes.length; row++) {
      if (indexes[row] >= 0) {
        sums[indexes[row]] += weight * (Costs.MAX_COST - (routes.villageCosts()[row] & 0xff));
      }
    }
    totalWeight += weight;
  }

  byte[] computeCosts() {
    byte[] costs = new byte[sums.length];
    for (int row = 0; row < costs.length; row++) {
      costs[row] = (byte) (Costs.MAX_COST - Math.round(sums[row] / totalWeight));
    }
    return costs;
  }
}
