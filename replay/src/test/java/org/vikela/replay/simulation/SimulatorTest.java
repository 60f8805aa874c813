package org.vikela.replay.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.vikela.core.identity.Hashes;
import org.vikela.history.CommitEvent;
import org.vikela.history.HistoryFormat;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.settings.RunSettings;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.generate.Parameter;
import org.vikela.scenario.generate.Preset;
import org.vikela.scenario.generate.Recipe;
import org.vikela.scenario.generate.ScenarioGenerator;

class SimulatorTest {
  private final Scenario scenario =
      ScenarioGenerator.generate(
              Recipe.of(Preset.TINY, 1)
                  .with(Parameter.DEVICES, 30)
                  .with(Parameter.MARKET_SIZE, 20)
                  .with(Parameter.DAYS, 3)
                  .with(Parameter.FAULTS, 60))
          .load();

  @Test
  void historyDependsOnTheSeedAndNotOnTheThreadCount() throws Exception {
    Collection<HistoryRecord> history = runScenario(1, 1);

    assertThat(history)
        .filteredOn(HistoryRecord.Commit.class::isInstance)
        .flatExtracting(commit -> ((HistoryRecord.Commit) commit).decodeEvents())
        .hasAtLeastOneElementOfType(CommitEvent.NoteShown.class)
        .hasAtLeastOneElementOfType(CommitEvent.Fenced.class);
    assertThat(computeDigest(runScenario(1, 5))).isEqualTo(computeDigest(history));
    assertThat(computeDigest(runScenario(1, 16))).isEqualTo(computeDigest(history));
    assertThat(computeDigest(runScenario(2, 5))).isNotEqualTo(computeDigest(history));
  }

  private Collection<HistoryRecord> runScenario(long seed, int threadCount) throws Exception {
    Collection<HistoryRecord> history = new ConcurrentLinkedQueue<>();
    RunSettings settings =
        RunSettings.resolve(scenario.header(), Map.of(), seed).withFileScale(4_096);
    new Simulator(scenario, settings, threadCount).runScenario(history::add, progress -> {});
    return history;
  }

  /** Hashes the records in sorted order, since threads append them in any order. */
  private static String computeDigest(Collection<HistoryRecord> history) {
    MessageDigest digest = Hashes.createSha256();
    history.stream()
        .map(record -> HistoryFormat.RECORDS.encodeAll(List.of(record)))
        .sorted(Arrays::compare)
        .forEachOrdered(digest::update);
    return Base64.getEncoder().encodeToString(digest.digest());
  }
}
