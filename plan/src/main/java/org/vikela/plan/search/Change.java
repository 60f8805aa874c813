package org.vikela.plan.search;

import java.util.List;
import java.util.Locale;
import org.vikela.plan.programme.Carrier;
import org.vikela.plan.programme.Equipment;
import org.vikela.plan.programme.Network;

/** One proposal: {@code carrier} is added, or replaces the present courier with its id. */
public record Change(Kind kind, Carrier carrier) {
  /** What a change does. */
  public enum Kind {
    /** Moves a present courier's rounds to other hours or days. */
    SHIFT,
    /** Gives a present courier other rounds. */
    REROUTE,
    /** Adds a courier. */
    COURIER,
    RELAY,
    UPLINK,
    /** Links two sites by narrowband radio. */
    GATEWAY;

    /** Returns whether it needs no equipment, and no more hours or distance. */
    public boolean isFree() {
      return this == SHIFT || this == REROUTE;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  static Change of(Equipment equipment) {
    Kind linkKind = equipment.narrowband() ? Kind.GATEWAY : Kind.UPLINK;
    return new Change(equipment.isLink() ? linkKind : Kind.RELAY, equipment);
  }

  static Network applyChanges(Network present, List<Change> changes) {
    Network network = present;
    for (Change change : changes) {
      network = network.withCarrier(change.carrier);
    }
    return network;
  }
}
