package org.vikela.cli.device;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.cli.client.Terminal;
import org.vikela.core.identity.CatalogCut;
import org.vikela.core.identity.CatalogCuts;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.Roster;
import org.vikela.node.program.Invitations;
import org.vikela.node.program.ProgramDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The commands that exclude handsets from the network. */
abstract class WithdrawalCommand implements Callable<Integer> {
  /** The {@code program revoke} command. */
  @Command(
      name = "revoke",
      description =
          "Exclude lost or stolen devices, with their replaced handsets that are not retired, or close facilities.",
      footerHeading = "%nExamples:%n",
      footer = {ProgramCommand.REVOKE_EXAMPLE, ProgramCommand.REVOKE_EXAMPLE + " --replaced"})
  static final class Revoke extends WithdrawalCommand {
    @Override
    List<Member> withdrawCurrent(ProgramDirectory program, List<String> ids) throws IOException {
      return program.revokeDevices(ids);
    }

    @Override
    Member withdrawReplaced(ProgramAuthority authority, String deviceId) {
      return authority.revokeReplacedHandsets(deviceId);
    }

    @Override
    Member withdrawEnrolment(ProgramAuthority authority, Member enrolment) {
      return authority.revokeEnrolment(enrolment);
    }
  }

  /** The {@code program retire} command. */
  @Command(
      name = "retire",
      description =
          "Exclude handsets that were returned. The notes that they have sent stay valid.",
      footerHeading = "%nExample:%n",
      footer = "  vikela program retire program juma")
  static final class Retire extends WithdrawalCommand {
    @Override
    List<Member> withdrawCurrent(ProgramDirectory program, List<String> ids) throws IOException {
      return program.retireDevices(ids);
    }

    @Override
    Member withdrawReplaced(ProgramAuthority authority, String deviceId) {
      return authority.retireReplacedHandsets(deviceId);
    }

    @Override
    Member withdrawEnrolment(ProgramAuthority authority, Member enrolment) {
      return authority.retireEnrolment(enrolment);
    }
  }

  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "DIR", description = ProgramCommand.DIRECTORY_HELP)
  private Path directory;

  @Parameters(index = "1..*", arity = "1..*", paramLabel = "ID", description = "A device's id.")
  private List<String> deviceIds;

  @Option(
      names = "--replaced",
      description = "Only the handsets that were replaced. The current one keeps working.")
  private boolean replacedOnly;

  @Option(
      names = "--number",
      paramLabel = "N",
      description =
          "Only this enrolment of an id that two laptops enrolled; 'program keep' lists them.")
  private @Nullable Integer number;

  abstract Member withdrawEnrolment(ProgramAuthority authority, Member enrolment);

  abstract List<Member> withdrawCurrent(ProgramDirectory program, List<String> ids)
      throws IOException;

  abstract Member withdrawReplaced(ProgramAuthority authority, String deviceId);

  @Override
  public final Integer call() throws IOException {
    if (number != null && (replacedOnly || deviceIds.size() > 1)) {
      throw new IllegalArgumentException("--number needs exactly one ID, and no --replaced");
    }
    try (ProgramDirectory program = ProgramDirectory.open(directory)) {
      Invitations invitations = new Invitations(directory, Clock.systemUTC());
      Set<String> invitedIds = listInvitedIds(invitations, program.readRoster());
      List<Member> entries =
          replacedOnly
              ? program.changeRoster(this::withdrawAllReplaced)
              : number != null
                  ? List.of(program.changeRoster(this::withdrawNumbered))
                  : withdrawCurrent(program, deviceIds);
      Roster roster = program.readRoster();
      if (number != null) {
        printLine("Enrolment " + number + " is " + ConflictCommands.describe(entries.get(0)) + ".");
      }
      entries.forEach(entry -> printStandings(roster, entry));
      invitedIds.removeAll(listInvitedIds(invitations, roster));
      invitedIds.forEach(
          id ->
              printLine(
                  "The open code of %s has ended too. For a new one, run 'vikela program invite DIR %s --replace'."
                      .formatted(id, id)));
    }
    printLine(ProgramCommand.PUSH_NOTICE);
    return 0;
  }

  private static Set<String> listInvitedIds(Invitations invitations, Roster roster)
      throws IOException {
    return invitations.listOpenInvitations(roster).stream()
        .map(invitation -> invitation.enrolment().deviceId())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private Member withdrawNumbered(ProgramAuthority authority) {
    return withdrawEnrolment(
        authority, ConflictCommands.selectEnrolment(authority, deviceIds.get(0), number));
  }

  private List<Member> withdrawAllReplaced(ProgramAuthority authority) {
    for (String deviceId : deviceIds) {
      if (authority.getDevice(deviceId).generation() == 0) {
        throw new IllegalArgumentException("'" + deviceId + "' has no replaced handset");
      }
    }
    return deviceIds.stream().map(deviceId -> withdrawReplaced(authority, deviceId)).toList();
  }

  private void printStandings(Roster roster, Member entry) {
    String deviceId = entry.enrolment().deviceId();
    if (entry.isFacility()) {
      printLine("Revoked " + deviceId);
      return;
    }
    for (int generation = entry.generation(); generation >= 0; generation--) {
      String standing = roster.getStanding(entry.index(), generation).name();
      printLine(
          generation == entry.generation() && entry.revoked()
              ? standing.charAt(0) + standing.substring(1).toLowerCase(Locale.ROOT) + " " + deviceId
              : "Handset %d of %s is %s"
                  .formatted(generation + 1, deviceId, standing.toLowerCase(Locale.ROOT)));
      if (new CatalogCuts(roster).getCut(entry.index(), generation).state()
          == CatalogCut.State.MISSING_AFTER_REVOCATION) {
        printLine(
            "It was a publisher. Push before you enrol a handset: the push signs which of its titles stay, and devices hide them all until then.");
      }
    }
  }

  private void printLine(String text) {
    spec.commandLine().getOut().println(Terminal.escapeControls(text));
  }
}
