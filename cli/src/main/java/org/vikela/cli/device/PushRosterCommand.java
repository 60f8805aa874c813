package org.vikela.cli.device;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.vikela.cli.client.ClientCommand;
import org.vikela.node.client.DeviceClient;
import org.vikela.node.program.RosterExchange;
import org.vikela.node.program.RosterPusher;
import org.vikela.runtime.store.DataDirectory;
import org.vikela.runtime.store.DurableFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code program push} command. */
@Command(
    name = "push",
    description =
        "Give the roster to one running device, from which it spreads at contacts. A restored programme gets the changes that it lacks.",
    footer = "  vikela program push program -d program/devices/clinic")
final class PushRosterCommand extends ClientCommand {
  @Parameters(paramLabel = "ROSTER", description = "The programme's directory, or its roster.bin.")
  private Path roster;

  @Override
  protected int runCommand(DeviceClient client) throws IOException {
    Path directory = Files.isDirectory(roster) ? roster : DurableFiles.getParent(roster);
    boolean isProgram = Files.isDirectory(roster) || roster.endsWith(DataDirectory.ROSTER_FILE);
    printResult(
        isProgram
            ? new RosterExchange(directory, client, this::printNotice).exchangeEntries()
            : RosterPusher.uploadRoster(client, roster, this::printNotice),
        result -> "The device has roster version " + result.path("version").asInt() + ".");
    return 0;
  }
}
