package org.vikela.core.message.exchange;

import org.vikela.core.discovery.EnergyUse;

/**
 * The order in which a session serves senders, and the energy that each class may use.
 *
 * <p>Urgent notes go first, then routine ones, then any sender's backlog beyond its first mebibyte,
 * which may use only the energy that files may. Within a class, notes for the peer itself get a
 * larger share.
 */
enum TrafficClass {
  URGENT(0),
  ROUTINE(1),
  /** A sender's notes beyond its allowance for one session, whatever their priority. */
  BACKLOG(2);

  private final int code;

  TrafficClass(int code) {
    this.code = code;
  }

  /** Treats a class of a later version as the least important one. */
  static TrafficClass ofCode(long code) {
    return code == URGENT.code ? URGENT : code == ROUTINE.code ? ROUTINE : BACKLOG;
  }

  int getCode() {
    return code;
  }

  /** A {@code direct} note's delivery ends its cost to the network, so it may use the reserve. */
  EnergyUse getEnergyUse(boolean direct) {
    return switch (this) {
      case URGENT -> EnergyUse.URGENT_NOTES;
      case ROUTINE -> direct ? EnergyUse.URGENT_NOTES : EnergyUse.ROUTINE_NOTES;
      case BACKLOG -> EnergyUse.REQUESTED_FILES;
    };
  }
}
