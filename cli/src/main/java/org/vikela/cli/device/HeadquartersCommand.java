package org.vikela.cli.device;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Headquarters;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.node.program.ProgramDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code program headquarters} command. */
@Command(
    name = "headquarters",
    description =
        "Show or set the device that collects the fleet's reports. By default it is the first publisher.",
    footerHeading = "%nExample:%n",
    footer = "  vikela program headquarters program district-office")
final class HeadquartersCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "DIR", description = ProgramCommand.DIRECTORY_HELP)
  private Path directory;

  @Parameters(index = "1", arity = "0..1", paramLabel = "ID", description = "A device's id.")
  private @Nullable String deviceId;

  @Override
  public Integer call() throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    String selectedId = deviceId;
    try (ProgramDirectory program = ProgramDirectory.open(directory)) {
      if (selectedId != null) {
        ProgramSettings settings = program.readRoster().getSettings();
        program.changeRoster(authority -> selectDevice(authority, settings, selectedId));
      }
      Member headquarters = Headquarters.findDevice(program.readRoster());
      output.println(
          "Headquarters: "
              + (headquarters == null
                  ? "none, since no device is enrolled"
                  : headquarters.enrolment().deviceId()));
    }
    if (selectedId != null) {
      output.println(ProgramCommand.PUSH_NOTICE);
    }
    return 0;
  }

  private static Member selectDevice(
      ProgramAuthority authority, ProgramSettings settings, String id) {
    Member member = authority.getMember(id);
    if (!member.isActiveDevice()) {
      throw new IllegalArgumentException(
          "headquarters must be an enrolled device, but '"
              + id
              + "' is "
              + (member.isFacility() ? "a facility" : "revoked"));
    }
    authority.setSettings(settings.withHeadquartersIndex(member.index()));
    return member;
  }
}
