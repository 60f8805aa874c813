package org.vikela.replay.cluster.replayer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.replay.cluster.config.HostsFile;
import org.vikela.replay.cluster.config.Topology;

/** Machine 0 of two, whose connection to the other has just ended. */
class PeerMonitorTest {
  @TempDir Path directory;
  private final List<String> log = new ArrayList<>();
  private PeerMonitor monitor;
  private Peer peer;

  @BeforeEach
  void createReplayer() throws IOException {
    Files.writeString(directory.resolve("scenario.toml"), "duration_s = 86400\n");
    Files.writeString(
        directory.resolve("devices.csv"), "device_id,village,role\na,A,clinic\nb,B,worker\n");
    Files.writeString(
        directory.resolve("contacts.csv"), "start_s,end_s,device_a,device_b\n0,86400,a,b\n");
    List<HostsFile.Machine> machines =
        List.of(new HostsFile.Machine("alpha", 1), new HostsFile.Machine("beta", 2));
    Topology topology = new Topology(new HostsFile(machines, ""), 0, 1, "");
    Components components =
        TestReplayers.createComponents(directory, Double.POSITIVE_INFINITY, topology, 20_000);
    monitor = new PeerMonitor(topology, components.peers(), log::add);
    peer = components.peers().getPeersByReplayer().get(1);
  }

  @Test
  void machineIsAwaitedForARestartAndThenLost() {
    countTicks(49_000);
    assertThat(peer.getLink().maySkipInterval(0, 30_000_000)).isFalse();
    assertThat(log).containsExactly("machine 1 (beta:2) is unreachable");

    countTicks(1_000);
    assertThat(peer.isActive()).isFalse();

    countTicks(60_000);
    assertThat(log).hasSize(2).last().asString().startsWith("machine 1 (beta:2) is lost");
  }

  @Test
  void declaredMachineIsLostAtOnce() {
    monitor.declareLost(1);
    assertThat(peer.isActive()).isFalse();

    countTicks(60_000);
    assertThat(log).singleElement().asString().startsWith("machine 1 (beta:2) is lost");
  }

  private void countTicks(int wallMillis) {
    for (int tick = 0; tick < wallMillis / ProcessLink.TICK_MILLIS; tick++) {
      monitor.countTick();
    }
  }
}
