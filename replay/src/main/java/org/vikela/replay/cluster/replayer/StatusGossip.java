package org.vikela.replay.cluster.replayer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import org.vikela.replay.cluster.config.Topology;
import org.vikela.replay.cluster.protocol.Message;
import org.vikela.replay.cluster.timeline.StatusFile;
import org.vikela.replay.cluster.usage.Activity;
import org.vikela.replay.cluster.usage.ReplayerStatus;

/**
 * Spreads each replayer's status from neighbor to neighbor, so that any machine can show all.
 * Thread-safe.
 */
final class StatusGossip {
  /** To how many random neighbors each round is sent. */
  private static final int FANOUT = 4;

  private final Components components;
  private final int replayer;
  private final Map<Integer, ReplayerStatus> statusesByReplayer = new ConcurrentHashMap<>();

  StatusGossip(Components components, int replayer) {
    this.components = components;
    this.replayer = replayer;
  }

  void mergeStatus(ReplayerStatus status) {
    statusesByReplayer.merge(
        status.replayer(),
        status,
        BinaryOperator.maxBy(Comparator.comparingLong(ReplayerStatus::epochMillis)));
  }

  void publishStatuses(Activity activity) {
    Topology topology = components.config().topology();
    statusesByReplayer.put(
        replayer,
        new ReplayerStatus(
            replayer, topology.machineIndex(), System.currentTimeMillis(), activity));
    List<ReplayerStatus> statuses = List.copyOf(statusesByReplayer.values());
    List<Peer> peers = new ArrayList<>(components.peers().getPeersByReplayer().values());
    Collections.shuffle(peers);
    peers.stream()
        .map(Peer::getLink)
        .filter(ProcessLink::isConnected)
        .limit(FANOUT)
        .forEach(link -> link.sendMessage(new Message.Statuses(statuses)));
    if (replayer == topology.getFirstReplayer()) {
      try {
        new StatusFile(topology.getMachineCount(), statuses)
            .write(components.config().getLayout().getStatusFile());
      } catch (IOException e) {
        // A full disk must not end the run; the next call tries again.
      }
    }
  }
}
