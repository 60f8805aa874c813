package org.vikela.replay.cluster.replayer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.core.platform.Reading;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.replay.cluster.config.ClusterConfig;
import org.vikela.replay.cluster.config.Fingerprint;
import org.vikela.replay.cluster.config.ThreadPlan;
import org.vikela.replay.cluster.config.Timing;
import org.vikela.replay.cluster.config.Topology;
import org.vikela.replay.cluster.protocol.Control;
import org.vikela.replay.energy.ChargePeriod;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.settings.RunSettings;
import org.vikela.replay.state.DeviceState;
import org.vikela.scenario.Micros;
import org.vikela.scenario.ScenarioSource;
import org.vikela.scenario.io.ScenarioReader;

/** A power loss keeps each log file as it was at its last sync. No step is ever answered. */
class ReplayerPowerLossTest {

  @TempDir Path directory;
  @TempDir Path durableDirectory;
  private Components components;
  private boolean diskFull;

  @BeforeEach
  void startReplayer() throws IOException {
    Files.writeString(directory.resolve("scenario.toml"), "duration_s = 86400\n");
    Files.writeString(
        directory.resolve("devices.csv"), "device_id,village,role\na,A,clinic\nb,A,worker\n");
    Files.writeString(
        directory.resolve("contacts.csv"), "start_s,end_s,device_a,device_b\n0,86400,a,b\n");
    ScenarioSource source = ScenarioReader.open(directory);
    ClusterConfig config =
        new ClusterConfig(
            directory.toString(),
            directory.resolve("run").toString(),
            RunSettings.resolve(source.getHeader(), Map.of(), 1),
            Topology.createLocal(1),
            Timing.createDefault(Double.POSITIVE_INFINITY),
            1,
            new Fingerprint(Map.of()));
    Control.RunReplayer assignment =
        new Control.RunReplayer(config, ThreadPlan.create(config, 1, 1, 1), 0, 0, 0, 0);
    components = Components.create(assignment, null, source, Timing.START_TIMEOUT_MILLIS);

    Checkpoint.createEmpty(List.of(0, 1), 0, List.of())
        .write(durableDirectory.resolve("checkpoint"));
    CheckpointLog log = new CheckpointLog(file -> copyToDurableDirectory(file.path()));
    log.open(directory.resolve("checkpoint"), components.history());
    components.devices().startLogging(log, DeviceState::createInitial);
  }

  @Test
  void ledgersKeepTheEnergyOfTheLastStep() throws IOException {
    startStep(1, 100);
    startStep(2, 700);

    assertThat(readDurableStates())
        .extracting(state -> Math.round(state.ledger().spentJoules()))
        .containsExactly(700L, 700L);
  }

  @Test
  void devicesResumeAfterTheirLastStep() throws IOException {
    startStep(Micros.PER_SECOND, 0);

    assertThat(readDurableStates()).allMatch(state -> state.getResumeMicros() > Micros.PER_SECOND);
  }

  @Test
  @ExpectedToFail(message = "energy spent while the disk was full")
  void ledgersKeepTheEnergyOfAStepOnAFullDisk() throws IOException {
    diskFull = true;
    startStep(1, 700);

    assertThat(readDurableStates().get(0).ledger().spentJoules())
        .as("energy spent while the disk was full")
        .isPositive();
  }

  private void startStep(long timeMicros, double spentJoules) {
    List<HandsetRequest> requests = new ArrayList<>();
    for (int device = 0; device < 2; device++) {
      double budgetJoules =
          ChargePeriod.findPeriod(components.config().settings(), device, 0).budgetJoules();
      requests.add(
          new HandsetRequest(
              device,
              timeMicros,
              new Reading(0, 0, budgetJoules - spentJoules, 1),
              true,
              false,
              List.of(),
              List.of()));
    }
    assertThat(components.devices().stepHandsets(requests)).isNotDone();
  }

  private void copyToDurableDirectory(Path file) throws IOException {
    if (diskFull) {
      throw new SyncFailedException("no space left on device");
    }
    Files.copy(
        file, durableDirectory.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
  }

  private List<DeviceState> readDurableStates() throws IOException {
    return Checkpoint.read(durableDirectory.resolve("checkpoint")).orElseThrow().states();
  }
}
