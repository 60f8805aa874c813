package org.vikela.cli.device;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.vikela.cli.client.ClientCommand;
import org.vikela.cli.client.Terminal;
import org.vikela.core.identity.RosterConflict;
import org.vikela.node.client.DeviceClient;
import org.vikela.node.program.RosterExchange;
import org.vikela.node.program.RosterPusher;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.store.DataDirectory;
import org.vikela.runtime.store.DurableFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code program push} command. */
@Command(
    name = "push",
    description =
        "Merge the roster with that of one running device, from which it spreads at contacts. This laptop gets the other laptops' changes.",
    footer = "  vikela program push program -d program/devices/clinic")
final class PushRosterCommand extends ClientCommand {
  @Parameters(paramLabel = "ROSTER", description = "The programme's directory, or its roster.bin.")
  private Path roster;

  @Override
  protected int runCommand(DeviceClient client) throws IOException {
    Path directory = Files.isDirectory(roster) ? roster : DurableFiles.getParent(roster);
    boolean isProgram = Files.isDirectory(roster) || roster.endsWith(DataDirectory.ROSTER_FILE);
    List<JsonNode> known =
        listFailedWithdrawals(client.getJson("/v1/status").path("roster_conflicts"));
    JsonNode result =
        isProgram
            ? new RosterExchange(directory, client, this::printNotice).exchangeAndReportLoss()
            : RosterPusher.uploadRoster(client, roster, this::printNotice);
    printResult(
        result,
        json ->
            "The device has roster version "
                + json.path("version").asInt()
                + "."
                + Terminal.formatConflicts(json.path("conflicts")));
    // A script must not take a revocation that missed the current handset for applied.
    return known.containsAll(listFailedWithdrawals(result.path("conflicts"))) ? 0 : 1;
  }

  private static List<JsonNode> listFailedWithdrawals(JsonNode conflicts) {
    String kind = Json.formatEnum(RosterConflict.Kind.CONCURRENT_WITHDRAWAL);
    return conflicts
        .valueStream()
        .filter(conflict -> conflict.path("kind").asText().equals(kind))
        .toList();
  }
}
