package org.vikela.core.routing.estimate;

/**
 * What a device says of itself whatever a note's destination, each scaled to about -2 to 2. A
 * change needs new weights and a new policy name in the advert.
 */
public enum Signal {
  /** The share of the peers of the last hours that live in other villages. */
  AWAY(0),
  /** The share of them that live in the own village. */
  AT_HOME(1),
  /** Meetings with rarely met peers in the last half hour or so. */
  STRANGERS_NOW(2),
  /** The same over the last hours. */
  STRANGERS_LATELY(3),
  DAILY_MEETINGS(4),
  DAILY_FOREIGN_MEETINGS(5),
  /** 1 for a busy destination. */
  BUSY(6),
  /** The share of the peers of the last half day that live in other villages. */
  AWAY_TODAY(7),
  TIME_SINCE_MEETING(8),
  TIME_SINCE_FAMILIAR_PEER(9),
  /** How often the present peer is met. */
  PEER_FAMILIARITY(10),
  NEIGHBOR_COUNT(11),
  /** Decays from 1 after many neighbors were heard at once. */
  RECENT_CROWD(12),
  /** Expected meetings in the next three hours or so. */
  MEETINGS_SOON(13),
  /** Expected meetings in the next half day or so. */
  MEETINGS_LATER(14),
  FOREIGN_MEETINGS_LATER(15),
  /** How active the device's peers are in the next hours, over their mean. */
  AMBIENT_ACTIVITY(16),
  /** Decays from 1 during the device's first days. */
  SHORT_HISTORY(17),
  /** Expected meetings in the next hours, each weighted by the peer's meetings a day. */
  ONWARD_MEETINGS(18);

  static final int COUNT = values().length;

  private static final float LEVELS_PER_UNIT = 32;

  private final int position;

  Signal(int position) {
    this.position = position;
  }

  float readValue(byte[] levels) {
    return levels[position] / LEVELS_PER_UNIT;
  }

  void writeValue(byte[] levels, double value) {
    long level = Math.round(value * LEVELS_PER_UNIT);
    levels[position] = (byte) Math.max(Byte.MIN_VALUE, Math.min(Byte.MAX_VALUE, level));
  }
}
