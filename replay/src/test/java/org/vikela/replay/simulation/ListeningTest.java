package org.vikela.replay.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.settings.RunSettings;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.generate.Parameter;
import org.vikela.scenario.generate.Preset;
import org.vikela.scenario.generate.Recipe;
import org.vikela.scenario.generate.ScenarioGenerator;

/** Runs the listening policies on the radio model, with advert loss and failed dials. */
class ListeningTest {
  private static final long SESSION_MICROS = 3_000_000;

  private final Scenario generated =
      ScenarioGenerator.generate(
              Recipe.of(Preset.TINY, 1)
                  .with(Parameter.VILLAGES, 3)
                  .with(Parameter.DEVICES, 150)
                  .with(Parameter.TITLES, 0)
                  .with(Parameter.MARKET_SIZE, 0)
                  .with(Parameter.DAYS, 14))
          .load();
  private final Scenario scenario =
      new Scenario(
          generated.header(),
          generated.contacts(),
          List.of(),
          List.of(),
          List.of(),
          generated.fileSizes(),
          List.of(),
          List.of());

  private record Outcome(double captureRatio, double discoveryJoules, long exhaustedMicros) {}

  @Test
  void predictionCatchesNearlyAsMuchAsPeriodicOnLessEnergy() throws Exception {
    Outcome own = runPolicy("vikela");
    Outcome periodic = runPolicy("periodic");

    assertThat(periodic.captureRatio()).isGreaterThan(0.95);
    assertThat(own.captureRatio()).isGreaterThan(0.98 * periodic.captureRatio());
    assertThat(own.discoveryJoules()).isLessThan(0.75 * periodic.discoveryJoules());
    assertThat(own.exhaustedMicros() + periodic.exhaustedMicros()).isZero();
  }

  private Outcome runPolicy(String policy) throws Exception {
    Collection<HistoryRecord> history = new ConcurrentLinkedQueue<>();
    RunSettings settings =
        RunSettings.resolve(scenario.header(), Map.of("listening", policy), 1).withFileScale(1);
    new Simulator(scenario, settings, 1).runScenario(history::add, progress -> {});
    double contactCount = 0;
    double caughtCount = 0;
    double joules = 0;
    long exhaustedMicros = 0;
    for (HistoryRecord record : history) {
      if (record instanceof HistoryRecord.ContactEnded contact) {
        contactCount++;
        caughtCount += contact.heardMicros() <= contact.endMicros() - SESSION_MICROS ? 1 : 0;
      } else if (record instanceof HistoryRecord.DeviceTotals totals
          && totals.timeMicros() == scenario.header().durationMicros()) {
        joules += totals.discoveryJoules();
        exhaustedMicros += totals.exhaustedMicros();
      }
    }
    return new Outcome(caughtCount / contactCount, joules, exhaustedMicros);
  }
}
