package org.vikela.replay.simulation;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.engine.EnginePorts;
import org.vikela.replay.engine.Pacer;
import org.vikela.replay.handset.Handset;
import org.vikela.replay.scheduler.Scheduler;
import org.vikela.replay.settings.RunSettings;
import org.vikela.scenario.Scenario;

/** Runs a scenario on a pool of threads. The history does not depend on their number. */
public final class Simulator {
  private static final long PROGRESS_INTERVAL_MILLIS = 500;

  private final Scenario scenario;
  private final RunSettings settings;
  private final int threadCount;

  public Simulator(Scenario scenario, RunSettings settings, int threadCount) {
    this.scenario = scenario;
    this.settings = settings;
    this.threadCount = threadCount;
  }

  /** Writes the history's part files, and reports the progress, from 0 to 1, on this thread. */
  public void runScenario(Path historyDirectory, DoubleConsumer progress)
      throws InterruptedException, ExecutionException {
    try (ThreadLocalHistory history = new ThreadLocalHistory(historyDirectory)) {
      runScenario(history, progress);
    }
  }

  /** Passes each record to {@code history}, on any thread. */
  public void runScenario(Consumer<HistoryRecord> history, DoubleConsumer progress)
      throws InterruptedException, ExecutionException {
    runHandsets(history, progress);
  }

  /** Returns the handsets as the run leaves them. */
  List<Handset> runHandsets(Consumer<HistoryRecord> history, DoubleConsumer progress)
      throws InterruptedException, ExecutionException {

    try (WorkerPool pool = new WorkerPool(threadCount)) {
      // Loading the cryptography takes about as long as planning the run.
      ForkJoinTask<LocalDriver> driver =
          ForkJoinTask.adapt(() -> new LocalDriver(scenario, settings, history, pool)).fork();
      EnginePorts ports =
          new EnginePorts(
              batch -> driver.join().runBatch(batch), pool, Pacer.UNLIMITED, history, pool);
      Scheduler scheduler = new Scheduler(scenario, settings, ports, new SingleReplayer());
      CompletableFuture<Void> completion = scheduler.start(List.of(), 0);
      while (!awaitCompletion(completion)) {
        progress.accept(scheduler.getProgress());
      }
      driver.join().recordCommitsEnded(history);
      progress.accept(1);
      return driver.join().getHandsets();
    }
  }

  private static boolean awaitCompletion(CompletableFuture<Void> completion)
      throws InterruptedException, ExecutionException {
    try {
      completion.get(PROGRESS_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      return true;
    } catch (TimeoutException e) {
      return false;
    }
  }
}
