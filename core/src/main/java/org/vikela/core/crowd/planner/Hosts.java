package org.vikela.core.crowd.planner;

import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.identity.Roster;

/** The villages that attend a crowd in large numbers. They form a region; the rest are visitors. */
final class Hosts {
  /** A host's share of members present is at least this fraction of the highest share. */
  private static final double MIN_RELATIVE_ATTENDANCE = 0.35;

  /** Added to each village's size, so that one attendee of a tiny village is not a large share. */
  private static final double PRIOR_VILLAGE_SIZE = 10;

  private final BitSet villages = new BitSet();

  /** Takes time linear in the number of {@code attendees}. */
  Hosts(Collection<Attendee> attendees, Roster roster) {
    Map<Integer, Double> shares = new HashMap<>();
    attendees.forEach(attendee -> shares.merge(attendee.getVillage(), 1.0, Double::sum));
    shares.replaceAll(
        (village, count) -> count / (roster.getVillageSize(village) + PRIOR_VILLAGE_SIZE));
    double minShare = MIN_RELATIVE_ATTENDANCE * shares.values().stream().reduce(0.0, Math::max);
    shares.forEach((village, share) -> villages.set(village, share >= minShare));
  }

  boolean containsVillage(int villageIndex) {
    return villages.get(villageIndex);
  }

  /** Returns the lowest village index plus 1, on which attendees agree without communication. */
  int getLabel() {
    return villages.nextSetBit(0) + 1;
  }
}
