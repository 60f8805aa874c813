package org.vikela.cli.scenario;

import java.nio.file.Path;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.io.ScenarioReader;
import picocli.CommandLine.Parameters;

/** The positional parameter of the commands that read a whole scenario. */
final class ScenarioParameter {
  @Parameters(paramLabel = "SCENARIO", description = "The scenario directory.")
  private Path directory;

  Scenario loadScenario() {
    return ScenarioReader.open(directory).load();
  }
}
