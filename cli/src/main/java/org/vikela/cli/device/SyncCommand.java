package org.vikela.cli.device;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.vikela.cli.client.Terminal;
import org.vikela.node.program.Invitation;
import org.vikela.node.program.Invitations;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.node.program.Register;
import org.vikela.node.program.RegisterSync;
import org.vikela.runtime.http.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code program sync} command. */
@Command(
    name = "sync",
    description =
        "Show how the roster differs from the register; with --apply, invite, edit and assign devices to match it.",
    footerHeading = "%nExamples:%n",
    footer = {SyncCommand.EXAMPLE, SyncCommand.EXAMPLE + " --apply"})
final class SyncCommand implements Callable<Integer> {
  static final String EXAMPLE = "  vikela program sync program --csv workers.csv";

  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "DIR", description = ProgramCommand.DIRECTORY_HELP)
  private Path directory;

  @Option(
      names = "--csv",
      required = true,
      paramLabel = "FILE",
      description = "The register, as CSV or XLSX, with " + RegisterReader.COLUMNS_HELP)
  private Path registerFile;

  @Option(names = "--apply", description = "Make the changes. Without this, nothing is written.")
  private boolean apply;

  @Option(
      names = "--directories",
      description = "Give new devices data directories, as 'enroll' does, instead of invitations.")
  private boolean createsDirectories;

  @Option(
      names = "--revoke-missing",
      description =
          "Revoke or uninvite every device that the register lacks. A revocation is final.")
  private boolean revokesMissing;

  @Option(
      names = "--retire-missing",
      description =
          "As --revoke-missing, but only if all those handsets were returned. Their notes stay valid.")
  private boolean retiresMissing;

  @Mixin private SheetOptions sheet;

  @Override
  public Integer call() throws IOException {
    sheet.validateOptions();
    if (revokesMissing && retiresMissing) {
      throw new IllegalArgumentException(
          "give either --revoke-missing or --retire-missing; 'vikela program retire' can retire the returned handsets first");
    }
    try (ProgramDirectory program = ProgramDirectory.open(directory)) {
      Invitations invitations = new Invitations(directory, Clock.systemUTC());
      RegisterSync sync =
          new RegisterSync(
              program,
              invitations,
              readRegister(program, invitations),
              new RegisterSync.Options(
                  createsDirectories, getMissingAction(), true, sheet.getValidity()));
      List<RegisterSync.Change> changes = sync.listChanges();
      printChanges(changes);
      long changeCount =
          changes.stream().filter(change -> change.action() != RegisterSync.Action.KEEP).count();
      if (apply) {
        applyChanges(sync);
      }
      if (changeCount == 0) {
        printLine("Nothing to change.");
      } else if (apply) {
        printLine("Changes made: " + changeCount + ". " + ProgramCommand.PUSH_NOTICE);
      } else {
        printLine(
            "Changes to make: " + changeCount + ". This is a preview; repeat it with --apply.");
      }
    }
    return 0;
  }

  private RegisterSync.Action getMissingAction() {
    if (revokesMissing) {
      return RegisterSync.Action.REVOKE;
    }
    return retiresMissing ? RegisterSync.Action.RETIRE : RegisterSync.Action.KEEP;
  }

  private Register readRegister(ProgramDirectory program, Invitations invitations)
      throws IOException {
    RegisterReader reader =
        new RegisterReader(
            program.loadAuthority(), invitations.readInvitations(), RegisterReader.Mode.SYNC);
    reader.addFile(registerFile, RegisterReader.Defaults.NONE);
    reader.rejectReformattedIds(getMissingAction() != RegisterSync.Action.KEEP);
    Register register = reader.buildRegister();
    if (register.enrolments().isEmpty()) {
      throw new IllegalArgumentException(registerFile + " lists no device");
    }
    return register;
  }

  private void printChanges(List<RegisterSync.Change> changes) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("ACTION", "ID", "DETAIL"));
    changes.forEach(
        change ->
            rows.add(List.of(Json.formatEnum(change.action()), change.id(), change.detail())));
    if (!changes.isEmpty()) {
      printLine(Terminal.formatTable(rows));
    }
  }

  private void applyChanges(RegisterSync sync) throws IOException {
    List<ProgramDirectory.Handset> handsets = sync.applyChanges();
    handsets.forEach(handset -> printLine("Created " + handset.dataDirectory().path()));
    if (!handsets.isEmpty()) {
      printLine(ProgramCommand.MOVE_NOTICE);
    }
    List<Invitation> invitations = sync.listInvitations();
    for (Invitation invitation : invitations) {
      printLine(invitation.toCode().formatShortCode() + "  " + invitation.enrolment().deviceId());
    }
    if (!invitations.isEmpty()) {
      printLine("Keep these open codes secret. " + sheet.writeSheet(directory, invitations));
    }
  }

  private void printLine(String text) {
    spec.commandLine().getOut().println(Terminal.escapeControls(text));
  }
}
