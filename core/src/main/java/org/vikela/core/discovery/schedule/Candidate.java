package org.vikela.core.discovery.schedule;

/**
 * A wake pattern with its mean power and its estimated capture ratios.
 *
 * @param aligned the ratio for peers within the pattern's tolerance
 * @param remote the same for peers across a rare link
 * @param former the same for peers on a replaced slot clock
 * @param unaligned the ratio for peers at a random phase that mostly search too
 * @param oneSided the ratio for peers at a random phase that do not search
 */
public record Candidate(
    WakePattern pattern,
    double watts,
    double aligned,
    double remote,
    double former,
    double unaligned,
    double oneSided) {
  /** Returns the share of the value of {@code demand} that the pattern catches. */
  public double estimateCapture(Demand demand) {
    double overlap = estimateOverlap(demand.errorSeconds());
    return computeValue(demand, overlap, estimateOverlap(demand.getRemoteErrorSeconds()))
        / demand.getTotalWatts();
  }

  double estimateOverlap(double errorSeconds) {
    return CaptureModel.estimateOverlap(pattern.getToleranceSeconds(), errorSeconds);
  }

  double computeValue(Demand demand, double overlap, double remoteOverlap) {
    return demand.getTotalWatts() * oneSided
        + demand.alignedWatts() * overlap * (aligned - oneSided)
        + demand.remoteWatts() * remoteOverlap * (remote - oneSided)
        + demand.formerWatts() * overlap * (former - oneSided)
        + demand.unalignedWatts() * (unaligned - oneSided);
  }
}
