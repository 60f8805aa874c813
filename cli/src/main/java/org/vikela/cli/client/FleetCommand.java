package org.vikela.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.vikela.node.client.DeviceClient;
import org.vikela.runtime.http.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code fleet} command. */
@Command(
    name = "fleet",
    description =
        "At headquarters, show cut-off villages, silent handsets, and who has each assigned title or alert.",
    footer = {
      "  vikela fleet -d devices/clinic",
      "  vikela fleet -d devices/clinic --village Kisian",
      "  vikela fleet -d devices/clinic --assignment referral.xml",
      "  vikela fleet -d devices/clinic --csv > fleet.csv"
    })
public final class FleetCommand extends ClientCommand {
  @Option(
      names = "--village",
      paramLabel = "NAME",
      description = "Show one village, with all its devices.")
  private @Nullable String village;

  @Option(
      names = "--assignment",
      paramLabel = "NAME|ID",
      description = "Show who has this assigned title, or has opened this alert.")
  private @Nullable String assignment;

  @Option(
      names = "--threshold",
      paramLabel = "SECONDS",
      description =
          "How much longer than is usual for its village a silence may be. Default: 3 days.")
  private @Nullable Long thresholdSeconds;

  @Option(names = "--all", description = "List every device, not only the worst.")
  private boolean all;

  @Option(names = "--csv", description = "Print every device as CSV for a spreadsheet.")
  private boolean csv;

  @Override
  protected int runCommand(DeviceClient client) throws IOException {
    if (csv && isJson()) {
      throw new IllegalArgumentException("give either --csv or --json");
    }
    String query =
        Queries.encodeQuery(
            Json.createObject()
                .put("village", village)
                .put("assignment", assignment)
                .put("threshold_s", thresholdSeconds));
    if (csv) {
      ByteArrayOutputStream table = new ByteArrayOutputStream();
      client.downloadTo("/v1/fleet/csv" + query, table);
      printText(table.toString(UTF_8));
    } else {
      printResult(
          client.getJson("/v1/fleet" + query),
          fleet ->
              FleetFormat.formatFleet(fleet, all || village != null)
                  + (assignment == null
                      ? GatewayFormat.formatLinks(fleet.path("devices").valueStream())
                      : "")
                  + Terminal.formatConflicts(fleet.path("roster_conflicts")));
    }
    return 0;
  }
}
