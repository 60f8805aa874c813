package org.vikela.core.message.exchange;

import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.message.buffer.Copy;

/**
 * The order in which a session serves copies, and the energy that each class may use. A replica is
 * a copy that one member of its facility has already stored. A backlog is what a sender has of one
 * class beyond its allowance for a session (journal/session-scheduling.md).
 */
enum TrafficClass {
  URGENT(0),
  /** Takes turns with the next three classes, so that neither side can stall the other. */
  URGENT_BACKLOG(2),
  URGENT_REPLICA(1),
  ROUTINE(1),
  BACKLOG(2),
  ROUTINE_REPLICA(1),
  REPLICA_BACKLOG(2),
  ATTACHMENT(3),
  ATTACHMENT_REPLICA(3);

  /** Classes with equal codes may use the same energy. */
  private final int code;

  TrafficClass(int code) {
    this.code = code;
  }

  /** Treats a code of a later version as the least important one. */
  static TrafficClass ofCode(long code) {
    return code == URGENT.code
        ? URGENT
        : code == ROUTINE.code ? ROUTINE : code == BACKLOG.code ? BACKLOG : ATTACHMENT;
  }

  /** Returns the class of {@code copy} within its sender's allowance. */
  static TrafficClass ofCopy(Copy copy, boolean replica) {
    if (copy.isAttachment()) {
      return replica ? ATTACHMENT_REPLICA : ATTACHMENT;
    } else if (copy.isUrgent()) {
      return replica ? URGENT_REPLICA : URGENT;
    }
    return replica ? ROUTINE_REPLICA : ROUTINE;
  }

  int getCode() {
    return code;
  }

  boolean precedes(TrafficClass other) {
    return compareTo(other) < 0;
  }

  boolean isReplica() {
    return switch (this) {
      case URGENT_REPLICA, ROUTINE_REPLICA, REPLICA_BACKLOG, ATTACHMENT_REPLICA -> true;
      default -> false;
    };
  }

  /** Returns the class of a sender's further copies once its allowance in this one is used. */
  TrafficClass getBacklogClass() {
    return switch (this) {
      case URGENT -> URGENT_BACKLOG;
      case ROUTINE -> BACKLOG;
      case URGENT_REPLICA, ROUTINE_REPLICA -> REPLICA_BACKLOG;
      default -> this;
    };
  }

  EnergyUse getEnergyUse(boolean direct) {
    if (code == ROUTINE.code) {
      return direct ? EnergyUse.DELIVERIES : EnergyUse.ROUTINE_NOTES;
    }
    return this == URGENT ? EnergyUse.URGENT_NOTES : EnergyUse.REQUESTED_FILES;
  }
}
