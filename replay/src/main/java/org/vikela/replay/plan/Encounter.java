package org.vikela.replay.plan;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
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

  /** Returns the device whose home replayer arbitrates: the first with the longest stay. O(n). */
  public int findArbiterDevice() {
    return Collections.max(
            stays, Comparator.comparingLong(stay -> stay.endMicros() - stay.startMicros()))
        .device();
  }
}
