package org.vikela.replay.cluster.replayer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.DeviceOutput;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.Reading;
import org.vikela.core.platform.ScanMode;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.cluster.config.SyncPolicy;
import org.vikela.replay.energy.ChargePeriod;
import org.vikela.replay.handset.HandsetReply;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.handset.NumberedOperation;
import org.vikela.replay.handset.Operation;
import org.vikela.replay.settings.RunSettings;
import org.vikela.replay.state.DeviceState;
import org.vikela.scenario.Micros;
import org.vikela.scenario.ScenarioHeader;

class StepLogTest {
  private static final RunSettings SETTINGS =
      RunSettings.resolve(new ScenarioHeader(Micros.PER_DAY, 0, List.of()), Map.of(), 1);

  private final StepLog log = new StepLog(new SyncPolicy(Micros.PER_DAY));

  @Test
  void recoveredStateKeepsTheEnergyAndTimeOfTheLatestStep() {
    log.recordRequest(
        createRequest(500, ChargePeriod.findPeriod(SETTINGS, 0, 0).budgetJoules() - 700));

    DeviceState recovered = log.recoverState(DeviceState.createInitial(0), SETTINGS);

    assertThat(recovered.ledger().spentJoules()).isCloseTo(700, within(1e-6));
    assertThat(recovered.process().busyUntilMicros()).isGreaterThan(500);
    assertThat(recovered.process().booted()).isFalse();
  }

  @Test
  void outageThatLastsUntilTheEndIsACrashInTheHistory() {
    List<HistoryRecord> history = new ArrayList<>();
    log.beginOutage(10);

    log.endOutage(0, 100, history::add);

    assertThat(history).containsExactly(new HistoryRecord.FaultInjected(0, 10, "crash", 90, 0));
  }

  @Test
  void consecutiveFailedStepsAreOneCrashInTheHistory() {
    List<HistoryRecord> history = new ArrayList<>();
    HandsetReply stepped = createReply();
    log.recordReply(createRequest(10, 0), new HandsetReply.Unavailable(20), history::add);
    log.recordReply(createRequest(20, 0), new HandsetReply.Unavailable(35), history::add);
    log.recordReply(createRequest(35, 0), stepped, history::add);
    log.recordReply(createRequest(40, 0), stepped, history::add);

    assertThat(history).containsExactly(new HistoryRecord.FaultInjected(0, 10, "crash", 25, 0));
  }

  @Test
  void recoveredStateRepeatsOperationsUntilAStepHasSyncedThem() {
    NumberedOperation operation = new NumberedOperation(4, new Operation.TakeSnapshot(1));
    log.recordReply(
        new HandsetRequest(
            0, 10, new Reading(0, 0, 0, 1), false, false, List.of(operation), List.of()),
        createReply(),
        record -> {});
    log.recordReply(
        createRequest(20, 0), createReply(new RadioCommand.SetScan(ScanMode.OFF)), record -> {});
    assertThat(listRecoveredOperations()).containsExactly(operation);

    log.recordReply(
        createRequest(30, 0),
        createReply(new RadioCommand.SetAdvert(new byte[1], AdvertInterval.MILLIS_250)),
        record -> {});
    assertThat(listRecoveredOperations()).isEmpty();
  }

  private List<NumberedOperation> listRecoveredOperations() {
    return log.recoverState(DeviceState.createInitial(0), SETTINGS)
        .process()
        .backlog()
        .operations();
  }

  private static HandsetReply createReply(RadioCommand... commands) {
    return new HandsetReply.Stepped(new DeviceOutput(List.of(commands), 0, 0), 0);
  }

  private static HandsetRequest createRequest(long timeMicros, double remainingJoules) {
    return new HandsetRequest(
        0, timeMicros, new Reading(0, 0, remainingJoules, 1), false, false, List.of(), List.of());
  }
}
