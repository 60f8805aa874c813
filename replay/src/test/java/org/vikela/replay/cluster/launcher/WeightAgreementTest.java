package org.vikela.replay.cluster.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.vikela.core.testing.PortAllocator;
import org.vikela.replay.cluster.config.ClusterConfig;
import org.vikela.replay.cluster.config.Fingerprint;
import org.vikela.replay.cluster.config.HostsFile;
import org.vikela.replay.cluster.config.Timing;
import org.vikela.replay.cluster.config.Topology;
import org.vikela.replay.cluster.protocol.Message;
import org.vikela.replay.cluster.transport.Connection;
import org.vikela.runtime.driver.DaemonThreads;

/** Three machines on loopback. */
@Timeout(120)
class WeightAgreementTest {
  private static final int LONG_MILLIS = 100_000;

  private final List<HostsFile.Machine> machines = new ArrayList<>();

  @BeforeEach
  void allocatePorts() throws IOException {
    while (machines.size() < 3) {
      machines.add(new HostsFile.Machine("127.0.0.1", PortAllocator.allocatePort()));
    }
  }

  @Test
  void machinesOfANewRunGetEqualListsOfWeights() throws Exception {
    List<Future<List<Integer>>> results =
        List.of(
            startMachine(1, 33, LONG_MILLIS),
            startMachine(2, 90, LONG_MILLIS),
            startMachine(0, 100, LONG_MILLIS));

    for (Future<List<Integer>> result : results) {
      assertThat(result.get()).containsExactly(20, 8, 20);
    }
  }

  @Test
  void majorityDecidesWithoutAMachineThatIsLate() throws Exception {
    Future<List<Integer>> follower = startMachine(1, 50, LONG_MILLIS);

    assertThat(startMachine(0, 100, 0).get()).containsExactly(20, 10, 20);
    assertThat(follower.get()).containsExactly(20, 10, 20);
  }

  @Test
  void machineZeroNeverDecidesAlone() {
    assertThatThrownBy(() -> new WeightAgreement(createConfig(0), 2, 100).awaitWeights(500, 0))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("majority");
  }

  @Test
  void replacedMachinesAdoptTheWeightsOfTheRunningOne() throws Exception {
    List<Integer> expected = List.of(7, 8, 9);
    ClusterConfig running = createConfig(2);
    Connection.Listener<Message> replayer =
        new Connection.Listener<>() {
          @Override
          public void onOpened(Connection<Message> connection) {
            connection.send(
                new Message.PeerHello(2, 1, true, 0, Map.of(), "disk", List.of(), expected));
          }

          @Override
          public void onMessage(Connection<Message> connection, Message message) {}

          @Override
          public void onClosed(Connection<Message> connection, IOException cause) {}
        };
    try (ServerSocket server =
        Message.createTransport(running, 0)
            .acceptConnections(running.topology().resolveListeningAddress(2), replayer)) {
      assertThat(server.isBound()).isTrue();
      Future<List<Integer>> follower = startMachine(1, 50, LONG_MILLIS);

      assertThat(startMachine(0, 100, LONG_MILLIS).get()).isEqualTo(expected);
      assertThat(follower.get()).isEqualTo(expected);
    }
  }

  @Test
  void onlyTheSlowestMachineInEightGetsNoDevicesAndNoneGetsMoreThanItsCores() {
    double[] coreSpeeds = {100, 300, 85, 60, 30, 40, 100, 100, 100};
    Map<Integer, Message.MachineSpeed> speeds = new HashMap<>();
    for (int machine = 0; machine < coreSpeeds.length; machine++) {
      speeds.put(
          machine, new Message.MachineSpeed(machine, machine == 8 ? 4 : 1, coreSpeeds[machine]));
    }

    assertThat(MachineWeights.computeWeights(speeds, 10))
        .containsExactly(10, 10, 10, 6, 0, 4, 10, 10, 40, 10);
  }

  private Future<List<Integer>> startMachine(int index, double coreSpeed, int reportTimeoutMillis) {
    WeightAgreement agreement = new WeightAgreement(createConfig(index), 2, coreSpeed);
    FutureTask<List<Integer>> result =
        new FutureTask<>(() -> agreement.awaitWeights(LONG_MILLIS, reportTimeoutMillis));
    DaemonThreads.startThread("launcher", result);
    return result;
  }

  private ClusterConfig createConfig(int index) {
    Topology topology =
        new Topology(new HostsFile(machines, "a secret for this test"), index, 1, "127.0.0.1");
    return new ClusterConfig(
        "",
        "",
        null,
        topology,
        Timing.createDefault(Double.POSITIVE_INFINITY),
        1,
        new Fingerprint(Map.of()));
  }
}
