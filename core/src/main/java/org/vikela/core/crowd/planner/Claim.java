package org.vikela.core.crowd.planner;

import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.beacon.Interest;
import org.vikela.core.discovery.EnergyUse;

/** The interest of an attendee or a village in a title, less the segments scheduled since. */
final class Claim {
  /** The most that a request weighs if its village gets the title anyway. */
  private static final double SERVED_REQUEST_WEIGHT = 10;

  private static final double REQUESTED_SEGMENT_VALUE = Interest.MAX_WEIGHT;

  private final int village;
  private final Interest interest;
  private final long statedMicros;
  private final Supplier<List<Attendee>> receivers;
  private final BitSet segments = new BitSet();
  private double weight;

  /**
   * Creates a claim that reflects the broadcasts before {@code statedMicros}, and that a unicast to
   * any of {@code receivers} meets.
   */
  Claim(
      int village,
      Interest interest,
      int segmentCount,
      long statedMicros,
      Supplier<List<Attendee>> receivers) {
    this.village = village;
    this.interest = interest;
    this.statedMicros = statedMicros;
    this.receivers = receivers;
    int endSegment = Math.min(segmentCount, interest.firstSegment() + interest.runLength());
    segments.set(Math.min(interest.firstSegment(), endSegment), endSegment);
    weight = interest.weight();
  }

  /** Creates the claim of {@code village} on the whole title at {@code position}. */
  static Claim createForVillage(
      Village village, int position, int segmentCount, boolean unicastOnly) {
    Claim claim =
        new Claim(
            village.getIndex(),
            new Interest(0, EnergyUse.CUSTODY, 0, unicastOnly, 0, segmentCount, segmentCount),
            segmentCount,
            village.getStatedMicros(),
            () -> village.listClaimants(position));
    claim.weight = village.getClaimWeight(position);
    return claim;
  }

  int getVillage() {
    return village;
  }

  long getStatedMicros() {
    return statedMicros;
  }

  EnergyUse getUse() {
    return interest.use();
  }

  boolean isRequest() {
    return interest.use() == EnergyUse.REQUESTED_FILES;
  }

  /** Returns the mutable set of the segments that are still needed. */
  BitSet getSegments() {
    return segments;
  }

  boolean canReceiveBroadcast() {
    return !interest.unicastOnly();
  }

  /** Devalues a request and voids any other claim, because the village gets the title anyway. */
  void markVillageServed() {
    weight = isRequest() ? Math.min(weight, SERVED_REQUEST_WEIGHT) : 0;
  }

  /**
   * Returns the value of one of the remaining segments, which rises as the copy nears completion.
   */
  double getSegmentValue() {
    return segments.isEmpty() ? 0 : weight / countMissingSegments();
  }

  /**
   * Also values a request by its bytes, so that a large title that many request is not put last.
   */
  double getPopularSegmentValue() {
    return getSegmentValue() + (isRequest() ? REQUESTED_SEGMENT_VALUE : 0);
  }

  /** Includes the segments after the run that the beacon lists. */
  int countMissingSegments() {
    return segments.cardinality() + Math.max(0, interest.missingCount() - interest.runLength());
  }

  /**
   * Returns null if no receiver is available and has {@code joules}; a requester has checked that.
   */
  @Nullable Attendee selectReceiver(RoundState round, double joules) {
    return round.selectByEnergy(receivers.get(), getUse(), isRequest() ? 0 : joules);
  }
}
