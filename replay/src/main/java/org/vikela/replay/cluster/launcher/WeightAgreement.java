package org.vikela.replay.cluster.launcher;

import java.io.IOException;
import java.net.ServerSocket;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntSupplier;
import org.vikela.replay.cluster.config.ClusterConfig;
import org.vikela.replay.cluster.config.Timing;
import org.vikela.replay.cluster.config.Topology;
import org.vikela.replay.cluster.protocol.Message;
import org.vikela.replay.cluster.transport.Connection;
import org.vikela.replay.cluster.transport.Threads;
import org.vikela.replay.cluster.transport.Transport;

/**
 * How a launcher with an empty directory learns the machines' weights. In a new run, that of
 * machine 0 collects the speeds on its replayer's port, and decides. In a run that has begun, any
 * replayer's hello has them. Machine 0 decides only once a majority has no weights, so its
 * replacement cannot decide again. Thread-safe.
 */
public final class WeightAgreement implements Connection.Listener<Message> {
  /** How long after the last report a majority waits for the other machines. */
  static final int REPORT_TIMEOUT_MILLIS = 30_000;

  private static final int POLL_MILLIS = 50;

  /** With fewer devices for each replayer, a machine's load hardly depends on their number. */
  private static final int MIN_DEVICES_PER_REPLAYER = 20;

  private final Topology topology;
  private final Transport<Message> transport;
  private final Message.MachineSpeed ownSpeed;
  private final Map<Integer, Message.MachineSpeed> speedsByMachine = new ConcurrentHashMap<>();
  private final Set<Connection<Message>> connections = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<List<Integer>> weights = new CompletableFuture<>();

  public WeightAgreement(ClusterConfig config, int coreCount, double coreSpeed) {
    topology = config.topology();
    transport = Message.createTransport(config, 0);
    ownSpeed = new Message.MachineSpeed(topology.machineIndex(), coreCount, coreSpeed);
    speedsByMachine.put(ownSpeed.machine(), ownSpeed);
  }

  /** Returns whether a run has weights. Every machine gets the same answer. */
  public static boolean isRequired(Topology topology, Timing timing, int deviceCount) {
    int replayerCount = topology.getMachineCount() * topology.replayersPerMachine();
    return topology.getMachineCount() > 1
        && !timing.isPaced()
        && deviceCount / replayerCount >= MIN_DEVICES_PER_REPLAYER;
  }

  /** Returns the weight of each machine. */
  public List<Integer> awaitWeights() throws IOException {
    return awaitWeights(Timing.START_TIMEOUT_MILLIS, REPORT_TIMEOUT_MILLIS);
  }

  List<Integer> awaitWeights(int startTimeoutMillis, int reportTimeoutMillis) throws IOException {
    int machineCount = topology.getMachineCount();
    boolean decides = topology.machineIndex() == 0;
    try (ServerSocket server =
        decides ? transport.acceptConnections(topology.resolveListeningAddress(0), this) : null) {
      if (server == null) {
        dialMachine(() -> 0);
      }
      dialMachine(
          () ->
              (topology.machineIndex() + 1 + ThreadLocalRandom.current().nextInt(machineCount - 1))
                  % machineCount);
      int reportCount = 0;
      int quietMillis = 0;
      for (int waitedMillis = 0; !weights.isDone(); waitedMillis += POLL_MILLIS) {
        quietMillis = speedsByMachine.size() == reportCount ? quietMillis + POLL_MILLIS : 0;
        reportCount = speedsByMachine.size();
        if (decides
            && (reportCount == machineCount
                || (2 * reportCount > machineCount && quietMillis >= reportTimeoutMillis))) {
          adoptWeights(MachineWeights.computeWeights(Map.copyOf(speedsByMachine), machineCount));
        } else if (waitedMillis >= startTimeoutMillis) {
          weights.cancel(false);
          throw new IOException(
              "a new run needs machine 0 and a majority of the machines; check --hosts and repeat the command");
        } else {
          Threads.sleepMillis(POLL_MILLIS);
        }
      }
    }
    return weights.join();
  }

  @Override
  public void onOpened(Connection<Message> connection) {
    connections.add(connection);
    connection.send(
        weights.isDone() && !weights.isCancelled()
            ? new Message.Weights(weights.join())
            : ownSpeed);
  }

  @Override
  public void onMessage(Connection<Message> connection, Message message) {
    if (message instanceof Message.MachineSpeed speed) {
      speedsByMachine.put(speed.machine(), speed);
    } else if (message instanceof Message.Weights decided) {
      adoptWeights(decided.weights());
      connection.close();
    } else if (message instanceof Message.PeerHello hello) {
      adoptWeights(hello.weights());
      // A replayer that has dialed this launcher must dial again, to reach this machine's replayer.
      connection.close();
    }
  }

  @Override
  public void onClosed(Connection<Message> connection, IOException cause) {
    connections.remove(connection);
  }

  private void dialMachine(IntSupplier machine) {
    transport.maintainConnection(
        () -> topology.resolveAddress(machine.getAsInt() * topology.replayersPerMachine()),
        () -> !weights.isDone(),
        this);
  }

  /** A launcher that receives the weights closes its connection. */
  private void adoptWeights(List<Integer> decided) {
    if (weights.complete(decided)) {
      connections.forEach(connection -> connection.send(new Message.Weights(decided)));
    }
  }
}
