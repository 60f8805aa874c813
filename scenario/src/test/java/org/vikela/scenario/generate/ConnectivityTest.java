package org.vikela.scenario.generate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.scenario.Destinations;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.ScenarioSource;
import org.vikela.scenario.io.ScenarioReader;
import org.vikela.scenario.io.ScenarioWriter;
import org.vikela.scenario.oracle.Oracle;

class ConnectivityTest {
  private static final Recipe PLAIN =
      Recipe.of(Preset.CLINIC, 3)
          .with(Parameter.DAYS, 8)
          .with(Parameter.FACILITIES, Parameter.STAFF_TOGETHER)
          .with(Parameter.LATE_PERCENT, 10)
          .with(Parameter.TURNOVER_PERCENT, 10);
  private static final Recipe SIGNAL = PLAIN.with(Parameter.SIGNAL_PERCENT, 80);
  private static final Recipe GATEWAYS = PLAIN.with(Parameter.GATEWAY_PERCENT, 90);

  @Test
  void hubsChangeNoContactAndNoNote() {
    Scenario plain = ScenarioGenerator.generate(PLAIN).load();
    Scenario control = ScenarioGenerator.generate(PLAIN.with(Parameter.HUBS, 2)).load();

    assertThat(control.coverage()).isEmpty();
    assertThat(control.devices()).filteredOn(DeviceSpec::hub).hasSize(2);
    assertThat(control.devices()).map(DeviceSpec::enrolledMicros).isSorted();
    assertThat(describeNotes(control)).isEqualTo(describeNotes(plain));
    assertThat(computeArrivals(control)).isEqualTo(computeArrivals(plain));
  }

  @Test
  void signalShortensManyWaitsAndLengthensNone() {
    Scenario scenario = ScenarioGenerator.generate(SIGNAL).load();
    long[] arrivals = computeArrivals(scenario);
    long[] plainArrivals = computeArrivals(ScenarioGenerator.generate(PLAIN).load());

    assertThat(IntStream.range(0, arrivals.length))
        .allMatch(row -> arrivals[row] <= plainArrivals[row])
        .filteredOn(row -> arrivals[row] < plainArrivals[row])
        .hasSizeGreaterThan(arrivals.length / 10);
    assertThat(scenario.coverage())
        .map(row -> row.endMicros() - row.startMicros())
        .anyMatch(micros -> micros < 30 * Micros.PER_SECOND)
        .anyMatch(micros -> micros > Micros.PER_DAY);
  }

  @Test
  void gatewaysJoinSitesAndShortenManyWaits() {
    Scenario scenario = ScenarioGenerator.generate(GATEWAYS).load();
    long[] arrivals = computeArrivals(scenario);
    long[] plainArrivals = computeArrivals(ScenarioGenerator.generate(PLAIN).load());

    assertThat(IntStream.range(0, arrivals.length))
        .allMatch(row -> arrivals[row] <= plainArrivals[row])
        .filteredOn(row -> arrivals[row] < plainArrivals[row])
        .hasSizeGreaterThan(arrivals.length / 10);
    assertThat(scenario.links())
        .flatMap(link -> List.of(link.deviceA(), link.deviceB()))
        .map(device -> scenario.devices().get(device).role())
        .containsOnly("post", "clinic", "hospital");
  }

  @Test
  void writtenTablesHoldTheSameDevicesCoverageAndLinks(@TempDir Path directory) throws IOException {
    ScenarioSource source = ScenarioGenerator.generate(SIGNAL.with(Parameter.GATEWAY_PERCENT, 90));
    ScenarioWriter.writeTables(source, directory);
    ScenarioSource written = ScenarioReader.open(directory);

    assertThat(written.getHeader().devices()).isEqualTo(source.getHeader().devices());
    assertThat(written.loadCoverage()).isNotEmpty().isEqualTo(source.loadCoverage());
    assertThat(written.loadLinks()).isNotEmpty().isEqualTo(source.loadLinks());
  }

  private static long[] computeArrivals(Scenario scenario) {
    return Oracle.of(scenario).computeArrivals(scenario.notes());
  }

  private static List<String> describeNotes(Scenario scenario) {
    Destinations destinations = new Destinations(scenario.devices());
    return scenario.notes().stream()
        .map(
            note ->
                destinations.getId(note.sender()) + " " + destinations.getId(note.destination()))
        .toList();
  }
}
