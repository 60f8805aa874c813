package org.vikela.core.message.exchange;

import java.util.List;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.session.Session;

/** The order in which a session offers and sends notes. A direct note is for the peer itself. */
enum TrafficClass {
  DIRECT_URGENT,
  RELAYED_URGENT,
  DIRECT_ROUTINE,
  RELAYED_ROUTINE;

  static final List<TrafficClass> IN_ORDER = List.of(values());

  static TrafficClass of(Copy copy, Session session) {
    if (copy.getDestination() == session.getPeer().index()) {
      return copy.isUrgent() ? DIRECT_URGENT : DIRECT_ROUTINE;
    }
    return copy.isUrgent() ? RELAYED_URGENT : RELAYED_ROUTINE;
  }

  boolean isDirect() {
    return this == DIRECT_URGENT || this == DIRECT_ROUTINE;
  }

  boolean isUrgent() {
    return this == DIRECT_URGENT || this == RELAYED_URGENT;
  }

  /** A delivery ends a note's cost to the network, so it may use the urgent reserve. */
  EnergyUse getEnergyUse() {
    return this == RELAYED_ROUTINE ? EnergyUse.ROUTINE_NOTES : EnergyUse.URGENT_NOTES;
  }
}
