package org.vikela.training;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.vikela.core.routing.split.ScoreNetwork;
import org.vikela.scenario.generate.Preset;

class RouterTrainerTest {
  @Test
  void trainingBeatsItsStartingPolicyAndWritesReadableWeights() {
    RouterTrainer trainer = new RouterTrainer(Preset.CLINIC, 1);

    double sprayAndWaitShare = trainer.runIteration(1);
    trainer.runIteration(2);
    double trainedShare = trainer.runIteration(3);

    assertThat(trainedShare).isGreaterThan(sprayAndWaitShare + 0.05);
    assertThat(ScoreNetwork.parseLines(trainer.formatWeights().iterator()).layers()).hasSize(3);
  }
}
