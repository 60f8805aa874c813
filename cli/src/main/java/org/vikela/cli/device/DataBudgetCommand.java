package org.vikela.cli.device;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.node.program.ProgramDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code program data-budget} command. */
@Command(
    name = "data-budget",
    description =
        "Show or set how much mobile data a device may use in 30 days. Its user can choose another limit.",
    footerHeading = "%nExample:%n",
    footer = "  vikela program data-budget program --megabytes 50")
final class DataBudgetCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "DIR", description = ProgramCommand.DIRECTORY_HELP)
  private Path directory;

  @Option(
      names = "--megabytes",
      paramLabel = "N",
      description =
          "The limit; 0 uses no mobile data. A new programme has "
              + ProgramSettings.DEFAULT_DATA_BUDGET_MEGABYTES
              + ".")
  private @Nullable Integer megabytes;

  @Override
  public Integer call() throws IOException {
    Integer limit = megabytes;
    if (limit != null && (limit < 0 || limit > ProgramSettings.MAX_DATA_BUDGET_MEGABYTES)) {
      throw new IllegalArgumentException(
          "--megabytes must be from 0 to "
              + ProgramSettings.MAX_DATA_BUDGET_MEGABYTES
              + ", got "
              + limit);
    }
    PrintWriter output = spec.commandLine().getOut();
    try (ProgramDirectory program = ProgramDirectory.open(directory)) {
      if (limit != null) {
        ProgramSettings settings =
            program.readRoster().getSettings().withDataBudgetMegabytes(limit);
        program.changeRoster(
            authority -> {
              authority.setSettings(settings);
              return settings;
            });
      }
      output.println(
          "Mobile data in 30 days: "
              + program.readRoster().getSettings().dataBudgetMegabytes()
              + " MB");
    }
    if (limit != null) {
      output.println(ProgramCommand.PUSH_NOTICE);
    }
    return 0;
  }
}
