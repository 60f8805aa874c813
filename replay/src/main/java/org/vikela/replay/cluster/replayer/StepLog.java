package org.vikela.replay.cluster.replayer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.cluster.config.SyncPolicy;
import org.vikela.replay.energy.ChargePeriod;
import org.vikela.replay.handset.HandsetReply;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.handset.NumberedOperation;
import org.vikela.replay.settings.RunSettings;
import org.vikela.replay.state.DeviceState;
import org.vikela.replay.state.LedgerState;
import org.vikela.replay.state.ProcessState;
import org.vikela.scenario.FaultKind;

/** The latest requests to one local device, and the outage that it is in, if any. Thread-safe. */
final class StepLog {
  private static final long NO_OUTAGE = Long.MAX_VALUE;

  private final SyncPolicy syncPolicy;

  /** The operations whose commits a power loss could undo; see {@link SyncPolicy}. */
  private final List<NumberedOperation> unsyncedOperations = new ArrayList<>();

  private long timeMicros = -1;
  private double remainingJoules;
  private long outageStartMicros = NO_OUTAGE;

  StepLog(SyncPolicy syncPolicy) {
    this.syncPolicy = syncPolicy;
  }

  /** Returns the time of the previous request. */
  synchronized long recordRequest(HandsetRequest request) {
    long previousMicros = timeMicros;
    timeMicros = request.timeMicros();
    remainingJoules = request.reading().remainingJoules();
    return previousMicros;
  }

  /**
   * Appends the recovered {@code state} to {@code log}, so that a restart resumes after the latest
   * request.
   */
  synchronized void logProgress(DeviceState state, RunSettings settings, CheckpointLog log) {
    log.appendEntry(recoverState(state, settings), findOutageStartMicros().orElse(-1));
  }

  synchronized void beginOutage(long startMicros) {
    outageStartMicros = Math.min(outageStartMicros, startMicros);
  }

  synchronized OptionalLong findOutageStartMicros() {
    return outageStartMicros == NO_OUTAGE
        ? OptionalLong.empty()
        : OptionalLong.of(outageStartMicros);
  }

  /** An outage ends with a reboot, so {@code history} gets it as a crash. */
  synchronized void recordReply(
      HandsetRequest request, HandsetReply reply, Consumer<HistoryRecord> history) {
    if (!(reply instanceof HandsetReply.Stepped stepped)) {
      beginOutage(request.timeMicros());
      return;
    }
    if (syncPolicy.requiresSync(request, stepped.output())) {
      unsyncedOperations.clear();
    } else {
      unsyncedOperations.addAll(request.operations());
    }
    endOutage(request.device(), request.timeMicros(), history);
  }

  synchronized void endOutage(int device, long endMicros, Consumer<HistoryRecord> history) {
    if (outageStartMicros <= endMicros) {
      history.accept(
          new HistoryRecord.FaultInjected(
              device,
              outageStartMicros,
              FaultKind.CRASH.toString(),
              endMicros - outageStartMicros,
              0));
      outageStartMicros = NO_OUTAGE;
    }
  }

  /**
   * Returns {@code state} for a device that may have run beyond it: suspended until after the
   * latest request, with the energy that its battery gauge then showed, and with the operations
   * that may have to run again.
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
            ledger.notScanningMicros(),
            ledger.wake(),
            ledger.controlBytes());
    return new DeviceState(
            state.device(),
            state.timeMicros(),
            addUnsyncedOperations(state.process()),
            state.radio(),
            recovered)
        .suspendUntil(Math.max(timeMicros + 1, state.process().busyUntilMicros()));
  }

  private ProcessState addUnsyncedOperations(ProcessState process) {
    List<NumberedOperation> operations =
        Stream.concat(unsyncedOperations.stream(), process.backlog().operations().stream())
            .distinct()
            .sorted(Comparator.comparingInt(NumberedOperation::sequence))
            .toList();
    return new ProcessState(
        process.condition(),
        process.booted(),
        process.clockOriginMicros(),
        process.nextTimerMicros(),
        process.busyUntilMicros(),
        process.peakStateBytes(),
        new ProcessState.Backlog(operations, List.of(), List.of()));
  }
}
