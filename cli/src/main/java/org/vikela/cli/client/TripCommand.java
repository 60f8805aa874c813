package org.vikela.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.node.client.DeviceClient;
import org.vikela.runtime.http.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code trip} command. */
@Command(
    name = "trip",
    description = "Declare a trip, so that notes for that direction are given to this device.",
    footer = {
      "  vikela trip -d devices/amina Maseno --in 3600",
      "  vikela trip -d devices/amina Maseno --cancel",
      "  vikela trip -d devices/amina"
    })
public final class TripCommand extends ClientCommand {
  private static final String PATH = "/v1/trips";

  @Parameters(
      arity = "0..1",
      paramLabel = "VILLAGE",
      description = "A village of the roster. Without it, list the declared trips.")
  private @Nullable String village;

  @Option(
      names = "--in",
      paramLabel = "SECONDS",
      description = "The rough time until departure. Default: 0.")
  private @Nullable Long leadSeconds;

  @Option(names = "--cancel", description = "Cancel the trip to VILLAGE.")
  private boolean cancel;

  @Override
  protected int runCommand(DeviceClient client) throws IOException {
    printResult(callDevice(client), TripCommand::formatTrips);
    return 0;
  }

  private JsonNode callDevice(DeviceClient client) throws IOException {
    if (cancel && leadSeconds != null) {
      throw new IllegalArgumentException("give either --in or --cancel");
    } else if (village == null && (cancel || leadSeconds != null)) {
      throw new IllegalArgumentException("--in and --cancel need VILLAGE");
    } else if (village == null) {
      return client.getJson(PATH);
    } else if (cancel) {
      return client.deleteResource(PATH + "?village=" + URLEncoder.encode(village, UTF_8));
    }
    return client.putJson(
        PATH, Json.createObject().put("village", village).put("departure_in_s", leadSeconds));
  }

  private static String formatTrips(JsonNode result) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("VILLAGE", "DEPARTURE"));
    for (JsonNode trip : result.path("trips")) {
      JsonNode lead = trip.path("departure_in_s");
      rows.add(
          List.of(
              trip.path("village").asText(),
              lead.asLong() > 0 ? "in " + Terminal.formatSeconds(lead) : "under way"));
    }
    String advice =
        result.findValues("relay").stream()
            .findFirst()
            .map(
                relay ->
                    "\nPass "
                        + relay.path("name").asText()
                        + " as you leave, to collect the village's notes.")
            .orElse("");
    return rows.size() == 1 ? "No trip is declared." : Terminal.formatTable(rows) + advice;
  }
}
