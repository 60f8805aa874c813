package org.vikela.replay.cluster.replayer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.platform.Reading;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.energy.ChargePeriod;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.state.DeviceState;
import org.vikela.scenario.Micros;

/** A power loss keeps each log file as it was at its last sync. No step is ever answered. */
class ReplayerPowerLossTest {
  private static final int RESERVED_BYTES = 4_096;

  @TempDir Path directory;
  @TempDir Path durableDirectory;
  private Components components;
  private CheckpointLog log;

  /** No file can grow. */
  private volatile boolean diskFull;

  /** No file can be overwritten either, as on a full file system that copies on write. */
  private volatile boolean overwriteRefused;

  /** The next sync of a rotation is torn by a power loss. */
  private boolean tearsRotation;

  private final Semaphore refusals = new Semaphore(0);

  @BeforeEach
  void startReplayer() throws IOException {
    Files.writeString(directory.resolve("scenario.toml"), "duration_s = 86400\n");
    Files.writeString(
        directory.resolve("devices.csv"), "device_id,village,role\na,A,clinic\nb,A,worker\n");
    Files.writeString(
        directory.resolve("contacts.csv"), "start_s,end_s,device_a,device_b\n0,86400,a,b\n");
    components = TestReplayers.createComponents(directory, Double.POSITIVE_INFINITY);

    Checkpoint.createEmpty(List.of(0, 1), 0, List.of())
        .write(durableDirectory.resolve("checkpoint"));
    log =
        new CheckpointLog(
            components.history(), RESERVED_BYTES, file -> copyToDurableDirectory(file.path()));
    log.open(directory.resolve("checkpoint"));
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
  void ledgersKeepTheEnergyOfAStepOnAFullDisk() throws IOException {
    diskFull = true;
    List<HistoryRecord> expectedRecords = new ArrayList<>();
    for (int step = 1; step <= 700; step++) {
      if (step % 50 == 0) {
        expectedRecords.add(addRecord(step));
      }
      startStep(step, step);

      assertDurableProgress(step, expectedRecords);
    }
  }

  @Test
  void historyThatIsInAPartNeedsNoSpaceInTheLog() throws IOException {
    diskFull = true;
    for (int step = 1; step <= 700; step++) {
      assertThat(components.history().syncRecords()).isTrue();
      HistoryRecord record = addRecord(step);
      startStep(step, step);

      assertDurableProgress(step, List.of(record));
    }
    assertThat(refusals.availablePermits()).isZero();
  }

  @Test
  void stepWaitsUntilTheDiskAcceptsAnOverwrite() throws Exception {
    startStep(1, 100);
    overwriteRefused = true;

    assertStepWaitsForSpace(List.of(addRecord(1)));
  }

  @Test
  void stepWaitsUntilTheDiskHasSpaceForHistoryBeyondTheReserve() throws Exception {
    startStep(1, 100);
    diskFull = true;

    assertStepWaitsForSpace(IntStream.range(0, 700).mapToObj(this::addRecord).toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100, 200})
  void tornRotationKeepsThePreviousStep(int firstTornStep) throws IOException {
    for (int step = 1; step <= firstTornStep; step++) {
      startStep(step, step);
    }
    HistoryRecord record = addRecord(firstTornStep);
    int lastStep = firstTornStep + 1;
    startStep(lastStep, lastStep);
    // These records exceed the file, so the next entry requires a rotation.
    IntStream.range(1_000, 1_700).forEach(this::addRecord);
    tearsRotation = true;

    assertThatThrownBy(() -> startStep(lastStep + 1, lastStep + 1)).hasMessage("power loss");

    assertDurableProgress(lastStep, List.of(record));
  }

  private void assertStepWaitsForSpace(List<HistoryRecord> expectedRecords) throws Exception {
    CompletableFuture<Void> dispatch = CompletableFuture.runAsync(() -> startStep(2, 700));
    assertThat(refusals.tryAcquire(3, 1, TimeUnit.MINUTES)).as("three refused syncs").isTrue();
    assertThat(dispatch).isNotDone();
    assertDurableProgress(100, List.of());

    diskFull = false;
    overwriteRefused = false;
    dispatch.get(1, TimeUnit.MINUTES);

    assertDurableProgress(700, expectedRecords);
  }

  private HistoryRecord addRecord(int timeMicros) {
    HistoryRecord record = new HistoryRecord.EnergyPeriod(0, timeMicros, timeMicros + 1, 2_000, 30);
    log.addRecord(record);
    return record;
  }

  private void assertDurableProgress(long expectedJoules, List<HistoryRecord> expectedRecords)
      throws IOException {
    assertThat(readDurableStates())
        .extracting(state -> Math.round(state.ledger().spentJoules()))
        .containsExactly(expectedJoules, expectedJoules);
    assertThat(CheckpointLog.readEntries(durableDirectory.resolve("checkpoint")))
        .flatExtracting(CheckpointLog.Entry::records)
        .containsAll(expectedRecords);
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
    Path durableFile = durableDirectory.resolve(file.getFileName());
    if (overwriteRefused || (diskFull && Files.size(file) > Files.size(durableFile))) {
      refusals.release();
      throw new SyncFailedException("no space left on device");
    }
    if (tearsRotation) {
      // Only the first frame's header reaches the disk, which invalidates the whole file.
      byte[] content = Files.readAllBytes(durableFile);
      System.arraycopy(Files.readAllBytes(file), 0, content, 0, 2 * Integer.BYTES);
      Files.write(durableFile, content);
      throw new IllegalStateException("power loss");
    }
    Files.copy(file, durableFile, StandardCopyOption.REPLACE_EXISTING);
  }

  private List<DeviceState> readDurableStates() throws IOException {
    return Checkpoint.read(durableDirectory.resolve("checkpoint")).orElseThrow().states();
  }
}
