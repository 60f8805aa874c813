package org.vikela.replay.cluster.config;

import org.vikela.core.platform.DeviceOutput;
import org.vikela.core.platform.RadioCommand;
import org.vikela.replay.handset.HandsetRequest;

/**
 * Decides which steps end with a sync. Consecutive commits of a device share one, at the first step
 * that transmits anything. journal/group-commit.md explains why a power loss cannot undo what
 * anybody has seen.
 *
 * @param sharingEndMicros a step whose next timer is at or after this true time always syncs
 */
public record SyncPolicy(long sharingEndMicros) {
  /** Covers the drift of a device's clock until its next timer. */
  private static final double SHARING_DURATION_FRACTION = 0.99;

  /**
   * A paced run syncs each step, so that its history is current. Others sync each device's last
   * step.
   */
  public static SyncPolicy create(Timing timing, long durationMicros) {
    return new SyncPolicy(
        timing.isPaced() ? 0 : (long) (durationMicros * SHARING_DURATION_FRACTION));
  }

  /**
   * Returns whether all of a device's commits must be durable before {@code output} leaves its
   * host.
   */
  public boolean requiresSync(HandsetRequest request, DeviceOutput output) {
    long idleMicros = output.nextTimerMicros() - request.reading().monotonicMicros();
    return hasTransmission(output) || idleMicros >= sharingEndMicros - request.timeMicros();
  }

  /** A scan has no content; every other command reaches a peer. */
  private static boolean hasTransmission(DeviceOutput output) {
    for (RadioCommand command : output.commands()) {
      if (!(command instanceof RadioCommand.SetScan)) {
        return true;
      }
    }
    return false;
  }
}
