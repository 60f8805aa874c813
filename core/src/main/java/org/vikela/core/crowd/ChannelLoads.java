package org.vikela.core.crowd;

import java.util.SplittableRandom;
import org.vikela.core.crowd.CrowdHints.Contention;
import org.vikela.core.session.SessionPolicy;

/** What the neighbors' adverts say about the base bearer and the Wi-Fi channels. */
final class ChannelLoads {
  private final double[] backlogBytes;
  private int neighborCount;
private int linkedCount;
private int requestedCount;
  private int deferredCount;

  ChannelLoads(int channelCount) {
    backlogBytes = new double[channelCount];
  }

  void addHints(long hints) {
    neighborCount++;
linkedCount += CrowdHints.isLinked(hints) ? 1 : 0;
int channel = CrowdHints.getChannel(hints);
    if (channel == SessionPolicy.NO_CHANNEL) {
      requestedCount += CrowdHints.hasContention(hints, Contention.REQUESTED) ? 1 : 0;
      deferredCount += CrowdHints.hasContention(hints, Contention.DEFERRED) ? 1 : 0;
    } else if (channel < backlogBytes.length) {
      backlogBytes[channel] += (double) CrowdHints.getBacklogBytes(hints);
    }
  }

  /**
   * Returns the probability with which an unlinked device should dial, so that about {@code
   * targetCount} sessions are open among {@code deviceCount} devices. The hints are a sample of them.
   */
  double computeDialProbability(int deviceCount, double targetCount) {
    double linkedShare = (double) linkedCount / (neighborCount + 1);
    return (targetCount / deviceCount - linkedShare / 2) / (1 - linkedShare);
  }

  /** Returns whether a neighbor waits to send a requested file. */
  boolean hasWaitingRequest() {
    return requestedCount > 0;
  }

  /** Returns the channel with the least backlog; {@code random} breaks ties. */
  int selectChannel(SplittableRandom random) {
    int best = random.nextInt(backlogBytes.length);
    int first = best;
    for (int offset = 1; offset < backlogBytes.length; offset++) {
      int channel = (first + offset) % backlogBytes.length;
      best = backlogBytes[channel] < backlogBytes[best] ? channel : best;
    }
    return best;
  }

  /**
   * Returns the probability, which may exceed 1, with which to start a transfer of {@code
   * byteCount}. If every contender does so, each adds an equal share of the bytes by which the
   * channels' backlogs fall short of {@code targetBytes}.
   */
  double computeStartProbability(Contention contention, long byteCount, long targetBytes) {
    if (contention == Contention.DEFERRED && hasWaitingRequest()) {
      return 0;
    }
    int contenderCount = contention == Contention.REQUESTED ? requestedCount : deferredCount;
    double deficitBytes = 0;
    for (double channelBytes : backlogBytes) {
      deficitBytes += Math.max(0, (double) targetBytes - channelBytes);
    }
    // A larger file fills one channel, like a file of the target's size.
    return deficitBytes / (contenderCount + 1) / (double) Math.min(byteCount, targetBytes);
  }
}
