package org.vikela.cli.scenario;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.vikela.scenario.generate.Parameter;
import org.vikela.scenario.generate.Preset;
import org.vikela.scenario.generate.Recipe;
import org.vikela.scenario.generate.ScenarioGenerator;
import org.vikela.scenario.io.ScenarioWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code scenario generate} command. */
@Command(
    name = "generate",
    description = "Generate a scenario from a preset and a seed.",
    sortOptions = false,
    abbreviateSynopsis = true,
    footerHeading = "%nExamples:%n",
    footer = {
      "  vikela scenario generate district --seed 2 --output runs/district",
      "  vikela scenario generate ward --faults 10000 --output runs/faults",
      "  vikela scenario generate nation --days 4 --recipe-only --output runs/nation"
    })
final class GenerateCommand implements Callable<Integer> {
  @Parameters(paramLabel = "PRESET", description = "One of ${COMPLETION-CANDIDATES}.")
  private Preset preset;

  @Mixin private OutputOptions output;

  @Option(
      names = "--recipe-only",
      description = "Write only scenario.toml; each reader generates the tables from the seed.")
  private boolean recipeOnly;

  private CommandSpec spec = CommandSpec.create();

  /** Adds one option per generator parameter. */
  @Spec
  void setSpec(CommandSpec commandSpec) {
    spec = commandSpec;
    for (Parameter parameter : Parameter.values()) {
      spec.addOption(
          OptionSpec.builder(formatOptionName(parameter))
              .type(String.class)
              .paramLabel(parameter.isInteger() ? "N" : "NAME")
              .description(parameter.getDescription())
              .build());
    }
  }

  @Override
  public Integer call() throws IOException {
    Recipe recipe = new Recipe(preset, Map.of());
    for (Parameter parameter : Parameter.values()) {
      String value = spec.findOption(formatOptionName(parameter)).getValue();
      if (value != null) {
        recipe = recipe.with(parameter, value);
      }
    }
    if (recipeOnly) {
      Path directory = output.requireDirectory();
      ScenarioWriter.writeRecipe(recipe, directory);
      spec.commandLine().getOut().println(directory + ": recipe written");
    } else {
      output.writeTables(ScenarioGenerator.generate(recipe), spec.commandLine().getOut());
    }
    return ExitCode.OK;
  }

  private static String formatOptionName(Parameter parameter) {
    return "--" + parameter.toString().replace('_', '-');
  }
}
