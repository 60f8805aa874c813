package org.vikela.core.session;

import org.vikela.core.discovery.EnergyUse;

/**
 * What one end may do in a session. It is fixed when the session opens.
 *
 * @param crowded whether more devices are in range than can all meet each other, so that the peer
 *     is a sample and says little about the device's habits
 * @param leastValuableUse the last {@link EnergyUse} for which data may move
 */
public record SessionPlan(boolean crowded, EnergyUse leastValuableUse) {
  public boolean allows(EnergyUse use) {
    return use.compareTo(leastValuableUse) <= 0;
  }
}
