package org.vikela.replay.cluster.replayer;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import org.vikela.replay.cluster.config.ClusterConfig;
import org.vikela.replay.cluster.config.Fingerprint;
import org.vikela.replay.cluster.config.Timing;
import org.vikela.replay.cluster.config.Topology;
import org.vikela.replay.cluster.protocol.Control;
import org.vikela.replay.cluster.protocol.LauncherChannel;
import org.vikela.replay.cluster.protocol.Message;
import org.vikela.replay.cluster.transport.Threads;
import org.vikela.replay.cluster.transport.Transport;
import org.vikela.replay.cluster.usage.Activity;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.scenario.ScenarioException;
import org.vikela.scenario.ScenarioSource;
import org.vikela.scenario.io.ScenarioReader;

/** The main class of a replayer process. */
public final class Replayer {
  private static final int CHECKPOINT_TICKS = 10;
  private static final int GOSSIP_TICKS = 20;

  /** In a new run, the first connections compete with every other process's start-up. */
  private static final int FIRST_CONNECTION_MILLIS = 60_000;

  private final int index;
  private final Components components;
  private final RunStatus status;
  private final StatusGossip gossip;
  private final PeerMonitor monitor;

  private Replayer(Control.RunReplayer assignment, LauncherChannel launcher) throws IOException {
    ClusterConfig config = assignment.config();
    index = assignment.replayer();
    Optional<Checkpoint> saved = Checkpoint.read(config.getLayout().getCheckpointFile(index));
    ScenarioSource source = ScenarioReader.open(Path.of(config.scenarioDirectory()));
    if (saved.isPresent()) {
      requireUnchangedScenario(config);
    }
    int graceMillis =
        saved.isPresent() ? config.timing().failureTimeoutMillis() : FIRST_CONNECTION_MILLIS;
    components = Components.create(assignment, launcher, source, graceMillis);
    components.clock().advanceTo(assignment.computePresentMicros());
    if (saved.isPresent()) {
      components.clock().getJumps().startRecording();
    }
    status =
        new RunStatus(components, index, source.getHeader().durationMicros(), saved.orElse(null));
    gossip = new StatusGossip(components, index);
    monitor =
        new PeerMonitor(
            config.topology(), components.peers(), text -> System.err.println("vikela: " + text));
  }

  /** Runs the replayer that the launcher assigns on standard input, until it says to stop. */
  public static void main(String[] arguments) throws IOException {
    LauncherChannel launcher = LauncherChannel.open();
    Replayer replayer = new Replayer(launcher.awaitAssignment(Control.RunReplayer.class), launcher);
    DaemonThreads.startThread("stop", replayer::exitOnStop);
    launcher.sendReport(new Control.Listening(replayer.openConnections(), List.of()));
    launcher.awaitMachineReady();
    replayer.runScenario();
  }

  /** A restarted replayer reads the scenario again, possibly long after the launcher did. */
  private static void requireUnchangedScenario(ClusterConfig config) {
    List<String> inputs =
        Fingerprint.compute(
                Path.of(config.scenarioDirectory()),
                config.settings(),
                config.topology(),
                config.timing())
            .listDifferences(config.fingerprint());
    if (!inputs.isEmpty()) {
      throw new ScenarioException(
          config.scenarioDirectory(),
          String.join(", ", inputs) + " changed during the run; undo that and repeat the command");
    }
  }

  /** Listens, and dials the neighbors with a lower index. Returns the listening port. */
  private int openConnections() throws IOException {
    Topology topology = components.config().topology();
    Transport<Message> transport =
        Message.createTransport(components.config(), components.threads().spinNanos());
    Dispatcher dispatcher = new Dispatcher(components, status, gossip, monitor);
    DaemonThreads.startThread(
        "losses",
        () -> {
          while (true) {
            dispatcher.spreadLoss(
                new Message.MachineLost(
                    components.launcher().awaitLostMachine(),
                    ThreadLocalRandom.current().nextLong()));
          }
        });
    InetSocketAddress address = topology.resolveListeningAddress(index);
    int port = transport.acceptConnections(address, dispatcher).getLocalPort();
    for (int neighbor : components.peers().getPeersByReplayer().keySet()) {
      if (neighbor < index) {
        transport.maintainConnection(
            () -> components.launcher().resolveReplayer(topology, neighbor),
            () -> true,
            dispatcher);
      }
    }
    return port;
  }

  private void runScenario() throws IOException {
    CompletableFuture<Void> completion = status.startDevices(Timing.START_TIMEOUT_MILLIS);
    components.peers().startExecutor();
    DaemonThreads.startThread("ticks", this::countTicks);
    saveCheckpointsUntil(completion::isDone);
    completion.join();
    status.announceDone();
    while (!status.saveCheckpoint()) {
      Threads.sleepMillis((long) CHECKPOINT_TICKS * ProcessLink.TICK_MILLIS);
    }
    saveCheckpointsUntil(
        () -> components.peers().getPeersByReplayer().values().stream().noneMatch(Peer::isActive));
    status.saveCheckpoint();
    components.launcher().sendReport(new Control.Finished());
    exitOnStop();
  }

  private void saveCheckpointsUntil(BooleanSupplier condition) {
    for (long tick = 1; !condition.getAsBoolean(); tick++) {
      Threads.sleepMillis(ProcessLink.TICK_MILLIS);
      if (tick % CHECKPOINT_TICKS == 0) {
        status.saveCheckpoint();
      }
    }
  }

  private void countTicks() {
    ActivitySampler sampler = new ActivitySampler(components);
    for (long tick = 0; ; tick++) {
      Threads.sleepMillis(ProcessLink.TICK_MILLIS);
      long presentMicros = components.clock().getPresentMicros();
      components.devices().countTick();
      components.peers().runWhenStarted(monitor::countTick);
      if (presentMicros > 0) {
        Message clock =
            new Message.Clock(presentMicros, components.clock().getJumps().isRecording());
        components.peers().runWithEachPeer(peer -> peer.getLink().sendMessage(clock));
      }
      Activity activity =
          CompletableFuture.supplyAsync(sampler::sampleActivity, components.peers()::runWhenStarted)
              .join();
      components
          .launcher()
          .sendReport(
              new Control.Progress(presentMicros, components.scheduler().getProgress(), activity));
      if (tick % GOSSIP_TICKS == 0) {
        gossip.publishStatuses(activity);
      }
    }
  }

  private void exitOnStop() {
    components.launcher().awaitStop();
    while (!components.history().syncRecords()) {
      Threads.sleepMillis(ProcessLink.TICK_MILLIS);
    }
    Runtime.getRuntime().halt(0);
  }
}
