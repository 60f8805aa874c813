package org.vikela.replay.cluster.replayer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.ConnectException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.core.platform.Reading;
import org.vikela.history.HistoryReader;
import org.vikela.history.HistoryRecord;
import org.vikela.history.HistoryRecord.FaultInjected;
import org.vikela.history.HistoryRecord.StaySkipped;
import org.vikela.replay.cluster.config.ClusterConfig;
import org.vikela.replay.cluster.config.Fingerprint;
import org.vikela.replay.cluster.config.RunLayout;
import org.vikela.replay.cluster.config.ThreadPlan;
import org.vikela.replay.cluster.config.Timing;
import org.vikela.replay.cluster.config.Topology;
import org.vikela.replay.cluster.protocol.Control;
import org.vikela.replay.cluster.protocol.Message;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.plan.Stay;
import org.vikela.replay.settings.RunSettings;
import org.vikela.replay.state.DeviceState;
import org.vikela.replay.state.Handover;
import org.vikela.replay.state.LedgerState;
import org.vikela.scenario.Micros;
import org.vikela.scenario.ScenarioException;
import org.vikela.scenario.ScenarioSource;
import org.vikela.scenario.io.ScenarioReader;

/** Replayers with one device each, and no connections. No step is ever answered. */
class ReplayerRecoveryTest {
  private static final long DURATION_MICROS = Micros.PER_DAY;
  private static final Timing TIMING = Timing.createDefault(Double.POSITIVE_INFINITY);

  private record Instance(Components components, RunStatus status) {}

  @TempDir Path directory;

  @BeforeEach
  void writeScenario() throws IOException {
    Files.writeString(directory.resolve("scenario.toml"), "duration_s = 86400\n");
    Files.writeString(
        directory.resolve("devices.csv"), "device_id,village,role\na,A,clinic\nb,B,worker\n");
    Files.writeString(
        directory.resolve("contacts.csv"), "start_s,end_s,device_a,device_b\n0,86400,a,b\n");
  }

  @Test
  void onlyOtherDisksAreFencedIfAPeerBeganBeforeTheFirstCheckpoint() throws IOException {
    RunStatus peer = openReplayer(0, "peer").status();
    peer.recordHello(openReplayer(1, "original").status().createHello());
    startDevices(peer);
    peer.saveCheckpoint();
    RunStatus restarted = openReplayer(1, "original").status();
    RunStatus replaced = openReplayer(1, "replacement").status();

    for (RunStatus status : List.of(restarted, replaced)) {
      status.recordHello(openReplayer(0, "peer").status().createHello());
      startDevices(status);
    }

    assertThat(restarted.awaitCounterFloor()).isZero();
    assertThat(replaced.awaitCounterFloor()).isPositive();
  }

  @Test
  void outageContinuesAcrossARestart() throws IOException {
    Instance first = openReplayer(0, "run");
    first.status().recordHello(openReplayer(1, "peer").status().createHello());
    startDevices(first.status());
    first.components().devices().beginOutage(DeviceState.createInitial(0));
    first
        .components()
        .scheduler()
        .returnDevice(
            new Stay(0, 0, DURATION_MICROS),
            DeviceState.createInitial(0).suspendUntil(Micros.PER_HOUR));
    first.status().saveCheckpoint();

    RunStatus restarted = openReplayer(0, "run").status();
    startDevices(restarted);
    restarted.announceDone();
    restarted.saveCheckpoint();

    assertThat(readHistory("run"))
        .filteredOn(FaultInjected.class::isInstance)
        .containsExactly(new FaultInjected(0, 0, "crash", DURATION_MICROS, 0));
  }

  @Test
  void reachingNoPeerIsNotAnErrorThatTheLauncherRetries() throws IOException {
    RunStatus status = openReplayer(0, "run").status();

    assertThatThrownBy(() -> startDevices(status))
        .isInstanceOf(ScenarioException.class)
        .hasMessageContaining("cannot reach any of replayers [1]");
  }

  @Test
  void waitForPeersLastsItsTimeoutAndReportsTheLastDialFailure() throws IOException {
    RunStatus status = openReplayer(1, "run").status();
    status.recordDialFailure(new ConnectException("Connection refused"));
    LockSupport.unpark(Thread.currentThread());
    long startNanos = System.nanoTime();

    assertThatThrownBy(() -> status.startDevices(10)).hasMessageContaining("Connection refused");

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(10));
  }

  @Test
  void unreachablePeerIsAwaitedUntilTheOutageWindowCoversTheRunAndThenSkipped() throws IOException {
    Components components = openReplayer(1, "run").components();
    Peer peer = components.peers().getPeersByReplayer().get(0);
    peer.getOutboundDelegations()
        .delegateDevice(
            new Stay(1, 0, DURATION_MICROS),
            new Handover(DeviceState.createInitial(1), List.of(), List.of()));

    countTicks(peer, 25_000);
    assertThat(peer.isActive()).isTrue();
    countTicks(peer, 365_000);
    assertThat(peer.isActive()).isFalse();

    components.history().syncRecords();
    assertThat(readHistory("run")).containsExactly(new StaySkipped(1, 0, DURATION_MICROS));
  }

  @Test
  void reclaimedDeviceKeepsTheExhaustionThatItsArbiterReported() throws IOException {
    Instance home = openReplayer(1, "run");
    home.status().recordHello(openReplayer(0, "peer").status().createHello());
    startDevices(home.status());
    Peer arbiter = home.components().peers().getPeersByReplayer().get(0);
    Stay stay = new Stay(1, 0, DURATION_MICROS);
    DeviceState initial = DeviceState.createInitial(1);
    arbiter
        .getOutboundDelegations()
        .delegateDevice(stay, new Handover(initial, List.of(), List.of()));
    HandsetRequest boot =
        new HandsetRequest(1, 0, new Reading(0, 0, 0, 1), true, false, List.of(), List.of());
    arbiter.handleMessage(null, new Message.Step(1, List.of(boot)));
    LedgerState ledger = new LedgerState(9, 5, 4, 1_000, 0, 0, initial.ledger().wake(), 7, 3);

    arbiter.handleMessage(
        null,
        new Message.StayCheckpoint(
            stay, new DeviceState(1, Micros.PER_HOUR, initial.process(), initial.radio(), ledger)));
    arbiter.getOutboundDelegations().reclaimDevices();

    assertThat(home.components().scheduler().getCheckpoint(1).ledger()).isEqualTo(ledger);
  }

  @Test
  void emptyBatterySurvivesAKillBeforeThePeriodicCheckpoint() throws IOException {
    assertThat(stepAndReadSpentJoules(0)).isGreaterThanOrEqualTo(2_000);
  }

  @Test
  void spentEnergySurvivesAKillBeforeThePeriodicCheckpoint() throws IOException {
    assertThat(stepAndReadSpentJoules(1_000))
        .as("energy since the periodic checkpoint")
        .isPositive();
  }

  @Test
  void deviceResumesAfterItsLastStepEvenIfThatStepSpentNoEnergy() throws IOException {
    Instance home = startHome();
    long stepMicros = advanceDevice(home, 1).timeMicros() + Micros.PER_SECOND;
    beginStep(home, stepMicros);

    assertThat(startHome().components().scheduler().getCheckpoint(1).getResumeMicros())
        .as("resume time after an idle step")
        .isGreaterThan(stepMicros);
  }

  /** A checkpoint supersedes the lease's log entry, and the later step appends no other. */
  @Test
  void checkpointCoversTheRemainderOfALease() throws IOException {
    Instance home = startHome();
    DeviceState state = advanceDevice(home, 1);
    beginStep(home, state.timeMicros() + Micros.PER_SECOND);
    home.components().checkpointLog().syncEntries();
    long checkpointMicros = state.timeMicros() + 2 * Micros.PER_SECOND;
    home.components()
        .scheduler()
        .saveCheckpoint(
            new Stay(1, 0, DURATION_MICROS),
            new DeviceState(1, checkpointMicros, state.process(), state.radio(), state.ledger()));
    assertThat(home.status().saveCheckpoint()).isTrue();
    long stepMicros = checkpointMicros + Micros.PER_SECOND;

    beginStep(home, stepMicros);

    assertThat(startHome().components().scheduler().getCheckpoint(1).getResumeMicros())
        .isGreaterThan(stepMicros);
  }

  @Test
  void ledgerAndItsHistorySurviveTwoKillsAndATornLog() throws IOException {
    Instance home = startHome();
    HistoryRecord period = new HistoryRecord.EnergyPeriod(1, 0, Micros.PER_HOUR, 2_000, 30);
    home.components().recorder().accept(period);
    advanceDevice(home, 1);
    Path logFile = directory.resolve("run/cluster-state/replayer-1.checkpoint.log-0");
    ByteBuffer log = ByteBuffer.wrap(Files.readAllBytes(logFile));
    while (log.getInt(log.position()) > 0) {
      log.position(log.position() + 2 * Integer.BYTES + log.getInt(log.position()));
    }
    Files.write(logFile, log.put(new byte[] {0, 0, 0, 2, 9, 9, 9, 9, 9, 9}).array());
    DeviceState expected = advanceDevice(startHome(), 2);

    Instance restarted = startHome();
    restarted.status().saveCheckpoint();

    assertThat(restarted.components().scheduler().getCheckpoint(1).ledger())
        .isEqualTo(expected.ledger());
    assertThat(readHistory("run")).contains(period);
  }

  @Test
  void replayerThatAnnouncedItsEndRestartsAtTheEnd() throws IOException {
    Instance home = startHome();
    advanceDevice(home, 1);
    home.components().scheduler().returnDevice(new Stay(1, 0, DURATION_MICROS), createState(24));
    home.status().announceDone();

    assertThat(startHome().components().scheduler().getMinTimeMicros()).isEqualTo(DURATION_MICROS);
  }

  @Test
  void finishedPeerIsAwaitedUntilItIsToldThatThisReplayerIsDone() throws IOException {
    Instance home = startHome();
    home.components().peers().startExecutor();
    Peer peer = home.components().peers().getPeersByReplayer().get(0);
    peer.handleMessage(null, new Message.Done());
    home.status().announceDone();

    assertThat(peer.isActive()).isTrue();
  }

  private Instance startHome() throws IOException {
    Instance home = openReplayer(1, "run");
    home.status().recordHello(openReplayer(0, "peer").status().createHello());
    startDevices(home.status());
    return home;
  }

  private static DeviceState createState(int hour) {
    DeviceState initial = DeviceState.createInitial(1);
    LedgerState ledger =
        new LedgerState(9 * hour, 5 * hour, 4 * hour, hour, 0, 0, initial.ledger().wake(), 7, 3);
    return new DeviceState(1, hour * Micros.PER_HOUR, initial.process(), initial.radio(), ledger);
  }

  /** Reports the state at {@code hour} as an arbiter would, and begins a step at that time. */
  private static DeviceState advanceDevice(Instance home, int hour) {
    DeviceState state = createState(hour);
    home.components().scheduler().saveCheckpoint(new Stay(1, 0, DURATION_MICROS), state);
    HandsetRequest step =
        new HandsetRequest(
            1, state.timeMicros(), new Reading(0, 0, 6_000, 1), true, false, List.of(), List.of());
    assertThat(home.components().devices().stepHandsets(List.of(step))).isNotDone();
    return state;
  }

  private static void beginStep(Instance home, long stepMicros) {
    HandsetRequest step =
        new HandsetRequest(
            1, stepMicros, new Reading(0, 0, 6_000, 1), false, false, List.of(), List.of());
    assertThat(home.components().devices().stepHandsets(List.of(step))).isNotDone();
  }

  private Instance openReplayer(int replayer, String outputName) throws IOException {
    ScenarioSource source = ScenarioReader.open(directory);
    RunSettings settings = RunSettings.resolve(source.getHeader(), Map.of(), 1);
    RunLayout layout = new RunLayout(directory.resolve(outputName));
    Files.createDirectories(layout.getStateDirectory());
    ClusterConfig config =
        new ClusterConfig(
            directory.toString(),
            layout.outputDirectory().toString(),
            settings,
            Topology.createLocal(2),
            TIMING,
            1,
            new Fingerprint(Map.of()));
    Control.RunReplayer assignment =
        new Control.RunReplayer(config, ThreadPlan.create(config, 1, 1, 1), replayer, 0, 0, 0);
    Components components =
        Components.create(assignment, null, source, TIMING.failureTimeoutMillis());
    Checkpoint saved = Checkpoint.read(layout.getCheckpointFile(replayer)).orElse(null);
    return new Instance(components, new RunStatus(components, replayer, DURATION_MICROS, saved));
  }

  private static void startDevices(RunStatus status) throws IOException {
    assertThat(status.startDevices(0)).isNotCompletedExceptionally();
  }

  private static void countTicks(Peer peer, int wallMillis) {
    for (int tick = 0; tick < wallMillis / ProcessLink.TICK_MILLIS; tick++) {
      peer.countTick();
    }
  }

  private List<HistoryRecord> readHistory(String outputName) {
    List<HistoryRecord> records = new ArrayList<>();
    HistoryReader.listParts(directory.resolve(outputName).resolve("history"))
        .forEach(part -> HistoryReader.readPart(part, records::add));
    return records;
  }

  /** Returns what a restart would find after a step whose gauge showed {@code remainingJoules}. */
  private double stepAndReadSpentJoules(double remainingJoules) throws IOException {
    Instance home = startHome();
    Reading reading = new Reading(0, 0, remainingJoules, 1);
    HandsetRequest step = new HandsetRequest(1, 0, reading, true, false, List.of(), List.of());
    assertThat(home.components().devices().stepHandsets(List.of(step))).isNotDone();
    Path file = home.components().config().getLayout().getCheckpointFile(1);
    return Checkpoint.read(file).orElseThrow().states().get(0).ledger().spentJoules();
  }
}
