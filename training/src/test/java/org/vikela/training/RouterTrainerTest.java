package org.vikela.training;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.vikela.core.routing.split.ScoreNetwork;
import org.vikela.training.fit.NetworkFitter;
import org.vikela.training.rollout.ExampleCollector;

class RouterTrainerTest {
  @Test
  void trainingBeatsItsStartingPolicyAndWritesReadableWeights() {
    List<String> lines =
        new RouterTrainer().trainWeights(Collections.nCopies(16, ScenarioKind.HAMLET), line -> {});

    ScoreNetwork sprayAndWait = new NetworkFitter(new SplittableRandom(1)).copyNetwork();
    assertThat(countOnTime(ScoreNetwork.parseLines(lines.iterator())))
        .isGreaterThan(2 * countOnTime(sprayAndWait));
  }

  private static long countOnTime(ScoreNetwork network) {
    return ScenarioKind.HAMLET.routeScenario(network, new SplittableRandom(5)).outcomes().stream()
        .filter(ExampleCollector.Outcome::onTime)
        .count();
  }
}
