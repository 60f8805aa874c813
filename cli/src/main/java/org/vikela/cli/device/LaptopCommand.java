package org.vikela.cli.device;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.cli.client.Terminal;
import org.vikela.core.identity.Delegation;
import org.vikela.core.identity.DelegationIssuer;
import org.vikela.core.identity.Delegations;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.Roster;
import org.vikela.core.identity.RosterEntry;
import org.vikela.node.program.LaptopDirectories;
import org.vikela.node.program.ProgramDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code program laptop} command. */
@Command(
    name = "laptop",
    description =
        "Give an enrolment team's laptop a key for one district, list those, or revoke one.",
    subcommands = {LaptopCommand.Add.class, LaptopCommand.Show.class, LaptopCommand.Revoke.class},
    synopsisSubcommandLabel = "COMMAND",
    footerHeading = "%nExamples:%n",
    footer = {LaptopCommand.ADD_EXAMPLE, LaptopCommand.LIST_EXAMPLE, LaptopCommand.REVOKE_EXAMPLE})
final class LaptopCommand {
  static final String ADD_EXAMPLE =
      "  vikela program laptop add program team-1 --district Siaya --to /media/usb/team-1";
  static final String LIST_EXAMPLE = "  vikela program laptop list program team-1";
  static final String REVOKE_EXAMPLE = "  vikela program laptop revoke program team-1";
  private static final String NAME_HELP = "What you call the laptop.";

  @Command(
      name = "add",
      description = "Create a programme directory with a key that can change one district.",
      footerHeading = "%nExample:%n",
      footer = ADD_EXAMPLE)
  static final class Add extends DirectoryCommand {
    @Parameters(index = "1", paramLabel = "NAME", description = NAME_HELP)
    private String name;

    @Option(
        names = "--district",
        paramLabel = "NAME",
        description = "Its district. Required once the programme has one.")
    private String district = "";

    @Option(names = "--to", required = true, paramLabel = "DIR", description = "The new directory.")
    private Path target;

    @Override
    void runCommand(ProgramDirectory program) throws IOException {
      Delegation delegation =
          LaptopDirectories.createDirectory(
              program, name.strip(), district.strip(), target, this::printLine);
      printLine(
          "Created %s for laptop '%s', which can change %s. Keep it secret, and move it to that laptop. %s"
              .formatted(
                  target,
                  delegation.name(),
                  delegation.district().isEmpty()
                      ? "every device that is in no district"
                      : "district '" + delegation.district() + "'",
                  ProgramCommand.PUSH_NOTICE));
    }
  }

  @Command(
      name = "list",
      description = "List the laptops, or the changes that one has signed.",
      footerHeading = "%nExample:%n",
      footer = LIST_EXAMPLE)
  static final class Show extends DirectoryCommand {
    @Parameters(index = "1", arity = "0..1", paramLabel = "NAME", description = NAME_HELP)
    private @Nullable String name;

    @Override
    void runCommand(ProgramDirectory program) throws IOException {
      List<List<String>> rows = new ArrayList<>();
      if (name == null) {
        Delegations delegations = program.readRoster().getDelegations();
        rows.add(List.of("LAPTOP", "DISTRICT", "STATE"));
        for (Delegation delegation : delegations.listDelegations()) {
          String state = delegations.isRevoked(delegation.id()) ? "revoked" : "in use";
          rows.add(List.of(delegation.name(), delegation.district(), state));
        }
      } else {
        DelegationIssuer issuer = program.loadAuthority().getDelegationIssuer();
        rows.add(List.of("ID", "NAME", "VILLAGE", "CHANGE", "STATE"));
        listEntries(issuer, name).forEach(entry -> rows.add(formatEntry(entry, issuer)));
      }
      printLine(Terminal.formatTable(rows));
    }

    private static List<String> formatEntry(RosterEntry entry, DelegationIssuer issuer) {
      Member member = entry.getMember();
      String handset = "handset " + (member.generation() + 1);
      return List.of(
          member.enrolment().deviceId(),
          member.enrolment().name(),
          member.enrolment().village(),
          (member.isFacility() ? "facility" : handset) + (member.revoked() ? " withdrawn" : ""),
          issuer.isCut(entry) ? "void" : "valid");
    }
  }

  @Command(
      name = "revoke",
      description =
          "Revoke a laptop's key. Its changes that this directory has stay valid, and all others are void, so push first.",
      footerHeading = "%nExample:%n",
      footer = REVOKE_EXAMPLE)
  static final class Revoke extends DirectoryCommand {
    @Parameters(index = "1", paramLabel = "NAME", description = NAME_HELP)
    private String name;

    @Option(
        names = "--void",
        split = ",",
        paramLabel = "ID",
        description = "Also void all its changes to these ids, such as a thief's.")
    private List<String> voidedIds = new ArrayList<>();

    @Option(
        names = "--keep",
        split = ",",
        paramLabel = "ID",
        description = "After the revocation: make its void changes to these ids valid.")
    private List<String> keptIds = new ArrayList<>();

    @Override
    void runCommand(ProgramDirectory program) throws IOException {
      Roster previous = program.readRoster();
      int keptCount =
          program.changeRoster(authority -> revoke(authority, previous.getDelegations()));
      printLine(
          "Laptop '%s' is revoked. Changes kept: %d. %s"
              .formatted(name, keptCount, ProgramCommand.PUSH_NOTICE));
      Roster current = program.readRoster();
      for (String id : keptIds) {
        Member before = previous.findMember(id);
        Member after = current.findMember(id);
        if (after == null || after.isFacility()) {
          continue;
        }
        boolean wasWithdrawn = before != null && before.revoked();
        if (wasWithdrawn && after.revoked()) {
          printLine(
              "The phone of '%s' stays stopped. To enrol it again, run 'vikela program invite --replace'."
                  .formatted(id));
        } else if (!after.revoked()
            && (before == null || wasWithdrawn || before.generation() != after.generation())) {
          printLine(
              "Handset %d of '%s' is now enrolled, and reads its notes. If the worker does not have that phone, run 'vikela program revoke' before you push."
                  .formatted(after.generation() + 1, id));
        }
      }
    }

    private int revoke(ProgramAuthority authority, Delegations before) {
      DelegationIssuer issuer = authority.getDelegationIssuer();
      Set<String> changedIds =
          listEntries(issuer, name).stream().map(Revoke::getId).collect(Collectors.toSet());
      for (List<String> ids : List.of(voidedIds, keptIds)) {
        for (String id : ids) {
          if (!changedIds.contains(id)) {
            throw new IllegalArgumentException(
                "laptop '" + name + "' has not changed '" + id + "'");
          }
        }
      }
      if (!voidedIds.isEmpty()
          && issuer.getDelegations(name).stream().allMatch(key -> before.isRevoked(key.id()))) {
        throw new IllegalArgumentException(
            "laptop '" + name + "' is revoked already; use 'vikela program revoke' for a kept id");
      }
      return issuer.revokeDelegation(
          name,
          entry ->
              before.isRevoked(entry.getMember().delegationId())
                  ? keptIds.contains(getId(entry))
                  : !voidedIds.contains(getId(entry)));
    }

    private static String getId(RosterEntry entry) {
      return entry.getMember().enrolment().deviceId();
    }
  }

  private static List<RosterEntry> listEntries(DelegationIssuer issuer, String name) {
    return issuer.getDelegations(name).stream()
        .flatMap(delegation -> issuer.listEntries(delegation).stream())
        .toList();
  }
}
