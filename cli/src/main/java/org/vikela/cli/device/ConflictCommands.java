package org.vikela.cli.device;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.cli.client.Terminal;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.IdClaims;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.Roster;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.runtime.api.common.RosterJson;
import org.vikela.runtime.store.DataDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code program} commands that bring the work of several laptops together. */
final class ConflictCommands {
  private ConflictCommands() {}

  /** Returns the enrolment with {@code number}, which an id with only one does not need. */
  static Member selectEnrolment(
      ProgramAuthority authority, String memberId, @Nullable Integer number) {
    List<Member> enrolments = authority.listEnrolments(memberId);
    List<Member> claims = new IdClaims(authority.getRosterView()).listNumberedClaims(memberId);
    if (number != null && number >= 1 && number <= claims.size()) {
      return claims.get(number - 1);
    } else if (enrolments.isEmpty()) {
      authority.getMember(memberId);
      throw new IllegalArgumentException("'" + memberId + "' is revoked");
    } else if (number != null || enrolments.size() > 1) {
      throw new IllegalArgumentException(
          enrolments.stream()
              .map(member -> "%d: %s".formatted(claims.indexOf(member) + 1, describe(member)))
              .map(Terminal::escapeControls)
              .collect(Collectors.joining("\n", "give --number, with one of\n", "")));
    }
    return enrolments.get(0);
  }

  static String describe(Member member) {
    Enrolment enrolment = member.enrolment();
    return "'%s' in village '%s', roster index %d"
        .formatted(enrolment.name(), enrolment.village(), member.index());
  }

  @Command(
      name = "merge",
      description = "Add another laptop's changes from its roster.bin, without a device.",
      footerHeading = "%nExample:%n",
      footer = "  vikela program merge program /media/usb/roster.bin")
  static final class Merge extends DirectoryCommand {
    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "ROSTER",
        description =
            "Its roster.bin or directory. Default: this machine's unpushed changes, which a restore has lost.")
    private @Nullable Path source;

    @Override
    void runCommand(ProgramDirectory program) throws IOException {
      boolean changed;
      if (source == null) {
        changed = program.mergeUnpushedEntries(this::printLine);
      } else {
        Path file = Files.isDirectory(source) ? ProgramDirectory.getRosterFile(source) : source;
        Roster other = DataDirectory.readRoster(file);
        changed =
            program.mergeRoster(merger -> merger.mergeRoster(other.getLog()), this::printLine);
        changed |= program.mergeInvitations(file, this::printLine);
      }
      printLine(
          (changed ? ProgramCommand.PUSH_NOTICE : "Nothing to merge.")
              + Terminal.formatConflicts(RosterJson.encodeConflicts(program.readRoster())));
    }
  }

  @Command(
      name = "conflicts",
      description = "List what laptops that worked apart have left for you to decide.",
      footerHeading = "%nExample:%n",
      footer = "  vikela program conflicts program")
  static final class ListConflicts extends DirectoryCommand {
    @Override
    void runCommand(ProgramDirectory program) throws IOException {
      String text = Terminal.formatConflicts(RosterJson.encodeConflicts(program.readRoster()));
      printLine(text.isEmpty() ? "The roster has no conflict." : text.strip());
    }
  }

  @Command(
      name = "keep",
      description =
          "Resolve the conflict of an id: keep one of its enrolments, and retire any other.",
      footerHeading = "%nExample:%n",
      footer = "  vikela program keep program juma --number 2")
  static final class Keep extends DirectoryCommand {
    @Parameters(index = "1", paramLabel = "ID", description = "The id of a device or facility.")
    private String memberId;

    @Option(
        names = "--number",
        paramLabel = "N",
        description = "Which enrolment to keep. Without it, they are listed.")
    private @Nullable Integer number;

    @Override
    void runCommand(ProgramDirectory program) throws IOException {
      Member kept =
          program.changeRoster(
              authority -> {
                Member selected = selectEnrolment(authority, memberId, number);
                if (selected.revoked()) {
                  throw new IllegalArgumentException(describe(selected) + " is revoked");
                }
                return authority.keepEnrolment(selected);
              });
      printLine("Kept " + describe(kept) + ". " + ProgramCommand.PUSH_NOTICE);
    }
  }

  @Command(
      name = "countersign",
      description =
          "Sign other laptops' changes again, so that devices of release 0.5.0 learn them. Each adds an entry to every device's roster.",
      footerHeading = "%nExample:%n",
      footer = "  vikela program countersign program")
  static final class Countersign extends DirectoryCommand {
    @Override
    void runCommand(ProgramDirectory program) throws IOException {
      int count = program.changeRoster(authority -> authority.getMerger().countersignEntries());
      printLine(
          count == 0
              ? "Nothing to countersign."
              : "Countersigned changes: " + count + ". " + ProgramCommand.PUSH_NOTICE);
    }
  }
}
