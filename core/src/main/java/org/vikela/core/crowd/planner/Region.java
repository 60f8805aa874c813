package org.vikela.core.crowd.planner;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.crowd.beacon.InventoryPage;

/**
 * The attending villages with one {@link org.vikela.core.cache.HomeRegion}. A title that one of
 * them has usually reaches a later requester in any other, so the first copy in a region earns most
 * of the value of all its villages' future requests.
 */
final class Region {
  /** Exceeds 1 because further regions can then get the title from this one. */
  private static final double FIRST_COPY_SHARE = 1.05;

  private final List<Village> villages = new ArrayList<>();

  void addVillage(Village village) {
    villages.add(village);
  }

  List<Village> getVillages() {
    return villages;
  }

  /** Returns what the first copy of the title at {@code position} adds to a village's claim. */
  double computeFirstCopyWeight(int position) {
    double forecastWeight = 0;
    for (Village village : villages) {
      int codeSet = village.getCodeSet(position);
      if ((codeSet & InventoryPage.AVAILABILITY_CODES) != 0) {
        return 0;
      }
      forecastWeight += InventoryPage.decodeForecastWeight(codeSet);
    }
    return FIRST_COPY_SHARE * forecastWeight;
  }
}
