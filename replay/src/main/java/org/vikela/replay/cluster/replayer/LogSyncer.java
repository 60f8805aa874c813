package org.vikela.replay.cluster.replayer;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import org.vikela.replay.cluster.transport.WriteCoalescer;
import org.vikela.runtime.driver.DaemonThreads;

/**
 * Runs each task once the entries that preceded it are durable. The tasks that arrive during one
 * sync share the next, and their submitters continue with other encounters.
 */
final class LogSyncer implements Executor {
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

  LogSyncer(CheckpointLog log) {
    DaemonThreads.startThread("log-syncer", () -> runTasks(log));
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  private void runTasks(CheckpointLog log) {
    try {
      while (true) {
        List<Runnable> group = new ArrayList<>(List.of(tasks.take()));
        tasks.drainTo(group);
        log.syncEntries();
        WriteCoalescer.runCoalesced(() -> group.forEach(Runnable::run));
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("the log syncer thread was interrupted", e);
    }
  }
}
