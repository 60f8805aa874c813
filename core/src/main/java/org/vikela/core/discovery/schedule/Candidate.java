package org.vikela.core.discovery.schedule;

/**
 * A wake pattern with its mean power and its estimated capture ratios.
 *
 * @param aligned the ratio for peers within the pattern's tolerance
 * @param remote the same for peers across a rare link
 * @param former the same for peers on a replaced slot clock
 * @param unaligned the ratio for peers at a random phase that mostly search too
 * @param oneSided the ratio for peers at a random phase that do not search
 * @param visitor the ratio for peers that beacon once in each search interval
 * @param host the ratio for peers that listen for one search interval in each period
 */
public record Candidate(
    WakePattern pattern,
    double watts,
    double aligned,
    double remote,
    double former,
    double unaligned,
    double oneSided,
    double visitor,
    double host) {
  /** Returns the share of the value of {@code demand} that the pattern catches. */
  public double estimateCapture(Demand demand) {
    ReachableDemand reachable = new ReachableDemand(demand);
    reachable.setTolerance(pattern.getToleranceSeconds());
    return reachable.computeValue(this) / demand.getTotalWatts();
  }
}
