package org.vikela.replay.radio;

import java.util.TreeSet;

/**
 * Backlogged senders that have the same share of the channel. The group integrates that share once
 * for all of them, as in fair queueing, so a change of share costs O(1) and a frame O(log n).
 */
final class ShareGroup {
  /** Absorbs floating-point error in a frame's remaining airtime. */
  static final double TOLERANCE_MICROS = 0.01;

  final TreeSet<Transmitter> members = new TreeSet<>(Transmitter::compareFinishOrder);

  private double usefulMicros;
  private double occupiedMicros;
  private double share;
  private double efficiency;

  /** Returns the airtime at the nominal rate that a permanent member would have had. */
  double getUsefulMicros() {
    return usefulMicros;
  }

  /** Returns the channel time, collisions included, that a permanent member would have taken. */
  double getOccupiedMicros() {
    return occupiedMicros;
  }

  void setShare(double nextShare, double nextEfficiency) {
    share = nextShare;
    efficiency = nextEfficiency;
  }

  void advanceBy(long elapsedMicros) {
    occupiedMicros += elapsedMicros * share;
    usefulMicros += elapsedMicros * share * efficiency;
  }

  /** Returns the time until the first member's next frame ends; 0 if it has. */
  long computeDelayMicros() {
    double remainingMicros = members.first().getFinishMark() - usefulMicros - TOLERANCE_MICROS / 2;
    return remainingMicros <= 0 ? 0 : (long) Math.ceil(remainingMicros / (share * efficiency));
  }
}
