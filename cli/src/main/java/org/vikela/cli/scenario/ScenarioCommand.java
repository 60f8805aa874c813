package org.vikela.cli.scenario;

import picocli.CommandLine.Command;

/** The {@code scenario} command. */
@Command(
    name = "scenario",
    description = "Generate, import or validate a scenario.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      GenerateCommand.class,
      ImportCommand.class,
      ValidateCommand.class,
      BoundCommand.class
    })
public final class ScenarioCommand {}
