package org.vikela.replay.engine;

import java.util.function.Consumer;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.settings.RunSettings;
import org.vikela.replay.time.ParallelLoop;
import org.vikela.scenario.ScenarioHeader;

/** What all encounters of a run have in common. {@code history} must be thread-safe. */
public record RunContext(
    ScenarioHeader header,
    RunSettings settings,
    Consumer<HistoryRecord> history,
    ParallelLoop loop) {}
