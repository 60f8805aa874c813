package org.vikela.training;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.routing.split.ScoreNetwork;
import org.vikela.scenario.generate.Preset;
import org.vikela.scenario.generate.Recipe;

class RouterTrainerTest {
  @Test
  void trainingBeatsItsStartingPolicyAndWritesReadableWeights() {
    RouterTrainer trainer = new RouterTrainer(List.of(Recipe.of(Preset.CLINIC, 1)));

    double sprayAndWaitShare = trainer.runIteration(10);
    trainer.runIteration(15);
    double trainedShare = trainer.runIteration(15);

    assertThat(trainedShare).isGreaterThan(sprayAndWaitShare + 0.05);
    assertThat(ScoreNetwork.parseLines(trainer.formatWeights().iterator()).layers()).hasSize(3);
  }
}
