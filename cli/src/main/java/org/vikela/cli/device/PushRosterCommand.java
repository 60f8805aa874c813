package org.vikela.cli.device;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.vikela.cli.client.ClientCommand;
import org.vikela.node.client.DeviceClient;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.node.program.RosterPusher;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code program push} command. */
@Command(
    name = "push",
    description = "Give the roster to one running device, from which it spreads at contacts.",
    footer = "  vikela program push program -d program/devices/clinic")
final class PushRosterCommand extends ClientCommand {
  @Parameters(paramLabel = "ROSTER", description = "The programme's directory, or its roster.bin.")
  private Path roster;

  @Override
  protected int runCommand(DeviceClient client) throws IOException {
    Path file = Files.isDirectory(roster) ? ProgramDirectory.getRosterFile(roster) : roster;
    printResult(
        RosterPusher.uploadRoster(client, file, this::printNotice),
        result -> "The device has roster version " + result.path("version").asInt() + ".");
    return 0;
  }
}
