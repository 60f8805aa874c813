package org.vikela.runtime.lan;

import java.util.function.LongSupplier;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.ScanMode;

/**
 * Charges adverts, scans, dials and bytes at a profile's rates, since a process cannot measure a
 * radio's power. The budget is full at time 0 and after each period. Thread-safe.
 */
final class EnergyBudget {
  private final RadioProfile profile;
  private final LongSupplier clock;
  private long chargedUntilMicros;
  private double spentJoules;
  private double discoveryWatts;

  EnergyBudget(RadioProfile profile, LongSupplier clock) {
    this.profile = profile;
    this.clock = clock;
  }

  synchronized double getRemainingJoules() {
    chargeElapsedTime();
    return Math.max(0, profile.budget().joules() - spentJoules);
  }

  long getMicrosUntilCharge() {
    return profile.budget().periodMicros() - clock.getAsLong() % profile.budget().periodMicros();
  }

  boolean isExhausted() {
    return getRemainingJoules() <= 0;
  }

  synchronized void setDiscoveryMode(AdvertInterval interval, ScanMode scanMode) {
    chargeElapsedTime();
    discoveryWatts =
        interval.getAdvertsPerSecond() * profile.advert().joules()
            + scanMode.getDutyCycle() * profile.scan().windowWatts();
  }

  synchronized void chargeDial() {
    spentJoules += profile.link().dial().joules();
  }

  synchronized void chargeTransfer(long byteCount) {
    spentJoules += profile.link().busyWatts() * byteCount / profile.link().bytesPerSecond();
  }

  private void chargeElapsedTime() {
    long nowMicros = clock.getAsLong();
    long periodStartMicros = nowMicros - nowMicros % profile.budget().periodMicros();
    if (periodStartMicros > chargedUntilMicros) {
      spentJoules = 0;
      chargedUntilMicros = periodStartMicros;
    }
    spentJoules +=
        (profile.cpu().sleepWatts() + discoveryWatts)
            * (nowMicros - chargedUntilMicros)
            / Micros.SECOND;
    chargedUntilMicros = nowMicros;
  }
}
