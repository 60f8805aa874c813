package org.vikela.core.discovery;

import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.RadioCommand;

/** The device's own advert. Changes reach the radio once a step. */
public final class Advertiser {
  /** An unchanged payload would let a listener follow the handset. */
  private static final long RESEAL_MICROS = 15 * Micros.MINUTE;

  private final Kernel kernel;
  private final AdvertCodec codec;
  private AdvertInterval interval = AdvertInterval.OFF;
  private AdvertInterval slowestInterval = AdvertInterval.OFF;
  private AdvertInterval fastestInterval = AdvertInterval.MILLIS_100;
  private boolean raisable;
  private AdvertHints hints = AdvertHints.EMPTY;
  private long resealMicros = Long.MIN_VALUE;

  Advertiser(Kernel kernel, Membership membership, AdvertCodec codec) {
    this.kernel = kernel;
    this.codec = codec;
    membership.addGroupKeyListener(this::requestReseal);
    membership.addStandingListener(
        index -> {
          if (index == membership.getSelf().index()) {
            requestReseal();
          }
        });
  }

  /** Sets the 48 bits that neighbors read with {@link Neighbor#getCrowdHints}. */
  public void setCrowdHints(long crowdHints) {
    if (crowdHints != hints.crowdHints()) {
      hints = new AdvertHints(hints.invitationCount(), crowdHints);
      requestReseal();
    }
  }

  /** Confines the listening mode's interval to a range. */
  public void setIntervalLimits(AdvertInterval slowest, AdvertInterval fastest) {
    if (slowest != slowestInterval || fastest != fastestInterval) {
      slowestInterval = slowest;
      fastestInterval = fastest;
      requestReseal();
    }
  }

  /** Asks the peers that hear this device, but that it does not hear, to dial it. */
  public void invitePeers() {
    hints = new AdvertHints((byte) (hints.invitationCount() + 1), hints.crowdHints());
    requestReseal();
  }

  public byte getInvitationCount() {
    return hints.invitationCount();
  }

  /** Unless {@code nextRaisable}, no limit makes the advert faster than {@code next}. */
  void setInterval(AdvertInterval next, boolean nextRaisable) {
    if (next != interval || nextRaisable != raisable) {
      interval = next;
      raisable = nextRaisable;
      requestReseal();
    }
  }

  void flush() {
    long nowMicros = kernel.getClock().getMonotonicMicros();
    if (nowMicros >= resealMicros) {
      resealMicros = nowMicros + RESEAL_MICROS;
      kernel.submit(new RadioCommand.SetAdvert(codec.sealAdvert(hints.encode()), limitInterval()));
    }
  }

  private AdvertInterval limitInterval() {
    AdvertInterval capped = interval.compareTo(fastestInterval) < 0 ? interval : fastestInterval;
    return !raisable || capped.compareTo(slowestInterval) > 0 ? capped : slowestInterval;
  }

  private void requestReseal() {
    resealMicros = Long.MIN_VALUE;
  }
}
