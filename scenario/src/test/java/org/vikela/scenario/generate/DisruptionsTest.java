package org.vikela.scenario.generate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Gathering;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.io.ScenarioReader;
import org.vikela.scenario.io.ScenarioWriter;

class DisruptionsTest {
  private final Recipe recipe =
      Recipe.of(Preset.TINY, 1).with(Parameter.DEVICES, 50).with(Parameter.TITLES, 0);

  @Test
  void lateDevicesHaveNoEncounterOrNoteBeforeEnrolment(@TempDir Path directory) throws IOException {
    ScenarioWriter.writeTables(
        ScenarioGenerator.generate(recipe.with(Parameter.LATE_PERCENT, 20)), directory);

    Scenario scenario = ScenarioReader.open(directory).load();

    long[] enrolledMicros =
        scenario.devices().stream().mapToLong(DeviceSpec::enrolledMicros).toArray();
    assertThat(Arrays.stream(enrolledMicros).filter(micros -> micros > 0)).hasSize(10);
    assertThat(scenario.contacts())
        .allMatch(row -> row.startMicros() >= enrolledMicros[row.deviceB()])
        .anyMatch(row -> enrolledMicros[row.deviceB()] > 0);
    assertThat(scenario.gatherings())
        .flatMap(Gathering::attendances)
        .allMatch(row -> row.startMicros() >= enrolledMicros[row.device()]);
    assertThat(scenario.notes())
        .allMatch(
            row -> row.timeMicros() >= enrolledMicros[Math.max(row.sender(), row.destination())])
        .anyMatch(row -> enrolledMicros[row.destination()] > 0);
  }

  @Test
  void outbreakMakesNotesUrgentAndStopsTheCourier() {
    Scenario scenario = ScenarioGenerator.generate(recipe.with(Parameter.OUTBREAK_DAY, 3)).load();

    assertThat(scenario.notes())
        .filteredOn(row -> !row.urgent())
        .isNotEmpty()
        .allMatch(row -> row.timeMicros() < 3 * Micros.PER_DAY);
    assertThat(scenario.faults())
        .singleElement()
        .matches(row -> scenario.devices().get(row.device()).role().equals("courier"));
  }

  @ParameterizedTest
  @CsvSource({"'5,post-3,nowhere,9',unknown village", "'9,post-3,village-1,5',before time_s"})
  void invalidTripIsRejected(String row, String expected, @TempDir Path directory)
      throws IOException {
    ScenarioWriter.writeTables(ScenarioGenerator.generate(recipe), directory);
    Files.write(
        directory.resolve("trips.csv"), List.of("time_s,device_id,village,departure_s", row));

    assertThatThrownBy(() -> ScenarioReader.open(directory).load())
        .hasMessageContainingAll("trips.csv:2", expected);
  }
}
