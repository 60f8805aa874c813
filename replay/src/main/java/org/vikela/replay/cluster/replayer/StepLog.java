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
  private long previousMicros = -1;
  private double remainingJoules;
  private long outageStartMicros = NO_OUTAGE;
  private Lease lease = Lease.NONE;
  private Lease previousLease = Lease.NONE;

  StepLog(SyncPolicy syncPolicy) {
    this.syncPolicy = syncPolicy;
  }

  synchronized void recordRequest(HandsetRequest request) {
    previousMicros = timeMicros;
    timeMicros = request.timeMicros();
    remainingJoules = request.reading().remainingJoules();
  }

  /** Returns the time of the request before the latest. */
  synchronized long getPreviousMicros() {
    return previousMicros;
  }

  synchronized long getTimeMicros() {
    return timeMicros;
  }

  /**
   * Appends a lease to {@code log} once {@code request} is in the second half of the current one,
   * so that the renewals of many devices share a sync.
   *
   * @param lengthMicros that of a new lease, or 0 to log the request itself, with no margin
   * @return the log position that must be synced before the step
   */
  synchronized long logProgress(
      HandsetRequest request,
      DeviceState state,
      long lengthMicros,
      RunSettings settings,
      CheckpointLog log) {
    boolean exact = lengthMicros == 0;
    double leaseJoules = settings.radio().budget().joules() * Lease.BUDGET_SHARE;
    if (exact || !lease.coversRequest(request, state, lengthMicros / 2, leaseJoules / 2)) {
      previousLease = exact ? Lease.NONE : lease;
      double gaugeJoules = request.reading().remainingJoules();
      // A restart must not empty a battery that was not empty.
      double marginJoules = exact ? 0 : Math.min(leaseJoules, Math.max(0, gaugeJoules / 2));
      lease =
          new Lease(
              request.timeMicros(),
              // Of two entries with one state, a restart takes the one that ends later.
              Math.max(lease.endMicros() + 1, request.timeMicros() + lengthMicros),
              gaugeJoules - marginJoules,
              ChargePeriod.findPeriod(settings, state.device(), state.timeMicros()).endMicros(),
              0);
      lease =
          lease.withPosition(
              log.appendEntry(boundState(state, settings), findOutageStartMicros().orElse(-1)));
    }
    return (previousLease.coversRequest(request, state, 0, 0) ? previousLease : lease).position();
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
    return advanceState(
        state,
        settings,
        timeMicros >= state.timeMicros() ? timeMicros : -1,
        remainingJoules,
        timeMicros);
  }

  /** Returns {@link #recoverState} as if the device had used up its lease. */
  synchronized DeviceState boundState(DeviceState state, RunSettings settings) {
    return advanceState(
        recoverState(state, settings),
        settings,
        lease.startMicros(),
        lease.floorJoules(),
        lease.endMicros());
  }

  /**
   * The gauge's reading counts only if {@code gaugeMicros} is in the charge period of {@code
   * state}.
   */
  private DeviceState advanceState(
      DeviceState state,
      RunSettings settings,
      long gaugeMicros,
      double gaugeJoules,
      long lastStepMicros) {
    ChargePeriod period = ChargePeriod.findPeriod(settings, state.device(), state.timeMicros());
    LedgerState ledger = state.ledger();
    double missingJoules =
        gaugeMicros >= period.startMicros() && gaugeMicros < period.endMicros()
            ? Math.max(0, period.budgetJoules() - gaugeJoules - ledger.spentJoules())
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
            ledger.controlBytes(),
            ledger.uplinkBytes());
    return new DeviceState(
            state.device(),
            state.timeMicros(),
            addUnsyncedOperations(state.process()),
            state.radio(),
            recovered)
        .suspendUntil(Math.max(lastStepMicros + 1, state.process().busyUntilMicros()));
  }

  private ProcessState addUnsyncedOperations(ProcessState process) {
    if (unsyncedOperations.isEmpty()) {
      return process;
    }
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
