package org.vikela.replay.energy;

import java.util.function.Consumer;
import org.vikela.core.platform.RadioProfile;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.settings.RunSettings;
import org.vikela.replay.state.DeviceState;
import org.vikela.replay.state.LedgerState;
import org.vikela.scenario.Micros;

/**
 * Integrates a radio's power. Dials, links, groups and their wakes are transfer energy; adverts,
 * scans and all other wakes are discovery energy; sleep is neither.
 */
public final class EnergyLedger {
  /** A longer interval with no advert and no scan counts as exhaustion. */
  private static final long SILENCE_LIMIT_MICROS = 600 * Micros.PER_SECOND;

  private final int device;
  private final RunSettings settings;
  private final RadioProfile profile;
  private final Consumer<HistoryRecord> history;
  private ChargePeriod period;
  private RadioLoad load = RadioLoad.UNPOWERED;
  private long timeMicros;
  private double spentJoules;
  private double discoveryJoules;
  private double transferJoules;
  private long exhaustedMicros;
  private long silentMicros;
  private long notScanningMicros;
  private LedgerState.Wake wake;
  private long controlBytes;
  private long uplinkBytes;
  private double advertCount;

  public EnergyLedger(DeviceState state, RunSettings settings, Consumer<HistoryRecord> history) {
    this.settings = settings;
    this.history = history;
    device = state.device();
    profile = settings.radio();
    timeMicros = state.timeMicros();
    period = ChargePeriod.findPeriod(settings, device, timeMicros);
    LedgerState ledger = state.ledger();
    spentJoules = ledger.spentJoules();
    discoveryJoules = ledger.discoveryJoules();
    transferJoules = ledger.transferJoules();
    exhaustedMicros = ledger.exhaustedMicros();
    silentMicros = ledger.silentMicros();
    notScanningMicros = ledger.notScanningMicros();
    wake = ledger.wake();
    controlBytes = ledger.controlBytes();
    uplinkBytes = ledger.uplinkBytes();
  }

  /** Returns the time up to which the ledger is settled. */
  public long getTimeMicros() {
    return timeMicros;
  }

  public double getRemainingJoules() {
    return period.budgetJoules() - spentJoules;
  }

  public boolean isEmpty() {
    return spentJoules >= period.budgetJoules();
  }

  public long getNextChargeMicros() {
    return period.endMicros();
  }

  /** Returns the adverts that this instance has charged for. */
  public double getAdvertCount() {
    return advertCount;
  }

  /** Returns the power of the current load with the processor awake. */
  public double getMaxWatts() {
    return profile.cpu().sleepWatts()
        + getDiscoveryWatts()
        + Math.max(load.linkWatts(), getCpuWatts());
  }

  /** Replaces the load from the time up to which the ledger is settled. */
  public void setLoad(RadioLoad nextLoad) {
    load = nextLoad;
  }

  /** Charges for the current load until {@code endMicros}. */
  public void settleUntil(long endMicros) {
    while (timeMicros < endMicros) {
      long segmentEndMicros = Math.min(endMicros, period.endMicros());
      countDowntime(segmentEndMicros - timeMicros);
      chargeLoad(segmentEndMicros);
      timeMicros = segmentEndMicros;
      if (timeMicros == period.endMicros()) {
        recordPeriod();
        period = ChargePeriod.findPeriod(settings, device, timeMicros);
        spentJoules = 0;
      }
    }
  }

  /**
   * Wakes the processor at {@code wakeMicros}, unless the previous wake covers that time. It may be
   * ahead of the ledger, so the unsettled part of the previous wake is prepended to the new one.
   */
  public void wakeProcessor(long wakeMicros, boolean transfer) {
    if (wakeMicros >= wake.endMicros()) {
      wake =
          new LedgerState.Wake(
              wakeMicros - wake.getOverlapMicros(timeMicros, wakeMicros),
              wakeMicros + profile.cpu().wakeMicros(),
              wake.holdMicros(),
              transfer || load.linkWatts() > 0);
    }
  }

  /** Extends the current wake until {@code holdMicros}; 0 cancels the previous extension. */
  public void holdProcessor(long holdMicros) {
    wake = new LedgerState.Wake(wake.startMicros(), wake.endMicros(), holdMicros, wake.transfer());
  }

  /** Charges for one whole wake that has already ended. */
  public void chargePastWake() {
    if (!load.busy()) {
      discoveryJoules += spendJoules(computeWakeJoules(profile.cpu().wakeMicros()));
    }
  }

  public void chargeTransfer(double joules) {
    transferJoules += spendJoules(joules);
  }

  public void addControlBytes(long byteCount) {
    controlBytes += byteCount;
  }

  public void addUplinkBytes(long byteCount) {
    uplinkBytes += byteCount;
  }

  /** Writes the totals and the current period's energy so far to the history. */
  public void recordTotals(long peakStateBytes) {
    recordPeriod();
    history.accept(
        new HistoryRecord.DeviceTotals(
            device,
            timeMicros,
            exhaustedMicros + getLongSilenceMicros(),
            notScanningMicros,
            discoveryJoules,
            transferJoules,
            controlBytes,
            peakStateBytes));
    if (uplinkBytes > 0) {
      history.accept(new HistoryRecord.UplinkTotals(device, timeMicros, uplinkBytes));
    }
  }

  public LedgerState exportState() {
    return new LedgerState(
        spentJoules,
        discoveryJoules,
        transferJoules,
        exhaustedMicros,
        silentMicros,
        notScanningMicros,
        wake,
        controlBytes,
        uplinkBytes);
  }

  private void countDowntime(long durationMicros) {
    if (load.powered() && (isEmpty() || load.scanDutyCycle() == 0)) {
      notScanningMicros += durationMicros;
    }
    if (!isEmpty() && load.powered() && load.scanDutyCycle() == 0 && load.advertsPerSecond() == 0) {
      silentMicros += durationMicros;
    } else {
      exhaustedMicros += getLongSilenceMicros() + (isEmpty() ? durationMicros : 0);
      silentMicros = 0;
    }
  }

  private void chargeLoad(long endMicros) {
    long durationMicros = endMicros - timeMicros;
    double seconds = Micros.toSeconds(durationMicros);
    spendJoules(profile.cpu().sleepWatts() * seconds);
    discoveryJoules += spendJoules(getDiscoveryWatts() * seconds);
    advertCount += load.advertsPerSecond() * seconds;
    chargeTransfer(load.linkWatts() * seconds);
    double wakeJoules =
        computeWakeJoules(
            load.busy() ? durationMicros : wake.getOverlapMicros(timeMicros, endMicros));
    if (wake.transfer() || load.linkWatts() > 0) {
      chargeTransfer(wakeJoules);
    } else {
      discoveryJoules += spendJoules(wakeJoules);
    }
  }

  /** Returns what an awake processor adds to the links, since the greater power is charged. */
  private double computeWakeJoules(long awakeMicros) {
    return Math.max(0, getCpuWatts() - load.linkWatts()) * Micros.toSeconds(awakeMicros);
  }

  private double getCpuWatts() {
    return profile.cpu().wakeJoules() / Micros.toSeconds(profile.cpu().wakeMicros());
  }

  private double getDiscoveryWatts() {
    return load.advertsPerSecond() * profile.advert().joules()
        + load.scanDutyCycle() * profile.scan().windowWatts();
  }

  private long getLongSilenceMicros() {
    return silentMicros > SILENCE_LIMIT_MICROS ? silentMicros : 0;
  }

  /** Spends {@code joules}, or what is left of the budget, and returns that amount. */
  private double spendJoules(double joules) {
    double availableJoules = Math.min(joules, getRemainingJoules());
    spentJoules = Math.min(period.budgetJoules(), spentJoules + joules);
    return availableJoules;
  }

  private void recordPeriod() {
    history.accept(
        new HistoryRecord.EnergyPeriod(
            device, period.startMicros(), period.endMicros(), period.budgetJoules(), spentJoules));
  }
}
