package org.vikela.scenario.bound;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.vikela.scenario.Contact;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.FileRequest;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Publication;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.ScenarioHeader;

class RequestBoundTest {
  private static final long SECOND = Micros.PER_SECOND;
  private static final TransferLimits LIMITS = new TransferLimits(10, 1e9, 1_000 * SECOND);

  /** Device 0 publishes both titles; devices 1 and 2 share another village and a long contact. */
  private static double computeUnmetCount(
      TransferLimits limits, long startSeconds, long endSeconds) {
    List<DeviceSpec> devices = new ArrayList<>();
    for (String village : List.of("source", "target", "target")) {
      devices.add(
          new DeviceSpec("device-" + devices.size(), village, "", 0, 0, OptionalLong.empty()));
    }
    Scenario scenario =
        new Scenario(
            new ScenarioHeader(1_000 * SECOND, 0, devices),
            List.of(
                new Contact(0, 900 * SECOND, 1, 2),
                new Contact(startSeconds * SECOND, endSeconds * SECOND, 0, 1)),
            List.of(),
            List.of(),
            List.of(
                new Publication(0, 0, "popular", 0, 100, OptionalLong.empty()),
                new Publication(1, 0, "rare", 0, 100, OptionalLong.empty())),
            Map.of("popular", 100L, "rare", 100L),
            List.of(
                new FileRequest(0, 0, 1, "popular", 500 * SECOND),
                new FileRequest(1, 0, 2, "popular", 500 * SECOND),
                new FileRequest(2, 0, 2, "rare", 500 * SECOND)),
            List.of());
    return new RequestBound(scenario, limits).computeMinimumUnmetCount();
  }

  @Test
  void meetsEveryRequestWhenBothTitlesFitTheContact() {
    assertThat(computeUnmetCount(LIMITS, 0, 20)).isZero();
  }

  @Test
  void movesThePopularTitleWhenOnlyOneFits() {
    assertThat(computeUnmetCount(LIMITS, 0, 10)).isEqualTo(1);
  }

  @Test
  void ignoresCapacityAfterTheExpiry() {
    assertThat(computeUnmetCount(LIMITS, 500, 900)).isEqualTo(3);
  }

  @Test
  void limitsEachDeviceByItsEnergy() {
    assertThat(computeUnmetCount(new TransferLimits(10, 50, 1_000 * SECOND), 0, 400)).isEqualTo(1);
  }
}
