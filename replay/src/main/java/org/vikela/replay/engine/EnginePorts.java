package org.vikela.replay.engine;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.handset.BatchRunner;
import org.vikela.replay.handset.HandsetDriver;
import org.vikela.replay.time.ParallelLoop;

/**
 * What a host supplies to the engine.
 *
 * @param executor runs the engine's tasks, which never block, on one thread or many
 * @param history receives the measurements of the radio model, on the executor's threads
 */
public record EnginePorts(
    BatchRunner driver,
    Executor executor,
    Pacer pacer,
    Consumer<HistoryRecord> history,
    ParallelLoop loop) {
  /** Creates the ports of a host that runs each encounter on one thread at a time. */
  public EnginePorts(
      HandsetDriver driver, Executor executor, Pacer pacer, Consumer<HistoryRecord> history) {
    this(driver, executor, pacer, history, ParallelLoop.SEQUENTIAL);
  }
}
