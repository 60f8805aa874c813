package org.vikela.cli.device;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.concurrent.Callable;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.node.program.Invitation;
import org.vikela.node.program.Invitations;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.node.program.Register;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code program invite} command. */
@Command(
    name = "invite",
    description = "Issue one-time codes with which devices enrol themselves, and a sheet to print.",
    footerHeading = "%nExamples:%n",
    footer = {InviteCommand.EXAMPLE, "  vikela program invite program juma --replace"})
final class InviteCommand implements Callable<Integer> {
  static final String EXAMPLE = "  vikela program invite program --csv workers.csv";

  @Spec private CommandSpec spec;
  @Mixin private EnrolmentOptions options;

  @Option(names = "--replace", description = ProgramCommand.REPLACE_HELP)
  private boolean replace;

  @Mixin private SheetOptions sheet;

  @Override
  public Integer call() throws IOException {
    sheet.validateOptions();
    try (ProgramDirectory program = ProgramDirectory.open(options.getDirectory())) {
      inviteDevices(program);
    }
    return 0;
  }

  private void inviteDevices(ProgramDirectory program) throws IOException {
    Path directory = options.getDirectory();
    ProgramAuthority authority = program.loadAuthority();
    Register register =
        options.readRegister(
            authority, replace ? RegisterReader.Mode.REPLACE : RegisterReader.Mode.INVITE);
    if (register.enrolments().isEmpty()) {
      throw new IllegalArgumentException("give at least one device ID, or --csv");
    }
    Register invited = register.selectDevices(id -> replace || authority.findMember(id) == null);
    if (invited.enrolments().isEmpty()) {
      throw new IllegalArgumentException(
          "every given ID is already enrolled; give --replace to invite new handsets for them");
    }
    List<Invitation> issued =
        new Invitations(directory, Clock.systemUTC())
            .issueInvitations(
                program,
                invited.enrolments(),
                invited.memberIdsByFacility(),
                replace,
                sheet.getValidity());
    String nextStep = sheet.writeSheet(directory, program.readRoster(), issued);
    boolean replacesActiveHandset =
        issued.stream()
            .map(invitation -> authority.findMember(invitation.enrolment().deviceId()))
            .anyMatch(member -> member != null && member.isActiveDevice());
    printInvitations(
        issued, register.enrolments().size() - issued.size(), replacesActiveHandset, nextStep);
  }

  private void printInvitations(
      List<Invitation> issued, int skippedCount, boolean replacesActiveHandset, String nextStep) {
    PrintWriter output = spec.commandLine().getOut();
    for (Invitation invitation : issued) {
      output.println(
          invitation.toCode().formatShortCode() + "  " + invitation.enrolment().deviceId());
    }
    if (skippedCount > 0) {
      output.println("IDs skipped because they are already enrolled: " + skippedCount);
    }
    if (replacesActiveHandset) {
      output.println(
          "An old handset works until its code is used. If it is lost, revoke it and then invite it again.");
    }
    output.println(
        "The codes expire on "
            + InvitationSheet.formatExpiry(issued.get(0))
            + ". Keep them secret.");
    output.println(nextStep);
  }
}
