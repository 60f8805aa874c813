package org.vikela.replay.cluster.replayer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.platform.Reading;
import org.vikela.replay.cluster.config.SyncPolicy;
import org.vikela.replay.cluster.config.Timing;
import org.vikela.replay.energy.ChargePeriod;
import org.vikela.replay.handset.HandsetReply;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.settings.RunSettings;
import org.vikela.replay.state.DeviceState;
import org.vikela.replay.state.LedgerState;
import org.vikela.scenario.Micros;

/**
 * A power loss keeps each file as it was at its last sync. The device's host is unreachable, so the
 * reply to a step marks the moment at which the step would have left.
 */
class LeaseTest {
  private static final int CONTACT_INTERVAL_SECONDS = 9_000;
  private static final int CONTACT_SECONDS = 3_000;

  @TempDir Path directory;
  @TempDir Path durableDirectory;
  private final AtomicInteger syncCount = new AtomicInteger();
  private RunSettings settings;
  private LocalDevices devices;
  private volatile DeviceState state = DeviceState.createInitial(0);

  @BeforeEach
  void startReplayer() throws IOException {
    Files.writeString(directory.resolve("scenario.toml"), "duration_s = 2000000\n");
    Files.writeString(
        directory.resolve("devices.csv"), "device_id,village,role\na,A,clinic\nb,A,worker\n");
    List<String> contacts = new ArrayList<>(List.of("start_s,end_s,device_a,device_b"));
    for (int start = 0; start < 1_990_000; start += CONTACT_INTERVAL_SECONDS) {
      contacts.add(start + "," + (start + CONTACT_SECONDS) + ",a,b");
    }
    Files.write(directory.resolve("contacts.csv"), contacts);
    Components components = TestReplayers.createComponents(directory, Double.POSITIVE_INFINITY);
    settings = components.config().settings();
    devices = components.devices();
    // A link with paced timing and no grace period refuses each step at once.
    ProcessLink link = new ProcessLink(Timing.createDefault(1), components.clock(), 0);
    devices.addShard(new LocalDevices.Shard(link, List.of(0)), new SyncPolicy(0));
    writeCheckpoint(state);
    CheckpointLog log =
        new CheckpointLog(
            components.history(),
            4 << 10,
            file -> {
              syncCount.incrementAndGet();
              Path copy = Files.copy(file.path(), durableDirectory.resolve("copy"));
              Files.move(
                  copy,
                  durableDirectory.resolve(file.path().getFileName()),
                  StandardCopyOption.ATOMIC_MOVE);
            });
    log.open(directory.resolve("checkpoint"));
    devices.startLogging(log, device -> state);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void powerLossAfterAnyStepOmitsNoTimeOrEnergyAndAddsAtMostOneLease(long seed) throws Exception {
    Random random = new Random(seed);
    double leaseJoules = settings.radio().budget().joules() * Lease.BUDGET_SHARE;
    long timeMicros = 0;
    double spentJoules = 0;
    for (int step = 0; step < 600; step++) {
      long periodEndMicros = findPeriod(timeMicros).endMicros();
      timeMicros +=
          1_000
              + random.nextLong(
                  random.nextInt(20) == 0 ? 6 * Micros.PER_HOUR : 20 * Micros.PER_SECOND);
      spentJoules =
          (timeMicros < periodEndMicros ? spentJoules : 0) + random.nextDouble(leaseJoules / 4);
      if (timeMicros >= periodEndMicros || random.nextInt(10) == 0) {
        state = createState(timeMicros, spentJoules);
        if (random.nextBoolean()) {
          writeCheckpoint(devices.boundState(state));
        }
      }

      DeviceState durable = runStep(timeMicros, spentJoules, random.nextInt(30) == 0);

      long phaseMicros = timeMicros % (CONTACT_INTERVAL_SECONDS * Micros.PER_SECOND);
      long idleMicros =
          phaseMicros < CONTACT_SECONDS * Micros.PER_SECOND
              ? 0
              : CONTACT_INTERVAL_SECONDS * Micros.PER_SECOND - phaseMicros;
      assertThat(durable.getResumeMicros() - timeMicros)
          .isBetween(1L, Math.min(Micros.PER_HOUR, idleMicros + 60 * Micros.PER_SECOND) + 1_000);
      assertThat(durable.ledger().spentJoules() - spentJoules).isBetween(-1e-6, leaseJoules + 1e-6);
    }
  }

  @Test
  void stepsOfAContactShareFewSyncs() throws Exception {
    syncCount.set(0);
    for (int step = 1; step <= 200; step++) {
      runStep(step * Micros.PER_SECOND / 2, step * 0.05, false);
    }

    assertThat(syncCount.get()).isBetween(2, 4);
  }

  @Test
  void idleStepsShareFewSyncs() throws Exception {
    syncCount.set(0);
    for (int step = 1; step <= 19; step++) {
      runStep((CONTACT_SECONDS + step * 300L) * Micros.PER_SECOND, step * 0.05, false);
    }

    assertThat(syncCount.get()).isBetween(2, 4);
  }

  @Test
  void restartDoesNotEmptyANearlyEmptyBattery() throws Exception {
    double budgetJoules = findPeriod(0).budgetJoules();

    assertThat(runStep(1, budgetJoules - 1, false).ledger().spentJoules())
        .isStrictlyBetween(budgetJoules - 1, budgetJoules);
  }

  /** Returns the state that a power loss would leave as the step is sent. */
  private DeviceState runStep(long timeMicros, double spentJoules, boolean reboot)
      throws Exception {
    Reading reading = new Reading(0, 0, findPeriod(timeMicros).budgetJoules() - spentJoules, 1);
    CompletableFuture<List<HandsetReply>> replies =
        devices.stepHandsets(
            List.of(
                new HandsetRequest(0, timeMicros, reading, reboot, false, List.of(), List.of())));
    replies.get(1, TimeUnit.MINUTES);
    return Checkpoint.read(durableDirectory.resolve("checkpoint")).orElseThrow().states().get(0);
  }

  private ChargePeriod findPeriod(long timeMicros) {
    return ChargePeriod.findPeriod(settings, 0, timeMicros);
  }

  private void writeCheckpoint(DeviceState saved) throws IOException {
    new Checkpoint(0, 0, List.of(saved), Map.of(), Map.of(), List.of(), List.of())
        .write(durableDirectory.resolve("checkpoint"));
  }

  private static DeviceState createState(long timeMicros, double spentJoules) {
    DeviceState initial = DeviceState.createInitial(0);
    return new DeviceState(
        0,
        timeMicros,
        initial.process(),
        initial.radio(),
        new LedgerState(spentJoules, 0, 0, 0, 0, 0, initial.ledger().wake(), 0, 0));
  }
}
