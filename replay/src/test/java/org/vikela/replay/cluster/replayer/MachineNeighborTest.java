package org.vikela.replay.cluster.replayer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.history.HistoryReader;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.cluster.config.HostsFile;
import org.vikela.replay.cluster.config.Topology;
import org.vikela.replay.cluster.protocol.Message;
import org.vikela.scenario.Micros;
import org.vikela.scenario.ScenarioException;

/** The first of three machines with two replayers each. Its devices meet only each other. */
class MachineNeighborTest {
  @TempDir Path directory;
  private Components components;
  private RunStatus status;

  @BeforeEach
  void openReplayer() throws IOException {
    Files.writeString(directory.resolve("scenario.toml"), "duration_s = 86400\n");
    Files.writeString(
        directory.resolve("devices.csv"),
        "device_id,village,role\na,A,clinic\nb,B,worker\nc,C,worker\n"
            + "d,D,worker\ne,E,worker\nf,F,worker\n");
    Files.writeString(
        directory.resolve("contacts.csv"), "start_s,end_s,device_a,device_b\n0,60,a,b\n");
    HostsFile hosts =
        new HostsFile(Collections.nCopies(3, new HostsFile.Machine("localhost", 1)), "secret");
    components =
        TestReplayers.createComponents(
            directory, Double.POSITIVE_INFINITY, new Topology(hosts, 0, 2, ""), 0);
    Files.createDirectories(components.config().getLayout().getStateDirectory());
    status = new RunStatus(components, 0, Micros.PER_DAY, null);
    status.recordHello(createHello(1, false));
  }

  @Test
  void replayerHasANeighborOnTheAdjacentMachine() {
    assertThat(components.peers().getPeersByReplayer()).containsOnlyKeys(1, 2);
  }

  @Test
  void replayerOfTheSameMachineDoesNotCountAsReached() {
    assertThatThrownBy(() -> status.startDevices(10))
        .isInstanceOf(ScenarioException.class)
        .hasMessageContaining("cannot reach any of replayers [2]");
  }

  @Test
  void replacedMachineRecordsTheLossOfItsHistory() throws IOException {
    status.recordHello(createHello(2, true));

    assertThat(status.startDevices(10)).isNotDone();

    assertThat(status.awaitCounterFloor()).isPositive();
    assertThat(status.saveCheckpoint()).isTrue();
    List<HistoryRecord> records = new ArrayList<>();
    HistoryReader.listParts(components.config().getLayout().getHistoryDirectory())
        .forEach(part -> HistoryReader.readPart(part, records::add));
    assertThat(records).contains(new HistoryRecord.HistoryLost(0, Micros.PER_HOUR));
  }

  private static Message.PeerHello createHello(int replayer, boolean running) {
    return new Message.PeerHello(
        replayer, 0, running, Micros.PER_HOUR, Map.of(), "disk-" + replayer, List.of(), List.of());
  }
}
