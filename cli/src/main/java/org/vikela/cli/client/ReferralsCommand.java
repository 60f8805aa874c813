package org.vikela.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.node.client.DeviceClient;
import org.vikela.runtime.http.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code referrals} command. */
@Command(
    name = "referrals",
    description = "At headquarters, count each village's urgent referrals by month.",
    footer = {
      "  vikela referrals -d devices/clinic",
      "  vikela referrals -d devices/clinic --month 2027-03 --csv > march.csv"
    })
public final class ReferralsCommand extends ClientCommand {
  private static final List<String> COLUMNS =
      List.of(
          "VILLAGE",
          "SENT",
          "IN 2 H",
          "IN 6 H",
          "IN 24 H",
          "SEEN",
          "ARRIVED",
          "FAILED",
          "REPORTS MISSING");

  @Option(names = "--month", paramLabel = "YYYY-MM", description = "Show one month.")
  private @Nullable String month;

  @Option(names = "--village", paramLabel = "NAME", description = "Show one village.")
  private @Nullable String village;

  @Option(names = "--csv", description = "Print a row for each village and month as CSV.")
  private boolean csv;

  @Override
  protected int runCommand(DeviceClient client) throws IOException {
    if (csv && isJson()) {
      throw new IllegalArgumentException("give either --csv or --json");
    }
    String query =
        Queries.encodeQuery(Json.createObject().put("month", month).put("village", village));
    if (csv) {
      ByteArrayOutputStream table = new ByteArrayOutputStream();
      client.downloadTo("/v1/fleet/referrals/csv" + query, table);
      printText(table.toString(UTF_8));
    } else {
      printResult(
          client.getJson("/v1/fleet/referrals" + query),
          figure ->
              figure
                  .path("months")
                  .valueStream()
                  .map(ReferralsCommand::formatMonth)
                  .collect(Collectors.joining("\n\n")));
    }
    return 0;
  }

  private static String formatMonth(JsonNode figure) {
    List<List<String>> rows = new ArrayList<>(List.of(COLUMNS));
    figure.path("villages").forEach(row -> rows.add(formatRow(row.path("village").asText(), row)));
    if (figure.has("total")) {
      rows.add(formatRow("ALL", figure.path("total")));
    }
    return figure.path("month").asText() + "\n" + Terminal.formatTable(rows);
  }

  private static List<String> formatRow(String name, JsonNode row) {
    return List.of(
        name,
        row.path("sent").asText(),
        formatBounds(row, "shown_2h"),
        formatBounds(row, "shown_6h"),
        formatBounds(row, "shown_24h"),
        row.path("seen").asText(),
        row.path("arrived").asText(),
        row.path("failed").asText(),
        formatMissing(row));
  }

  private static String formatBounds(JsonNode row, String prefix) {
    String minimum = row.path(prefix + "_min").asText();
    String maximum = row.path(prefix + "_max").asText();
    return minimum.equals(maximum) ? minimum : minimum + " to " + maximum;
  }

  private static String formatMissing(JsonNode row) {
    int count = row.path("missing_count").asInt();
    List<String> ids = row.path("missing_devices").findValuesAsText("device_id");
    return count == 0
        ? "none"
        : "%d of %d".formatted(count, row.path("device_count").asInt())
            + (row.has("village")
                ? ": " + String.join(", ", ids) + (count > ids.size() ? ", ..." : "")
                : "");
  }
}
