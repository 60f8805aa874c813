package org.vikela.cli.device;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.vikela.cli.client.Terminal;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.node.program.Invitations;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.node.program.Register;
import org.vikela.node.program.RegisterSync;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code program edit} command: a {@link RegisterSync} with one row. */
@Command(
    name = "edit",
    description =
        "Change the name, village, district or right to publish of a device or facility. It keeps its keys and notes.",
    footerHeading = "%nExample:%n",
    footer = "  vikela program edit program juma --village Maseno")
final class EditCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "DIR", description = ProgramCommand.DIRECTORY_HELP)
  private Path directory;

  @Parameters(index = "1", paramLabel = "ID", description = "The id of a device or facility.")
  private String memberId;

  @Option(names = "--name", paramLabel = "NAME", description = "The name that people see.")
  private @Nullable String name;

  @Option(
      names = "--village",
      paramLabel = "NAME",
      description = "Where it usually is; routing uses it.")
  private @Nullable String village;

  @Option(
      names = "--district",
      paramLabel = "NAME",
      description = "The district whose catalog it keeps, and whose laptops may change it.")
  private @Nullable String district;

  @Option(
      names = "--no-district",
      description =
          "Take it out of its district. It then keeps every district's catalog, and publishes for everybody.")
  private boolean leavesDistrict;

  @Option(
      names = "--publisher",
      negatable = true,
      description = "Grant or end the right to publish. The titles that the next push finds stay.")
  private @Nullable Boolean publisher;

  @Override
  public Integer call() throws IOException {
    if (leavesDistrict && district != null) {
      throw new IllegalArgumentException("give either --district or --no-district");
    } else if (district != null && district.isBlank()) {
      throw new IllegalArgumentException("--district must not be blank; use --no-district");
    } else if (listStatedColumns().isEmpty() && !leavesDistrict) {
      throw new IllegalArgumentException(
          "give --name, --village, --district, --no-district, --publisher or --no-publisher");
    }
    try (ProgramDirectory program = ProgramDirectory.open(directory)) {
      ProgramAuthority authority = program.loadAuthority();
      Enrolment edited = editEnrolment(authority.getMember(memberId));
      // Unlike a register's row, a member of another district is an error.
      String formerDistrict = authority.getMember(memberId).enrolment().district();
      authority.editMember(edited, leavesDistrict ? "" : formerDistrict);
      List<String> details = new ArrayList<>();
      if (leavesDistrict && !formerDistrict.isEmpty()) {
        // A register's empty cell keeps the district.
        program.changeRoster(
            signer ->
                signer.editMember(signer.getMember(memberId).enrolment().withDistrict(""), ""));
        details.add("district '" + formerDistrict + "' to none");
      }
      Register register =
          new Register(List.of(edited), Map.of(), false, Map.of(memberId, listStatedColumns()));
      RegisterSync sync =
          new RegisterSync(
              program,
              new Invitations(directory, Clock.systemUTC()),
              register,
              new RegisterSync.Options(false, Map.of(), Duration.ZERO));
      sync.applyChanges();
      sync.listChanges().stream()
          .filter(change -> change.action() == RegisterSync.Action.EDIT)
          .map(RegisterSync.Change::detail)
          .forEach(details::add);
      String edits = String.join("; ", details);
      spec.commandLine()
          .getOut()
          .println(
              edits.isEmpty()
                  ? "Nothing to change."
                  : Terminal.escapeControls(
                      "Edited " + memberId + ": " + edits + ".\n" + ProgramCommand.PUSH_NOTICE));
      sync.listChanges().stream()
          .filter(change -> change.detail().equals(RegisterSync.EMPTIED_VILLAGE))
          .map(change -> Terminal.escapeControls(change.id() + ": " + change.detail() + "."))
          .forEach(spec.commandLine().getOut()::println);
      sync.listNewInvitations().stream()
          .map(invitation -> "Keep this code secret: " + invitation.toCode().formatShortCode())
          .forEach(spec.commandLine().getOut()::println);
    }
    return 0;
  }

  private List<String> listStatedColumns() {
    return Map.of(
            "name",
            name != null,
            "village",
            village != null,
            "district",
            district != null,
            "publisher",
            publisher != null)
        .entrySet()
        .stream()
        .filter(Map.Entry::getValue)
        .map(Map.Entry::getKey)
        .toList();
  }

  private Enrolment editEnrolment(Member member) {
    if (member.revoked()) {
      throw new IllegalArgumentException("'" + memberId + "' is revoked");
    }
    Enrolment previous = member.enrolment();
    return new Enrolment(
        memberId,
        name == null ? previous.name() : name.strip(),
        village == null ? previous.village() : village.strip(),
        publisher == null ? previous.publisher() : publisher,
        leavesDistrict ? "" : district == null ? previous.district() : district.strip());
  }
}
