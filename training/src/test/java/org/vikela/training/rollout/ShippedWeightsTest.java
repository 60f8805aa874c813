package org.vikela.training.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.vikela.core.routing.split.Candidate;
import org.vikela.core.routing.split.ScoreNetwork;
import org.vikela.scenario.Note;
import org.vikela.scenario.generate.Preset;
import org.vikela.scenario.generate.Recipe;
import org.vikela.scenario.generate.ScenarioGenerator;
import org.vikela.training.trace.Recording;

class ShippedWeightsTest {
  @Test
  void sendersHoldBackTokensOfNotesToOtherVillages() {
    Recording recording =
        new Recording(
            ScenarioGenerator.generate(Recipe.of(Preset.CLINIC, 1)).load(),
            new SplittableRandom(1));
    RouteSplits splits = new RouteSplits(recording, ScoreNetwork.getDefault());
    List<Note> notes = recording.getNotes();
    List<Float> reserves = new ArrayList<>();

    for (Note note : notes.subList(notes.size() / 2, notes.size() / 2 + 500)) {
      splits.selectStream(note);
      int slot = recording.getGraph().findSlot(note.sender(), note.timeMicros());
      RouteSplits.Decision decision = splits.getDecision(slot / 2);
      Candidate sender = decision.getCandidate(slot % 2);
      if (sender.canReserve() && !sender.route().resident()) {
        reserves.add(decision.split().giver().reserve() + decision.split().taker().reserve());
      }
    }

    assertThat(reserves)
        .filteredOn(reserve -> reserve > 0.5f)
        .hasSizeGreaterThan(reserves.size() / 2);
  }
}
