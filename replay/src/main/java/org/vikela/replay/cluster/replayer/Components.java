package org.vikela.replay.cluster.replayer;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.vikela.history.HistoryRecord;
import org.vikela.history.HistoryWriter;
import org.vikela.replay.cluster.config.ClusterConfig;
import org.vikela.replay.cluster.config.Placement;
import org.vikela.replay.cluster.config.SyncPolicy;
import org.vikela.replay.cluster.config.ThreadPlan;
import org.vikela.replay.cluster.protocol.Control;
import org.vikela.replay.cluster.protocol.LauncherChannel;
import org.vikela.replay.cluster.protocol.Message;
import org.vikela.replay.cluster.recording.SharedHistory;
import org.vikela.replay.cluster.transport.PollingPool;
import org.vikela.replay.engine.EnginePorts;
import org.vikela.replay.handset.HandsetDriver;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.plan.Encounters;
import org.vikela.replay.scheduler.Scheduler;
import org.vikela.replay.simulation.WorkerPool;
import org.vikela.replay.state.DeviceState;
import org.vikela.replay.time.ParallelLoop;
import org.vikela.scenario.Gathering;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.ScenarioSource;

/** The parts of a replayer process. */
record Components(
    ClusterConfig config,
    ThreadPlan threads,
    LauncherChannel launcher,
    PaceClock clock,
    SharedHistory history,
    CheckpointLog checkpointLog,
    Consumer<HistoryRecord> recorder,
    LocalDevices devices,
    Peers peers,
    Scheduler scheduler,
    List<Gathering> gatherings) {
  private static final int MIN_LOG_BYTES = 512 << 10;
  private static final int LOG_BYTES_PER_DEVICE = 2 << 10;

  /**
   * Loads the slice of the assigned replayer and plans it.
   *
   * @param initialGraceMillis how long steps and outbound wait for the first connection to a
   *     process
   */
  static Components create(
      Control.RunReplayer assignment,
      LauncherChannel launcher,
      ScenarioSource source,
      int initialGraceMillis) {
    ClusterConfig config = assignment.config();
    ThreadPlan threads = assignment.threads();
    int replayer = assignment.replayer();
    Placement placement = config.topology().placeDevices(source.getHeader().devices());
    Scenario slice = source.loadSlice(device -> placement.getReplayer(device) == replayer);
    PaceClock clock = new PaceClock(config.timing());
    Supplier<ProcessLink> links = () -> new ProcessLink(config.timing(), clock, initialGraceMillis);
    SharedHistory history =
        new SharedHistory(HistoryWriter.open(config.getLayout().getHistoryDirectory(), "replayer"));
    List<List<Integer>> devicesByHost = placement.packDevices(replayer, config.devicesPerProcess());
    int deviceCount = devicesByHost.stream().mapToInt(List::size).sum();
    CheckpointLog checkpointLog =
        new CheckpointLog(
            history,
            MIN_LOG_BYTES + LOG_BYTES_PER_DEVICE * deviceCount,
            file -> file.content().getChannel().force(false));
    Consumer<HistoryRecord> recorder = checkpointLog::addRecord;
    ParallelLoop loop =
        threads.isPolling()
            ? new WorkerPool(threads.loopThreadCount())
            : new HelperLoop(threads.loopThreadCount() - 1);
    LocalDevices devices =
        new LocalDevices(
            config.settings(),
            config.timing().isPaced(),
            new ContactIndex(slice, device -> placement.getReplayer(device) == replayer),
            clock.getJumps(),
            loop,
            threads,
            recorder);
    SyncPolicy syncPolicy = SyncPolicy.create(config.timing(), slice.durationMicros());
    for (List<Integer> hostDevices : devicesByHost) {
      Placement.divideIntoShards(hostDevices, threads.maxShardCount())
          .forEach(
              shard -> devices.addShard(new LocalDevices.Shard(links.get(), shard), syncPolicy));
    }
    Peers peers = new Peers(replayer, placement, devices);

    Executor gatheringThread =
        threads.isPolling() ? new PollingPool(1, 1, threads.spinNanos()) : Runnable::run;
    EngineExecutor executor = new EngineExecutor(gatheringThread, System::nanoTime);
    HandsetDriver driver = new RoutingDriver(request -> peers.getDriver(request.device()));
    EnginePorts ports =
        new EnginePorts(
            threads.limitsBatches() ? executor.limitDriver(driver) : driver,
            executor,
            clock,
            record -> peers.routeRecord(record, recorder),
            loop);
    RouterAccess router = new RouterAccess(replayer, placement, peers, config.settings(), slice);
    Scheduler scheduler = new Scheduler(slice, config.settings(), ports, peers, router);
    Set<Integer> neighbors = peers.findNeighbors(Encounters.listEncounters(slice));
    neighbors.addAll(router.findNeighbors());
    // Only a replayer of another machine can tell a replaced machine that the run has begun.
    neighbors.addAll(placement.findAdjacentReplayers(replayer));
    for (int neighbor : neighbors) {
      ProcessLink link =
          new ProcessLink(
              config.timing(),
              clock,
              Math.max(initialGraceMillis, assignment.resumeTimeoutMillis()));
      Peer peer = new Peer(link, scheduler, devices, slice.durationMicros());
      peer.setGroupChannel(router.createChannel(neighbor, link, scheduler));
      peers.addPeer(neighbor, peer);
    }
    return new Components(
        config,
        threads,
        launcher,
        clock,
        history,
        checkpointLog,
        recorder,
        devices,
        peers,
        scheduler,
        slice.gatherings());
  }

  /**
   * Returns the answer to {@code overdue}, unless the run is not paced, the scenario has stopped
   * the device at the present, or it needs a boot that only a step can perform.
   */
  Optional<Message.CallsAllowed> allowCalls(Message.CallsOverdue overdue) {
    int device = overdue.device();
    if (!config.timing().isPaced() || !scheduler.isRunningAt(device, clock.getPresentMicros())) {
      return Optional.empty();
    }
    if (!overdue.bootRequired()) {
      return Optional.of(new Message.CallsAllowed(device, List.of()));
    }
    DeviceState recovered = devices.recoverState(scheduler.getCheckpoint(device));
    Optional<HandsetRequest> boot = scheduler.createBootRequest(recovered);
    boot.ifPresent(request -> devices.beginOutage(recovered));
    return boot.map(request -> new Message.CallsAllowed(device, List.of(request)));
  }
}
