package org.vikela.training;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Scanner;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.vikela.core.routing.score.Network;
import org.vikela.core.routing.score.Scorer;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Note;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.generate.Parameter;
import org.vikela.scenario.generate.Preset;
import org.vikela.scenario.generate.Recipe;
import org.vikela.scenario.generate.ScenarioGenerator;
import org.vikela.scenario.oracle.Oracle;
import org.vikela.training.mobility.Family;
import org.vikela.training.rollout.DeliveryCounts;
import org.vikela.training.rollout.MeetingLog;

class RouterTrainerTest {
  @Test
  void trainingImprovesOnEvenSplitsAndShippedWeightsDoToo() {
    MeetingLog unseen = new MeetingLog(generateScenario(100, 0), 0, new SplittableRandom(1));
    RouterTrainer untrained = RouterTrainer.createForContacts();
    untrained.trainNetwork(1, round -> List.of(), line -> {});
    RouterTrainer trained = RouterTrainer.createForContacts();
    trained.trainNetwork(3, round -> List.of(() -> generateScenario(101 + round, 0)), line -> {});
    Network reloaded = Network.parseText(new Scanner(trained.getScoreNetwork().formatText()));
    Scorer shipped = Scorer.loadResources();

    double evenRatio = DeliveryCounts.routeUrgentNotes(unseen, untrained.getScorer()).getDayRatio();

    assertThat(
            DeliveryCounts.routeUrgentNotes(unseen, new Scorer(reloaded, shipped.uplinkNetwork()))
                .getDayRatio())
        .isGreaterThan(evenRatio + 0.02);
    assertThat(DeliveryCounts.routeUrgentNotes(unseen, shipped).getDayRatio())
        .isGreaterThan(evenRatio + 0.02);
  }

  @Test
  void uplinkTrainingChangesOnlyItsOwnNetworkAndHubsSpeedNotesUp() {
    Scorer shipped = Scorer.loadResources();
    String contactWeights = shipped.contactNetwork().formatText();
    RouterTrainer trainer = RouterTrainer.createForUplinks(shipped.contactNetwork());
    String initialWeights = trainer.getScoreNetwork().formatText();

    trainer.trainNetwork(1, round -> List.of(() -> generateScenario(101, 50)), line -> {});

    assertThat(trainer.getScoreNetwork().formatText()).isNotEqualTo(initialWeights);
    assertThat(shipped.contactNetwork().formatText()).isEqualTo(contactWeights);
    assertThat(countTimelyNotes(generateScenario(100, 100), trainer.getScorer()))
        .isGreaterThan(countTimelyNotes(generateScenario(100, 0), trainer.getScorer()));
  }

  @ParameterizedTest
  @EnumSource(names = {"IRREGULAR", "WEEKLY", "WEEKLY_SIGNAL"})
  void familyIsRepeatableAndNeitherDisconnectedNorTrivial(Family family) {
    Scenario scenario = family.generateScenario(100);
    List<Note> urgent = scenario.notes().stream().filter(Note::urgent).toList();
    long[] arrivals = Oracle.of(scenario).computeArrivals(urgent);

    long timelyCount =
        IntStream.range(0, arrivals.length)
            .filter(index -> arrivals[index] <= urgent.get(index).timeMicros() + Micros.PER_DAY)
            .count();

    assertThat((double) timelyCount / arrivals.length).isBetween(0.15, 0.9);
    assertThat(family.generateScenario(100).contacts().equals(scenario.contacts())).isTrue();
  }

  private static int countTimelyNotes(Scenario scenario, Scorer scorer) {
    MeetingLog log = new MeetingLog(scenario, 0, new SplittableRandom(1));
    return DeliveryCounts.routeUrgentNotes(log, scorer).dayCount();
  }

  private static Scenario generateScenario(int seed, int signalPercent) {
    return ScenarioGenerator.generate(
            Recipe.of(Preset.CLINIC, seed)
                .with(Parameter.VILLAGES, 3)
                .with(Parameter.SIGNAL_PERCENT, signalPercent)
                .with(Parameter.TITLES, 0)
                .with(Parameter.MARKET_SIZE, 0))
        .load();
  }
}
