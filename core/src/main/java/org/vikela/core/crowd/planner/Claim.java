package org.vikela.core.crowd.planner;

import java.util.BitSet;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.beacon.Interest;
import org.vikela.core.discovery.EnergyUse;

/** An attendee's interest in a title, less the segments that were scheduled since its beacon. */
final class Claim {
  /** The value of one more copy in a village that has one. */
  private static final double EXTRA_COPY_VALUE = 0.05;

  private static final double REQUESTED_SEGMENT_VALUE = 8;

  private final Attendee attendee;
  private final Interest interest;
  private final BitSet segments = new BitSet();
  private boolean extraCopy;

  Claim(Attendee attendee, Interest interest, int segmentCount) {
    this.attendee = attendee;
    this.interest = interest;
    int endSegment = Math.min(segmentCount, interest.firstSegment() + interest.runLength());
    segments.set(Math.min(interest.firstSegment(), endSegment), endSegment);
    extraCopy = interest.weight() == 0;
  }

  Attendee getAttendee() {
    return attendee;
  }

  EnergyUse getUse() {
    return interest.use();
  }

  /** Returns the mutable set of the segments that are still needed. */
  BitSet getSegments() {
    return segments;
  }

  boolean canReceiveBroadcast() {
    return !interest.unicastOnly();
  }

  /** Returns whether unicast would have to serve this claim if no broadcast did. */
  boolean isEssential() {
    return !extraCopy;
  }

  /** Devalues the claim, unless it is a request, because its village gets the title anyway. */
  void markVillageServed() {
    extraCopy |= interest.use() != EnergyUse.REQUESTED_FILES;
  }

  /**
   * Returns the value of one of the remaining segments, which rises as the copy nears completion.
   */
  double getSegmentValue() {
    return segments.isEmpty()
        ? 0
        : (extraCopy ? EXTRA_COPY_VALUE : interest.weight()) / countMissingSegments();
  }

  /** Also values a request by its bytes, so that a large title that many want is not put last. */
  double getPopularSegmentValue() {
    return getSegmentValue()
        + (getUse() == EnergyUse.REQUESTED_FILES ? REQUESTED_SEGMENT_VALUE : 0);
  }

  /** Includes the segments after the run that the beacon lists. */
  int countMissingSegments() {
    return segments.cardinality() + Math.max(0, interest.missingCount() - interest.runLength());
  }
}
