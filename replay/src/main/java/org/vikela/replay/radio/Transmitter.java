package org.vikela.replay.radio;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A radio's backlogged flows, which divide its share of the channel equally. */
final class Transmitter {
  final Radio radio;
  final List<Flow> flows = new ArrayList<>();

  private @Nullable ShareGroup group;
  private double usefulMark;
  private double occupiedMark;
  private double finishMark;

  Transmitter(Radio radio) {
    this.radio = radio;
  }

  static int compareFinishOrder(Transmitter first, Transmitter second) {
    int order = Double.compare(first.finishMark, second.finishMark);
    return order != 0 ? order : Integer.compare(first.radio.address, second.radio.address);
  }

  /** Returns the group's useful airtime at which this radio's next frame ends. */
  double getFinishMark() {
    return finishMark;
  }

  /**
   * Joins {@code next}; {@code flows} is not empty, and does not change until the group is left.
   */
  void joinGroup(ShareGroup next) {
    double remainingMicros = Double.POSITIVE_INFINITY;
    for (Flow flow : flows) {
      remainingMicros = Math.min(remainingMicros, flow.getRemainingMicros());
    }
    usefulMark = next.getUsefulMicros();
    occupiedMark = next.getOccupiedMicros();
    finishMark = usefulMark + remainingMicros * flows.size();
    group = next;
    next.members.add(this);
  }

  /** Credits the flows with their airtime since joining, and returns the group that was left. */
  @Nullable ShareGroup leaveGroup() {
    ShareGroup previous = group;
    if (previous != null) {
      previous.members.remove(this);
      double usefulMicros = (previous.getUsefulMicros() - usefulMark) / flows.size();
      double occupiedMicros = (previous.getOccupiedMicros() - occupiedMark) / flows.size();
      flows.forEach(flow -> flow.addAirtime(usefulMicros, occupiedMicros));
      group = null;
    }
    return previous;
  }
}
