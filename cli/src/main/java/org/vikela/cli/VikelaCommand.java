package org.vikela.cli;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.vikela.cli.analysis.CheckCommand;
import org.vikela.cli.analysis.ReportCommand;
import org.vikela.cli.client.FleetCommand;
import org.vikela.cli.client.ReferralsCommand;
import org.vikela.cli.client.StatusCommand;
import org.vikela.cli.client.TripCommand;
import org.vikela.cli.client.library.AlertCommand;
import org.vikela.cli.client.library.FetchCommand;
import org.vikela.cli.client.library.LibraryCommand;
import org.vikela.cli.client.library.PublishCommand;
import org.vikela.cli.client.note.AttachmentsCommand;
import org.vikela.cli.client.note.CancelCommand;
import org.vikela.cli.client.note.ConversationCommand;
import org.vikela.cli.client.note.ExportNoteCommand;
import org.vikela.cli.client.note.HandoverCommand;
import org.vikela.cli.client.note.ImportNoteCommand;
import org.vikela.cli.client.note.InboxCommand;
import org.vikela.cli.client.note.OutboxCommand;
import org.vikela.cli.client.note.RetractCommand;
import org.vikela.cli.client.note.SendCommand;
import org.vikela.cli.device.BackupCommand;
import org.vikela.cli.device.InspectCommand;
import org.vikela.cli.device.NodeCommand;
import org.vikela.cli.device.PinCommand;
import org.vikela.cli.device.ProgramCommand;
import org.vikela.cli.device.RecoverCommand;
import org.vikela.cli.plan.PlanCommand;
import org.vikela.cli.run.CompareCommand;
import org.vikela.cli.run.DemoCommand;
import org.vikela.cli.run.MachinesCommand;
import org.vikela.cli.run.ReplayCommand;
import org.vikela.cli.run.SimulateCommand;
import org.vikela.cli.scenario.ScenarioCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.UsageMessageSpec;

/** The {@code vikela} command. Every subcommand gets {@code --help} and {@code --version}. */
@Command(
    name = "vikela",
    description = "An offline message and file network for handsets without cell coverage.",
    synopsisSubcommandLabel = "COMMAND",
    commandListHeading = "",
    exitCodeListHeading = "%nExit status:%n",
    exitCodeList = {"0:Success", "1:A promise violation or a failed run", "2:Bad input"},
    footerHeading = "%nExamples:%n",
    footer = {
      "  vikela demo",
      "  vikela scenario generate clinic --output runs/clinic",
      "  vikela simulate runs/clinic --output runs/clinic-result",
      "  vikela simulate --help"
    })
public final class VikelaCommand {
  private static final List<CommandGroup> GROUPS =
      List.of(
          new CommandGroup(
              "Set up and run a programme",
              DemoCommand.class,
              PlanCommand.class,
              ProgramCommand.class,
              NodeCommand.class,
              StatusCommand.class,
              FleetCommand.class,
              ReferralsCommand.class,
              PinCommand.class,
              BackupCommand.class,
              RecoverCommand.class,
              InspectCommand.class),
          new CommandGroup(
              "Notes",
              SendCommand.class,
              InboxCommand.class,
              OutboxCommand.class,
              ConversationCommand.class,
              AttachmentsCommand.class,
              CancelCommand.class,
              RetractCommand.class,
              HandoverCommand.class,
              ExportNoteCommand.class,
              ImportNoteCommand.class,
              TripCommand.class),
          new CommandGroup(
              "Files and alerts",
              PublishCommand.class,
              FetchCommand.class,
              LibraryCommand.class,
              AlertCommand.class),
          new CommandGroup(
              "Simulation",
              ScenarioCommand.class,
              SimulateCommand.class,
              ReplayCommand.class,
              MachinesCommand.class,
              CompareCommand.class,
              CheckCommand.class,
              ReportCommand.class),
          new CommandGroup("Other", CompletionCommand.class, HelpCommand.class));
  private static final List<Class<?>> SUBCOMMANDS =
      GROUPS.stream().flatMap(group -> group.commands().stream()).toList();

  private VikelaCommand() {}

  /** Runs the command and exits with its status. */
  public static void main(String[] arguments) {
    CommandLine commandLine = createCommandLine(selectSubcommands(arguments));
    try {
      System.exit(commandLine.execute(arguments));
    } catch (OutOfMemoryError e) {
      System.exit(ErrorHandler.reportOutOfMemory(commandLine));
    }
  }

  /** Returns the parser with all subcommands, for execution inside the calling process. */
  public static CommandLine createCommandLine() {
    return createCommandLine(SUBCOMMANDS);
  }

  private static CommandLine createCommandLine(List<Class<?>> subcommands) {
    CommandLine commandLine = new CommandLine(new VikelaCommand());
    subcommands.forEach(commandLine::addSubcommand);
    addStandardOptions(commandLine);
    commandLine
        .getHelpSectionMap()
        .put(UsageMessageSpec.SECTION_KEY_COMMAND_LIST, VikelaCommand::renderGroups);
    ErrorHandler errorHandler = new ErrorHandler();
    return commandLine
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        // Otherwise a text such as "-Vomiting" requests the version, which exits with 0.
        .setPosixClusteredShortOptionsAllowed(false)
        .registerConverter(Path.class, VikelaCommand::parsePath)
        .registerConverter(String.class, VikelaCommand::requireDecoded)
        .setParameterExceptionHandler(errorHandler)
        .setExecutionExceptionHandler(errorHandler);
  }

  private static String renderGroups(Help help) {
    return GROUPS.stream().map(group -> group.renderList(help)).collect(Collectors.joining());
  }

  /** An unset shell variable must not stand for the working directory. */
  private static Path parsePath(String argument) {
    if (argument.isEmpty()) {
      throw new CommandLine.TypeConversionException("the path is empty");
    }
    return Path.of(argument);
  }

  /** The JVM puts U+FFFD where it could not decode an argument. */
  private static String requireDecoded(String argument) {
    if (argument.indexOf('\uFFFD') >= 0) {
      throw new CommandLine.TypeConversionException(
          "'"
              + argument
              + "' was decoded with the wrong encoding; use a UTF-8 terminal and locale");
    }
    return argument;
  }

  /** Returns only the named subcommand, if any: reflection over the others delays start-up. */
  private static List<Class<?>> selectSubcommands(String[] arguments) {
    for (Class<?> subcommand : SUBCOMMANDS) {
      Command command = subcommand.getAnnotation(Command.class);
      if (arguments.length > 0 && command.name().equals(arguments[0]) && !command.helpCommand()) {
        return List.of(subcommand);
      }
    }
    return SUBCOMMANDS;
  }

  private static void addStandardOptions(CommandLine commandLine) {
    CommandSpec spec = commandLine.getCommandSpec();
    String version = VikelaCommand.class.getPackage().getImplementationVersion();
    spec.version("vikela " + Objects.requireNonNullElse(version, "(unpackaged)"));
    if (spec.findOption("--help") == null) {
      spec.mixinStandardHelpOptions(true);
    }
    commandLine.getSubcommands().values().forEach(VikelaCommand::addStandardOptions);
  }
}
