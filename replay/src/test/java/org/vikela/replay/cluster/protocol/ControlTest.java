package org.vikela.replay.cluster.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.vikela.replay.cluster.transport.RecordCodec;
import org.vikela.replay.settings.RunSettings;
import org.vikela.scenario.ScenarioHeader;

class ControlTest {
  /** Creating a codec throws if any command has a component that it cannot encode. */
  @Test
  void commandsAndSettingsSurviveEncoding() {
    assertRoundTrip(Control.class, new Control.Stop());
    assertRoundTrip(
        RunSettings.class,
        RunSettings.resolve(new ScenarioHeader(1, 0, List.of()), Map.of(), 1).withFileScale(4));
  }

  private static <T> void assertRoundTrip(Class<T> type, T value) {
    RecordCodec<T> codec = new RecordCodec<>(type);
    assertThat(codec.decode(codec.encode(value))).isEqualTo(value);
  }
}
