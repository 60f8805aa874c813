package org.vikela.core.narrowband;

import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.ModemProfile;
import org.vikela.core.platform.RadioCommand;

/** The only way to a modem: one frame at a time, and each within the {@link AirtimeBucket}. */
final class Transmitter {
  private final Kernel kernel;
  private final DeviceClock clock;
  private final int modemIndex;
  private final ModemProfile profile;
  private final AirtimeBucket bucket;

  /** The airtime of the outstanding frame, or 0. */
  private long pendingMicros;

  /** The airtime of past frames, each of which decays by a factor of e in an hour. */
  private double recentMicros;

  private long updatedMicros;

  Transmitter(Kernel kernel, int modemIndex, ModemProfile profile) {
    this.kernel = kernel;
    this.modemIndex = modemIndex;
    this.profile = profile;
    clock = kernel.getClock();
    bucket = new AirtimeBucket(clock, profile);
    updatedMicros = clock.getMonotonicMicros();
  }

  AirtimeBucket getBucket() {
    return bucket;
  }

  boolean isBusy() {
    return pendingMicros > 0;
  }

  /**
   * Returns false, and drops {@code frame} as the channel might, if the bucket lacks its airtime.
   */
  boolean transmitFrame(byte[] frame) {
    long airtimeMicros = profile.getAirtimeMicros(frame.length);
    if (isBusy() || bucket.getBalanceMicros() < airtimeMicros) {
      return false;
    }
    pendingMicros = airtimeMicros;
    kernel.submit(new RadioCommand.TransmitFrame(modemIndex, frame));
    return true;
  }

  void onFrameEnded() {
    bucket.chargeFrame(pendingMicros);
    recentMicros = computeRecentMicros() + pendingMicros;
    updatedMicros = clock.getMonotonicMicros();
    pendingMicros = 0;
  }

  /** Returns the share of about the last hour's permitted airtime that was used. */
  double getLoad() {
    return Math.min(1, computeRecentMicros() / (profile.dutyCycle() * Micros.HOUR));
  }

  private double computeRecentMicros() {
    return recentMicros
        * StrictMath.exp((double) (updatedMicros - clock.getMonotonicMicros()) / Micros.HOUR);
  }
}
