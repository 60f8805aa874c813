package org.vikela.cli.device;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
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
      arity = "0..1",
      split = ",",
      paramLabel = "ID",
      description =
          "Revoke or uninvite these devices, which the register must lack. A revocation is final.")
  private @Nullable List<String> revokedIds;

  @Option(
      names = "--retire-missing",
      arity = "0..1",
      split = ",",
      paramLabel = "ID",
      description = "As --revoke-missing, for handsets that were returned. Their notes stay valid.")
  private @Nullable List<String> retiredIds;

  @Option(
      names = "--keep-missing",
      split = ",",
      paramLabel = "ID",
      description = "These devices have no row on purpose, and keep working.")
  private @Nullable List<String> keptIds;

  @Mixin private SheetOptions sheet;

  @Override
  public Integer call() throws IOException {
    sheet.validateOptions();
    try (ProgramDirectory program = ProgramDirectory.open(directory)) {
      Invitations invitations = new Invitations(directory, Clock.systemUTC());
      RegisterSync sync =
          new RegisterSync(
              program,
              invitations,
              readRegister(program, invitations),
              new RegisterSync.Options(
                  createsDirectories, collectMissingActions(), sheet.getValidity()));
      List<RegisterSync.Change> changes = sync.listChanges();
      printChanges(changes);
      List<String> ambiguities = sync.listAmbiguities(revokedIds != null || retiredIds != null);
      if (!ambiguities.isEmpty()) {
        throw new IllegalArgumentException(
            Terminal.escapeControls("nothing was changed: " + String.join("\n", ambiguities)));
      }
      long changeCount =
          changes.stream().filter(change -> change.action() != RegisterSync.Action.KEEP).count();
      if (apply) {
        applyChanges(program, sync);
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

  private Map<String, RegisterSync.Action> collectMissingActions() {
    Map<String, RegisterSync.Action> actions = new TreeMap<>();
    putActions(actions, revokedIds, RegisterSync.Action.REVOKE);
    putActions(actions, retiredIds, RegisterSync.Action.RETIRE);
    putActions(actions, keptIds, RegisterSync.Action.KEEP);
    return actions;
  }

  private static void putActions(
      Map<String, RegisterSync.Action> actions,
      @Nullable List<String> deviceIds,
      RegisterSync.Action action) {
    for (String id : deviceIds == null ? List.<String>of() : deviceIds) {
      if (!id.isEmpty() && actions.computeIfAbsent(id, key -> action) != action) {
        throw new IllegalArgumentException(
            "'" + id + "' is in two of --revoke-missing, --retire-missing and --keep-missing");
      }
    }
  }

  private Register readRegister(ProgramDirectory program, Invitations invitations)
      throws IOException {
    RegisterReader reader =
        new RegisterReader(
            program.loadAuthority(), invitations.readInvitations(), RegisterReader.Mode.SYNC);
    reader.addFile(registerFile, RegisterReader.Defaults.NONE);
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

  private void applyChanges(ProgramDirectory program, RegisterSync sync) throws IOException {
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
      printLine(
          "Keep these open codes secret. "
              + sheet.writeSheet(directory, program.readRoster(), invitations));
    }
  }

  private void printLine(String text) {
    spec.commandLine().getOut().println(Terminal.escapeControls(text));
  }
}
