package org.vikela.replay.energy;

import java.util.function.Consumer;
import org.vikela.core.platform.RadioProfile;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.settings.RunSettings;
import org.vikela.replay.state.DeviceState;
import org.vikela.replay.state.LedgerState;
import org.vikela.replay.time.SleepGaps;
import org.vikela.replay.time.WakeSchedule;
import org.vikela.scenario.Micros;

/**
 * Integrates a radio's power. The schedule's windows, wakes and beacons are discovery energy;
 * whatever links and broadcasts add to that is transfer energy; sleep is neither.
 */
public final class EnergyLedger {
  private final int device;
  private final RunSettings settings;
  private final RadioProfile.Power power;
  private final Consumer<HistoryRecord> history;
  private ChargePeriod period;
  private long timeMicros;
  private double spentJoules;
  private double discoveryJoules;
  private double transferJoules;
  private long exhaustedMicros;
  private long silentMicros;
  private boolean awake;
  private long controlBytes;
  private long beaconCount;

  public EnergyLedger(DeviceState state, RunSettings settings, Consumer<HistoryRecord> history) {
    this.settings = settings;
    this.history = history;
    device = state.device();
    power = settings.radio().power();
    timeMicros = state.timeMicros();
    period = ChargePeriod.findPeriod(settings, device, timeMicros);
    LedgerState ledger = state.ledger();
    spentJoules = ledger.spentJoules();
    discoveryJoules = ledger.discoveryJoules();
    transferJoules = ledger.transferJoules();
    exhaustedMicros = ledger.exhaustedMicros();
    silentMicros = ledger.silentMicros();
    awake = ledger.awake();
    controlBytes = ledger.controlBytes();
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

  /** Returns the beacons that this instance has charged for. */
  public long getBeaconCount() {
    return beaconCount;
  }

  /** Charges for the time until {@code endMicros}, during which the mode and schedule are fixed. */
  public void settleUntil(long endMicros, RadioMode mode, WakeSchedule schedule) {
    while (timeMicros < endMicros) {
      long segmentEndMicros = Math.min(endMicros, period.endMicros());
      if (mode == RadioMode.OFF) {
        settleOffTime(segmentEndMicros - timeMicros);
      } else {
        settleOnTime(segmentEndMicros, mode, schedule);
      }
      timeMicros = segmentEndMicros;
      if (timeMicros == period.endMicros()) {
        recordPeriod();
        period = ChargePeriod.findPeriod(settings, device, timeMicros);
        spentJoules = 0;
      }
    }
  }

  public void chargeTransfer(double joules) {
    transferJoules += spendJoules(joules);
  }

  public void chargeDiscovery(double joules) {
    discoveryJoules += spendJoules(joules);
  }

  /**
   * Returns what {@code durationMicros} at {@code watts} adds to an awake radio in {@code mode}.
   */
  public double computeExtraJoules(double watts, double durationMicros, RadioMode mode) {
    return Math.max(0, watts - getAwakeWatts(mode)) * durationMicros / Micros.PER_SECOND;
  }

  public void addControlBytes(long byteCount) {
    controlBytes += byteCount;
  }

  /** Writes the totals and the current period's energy so far to the history. */
  public void recordTotals(long peakStateBytes) {
    recordPeriod();
    history.accept(
        new HistoryRecord.DeviceTotals(
            device,
            timeMicros,
            exhaustedMicros + getLongSilenceMicros(),
            discoveryJoules,
            transferJoules,
            controlBytes,
            peakStateBytes));
  }

  public LedgerState exportState() {
    return new LedgerState(
        spentJoules,
        discoveryJoules,
        transferJoules,
        exhaustedMicros,
        silentMicros,
        awake,
        controlBytes);
  }

  private void settleOffTime(long durationMicros) {
    endSilence();
    awake = false;
    if (isEmpty()) {
      exhaustedMicros += durationMicros;
    }
    spendJoules(power.sleepWatts() * Micros.toSeconds(durationMicros));
  }

  private void settleOnTime(long endMicros, RadioMode mode, WakeSchedule schedule) {
    SleepGaps gaps = schedule.measureSleep(timeMicros, endMicros);
    long sentCount = schedule.countBeacons(timeMicros, endMicros);
    beaconCount += sentCount;
    double beaconMicros = (double) sentCount * settings.radio().channel().beaconMicros();
    double windowJoules = power.listenWatts() * Micros.toSeconds(gaps.getAwakeMicros());
    chargeDiscovery(windowJoules + computeExtraJoules(power.transmitWatts(), beaconMicros, mode));
    long durationMicros = endMicros - timeMicros;
    if (mode.isAlwaysListening()) {
      double heldJoules = getAwakeWatts(mode) * Micros.toSeconds(durationMicros);
      chargeTransfer(Math.max(0, heldJoules - windowJoules) + (awake ? 0 : power.wakeJoules()));
      endSilence();
      awake = true;
    } else {
      long sleepMicros = Math.max(0, durationMicros - gaps.getAwakeMicros());
      spendJoules(power.sleepWatts() * Micros.toSeconds(sleepMicros));
      settleWakes(gaps);
    }
  }

  private void settleWakes(SleepGaps gaps) {
    silentMicros += gaps.getLeadingMicros();
    awake &= gaps.getLeadingMicros() == 0;
    if (gaps.getAwakeMicros() > 0) {
      chargeDiscovery((gaps.getInnerCount() + (awake ? 0 : 1)) * power.wakeJoules());
      endSilence();
      exhaustedMicros += gaps.getLongInnerMicros();
      silentMicros = gaps.getTrailingMicros();
      awake = silentMicros == 0;
    }
  }

  private double getAwakeWatts(RadioMode mode) {
    return mode == RadioMode.LINKED ? settings.radio().link().idleWatts() : power.listenWatts();
  }

  private long getLongSilenceMicros() {
    return silentMicros > SleepGaps.SILENCE_LIMIT_MICROS ? silentMicros : 0;
  }

  private void endSilence() {
    exhaustedMicros += getLongSilenceMicros();
    silentMicros = 0;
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
