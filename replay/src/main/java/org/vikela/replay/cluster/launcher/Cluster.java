package org.vikela.replay.cluster.launcher;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.vikela.replay.cluster.config.ClusterConfig;
import org.vikela.replay.cluster.config.PacedTime;
import org.vikela.replay.cluster.config.Placement;
import org.vikela.replay.cluster.config.RunLayout;
import org.vikela.replay.cluster.config.SyncPolicy;
import org.vikela.replay.cluster.config.ThreadPlan;
import org.vikela.replay.cluster.config.Timing;
import org.vikela.replay.cluster.config.Topology;
import org.vikela.replay.cluster.protocol.Control;
import org.vikela.replay.cluster.timeline.MachineUsage;
import org.vikela.replay.cluster.transport.Threads;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Scenario;

/**
 * The replayers and device hosts of one machine. It takes no part in the run's traffic. One thread
 * calls {@link #start} and then {@link #awaitEnd}, which keep {@code cluster.json} current.
 */
public final class Cluster implements AutoCloseable {
  private static final int POLL_MILLIS = 50;

  /** A process that is paused for this long while it delays the end of the run is restarted. */
  private static final int PAUSE_LIMIT_MILLIS = 30_000;

  /** How long the processes of a stopped run may take to close their files. */
  private static final int STOP_TIMEOUT_MILLIS = 25_000;

  private final ClusterConfig config;
  private final List<DeviceSpec> roster;
  private final List<ChildProcess> replayers = new ArrayList<>();
  private final List<ChildProcess> children = new ArrayList<>();
  private ClusterFile writtenFile = new ClusterFile(Map.of(), List.of());
  private final PacedTime time;
  private final MachineUsage usage;
  private final ThreadPlan threads;
  private final JvmCommand commands;
  private final long startNanos = System.nanoTime();

  public Cluster(ClusterConfig config, Scenario scenario) {
    this(config, scenario, new MachineUsage());
  }

  /** Creates a cluster whose processes report to {@code usage}. */
  public Cluster(ClusterConfig config, Scenario scenario, MachineUsage usage) {
    this.usage = usage;
    this.config = config;
    time = new PacedTime(config.timing(), System::nanoTime);
    roster = scenario.devices();
    Topology topology = config.topology();
    Placement placement = topology.placeDevices(roster);
    Map<Integer, List<List<Integer>>> hostsByReplayer = new LinkedHashMap<>();
    for (int offset = 0; offset < topology.replayersPerMachine(); offset++) {
      int replayer = topology.getFirstReplayer() + offset;
      hostsByReplayer.put(replayer, placement.packDevices(replayer, config.devicesPerProcess()));
    }
    List<List<Integer>> hosts = hostsByReplayer.values().stream().flatMap(List::stream).toList();
    int coreCount = Runtime.getRuntime().availableProcessors();
    threads = ThreadPlan.create(config, coreCount, hosts.size(), countDevices(hosts));
    commands = new JvmCommand(config, coreCount, hosts.size());
    hostsByReplayer.forEach(
        (replayer, devicesByHost) -> addReplayer(replayer, devicesByHost, scenario));
    children.addAll(0, replayers);
  }

  /** Starts every process, and returns when all of them are listening. */
  public ClusterFile start() throws IOException {
    start(() -> false);
    return describeProcesses();
  }

  /** Returns false if the polled condition held before every process was listening. */
  public boolean start(BooleanSupplier isStopRequested) throws IOException {
    Semaphore startPermits = new Semaphore(2 * Runtime.getRuntime().availableProcessors());
    children.forEach(child -> child.start(startPermits));

    BooleanSupplier isListening =
        () -> children.stream().allMatch(child -> child.getListening().isPresent());
    waitUntil(() -> isStopRequested.getAsBoolean() || isListening.getAsBoolean(), Stream::empty);
    if (!isListening.getAsBoolean()) {
      return false;
    }
    publishAddresses();
    return true;
  }

  /** Stops every process at the end of the scenario, or when the polled condition holds. */
  public void awaitEnd(BooleanSupplier isStopRequested) throws IOException {
    waitUntil(
        () -> {
          publishAddresses();
          updatePresent();
          for (int machine : LossRequest.takeRequests(config.getLayout(), config.topology())) {
            replayers.forEach(child -> child.sendOnce(new Control.DeclareLost(machine)));
          }
          return isStopRequested.getAsBoolean() || isFinished();
        },
        () ->
            replayers.stream().anyMatch(ChildProcess::isFinished)
                ? replayers.stream()
                : Stream.empty());
    children.forEach(child -> child.sendCommand(new Control.Stop()));
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(STOP_TIMEOUT_MILLIS);
    waitUntil(
        () ->
            children.stream().allMatch(ChildProcess::hasEnded)
                || (System.nanoTime() > deadlineNanos && isStopRequested.getAsBoolean()),
        children::stream);
  }

  private boolean isFinished() {
    return replayers.stream().allMatch(ChildProcess::isFinished);
  }

  public int getHostCount() {
    return children.size() - replayers.size();
  }

  /** Returns the share of the scenario that this machine's devices have run, from 0 to 1. */
  public double getProgress() {
    return replayers.stream()
        .mapToDouble(
            child ->
                child.isFinished()
                    ? 1
                    : child.getProgress().map(Control.Progress::fraction).orElse(0.0))
        .average()
        .orElse(0);
  }

  /** Returns the virtual time of a paced run; it also advances while every replayer is down. */
  public long getPresentMicros() {
    return time.getPresentMicros();
  }

  /** Kills every process that is still running, and waits until they are gone. */
  @Override
  public void close() {
    children.stream().map(ChildProcess::terminate).toList().forEach(CompletableFuture::join);
  }

  private static int countDevices(List<List<Integer>> devicesByHost) {
    return devicesByHost.stream().mapToInt(List::size).sum();
  }

  private void addReplayer(int replayer, List<List<Integer>> devicesByHost, Scenario scenario) {
    // A paced run has clients, and its clock waits for no machine.
    boolean awaitsPeers =
        !config.timing().isPaced() && Files.exists(config.getLayout().getCheckpointFile(replayer));
    replayers.add(
        new ChildProcess(
            "replayer " + replayer,
            commands.createReplayerCommand(countDevices(devicesByHost)),
            () ->
                new Control.RunReplayer(
                    config,
                    threads,
                    replayer,
                    getPresentMicros(),
                    System.currentTimeMillis(),
                    awaitsPeers ? computeRemainingStartMillis() : 0),
            (report, pid) -> {
              if (report instanceof Control.Progress progress) {
                usage.recordActivity(replayer, progress.activity());
              } else if (report instanceof Control.Usage update) {
                usage.recordUsage(pid, true, update.totals());
              }
            }));
    SyncPolicy syncPolicy = SyncPolicy.create(config.timing(), scenario.durationMicros());
    for (List<Integer> devices : devicesByHost) {
      Control assignment =
          new Control.RunHost(
              config, threads, syncPolicy, replayer, devices, roster, scenario.fileSizes());
      children.add(
          new ChildProcess(
              "the process of device " + roster.get(devices.get(0)).id(),
              commands.createHostCommand(devices.size(), roster.size()),
              () -> assignment,
              (report, pid) -> {
                if (report instanceof Control.Usage update) {
                  usage.recordUsage(pid, false, update.totals());
                }
              }));
    }
  }

  private int computeRemainingStartMillis() {
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    return (int) Math.max(0, Timing.START_TIMEOUT_MILLIS - elapsedMillis);
  }

  private void updatePresent() {
    replayers.forEach(
        replayer ->
            replayer.getProgress().ifPresent(progress -> time.advanceTo(progress.presentMicros())));
  }

  private void waitUntil(
      BooleanSupplier condition, Supplier<Stream<ChildProcess>> restartedIfPaused)
      throws IOException {
    for (long waitedMillis = POLL_MILLIS; !condition.getAsBoolean(); waitedMillis += POLL_MILLIS) {
      for (ChildProcess child : children) {
        child.throwIfFailed();
      }
      if (waitedMillis % PAUSE_LIMIT_MILLIS == 0) {
        restartedIfPaused.get().forEach(ChildProcess::killIfPaused);
      }
      Threads.sleepMillis(POLL_MILLIS);
    }
  }

  private void publishAddresses() {
    Control ports =
        new Control.ReplayerPorts(
            replayers.stream().map(child -> child.getListening().orElseThrow().port()).toList());
    children.forEach(child -> child.sendCommand(ports));
    ClusterFile current = describeProcesses();
    try {
      if (!current.equals(writtenFile)) {
        current.write(config.getLayout().getClusterFile());
        writtenFile = current;
      }
    } catch (IOException e) {
      // A full disk must not end the run; the next poll tries again.
    }
  }

  private ClusterFile describeProcesses() {
    Map<String, ClusterFile.DeviceEntry> devices = new LinkedHashMap<>();
    RunLayout layout = config.getLayout();
    for (ChildProcess child : children) {
      for (Control.Endpoint endpoint : child.getListening().orElseThrow().endpoints()) {
        String directory = layout.getDataDirectory(endpoint.device()).toString();
        devices.put(
            roster.get(endpoint.device()).id(),
            new ClusterFile.DeviceEntry(
                child.getPid(), endpoint.url(), endpoint.token(), directory));
      }
    }
    return new ClusterFile(
        devices,
        replayers.stream().map(child -> new ClusterFile.ReplayerEntry(child.getPid())).toList());
  }
}
