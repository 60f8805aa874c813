package org.vikela.cli.device;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.vikela.cli.client.Terminal;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.identity.Roster;
import org.vikela.node.program.Invitation;
import org.vikela.node.program.Invitations;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.node.program.Register;
import org.vikela.runtime.api.common.RosterJson;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.store.DataDirectory;
import org.vikela.runtime.store.KeyFile;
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
    description =
        "Create a programme; invite, enrol, edit, replace, retire and revoke its devices; set up its facilities and hubs.",
    subcommands = {
      InviteCommand.class,
      SyncCommand.class,
      EditCommand.class,
      WithdrawalCommand.Revoke.class,
      WithdrawalCommand.Retire.class,
      CutCommand.class,
      ServeCommand.class,
      FacilityCommand.class,
      HeadquartersCommand.class,
      HubCommand.class,
      DataBudgetCommand.class,
      PushRosterCommand.class,
      ConflictCommands.Merge.class,
      ConflictCommands.ListConflicts.class,
      ConflictCommands.Keep.class,
      ConflictCommands.Countersign.class,
      LaptopCommand.class
    },
    synopsisSubcommandLabel = "COMMAND",
    footerHeading = "%nExamples:%n",
    footer = {
      ProgramCommand.INIT_EXAMPLE,
      InviteCommand.EXAMPLE,
      ServeCommand.EXAMPLE,
      SyncCommand.EXAMPLE,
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
  static final String REPLACE_HELP =
      "Give the IDs to new handsets. Names, villages and facilities stay; --publisher must be given again.";
  static final String MOVE_NOTICE =
      "Move each directory to its device, and run 'vikela node -d DIRECTORY' there.";
  static final String PUSH_NOTICE =
      "Running devices learn of this after 'vikela program push' to any one of them.";

  @Spec private CommandSpec spec;

  @Command(
      name = "init",
      mixinStandardHelpOptions = true,
      description = "Create the programme key and the signed roster, and enrol the first devices.",
      footerHeading = "%nExample:%n",
      footer = INIT_EXAMPLE)
  void createProgram(@Mixin EnrolmentOptions options) throws IOException {
    // A new programme's roster is empty under any key.
    Register register =
        options.readRegister(
            new ProgramAuthority(new PrivateKeys(KeyFile.generateSeed())),
            RegisterReader.Mode.ENROLL);
    List<ProgramDirectory.Handset> handsets =
        ProgramDirectory.createProgram(
            options.getDirectory(), register.enrolments(), register.memberIdsByFacility());
    printLine(
        "Created a programme in "
            + options.getDirectory()
            + ". Keep program.key and roster.bin secret, and back them up together.");
    printHandsets(register, handsets);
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
      @Option(names = "--replace", description = REPLACE_HELP) boolean replace)
      throws IOException {
    try (ProgramDirectory program = ProgramDirectory.open(options.getDirectory())) {
      Register register =
          options.readRegister(
              program.loadAuthority(),
              replace ? RegisterReader.Mode.REPLACE : RegisterReader.Mode.ENROLL);
      if (register.enrolments().isEmpty()) {
        throw new IllegalArgumentException("give at least one device ID, or --csv");
      }
      printHandsets(
          register,
          replace
              ? program.replaceDevices(register.enrolments(), register.memberIdsByFacility())
              : program.enrollDevices(register.enrolments(), register.memberIdsByFacility()));
    }
    printLine(PUSH_NOTICE);
  }

  @Command(
      name = "invitations",
      mixinStandardHelpOptions = true,
      description = "List each invitation as open, unconfirmed, used, expired or revoked.",
      footerHeading = "%nExample:%n",
      footer = "  vikela program invitations program")
  void listInvitations(
      @Parameters(paramLabel = "DIR", description = DIRECTORY_HELP) Path directory,
      @Option(
              names = "--confirm",
              description =
                  "Let the codes from another machine's roster.bin enrol devices. First uninvite any that it has cancelled since.")
          boolean confirms)
      throws IOException {
    Roster roster = DataDirectory.readRoster(ProgramDirectory.getRosterFile(directory));
    Invitations invitations = new Invitations(directory, Clock.systemUTC());
    if (confirms) {
      invitations.confirmCodes();
    }
    Set<String> unconfirmedCodes = invitations.listUnconfirmedCodes();
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("ID", "NAME", "VILLAGE", "STATE", "EXPIRY"));
    for (Invitation invitation : invitations.readInvitations()) {
      Enrolment enrolment = invitation.enrolment();
      Invitation.State state = invitations.getState(invitation, roster);
      rows.add(
          List.of(
              enrolment.deviceId(),
              enrolment.name(),
              enrolment.village(),
              state == Invitation.State.OPEN && unconfirmedCodes.contains(invitation.symbols())
                  ? "unconfirmed"
                  : Json.formatEnum(state),
              InvitationSheet.formatExpiry(invitation)));
    }
    printLine(Terminal.formatTable(rows));
    invitations.describeUnconfirmedCodes().ifPresent(this::printLine);
  }

  @Command(
      name = "uninvite",
      mixinStandardHelpOptions = true,
      description = "Cancel unused invitations, such as those on a lost sheet.",
      footerHeading = "%nExample:%n",
      footer = "  vikela program uninvite program juma")
  void cancelInvitations(
      @Parameters(index = "0", paramLabel = "DIR", description = DIRECTORY_HELP) Path directory,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "ID", description = "A device's id.")
          List<String> deviceIds)
      throws IOException {
    new Invitations(directory, Clock.systemUTC()).cancelInvitations(deviceIds);
    deviceIds.forEach(deviceId -> printLine("Cancelled the invitation of " + deviceId));
    printLine("Other laptops, and a restored one, learn of this after 'vikela program push'.");
  }

  @Command(
      name = "rename-village",
      mixinStandardHelpOptions = true,
      description =
          "Give a village another name. It keeps its devices, invitations, alerts and assignments.",
      footerHeading = "%nExample:%n",
      footer = "  vikela program rename-village program Masseno Maseno")
  void renameVillage(
      @Parameters(index = "0", paramLabel = "DIR", description = DIRECTORY_HELP) Path directory,
      @Parameters(index = "1", paramLabel = "OLD", description = "Its name in the roster.")
          String formerName,
      @Parameters(index = "2", paramLabel = "NEW", description = "A name that no village has.")
          String name)
      throws IOException {
    try (ProgramDirectory program = ProgramDirectory.open(directory)) {
      program.renameVillage(formerName, name.strip());
    }
    printLine("Renamed village '" + formerName + "' to '" + name.strip() + "'. " + PUSH_NOTICE);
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
        Terminal.formatRoster(RosterJson.encodeEntries(roster, roster.getMembers()))
            + Terminal.formatConflicts(RosterJson.encodeConflicts(roster)));
  }

  @Command(
      name = "retention",
      mixinStandardHelpOptions = true,
      description =
          "Show or set how long devices keep notes. Unread, unforwarded and unconfirmed notes are spared.",
      footerHeading = "%nExample:%n",
      footer = "  vikela program retention program --days 365")
  void configureRetention(
      @Parameters(paramLabel = "DIR", description = DIRECTORY_HELP) Path directory,
      @Option(names = "--days", paramLabel = "N", description = "Erase notes older than N days.")
          @Nullable Integer dayCount,
      @Option(names = "--off", description = "Keep every note, which is the default.")
          boolean disabled)
      throws IOException {
    if (dayCount != null && disabled) {
      throw new IllegalArgumentException("give either --days or --off");
    } else if (dayCount != null
        && (dayCount < 1 || dayCount > ProgramSettings.MAX_RETENTION_DAYS)) {
      throw new IllegalArgumentException(
          "--days must be from 1 to " + ProgramSettings.MAX_RETENTION_DAYS + ", got " + dayCount);
    }
    try (ProgramDirectory program = ProgramDirectory.open(directory)) {
      if (dayCount == null && !disabled) {
        printRetention(program.readRoster().getSettings());
        return;
      }
      ProgramSettings settings =
          program
              .readRoster()
              .getSettings()
              .withRetentionSeconds(dayCount == null ? 0 : TimeUnit.DAYS.toSeconds(dayCount));
      printRetention(
          program.changeRoster(
              authority -> {
                authority.setSettings(settings);
                return settings;
              }));
    }
    printLine(PUSH_NOTICE);
  }

  private void printRetention(ProgramSettings settings) {
    printLine(
        settings.retentionSeconds() == 0
            ? "Retention: off; no note is deleted unasked."
            : "Retention in days: " + TimeUnit.SECONDS.toDays(settings.retentionSeconds()));
  }

  private void printHandsets(Register register, List<ProgramDirectory.Handset> handsets) {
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
    register
        .memberIdsByFacility()
        .forEach(
            (id, memberIds) ->
                printLine("Added to facility " + id + ": " + String.join(", ", memberIds)));
    if (!handsets.isEmpty()) {
      printLine(MOVE_NOTICE);
    }
  }

  private void printLine(String text) {
    spec.commandLine().getOut().println(Terminal.escapeControls(text));
  }
}
