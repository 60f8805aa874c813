package org.vikela.runtime.lan;

import java.util.function.LongSupplier;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.Reading;

/**
 * Charges radio activity at a profile's rates, since a process cannot measure a radio's power. The
 * budget is full at time 0 and after each period. Thread-safe.
 */
final class EnergyMeter {
  private final RadioProfile profile;
  private final LongSupplier clock;
  private long chargedUntilMicros;
  private double spentJoules;
  private boolean awake;
  private boolean linked;

  EnergyMeter(RadioProfile profile, LongSupplier clock) {
    this.profile = profile;
    this.clock = clock;
  }

  synchronized Reading takeReading() {
    chargeElapsedTime();
    long periodMicros = profile.budget().periodMicros();
    return new Reading(
        chargedUntilMicros,
        System.currentTimeMillis(),
        Math.max(0, profile.budget().joules() - spentJoules),
        periodMicros - chargedUntilMicros % periodMicros);
  }

  boolean isExhausted() {
    return takeReading().remainingJoules() <= 0;
  }

  synchronized boolean isLinked() {
    return linked;
  }

  synchronized void setAwake(boolean nowAwake) {
    changeState(nowAwake, linked);
  }

  /** Records whether any link is open or being set up. */
  synchronized void setLinked(boolean nowLinked) {
    changeState(awake, nowLinked);
  }

  synchronized void chargeLinkSetup() {
    spentJoules += profile.link().setupJoules();
  }

  synchronized void chargeBeacon() {
    spentJoules +=
        profile.power().transmitWatts() * profile.channel().beaconMicros() / Micros.SECOND;
  }

  synchronized void chargeTransmit(int byteCount) {
    spentJoules += profile.power().transmitWatts() * byteCount / profile.link().bytesPerSecond();
  }

  synchronized void chargeReceive(int byteCount) {
    spentJoules += profile.power().receiveWatts() * byteCount / profile.link().bytesPerSecond();
  }

  private void changeState(boolean nowAwake, boolean nowLinked) {
    chargeElapsedTime();
    if (!awake && !linked && (nowAwake || nowLinked)) {
      spentJoules += profile.power().wakeJoules();
    }
    awake = nowAwake;
    linked = nowLinked;
  }

  private void chargeElapsedTime() {
    long nowMicros = clock.getAsLong();
    long periodStartMicros = nowMicros - nowMicros % profile.budget().periodMicros();
    if (periodStartMicros > chargedUntilMicros) {
      spentJoules = 0;
      chargedUntilMicros = periodStartMicros;
    }
    double unlinkedWatts = awake ? profile.power().listenWatts() : profile.power().sleepWatts();
    double watts = linked ? profile.link().idleWatts() : unlinkedWatts;
    spentJoules += watts * (nowMicros - chargedUntilMicros) / Micros.SECOND;
    chargedUntilMicros = nowMicros;
  }
}
