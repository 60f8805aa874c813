package org.vikela.cli.blackbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** The wall interval of the traffic and faults, for the machines of this process. Thread-safe. */
final class LoadPeriod {
  private static final int START_TIMEOUT_MINUTES = 4;

  private final RunPlan plan;
  private final CountDownLatch startingMachines;
  private final CompletableFuture<Long> startMillis = new CompletableFuture<>();
  private volatile long minEndMillis;

  LoadPeriod(RunPlan plan, int machineCount) {
    this.plan = plan;
    startingMachines = new CountDownLatch(machineCount);
  }

  /** Blocks until {@code machineCount} machines have called this. */
  void awaitMachines() throws InterruptedException {
    startingMachines.countDown();
    assertThat(startingMachines.await(START_TIMEOUT_MINUTES, TimeUnit.MINUTES))
        .as("all machines started")
        .isTrue();
    startMillis.complete(
        plan.startEpochSeconds == null
            ? System.currentTimeMillis()
            : TimeUnit.SECONDS.toMillis(plan.startEpochSeconds));
  }

  long getStartMillis() {
    return startMillis.join();
  }

  long getPlannedEndMillis() {
    return getStartMillis() + TimeUnit.SECONDS.toMillis(plan.loadSeconds);
  }

  long getEndMillis() {
    return Math.max(minEndMillis, getPlannedEndMillis());
  }

  /** The load never ends before {@link RunPlan#loadSeconds}, whatever {@code timeMillis} is. */
  void setMinEndMillis(long timeMillis) {
    minEndMillis = timeMillis;
  }
}
