package org.vikela.core.crowd.presence;

import java.util.SplittableRandom;
import org.vikela.core.crowd.beacon.Status;

/**
 * Decides in which rounds a device beacons. As in Trickle, the interval starts at one round and
 * grows, here until the whole crowd sends a constant number of beacons in a round.
 */
public final class BeaconInterval {
  private static final int GROWTH_FACTOR = 4;
  private static final int MIN_STEADY_ROUNDS = 3;
  private static final int DEVICES_PER_ROUND = 10;

  private final SplittableRandom random;
  private int limitRounds = 1;
  private int remainingRounds;
  private int elapsedRounds;

  public BeaconInterval(SplittableRandom random) {
    this.random = random;
  }

  /** Returns whether no beacon has been sent. */
  public boolean isFirstBeacon() {
    return limitRounds == 1;
  }

  /** Ends a round, and returns whether to beacon in the next. */
  public boolean endRound(int crowdSize) {
    remainingRounds--;
    elapsedRounds++;
    // The size estimate is noisy, so only a crowd that has halved shortens a running interval.
    return remainingRounds < 0 || elapsedRounds > 2 * computeMaxRounds(crowdSize);
  }

  /** Starts an interval with the beacon that is being sent, and returns its length in rounds. */
  public int startInterval(int crowdSize) {
    int maxRounds = Math.min(limitRounds, computeMaxRounds(crowdSize));
    int lengthRounds = maxRounds - random.nextInt(maxRounds / 2 + 1);
    limitRounds = maxRounds * GROWTH_FACTOR;
    remainingRounds = lengthRounds - 1;
    elapsedRounds = 0;
    return lengthRounds;
  }

  private static int computeMaxRounds(int crowdSize) {
    return Math.min(Status.MAX_INTERVAL_ROUNDS, MIN_STEADY_ROUNDS + crowdSize / DEVICES_PER_ROUND);
  }
}
