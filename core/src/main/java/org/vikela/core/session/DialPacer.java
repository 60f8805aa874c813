package org.vikela.core.session;

import org.vikela.core.discovery.Discovery;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.RadioProfile;

/**
 * A token bucket of link time for the sessions that can wait. It fills at the lower of the device's
 * share of the channel and the rate that its spare energy sustains. Sessions that take milliseconds
 * therefore follow each other at once, and slow ones among hundreds of devices are minutes apart.
 */
final class DialPacer {
  /** The limit of both credit and debt. */
  private static final double CAPACITY_MICROS = 20 * Micros.SECOND;

  /** A session is on the air for about this share of its time; the rest is dialing and latency. */
  private static final double AIRTIME_SHARE = 0.4;

  /** The least cost of a session for each neighbor, which bounds the dials of a whole crowd. */
  private static final long MIN_MICROS_PER_NEIGHBOR = 15 * Micros.MILLISECOND;

  /** Paced sessions would use up the spare energy in no less than this time. */
  private static final long ENERGY_HORIZON_MICROS = 4 * Micros.HOUR;

  private final DeviceClock clock;
  private final RadioProfile.Link link;
  private final Discovery discovery;
  private double creditMicros = CAPACITY_MICROS;
  private long updatedMicros;

  DialPacer(DeviceClock clock, RadioProfile.Link link, Discovery discovery) {
    this.clock = clock;
    this.link = link;
    this.discovery = discovery;
    updatedMicros = clock.getMonotonicMicros();
  }

  /** Returns the monotonic time from which a paced dial may start, or {@code Long.MAX_VALUE}. */
  long getNextDialMicros() {
    long nowMicros = clock.getMonotonicMicros();
    double fillRate = computeFillRate();
    addCredit(fillRate * (nowMicros - updatedMicros));
    updatedMicros = nowMicros;
    if (fillRate == 0) {
      return Long.MAX_VALUE;
    }
    double waitMicros = Math.ceil(Math.max(0, -creditMicros) / fillRate);
    return nowMicros + (long) Math.min(waitMicros, (double) Micros.DAY);
  }

  /** Charges the estimated cost of a session, and returns it for {@link #settleCharge}. */
  long chargeEstimate() {
    long estimateMicros = Math.max(getMinChargeMicros(), 2 * link.dial().micros());
    addCredit((double) -estimateMicros);
    return estimateMicros;
  }

  /** Replaces a charge of {@code estimateMicros} with the time that the attempt took. */
  void settleCharge(long estimateMicros, long durationMicros, boolean linked) {
    long costMicros = linked ? Math.max(getMinChargeMicros(), durationMicros) : durationMicros;
    addCredit((double) (estimateMicros - costMicros));
  }

  private double computeFillRate() {
    double channelShare =
        link.sharedRateFactor() / AIRTIME_SHARE / (1 + discovery.getNeighborhood().getCount());
    long horizonMicros =
        Math.min(ENERGY_HORIZON_MICROS, Micros.MINUTE + clock.getReading().microsUntilCharge());
    return Math.min(channelShare, discovery.getSpareLinkMicros() / horizonMicros);
  }

  private long getMinChargeMicros() {
    return MIN_MICROS_PER_NEIGHBOR * discovery.getNeighborhood().getCount();
  }

  private void addCredit(double micros) {
    creditMicros = Math.max(-CAPACITY_MICROS, Math.min(CAPACITY_MICROS, creditMicros + micros));
  }
}
