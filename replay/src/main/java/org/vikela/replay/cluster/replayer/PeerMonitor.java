package org.vikela.replay.cluster.replayer;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.vikela.replay.cluster.config.Topology;

/**
 * Logs when another machine becomes unreachable, is lost or returns, and gives up on one that stays
 * unreachable. It runs on the executor of {@link Peers}.
 */
final class PeerMonitor {
  /** For how long after the failure timeout a machine may be restarting. */
  static final int LOSS_TIMEOUT_MILLIS = 30_000;

  private final Topology topology;
  private final Peers peers;
  private final Consumer<String> log;
  private final Map<Integer, Integer> unreachableMillisByReplayer = new HashMap<>();

  PeerMonitor(Topology topology, Peers peers, Consumer<String> log) {
    this.topology = topology;
    this.peers = peers;
    this.log = log;
  }

  void countTick() {
    peers
        .getPeersByReplayer()
        .forEach(
            (replayer, peer) -> {
              peer.countTick();
              if (!topology.isLocal(replayer)) {
                checkPeer(replayer, peer);
              }
            });
  }

  /** Stops waiting for {@code machine}, until it connects again. */
  void declareLost(int machine) {
    peers
        .getPeersByReplayer()
        .forEach(
            (replayer, peer) -> {
              if (topology.getMachine(replayer) == machine && !topology.isLocal(replayer)) {
                unreachableMillisByReplayer.put(replayer, LOSS_TIMEOUT_MILLIS);
                abandonPeer(replayer, peer);
              }
            });
  }

  private void checkPeer(int replayer, Peer peer) {
    if (peer.getLink().isConnected() && unreachableMillisByReplayer.containsKey(replayer)) {
      log.accept(topology.describeMachine(replayer) + " is reachable again");
    }
    if (!peer.getLink().isUnreachable() || peer.isDone()) {
      unreachableMillisByReplayer.remove(replayer);
      return;
    }
    int elapsedMillis =
        unreachableMillisByReplayer.merge(replayer, ProcessLink.TICK_MILLIS, Integer::sum);
    if (elapsedMillis == ProcessLink.TICK_MILLIS) {
      log.accept(topology.describeMachine(replayer) + " is unreachable");
    } else if (elapsedMillis == LOSS_TIMEOUT_MILLIS) {
      abandonPeer(replayer, peer);
    }
  }

  private void abandonPeer(int replayer, Peer peer) {
    log.accept(
        topology.describeMachine(replayer) + " is lost; its contacts are skipped until it returns");
    peer.dropConnection(true);
    peer.getLink().stopWaiting();
  }
}
