package org.vikela.replay.cluster.replayer;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.history.HistoryRecord;
import org.vikela.history.ReplayerDisk;
import org.vikela.replay.cluster.config.Topology;
import org.vikela.replay.cluster.protocol.Message;
import org.vikela.replay.cluster.transport.Threads;
import org.vikela.replay.scheduler.Scheduler;
import org.vikela.runtime.store.DurableFiles;
import org.vikela.scenario.Micros;
import org.vikela.scenario.ScenarioException;

/** Decides at what time this replayer enters the run, and keeps its checkpoint. Thread-safe. */
final class RunStatus {
  /** Long enough for every live peer to dial a restarted replayer. */
  private static final int REJOIN_WAIT_MILLIS = 1_000;

  private static final int POLL_MILLIS = 10;
  private static final int START_LOG_INTERVAL_MILLIS = 60_000;

  private final Components components;
  private final int replayer;
  private final long durationMicros;
  private final String diskId;
  private final Map<Integer, Message.PeerHello> firstHellos = new ConcurrentHashMap<>();
  private final CompletableFuture<Long> counterFloor = new CompletableFuture<>();
  private final Set<ReplayerDisk> knownDisks = ConcurrentHashMap.newKeySet();
  private final Set<Integer> lostMachines = ConcurrentHashMap.newKeySet();
  private Set<ReplayerDisk> savedDisks = Set.of();
  private volatile @Nullable Checkpoint checkpoint;
  private volatile @Nullable IOException lastDialFailure;
  private volatile boolean done;

  RunStatus(Components components, int replayer, long durationMicros, @Nullable Checkpoint saved)
      throws IOException {
    this.components = components;
    this.replayer = replayer;
    this.durationMicros = durationMicros;
    checkpoint = saved;
    diskId = getOrCreateDiskId(components.config().getLayout().getDiskIdFile(replayer));
    knownDisks.add(new ReplayerDisk(replayer, diskId));
    knownDisks.addAll(
        ReplayerDisk.readDisks(components.config().getLayout().getHistoryDirectory()));
    if (saved != null) {
      saved
          .donePeers()
          .forEach(
              index ->
                  Objects.requireNonNull(components.peers().getPeersByReplayer().get(index))
                      .markDone());
    }
  }

  Message.PeerHello createHello() {
    Checkpoint current = checkpoint;
    long presentMicros =
        Math.max(
            components.clock().getPresentMicros(), current == null ? 0 : current.presentMicros());
    return new Message.PeerHello(
        replayer,
        ProcessHandle.current().pid(),
        current != null,
        presentMicros,
        listSharedMicros(),
        diskId,
        current == null ? List.of() : current.initialDiskIds(),
        components.config().topology().weights());
  }

  void recordHello(Message.PeerHello hello) {
    knownDisks.add(new ReplayerDisk(hello.replayer(), hello.diskId()));
    firstHellos.putIfAbsent(hello.replayer(), hello);
  }

  void recordDialFailure(IOException failure) {
    lastDialFailure = failure;
  }

  /** Ends the wait of a new run for {@code machine}. */
  void recordLoss(int machine) {
    lostMachines.add(machine);
  }

  /** Blocks until the scheduler has started. */
  long awaitCounterFloor() {
    return counterFloor.join();
  }

  boolean isDone() {
    return done;
  }

  /**
   * Waits for the peers, then starts the devices at the run's present time.
   *
   * @param startTimeoutMillis how long a new run waits
   */
  CompletableFuture<Void> startDevices(int startTimeoutMillis) throws IOException {
    awaitPeers(startTimeoutMillis);
    Checkpoint saved = checkpoint;
    long startMicros = Math.min(durationMicros, findStartMicros(saved));
    Checkpoint start =
        saved != null
            ? saved
            : Checkpoint.createEmpty(
                components.devices().getDevices(),
                startMicros,
                startMicros == 0 ? listPeerDiskIds() : List.of());
    Path checkpointFile = components.config().getLayout().getCheckpointFile(replayer);
    start.write(checkpointFile);
    if (saved != null) {
      components.devices().restoreOutages(saved.outageStartMicros());
      saved.states().stream()
          .filter(state -> state.timeMicros() < durationMicros)
          .forEach(components.devices()::beginOutage);
    }
    checkpoint = start;
    components.checkpointLog().open(checkpointFile);
    if (start.counterFloor() > 0) {
      long joinMicros = TimeUnit.MILLISECONDS.toMicros(start.counterFloor());
      for (int device : components.devices().getDevices()) {
        components.recorder().accept(new HistoryRecord.HistoryLost(device, joinMicros));
      }
    }
    components
        .devices()
        .startLogging(components.checkpointLog(), components.scheduler()::getCheckpoint);
    components.clock().advanceTo(startMicros);
    components.clock().start();
    CompletableFuture<Void> completion = components.scheduler().start(start.states(), startMicros);
    counterFloor.complete(start.counterFloor());
    // The first empty battery decides the verdict, so it must not wait for the periodic checkpoint.
    components.devices().setEmptyBatteryHandler(this::saveCheckpoint);
    return completion;
  }

  /** Returns false if the disk refused; the previous checkpoint then stays valid. */
  synchronized boolean saveCheckpoint() {
    Scheduler scheduler = components.scheduler();
    Checkpoint next =
        new Checkpoint(
            Math.max(components.clock().getPresentMicros(), scheduler.getMinTimeMicros()),
            awaitCounterFloor(),
            scheduler.listCheckpoints().stream().map(components.devices()::boundState).toList(),
            listSharedMicros(),
            components.devices().listOutageStarts(),
            Objects.requireNonNull(checkpoint).initialDiskIds(),
            listDonePeers());
    checkpoint = next;
    if (!components.history().syncRecords()) {
      return false;
    }
    try {
      saveKnownDisks();
      next.write(components.config().getLayout().getCheckpointFile(replayer));
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  void announceDone() {
    components.devices().endOutages(durationMicros);
    // A peer may exit on this news, so a restart must not need it again.
    saveCheckpoint();
    done = true;
    components.peers().runWithEachPeer(Peer::sendDone);
  }

  private void saveKnownDisks() throws IOException {
    Set<ReplayerDisk> disks = Set.copyOf(knownDisks);
    if (!disks.equals(savedDisks)) {
      Path directory = components.config().getLayout().getHistoryDirectory();
      DurableFiles.writeAtomically(
          ReplayerDisk.resolveFile(directory, "replayer-" + replayer),
          ReplayerDisk.encodeDisks(disks));
      savedDisks = disks;
    }
  }

  private static String getOrCreateDiskId(Path file) throws IOException {
    if (!Files.exists(file)) {
      DurableFiles.writeAtomically(
          file, UUID.randomUUID().toString().getBytes(StandardCharsets.UTF_8));
    }
    return Files.readString(file);
  }

  private List<String> listPeerDiskIds() {
    return firstHellos.values().stream().map(Message.PeerHello::diskId).toList();
  }

  private List<Integer> listDonePeers() {
    return components.peers().getPeersByReplayer().entrySet().stream()
        .filter(entry -> entry.getValue().isDone())
        .map(Map.Entry::getKey)
        .toList();
  }

  private Map<Integer, Long> listSharedMicros() {
    Checkpoint current = checkpoint;
    Map<Integer, Long> times = new HashMap<>(current == null ? Map.of() : current.sharedMicros());
    components
        .peers()
        .getPeersByReplayer()
        .forEach((index, peer) -> times.merge(index, peer.getSharedMicros(), Math::max));
    return times;
  }

  /** With no checkpoint, only a peer can tell a new run from one that has lost this disk. */
  private void awaitPeers(int startTimeoutMillis) {
    long startNanos = System.nanoTime();
    long timeoutMillis = checkpoint != null ? REJOIN_WAIT_MILLIS : startTimeoutMillis;
    long nextLogMillis = START_LOG_INTERVAL_MILLIS;
    long elapsedMillis = 0;
    while (elapsedMillis < timeoutMillis && !listAwaitedPeers().isEmpty()) {
      if (elapsedMillis >= nextLogMillis) {
        logAwaitedMachines();
        nextLogMillis += START_LOG_INTERVAL_MILLIS;
      }
      if (listRunningPeers().findAny().isPresent()) {
        timeoutMillis =
            Math.min(
                timeoutMillis, elapsedMillis + components.config().timing().failureTimeoutMillis());
      }
      Threads.sleepMillis(POLL_MILLIS);
      elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }
    Topology topology = components.config().topology();
    List<Integer> neighbors =
        components.peers().getPeersByReplayer().keySet().stream()
            .filter(peer -> topology.getMachineCount() == 1 || !topology.isLocal(peer))
            .sorted()
            .toList();
    // ConcurrentHashMap.isEmpty can still be true after containsKey has ended the loop.
    if (checkpoint == null
        && !neighbors.isEmpty()
        && neighbors.stream().noneMatch(firstHellos::containsKey)) {
      // The launcher would restart this process after an IOException, and the run would never end.
      throw new ScenarioException(
          "replayer " + replayer,
          "cannot reach any of replayers %s after %d s%s; check --hosts and repeat the command"
              .formatted(
                  neighbors,
                  TimeUnit.MILLISECONDS.toSeconds(elapsedMillis),
                  lastDialFailure == null ? "" : " (last dial: " + lastDialFailure + ")"));
    }
  }

  private List<Integer> listAwaitedPeers() {
    return components.peers().getPeersByReplayer().keySet().stream()
        .filter(peer -> !firstHellos.containsKey(peer))
        .filter(peer -> !lostMachines.contains(components.config().topology().getMachine(peer)))
        .toList();
  }

  private void logAwaitedMachines() {
    Topology topology = components.config().topology();
    listAwaitedPeers().stream()
        .filter(peer -> !topology.isLocal(peer))
        .map(topology::describeMachine)
        .distinct()
        .forEach(machine -> System.err.println("vikela: waiting for " + machine + " to start"));
  }

  private long findStartMicros(@Nullable Checkpoint saved) {
    // An unpaced run has no common present, so each device continues from its own checkpoint.
    if (saved == null
        ? listRunningPeers().findAny().isEmpty()
        : !components.config().timing().isPaced()) {
      return 0;
    }
    long peerMicros =
        listRunningPeers().mapToLong(Message.PeerHello::presentMicros).min().orElse(0);
    long ownMicros =
        saved != null
            ? saved.presentMicros()
            : listRunningPeers()
                .mapToLong(
                    hello -> hello.sharedMicros().getOrDefault(replayer, 0L) + Micros.PER_SECOND)
                .max()
                .orElse(0);
    return Math.max(Math.max(peerMicros, ownMicros), components.clock().getPresentMicros());
  }

  /**
   * Until the first checkpoint, omits the peers that began the run with these very disks: they are
   * waiting for this replayer, and no disk was lost.
   */
  private Stream<Message.PeerHello> listRunningPeers() {
    return firstHellos.values().stream()
        .filter(Message.PeerHello::running)
        .filter(hello -> checkpoint != null || !hello.initialDiskIds().contains(diskId));
  }
}
