package org.vikela.training.trace;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.vikela.core.routing.reach.CarrierProfile;

/**
 * A session that takes no time, with the profiles of its two sides.
 *
 * @param crowd the devices that are in range of both, or null outside a crowd
 */
public record Meeting(
    long timeMicros, CarrierProfile first, CarrierProfile second, @Nullable BitSet crowd) {
  /** Returns the device index of {@code side} 0 or 1. */
  int getDevice(int side) {
    return (side == 0 ? first : second).member().index();
  }
}
