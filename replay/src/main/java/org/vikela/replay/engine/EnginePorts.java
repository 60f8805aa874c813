package org.vikela.replay.engine;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.handset.HandsetDriver;

/**
 * What a host supplies to the engine.
 *
 * @param executor runs the engine's tasks, which never block, on one thread or many
 * @param history receives the measurements of the radio model, on the executor's threads
 */
public record EnginePorts(
    HandsetDriver driver, Executor executor, Pacer pacer, Consumer<HistoryRecord> history) {}
