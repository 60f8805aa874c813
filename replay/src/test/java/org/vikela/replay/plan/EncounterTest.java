package org.vikela.replay.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class EncounterTest {
  private final Encounter encounter =
      new Encounter(
          List.of(new Stay(0, 0, 100), new Stay(1, 10, 70), new Stay(2, 20, 120)),
          List.of(),
          List.of());

  @Test
  void homeWithTheLongestStaysInSumArbitrates() {
    assertThat(encounter.findArbiterDevice(device -> Math.min(device, 1))).isEqualTo(1);
  }

  @Test
  void firstOfEqualHomesArbitrates() {
    assertThat(encounter.findArbiterDevice(device -> device)).isZero();
  }
}
