package org.vikela.replay.plan;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.vikela.scenario.Contact;
import org.vikela.scenario.Gathering;

/**
 * Contacts and gatherings that are connected through devices at overlapping or touching times.
 * Nothing outside it affects a device during its stay.
 *
 * @param stays sorted by start time, then device; a device may have several
 * @param contacts sorted by start time
 */
public record Encounter(List<Stay> stays, List<Contact> contacts, List<Gathering> gatherings) {
  /** Returns an interval in which a device meets nobody. */
  public static Encounter createSingleDevice(Stay stay) {
    return new Encounter(List.of(stay), List.of(), List.of());
  }

  /**
   * Returns a device whose home replayer arbitrates. That is the home whose devices stay longest in
   * sum, so that the fewest steps cross the network; of equal ones, the first to arrive. O(n).
   */
  public int findArbiterDevice(IntUnaryOperator homeByDevice) {
    Int2LongOpenHashMap microsByHome = new Int2LongOpenHashMap(2);
    for (Stay stay : stays) {
      microsByHome.addTo(
          homeByDevice.applyAsInt(stay.device()), stay.endMicros() - stay.startMicros());
    }
    return Collections.max(
            stays,
            Comparator.comparingLong(
                stay -> microsByHome.get(homeByDevice.applyAsInt(stay.device()))))
        .device();
  }
}
