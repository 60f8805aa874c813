package org.vikela.replay.cluster.replayer;

import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.cluster.config.Placement;
import org.vikela.replay.cluster.protocol.Message;
import org.vikela.replay.handset.HandsetDriver;
import org.vikela.replay.plan.Encounter;
import org.vikela.replay.plan.Stay;
import org.vikela.replay.scheduler.RemotePort;
import org.vikela.replay.state.DeviceState;
import org.vikela.replay.state.Handover;

/** The scheduler's view of the other replayers. It serializes every call. */
final class Peers implements RemotePort {
  private final int replayer;
  private final Placement placement;
  private final SerialExecutor executor = new SerialExecutor();
  private final Map<Integer, Peer> peersByReplayer = new ConcurrentHashMap<>();
  private final Map<Integer, HandsetDriver> driversByReplayer = new ConcurrentHashMap<>();

  Peers(int replayer, Placement placement, HandsetDriver localDriver) {
    this.replayer = replayer;
    this.placement = placement;
    driversByReplayer.put(replayer, localDriver);
  }

  /** Returns the replayers that delegate devices to this one, or to which it delegates. */
  Set<Integer> findNeighbors(Collection<Encounter> encounters) {
    Set<Integer> neighbors = new TreeSet<>();
    for (Encounter encounter : encounters) {
      int arbiter = getHome(encounter.findArbiterDevice(this::getHome));
      for (Stay stay : encounter.stays()) {
        int home = placement.getReplayer(stay.device());
        if ((home == replayer) != (arbiter == replayer)) {
          neighbors.add(home == replayer ? arbiter : home);
        }
      }
    }
    return neighbors;
  }

  void addPeer(int index, Peer peer) {
    peersByReplayer.put(index, peer);
    driversByReplayer.put(
        index,
        requests ->
            CompletableFuture.completedFuture(requests)
                .thenComposeAsync(peer::stepHandsets, executor));
  }

  Peer getPeer(int index) {
    return Objects.requireNonNull(peersByReplayer.get(index), "a peer has different contacts");
  }

  Map<Integer, Peer> getPeersByReplayer() {
    return peersByReplayer;
  }

  /** Runs the tasks that were queued before the scheduler started, and all later ones. */
  void startExecutor() {
    executor.start();
  }

  void runWhenStarted(Runnable task) {
    executor.execute(task);
  }

  void runWithPeer(int index, Consumer<Peer> action) {
    Peer peer = getPeer(index);
    executor.execute(() -> action.accept(peer));
  }

  void runWithEachPeer(Consumer<Peer> action) {
    executor.execute(() -> peersByReplayer.values().forEach(action));
  }

  /** Sends a delegated device's record to its home, and any other to {@code localHistory}. */
  void routeRecord(HistoryRecord record, Consumer<HistoryRecord> localHistory) {
    if (record instanceof HistoryRecord.DeviceRecord owned && !isLocal(owned.device())) {
      runWithHome(owned.device(), peer -> peer.getInboundDelegations().forwardRecord(owned));
    } else {
      localHistory.accept(record);
    }
  }

  HandsetDriver getDriver(int device) {
    return Objects.requireNonNull(driversByReplayer.get(placement.getReplayer(device)));
  }

  @Override
  public boolean isLocal(int device) {
    return placement.getReplayer(device) == replayer;
  }

  @Override
  public int getHome(int device) {
    return placement.getReplayer(device);
  }

  @Override
  public void delegateDevice(int arbiterDevice, Stay stay, Handover handover) {
    runWithHome(
        arbiterDevice, peer -> peer.getOutboundDelegations().delegateDevice(stay, handover));
  }

  @Override
  public void returnDevice(Stay stay, DeviceState state) {
    runWithHome(stay.device(), peer -> peer.getInboundDelegations().returnDevice(stay, state));
  }

  @Override
  public void forwardCheckpoint(Stay stay, DeviceState state) {
    runWithHome(stay.device(), peer -> peer.getInboundDelegations().forwardCheckpoint(stay, state));
  }

  @Override
  public void forwardWake(int arbiterDevice, Stay stay, long timeMicros) {
    runWithHome(
        arbiterDevice, peer -> peer.getLink().sendMessage(new Message.Wake(stay, timeMicros)));
  }

  @Override
  public void reportBlocked(Stay stay) {
    runWithHome(stay.device(), peer -> peer.getInboundDelegations().awaitStay(stay));
  }

  private void runWithHome(int device, Consumer<Peer> action) {
    runWithPeer(placement.getReplayer(device), action);
  }
}
