package org.vikela.replay.cluster.replayer;

import java.util.function.Consumer;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.energy.ChargePeriod;
import org.vikela.replay.handset.HandsetReply;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.settings.RunSettings;
import org.vikela.replay.state.DeviceState;
import org.vikela.replay.state.LedgerState;
import org.vikela.scenario.FaultKind;

/** The latest request to one local device, and the outage that it is in, if any. Thread-safe. */
final class StepLog {
  private static final long NO_OUTAGE = Long.MAX_VALUE;

  private long timeMicros = -1;
  private double remainingJoules;
  private long outageStartMicros = NO_OUTAGE;

  /** Returns the time of the previous request. */
  synchronized long recordRequest(HandsetRequest request) {
    long previousMicros = timeMicros;
    timeMicros = request.timeMicros();
    remainingJoules = request.reading().remainingJoules();
    return previousMicros;
  }

  synchronized void beginOutage(long startMicros) {
    outageStartMicros = Math.min(outageStartMicros, startMicros);
  }

  /** An outage ends with a reboot, so {@code history} gets it as a crash. */
  synchronized void recordReply(
      HandsetRequest request, HandsetReply reply, Consumer<HistoryRecord> history) {
    if (reply instanceof HandsetReply.Unavailable) {
      beginOutage(request.timeMicros());
    } else if (outageStartMicros <= request.timeMicros()) {
      long durationMicros = request.timeMicros() - outageStartMicros;
      history.accept(
          new HistoryRecord.FaultInjected(
              request.device(), outageStartMicros, FaultKind.CRASH.toString(), durationMicros, 0));
      outageStartMicros = NO_OUTAGE;
    }
  }

  /**
   * Returns {@code state} for a device that may have run beyond it: suspended until after the
   * latest request, with the energy that its battery gauge then showed.
   */
  synchronized DeviceState recoverState(DeviceState state, RunSettings settings) {
    ChargePeriod period = ChargePeriod.findPeriod(settings, state.device(), state.timeMicros());
    LedgerState ledger = state.ledger();
    double missingJoules =
        timeMicros >= state.timeMicros() && timeMicros < period.endMicros()
            ? Math.max(0, period.budgetJoules() - remainingJoules - ledger.spentJoules())
            : 0;
    LedgerState recovered =
        new LedgerState(
            ledger.spentJoules() + missingJoules,
            ledger.discoveryJoules(),
            ledger.transferJoules() + missingJoules,
            ledger.exhaustedMicros(),
            ledger.silentMicros(),
            ledger.awake(),
            ledger.controlBytes());
    return new DeviceState(
            state.device(), state.timeMicros(), state.process(), state.radio(), recovered)
        .suspendUntil(Math.max(timeMicros + 1, state.process().busyUntilMicros()));
  }
}
