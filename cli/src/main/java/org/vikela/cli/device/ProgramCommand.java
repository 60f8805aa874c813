package org.vikela.cli.device;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.vikela.cli.client.Terminal;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Roster;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.runtime.api.RosterJson;
import org.vikela.runtime.store.DataDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/**
 * The {@code program} command. picocli misplaces a method's arguments if the help options are added
 * later, so each method declares them.
 */
@Command(
    name = "program",
    description = "Create a programme; enrol, replace and revoke its devices.",
    subcommands = PushRosterCommand.class,
    synopsisSubcommandLabel = "COMMAND",
    footerHeading = "%nExamples:%n",
    footer = {
      ProgramCommand.INIT_EXAMPLE,
      ProgramCommand.ENROLL_EXAMPLE,
      ProgramCommand.REVOKE_EXAMPLE
    })
public final class ProgramCommand {
  static final String INIT_EXAMPLE =
      "  vikela program init program amina clinic --publisher clinic";
  static final String ENROLL_EXAMPLE =
      "  vikela program enroll program juma --name 'Juma Otieno' --village Kisian";
  static final String REVOKE_EXAMPLE = "  vikela program revoke program juma";

  static final String DIRECTORY_HELP = "The programme's directory.";
  private static final String PUSH_NOTICE =
      "Running devices learn of this after 'vikela program push' to any one of them.";

  @Spec private CommandSpec spec;

  @Command(
      name = "init",
      mixinStandardHelpOptions = true,
      description = "Create the programme key and the signed roster, and enrol the first devices.",
      footerHeading = "%nExample:%n",
      footer = INIT_EXAMPLE)
  void createProgram(@Mixin EnrolmentOptions options) throws IOException {
    List<ProgramDirectory.Handset> handsets =
        ProgramDirectory.createProgram(options.getDirectory(), options.listEnrolments(null));
    printLine(
        "Created a programme in "
            + options.getDirectory()
            + ". Keep program.key and roster.bin secret, and back them up together.");
    printHandsets(handsets);
  }

  @Command(
      name = "enroll",
      mixinStandardHelpOptions = true,
      description = "Add or replace devices, and create a data directory for each.",
      footerHeading = "%nExamples:%n",
      footer = {
        ENROLL_EXAMPLE,
        "  vikela program enroll program juma --replace",
        "  vikela program enroll program --csv workers.csv"
      })
  void enrollDevices(
      @Mixin EnrolmentOptions options,
      @Option(
              names = "--replace",
              description =
                  "Give the IDs to new handsets. Names and villages stay; --publisher must be given again.")
          boolean replace)
      throws IOException {
    try (ProgramDirectory program = ProgramDirectory.open(options.getDirectory())) {
      List<Enrolment> enrolments = options.listEnrolments(program.readRoster());
      if (enrolments.isEmpty()) {
        throw new IllegalArgumentException("give at least one device ID, or --csv");
      }
      printHandsets(
          replace ? program.replaceDevices(enrolments) : program.enrollDevices(enrolments));
    }
    printLine(PUSH_NOTICE);
  }

  @Command(
      name = "revoke",
      mixinStandardHelpOptions = true,
      description = "Exclude lost or stolen devices from the network.",
      footerHeading = "%nExample:%n",
      footer = REVOKE_EXAMPLE)
  void revokeDevices(
      @Parameters(index = "0", paramLabel = "DIR", description = DIRECTORY_HELP) Path directory,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "ID", description = "A device's id.")
          List<String> deviceIds)
      throws IOException {
    try (ProgramDirectory program = ProgramDirectory.open(directory)) {
      program
          .revokeDevices(deviceIds)
          .forEach(member -> printLine("Revoked " + member.enrolment().deviceId()));
    }
    printLine(PUSH_NOTICE);
  }

  @Command(
      name = "list",
      mixinStandardHelpOptions = true,
      description = "List the roster.",
      footerHeading = "%nExample:%n",
      footer = "  vikela program list program")
  void listDevices(@Parameters(paramLabel = "DIR", description = DIRECTORY_HELP) Path directory)
      throws IOException {
    Roster roster = DataDirectory.readRoster(ProgramDirectory.getRosterFile(directory));
    printLine(
        Terminal.formatRoster(RosterJson.encodeRoster(roster.getVersion(), roster.getMembers())));
  }

  private void printHandsets(List<ProgramDirectory.Handset> handsets) {
    for (ProgramDirectory.Handset handset : handsets) {
      Enrolment enrolment = handset.member().enrolment();
      printLine(
          "Enrolled "
              + enrolment.deviceId()
              + " in village '"
              + enrolment.village()
              + "'"
              + (enrolment.publisher() ? " (publisher): " : ": ")
              + handset.dataDirectory().path());
    }
    if (!handsets.isEmpty()) {
      printLine("Move each directory to its device, and run 'vikela node -d DIRECTORY' there.");
    }
  }

  private void printLine(String text) {
    spec.commandLine().getOut().println(Terminal.escapeControls(text));
  }
}
