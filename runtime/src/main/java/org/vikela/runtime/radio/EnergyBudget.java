package org.vikela.runtime.radio;

import java.nio.file.Path;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.Bearer;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.ScanMode;

/**
 * Charges adverts, scans, dials and bytes at a profile's rates, since a process cannot measure a
 * radio's power. The budget is full at time 0 and after each period. Thread-safe.
 */
public final class EnergyBudget {
  /** The share of the budget that a crash may forget; it also bounds the writes in a period. */
  private static final double MAX_UNSAVED_SHARE = 0.005;

  private final RadioProfile profile;
  private final LongSupplier clock;
  private long chargedUntilMicros;
  private double spentJoules;
  private double discoveryWatts;
  private double linkWatts;
  private double groupWatts;
  private long awakeUntilMicros;
  private long uplinkTrafficMicros = Long.MIN_VALUE;
  private @Nullable BatteryFile file;
  private long clockOffsetMicros;
  private double savedJoules;

  public EnergyBudget(RadioProfile profile, LongSupplier clock) {
    this.profile = profile;
    this.clock = clock;
  }

  /** Continues from the usage in the file at {@code path}, and keeps that file up to date. */
  public void persistTo(Path path) {
    persistTo(new BatteryFile(path, System::currentTimeMillis));
  }

  synchronized void persistTo(BatteryFile batteryFile) {
    if (profile.budget().equals(RadioProfile.Budget.UNLIMITED)) {
      return;
    }
    BatteryFile.Usage usage = batteryFile.readUsage();
    file = batteryFile;
    chargedUntilMicros = usage.elapsedMicros();
    clockOffsetMicros = usage.elapsedMicros() - clock.getAsLong();
    spentJoules = usage.elapsedMicros() < profile.budget().periodMicros() ? usage.spentJoules() : 0;
    saveUsage();
  }

  public synchronized void saveUsage() {
    chargeElapsedTime();
    savedJoules = Math.min(spentJoules, profile.budget().joules());
    if (file != null) {
      file.writeUsage(
          new BatteryFile.Usage(chargedUntilMicros % profile.budget().periodMicros(), savedJoules));
    }
  }

  public synchronized double getRemainingJoules() {
    chargeElapsedTime();
    double budgetJoules = profile.budget().joules();
    if (Math.abs(Math.min(spentJoules, budgetJoules) - savedJoules)
        > MAX_UNSAVED_SHARE * budgetJoules) {
      saveUsage();
    }
    return Math.max(0, budgetJoules - spentJoules);
  }

  public long getMicrosUntilCharge() {
    return profile.budget().periodMicros() - getNowMicros() % profile.budget().periodMicros();
  }

  public boolean isExhausted() {
    return getRemainingJoules() <= 0;
  }

  public synchronized void setDiscoveryMode(AdvertInterval interval, ScanMode scanMode) {
    chargeElapsedTime();
    discoveryWatts =
        interval.getAdvertsPerSecond() * profile.advert().joules()
            + scanMode.getDutyCycle() * profile.scan().windowWatts();
  }

  public synchronized void setLinkOpen(boolean open) {
    chargeElapsedTime();
    linkWatts = open ? profile.link().idleWatts() : 0;
  }

  public synchronized void setInGroup(boolean inGroup) {
    chargeElapsedTime();
    RadioProfile.Wifi wifi = profile.wifi();
    groupWatts = inGroup && wifi != null ? wifi.idleWatts() : 0;
  }

  /** Starts the next period now. */
  public synchronized void refillBudget() {
    clockOffsetMicros += getMicrosUntilCharge();
    chargeElapsedTime();
  }

  /** Charges one CPU wake, unless an earlier wake or an open link covers the present time. */
  public synchronized void chargeWake() {
    long nowMicros = clock.getAsLong();
    if (nowMicros >= awakeUntilMicros && linkWatts == 0) {
      awakeUntilMicros = nowMicros + profile.cpu().wakeMicros();
      spentJoules += profile.cpu().wakeJoules();
    }
  }

  /**
   * Charges for bytes that move on an uplink now: the modem's wake after its tail, or else the time
   * since the previous ones, up to a round trip.
   */
  public synchronized void chargeUplinkTraffic() {
    chargeElapsedTime();
    RadioProfile.Uplink modem = profile.uplink();
    long nowMicros = clock.getAsLong();
    spentJoules +=
        nowMicros - modem.tailMicros() > uplinkTrafficMicros
            ? modem.wakeJoules()
            : modem.activeWatts()
                * Math.min(nowMicros - uplinkTrafficMicros, modem.roundTripMicros())
                / Micros.SECOND;
    uplinkTrafficMicros = nowMicros;
  }

  public synchronized void chargeJoin() {
    RadioProfile.Wifi wifi = profile.wifi();
    spentJoules += wifi == null ? 0 : wifi.joinJoules();
  }

  synchronized void chargeDial() {
    spentJoules += profile.link().dial().joules();
  }

  synchronized void chargeTransfer(long byteCount, Bearer bearer) {
    RadioProfile.Wifi wifi = profile.wifi();
    spentJoules +=
        bearer == Bearer.WIFI && wifi != null
            ? wifi.sendWatts() * byteCount / wifi.bytesPerSecond()
            : profile.link().busyWatts() * byteCount / profile.link().bytesPerSecond();
  }

  private synchronized long getNowMicros() {
    return clock.getAsLong() + clockOffsetMicros;
  }

  private void chargeElapsedTime() {
    long nowMicros = getNowMicros();
    long periodStartMicros = nowMicros - nowMicros % profile.budget().periodMicros();
    if (periodStartMicros > chargedUntilMicros) {
      spentJoules = 0;
      chargedUntilMicros = periodStartMicros;
    }
    spentJoules +=
        (profile.cpu().sleepWatts() + discoveryWatts + linkWatts + groupWatts)
            * (nowMicros - chargedUntilMicros)
            / Micros.SECOND;
    chargedUntilMicros = nowMicros;
  }
}
