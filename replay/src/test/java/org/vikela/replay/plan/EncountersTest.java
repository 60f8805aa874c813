package org.vikela.replay.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EncountersTest {
  @Test
  void rankIsTheCostOfTheLongestDependentChain() {
    List<Encounter> encounters =
        List.of(
            createEncounter(0, 5, 6),
            createEncounter(10, 0, 4),
            createEncounter(20, 0, 1, 2, 3),
            createEncounter(30, 4, 5),
            createEncounter(40, 2, 3));

    assertThat(Encounters.computeRanks(encounters, 7)).containsExactly(8, 24, 20, 4, 4);
  }

  private static Encounter createEncounter(long startMicros, int... devices) {
    return new Encounter(
        IntStream.of(devices)
            .mapToObj(device -> new Stay(device, startMicros, startMicros + 1))
            .toList(),
        List.of(),
        List.of());
  }
}
