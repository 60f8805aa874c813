package org.vikela.core.discovery.schedule;

/**
 * A {@link Demand} in which the peers beyond a clock tolerance count as one-sided. It is mutable
 * because a selection tries dozens of tolerances.
 */
final class ReachableDemand {
  private static final double MIN_REMOTE_ERROR_SECONDS = 0.5;
  private static final double REMOTE_ERROR_FACTOR = 5;

  private final Demand demand;
  private double alignedWatts;
  private double remoteWatts;
  private double formerWatts;
  private double oneSidedWatts;

  ReachableDemand(Demand demand) {
    this.demand = demand;
  }

  /** Must precede {@link #computeValue}. */
  void setTolerance(double toleranceSeconds) {
    double overlap = CaptureModel.estimateOverlap(toleranceSeconds, demand.errorSeconds());
    double remoteOverlap =
        CaptureModel.estimateOverlap(
            toleranceSeconds,
            Math.max(MIN_REMOTE_ERROR_SECONDS, REMOTE_ERROR_FACTOR * demand.errorSeconds()));
    double outsideWatts =
        (demand.alignedWatts() + demand.formerWatts()) * (1 - overlap)
            + demand.remoteWatts() * (1 - remoteOverlap);
    alignedWatts = demand.alignedWatts() * overlap;
    remoteWatts = demand.remoteWatts() * remoteOverlap;
    formerWatts = demand.formerWatts() * overlap;
    oneSidedWatts = demand.oneSidedWatts() + outsideWatts;
  }

  /** Returns the value that {@code candidate} catches. */
  double computeValue(Candidate candidate) {
    return alignedWatts * candidate.aligned()
        + remoteWatts * candidate.remote()
        + formerWatts * candidate.former()
        + demand.unalignedWatts() * candidate.unaligned()
        + oneSidedWatts * candidate.oneSided()
        + demand.visitorWatts() * candidate.visitor()
        + demand.hostWatts() * candidate.host();
  }
}
