package org.vikela.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Formats the narrowband links of a status or of a fleet's devices. */
final class GatewayFormat {
  private static final List<String> COLUMNS =
      List.of("GATEWAY", "MODEM", "AIRTIME USED", "LINK TO", "STATE", "LOSS", "QUEUE");
  private static final String WORKING = "working";
  private static final String UNKNOWN = "-";

  private GatewayFormat() {}

  /** Returns a blank line and a table with the failed links first, or nothing without a modem. */
  static String formatLinks(Stream<JsonNode> devices) {
    List<List<String>> rows = new ArrayList<>();
    devices.forEach(
        device -> {
          for (int index = 0; index < device.path("modems").size(); index++) {
            addRows(
                rows, device.path("device_id").asText(), index, device.path("modems").get(index));
          }
        });
    if (rows.isEmpty()) {
      return "";
    }
    rows.sort(Comparator.comparing(row -> row.get(COLUMNS.indexOf("STATE")).equals(WORKING)));
    rows.add(0, COLUMNS);
    return "\n\n" + Terminal.formatTable(rows);
  }

  private static void addRows(List<List<String>> rows, String deviceId, int index, JsonNode modem) {
    String number = Integer.toString(index + 1);
    String load = modem.path("load_percent").asText() + "%";
    if (modem.path("links").isEmpty()) {
      String state = formatState(modem, modem.path("links").path(0));
      rows.add(List.of(deviceId, number, load, UNKNOWN, state, UNKNOWN, UNKNOWN));
    }
    for (JsonNode link : modem.path("links")) {
      rows.add(
          List.of(
              deviceId,
              number,
              load,
              link.path("peer").asText(),
              formatState(modem, link),
              link.path("loss_percent").asText() + "%",
              formatQueue(link)));
    }
  }

  private static String formatState(JsonNode modem, JsonNode link) {
    if (!modem.path("connected").asBoolean()) {
      return "NO MODEM: see the node's log";
    }
    if (link.isMissingNode()) {
      return "no gateway heard";
    }
    return link.path("working").asBoolean()
        ? WORKING
        : "DOWN for " + Terminal.formatSeconds(link.path("outage_s"));
  }

  private static String formatQueue(JsonNode link) {
    return link.path("queued_count").asText()
        + (link.path("queued_count").asLong() > 0 && link.has("queued_bytes")
            ? " (%s), oldest %s"
                .formatted(
                    Terminal.formatBytes(link.path("queued_bytes")),
                    Terminal.formatSeconds(link.path("oldest_queued_s")))
            : "");
  }
}
