package org.vikela.scenario.generate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Note;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.io.ScenarioReader;
import org.vikela.scenario.io.ScenarioWriter;

class DistrictReferralsTest {
  @TempDir Path directory;

  @Test
  void everyDeviceButTheNationalHospitalHasItsHospitalsDistrict() throws IOException {
    List<DeviceSpec> devices = generateScenario(80, 5).devices();

    assertThat(devices)
        .filteredOn(device -> device.district().isEmpty())
        .extracting(DeviceSpec::id)
        .containsExactly("hospital-0");
    assertThat(devices)
        .filteredOn(device -> List.of("village-40", "town-1").contains(device.village()))
        .extracting(DeviceSpec::district)
        .containsOnly("district-1");
  }

  @Test
  void singleHospitalHasNoDistrict() throws IOException {
    assertThat(generateScenario(40, 5).devices()).extracting(DeviceSpec::district).containsOnly("");
  }

  @Test
  void percentageSetsHowManyUrgentNotesLeaveTheirDistrict() throws IOException {
    assertThat(computeLeavingShare(generateScenario(80, 0))).isZero();
    assertThat(computeLeavingShare(generateScenario(80, 50))).isBetween(0.25, 0.5);
  }

  /** Omits the first district's senders, whose own hospital is the national one. */
  private static double computeLeavingShare(Scenario scenario) {
    List<DeviceSpec> devices = scenario.devices();
    List<Note> urgent =
        scenario.notes().stream()
            .filter(
                note -> note.urgent() && devices.get(note.sender()).district().equals("district-1"))
            .toList();
    return (double)
            urgent.stream()
                .filter(note -> !devices.get(note.destination()).district().equals("district-1"))
                .count()
        / urgent.size();
  }

  private Scenario generateScenario(int villageCount, int percent) throws IOException {
    Recipe recipe =
        Recipe.of(Preset.PROVINCE, 1)
            .with(Parameter.VILLAGES, villageCount)
            .with(Parameter.DEVICES, 10 * villageCount)
            .with(Parameter.DAYS, 2)
            .with(Parameter.TITLES, 0)
            .with(Parameter.FACILITIES, "none")
            .with(Parameter.BETWEEN_DISTRICTS_PERCENT, percent);
    Path output = directory.resolve(villageCount + "-" + percent);
    ScenarioWriter.writeTables(ScenarioGenerator.generate(recipe), Files.createDirectories(output));
    return ScenarioReader.open(output).load();
  }
}
