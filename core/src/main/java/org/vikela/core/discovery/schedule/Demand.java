package org.vikela.core.discovery.schedule;

/**
 * What catching every contact of each kind is worth: its rate times its value, and so a power.
 *
 * @param alignedWatts peers that follow the same slot clock
 * @param errorSeconds the mean clock difference from those peers
 * @param remoteWatts peers that follow it, but across a link too rare to keep the clocks close
 * @param formerWatts peers that follow a replaced slot clock, which needs a second window
 * @param unalignedWatts peers at a random phase, most of which are searching too
 * @param oneSidedWatts peers at a random phase that are not searching
 * @param visitorWatts visitors at a random phase that beacon for this device's isolated village
 * @param hostWatts members of an isolated village, at a random phase, that listen for visitors
 */
public record Demand(
    double alignedWatts,
    double errorSeconds,
    double remoteWatts,
    double formerWatts,
    double unalignedWatts,
    double oneSidedWatts,
    double visitorWatts,
    double hostWatts) {

  double getTotalWatts() {
    return alignedWatts
        + remoteWatts
        + formerWatts
        + unalignedWatts
        + oneSidedWatts
        + visitorWatts
        + hostWatts;
  }
}
