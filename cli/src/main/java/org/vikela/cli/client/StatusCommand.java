package org.vikela.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.vikela.core.DeviceStatus.BatteryState;
import org.vikela.node.BatteryNotices;
import org.vikela.node.client.DeviceClient;
import org.vikela.runtime.http.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code status} command. */
@Command(
    name = "status",
    description = "Show a device's battery, storage, queues and likely contacts.",
    footer = {
      "  vikela status -d devices/amina",
      "  vikela status -d devices/amina --roster --json"
    })
public final class StatusCommand extends ClientCommand {
  private static final int MAX_DAMAGE_ENTRIES = 20;

  @Option(names = "--roster", description = "List the addresses that the device knows instead.")
  private boolean roster;

  @Option(
      names = "--app-link",
      description = "Print the link that opens the device's app instead. Keep it secret.")
  private boolean appLink;

  @Override
  protected int runCommand(DeviceClient client) throws IOException {
    if (appLink) {
      String link =
          client.getBaseUrl() + "/#token=" + client.getJson("/v1/pin").path("app_token").asText();
      printResult(Json.createObject().put("app_link", link), json -> link);
    } else if (roster) {
      JsonNode header = new RosterPrinter(this).printRoster(client);
      printText((isJson() ? "" : describeRosterState(header.path("current"))) + "\n");
    } else {
      JsonNode status = client.getJson("/v1/status");
      String damage = describeDamage(client, status.path("damage"));
      printResult(
          status,
          json ->
              formatStatus(json)
                  + GatewayFormat.formatLinks(Stream.of(json))
                  + describeBatteryState(json.path("battery").path("state"))
                  + describeRosterState(json.path("roster_current"))
                  + Terminal.formatConflicts(json.path("roster_conflicts"))
                  + damage);
    }
    return 0;
  }

  private static String describeBatteryState(JsonNode state) {
    return BatteryNotices.describeRestriction(
            BatteryState.valueOf(state.asText().toUpperCase(Locale.ROOT)))
        .map(notice -> "\n\n" + notice)
        .orElse("");
  }

  private static String describeRosterState(JsonNode current) {
    return current.asBoolean(true)
        ? ""
        : "\n\nThe roster is UNCONFIRMED: this device was reset, and may have forgotten a revocation. Contacts with two devices, or 'vikela program push', confirm it.";
  }

  /** Returns a table of the latest items that flash damage affected, if there are any. */
  private static String describeDamage(DeviceClient client, JsonNode totals) throws IOException {
    long entryCount = totals.path("entry_count").asLong();
    if (entryCount == 0) {
      return "";
    }
    List<List<String>> rows =
        new ArrayList<>(List.of(List.of("DETECTED", "KIND", "ID", "OUTCOME")));
    long after = Math.max(0, entryCount - MAX_DAMAGE_ENTRIES);
    for (JsonNode entry : client.getJson("/v1/damage?after=" + after).path("entries")) {
      rows.add(
          List.of(
              entry.path("detected_at").asText(),
              entry.path("kind").asText(),
              entry.path("id").asText(),
              entry.path("recoverable").asBoolean() ? "recoverable" : "LOST"));
    }
    return "\n\nItems hit by flash damage or a reset: %d, of which %d lost. The latest:\n%s"
        .formatted(entryCount, totals.path("lost_item_count").asLong(), Terminal.formatTable(rows));
  }

  private static String formatStatus(JsonNode status) {
    JsonNode battery = status.path("battery");
    JsonNode storage = status.path("storage");
    JsonNode queues = status.path("queues");
    return Terminal.formatTable(
        List.of(
            List.of(
                "Device",
                "%s (%s, %s), incarnation %s, roster version %s%s"
                    .formatted(
                        status.path("device_id").asText(),
                        status.path("name").asText(),
                        status.path("village").asText(),
                        status.path("incarnation").asLong(),
                        status.path("roster_version").asLong(),
                        describeWithdrawal(status)
                            + (status.path("clone_detected").asBoolean()
                                ? ", CLONED: another copy of this data directory is running; stop it"
                                : ""))),
            List.of(
                "Battery",
                !battery.path("limited").asBoolean()
                    ? "no limit"
                    : "%s of %s J for the radio, next charge in %s"
                        .formatted(
                            battery.path("remaining_j").asLong(),
                            battery.path("budget_j").asLong(),
                            Terminal.formatSeconds(battery.path("until_charge_s")))),
            List.of(
                "Storage",
                "%s free; files use %s of %s"
                    .formatted(
                        Terminal.formatBytes(storage.path("free_bytes")),
                        Terminal.formatBytes(storage.path("cache_used_bytes")),
                        Terminal.formatBytes(storage.path("cache_bytes")))),
            List.of(
                "Notes",
                "%s sent (%s awaiting a receipt), %s in the inbox, %s carried for others"
                    .formatted(
                        queues.path("outbox_count").asLong(),
                        queues.path("pending_count").asLong(),
                        queues.path("inbox_count").asLong(),
                        queues.path("relayed_count").asLong())),
            List.of(
                "Files",
                "%s in the catalog, %s whole, %s requested"
                    .formatted(
                        storage.path("title_count").asLong(),
                        storage.path("complete_count").asLong(),
                        storage.path("open_request_count").asLong())),
            List.of("Uplink", formatUplink(status.path("uplink"))),
            List.of("Link errors", formatErrorCounts(status.path("protocol_errors"))),
            List.of("Nearby", formatDeviceIds(status.path("neighbors"))),
            List.of("Likely next", formatDeviceIds(status.path("predicted_contacts")))));
  }

  /**
   * {@code revoked} is true for any withdrawal, but only a revocation sets {@code notes_locked}.
   */
  private static String describeWithdrawal(JsonNode status) {
    if (!status.path("revoked").asBoolean()) {
      return "";
    }
    return status.path("notes_locked").asBoolean(true) ? ", REVOKED" : ", RETIRED OR REPLACED";
  }

  private static String formatUplink(JsonNode uplink) {
    StringJoiner text = new StringJoiner("; ").setEmptyValue("none");
    JsonNode peers = uplink.path("connected_to");
    if (!peers.isEmpty()) {
      text.add(
          "connected to " + String.join(", ", peers.valueStream().map(JsonNode::asText).toList()));
    } else if (uplink.path("configured").asBoolean()) {
      text.add(uplink.path("network").asBoolean() ? "not connected" : "no network");
    }
    if (uplink.path("session_count").asLong() > peers.size()) {
      text.add(uplink.path("session_count").asLong() + " open in all");
    }
    if (uplink.path("billed").asBoolean() || uplink.path("used_bytes").asLong() > 0) {
      text.add(
          "%s of %s of mobile data in 30 days%s"
              .formatted(
                  Terminal.formatBytes(uplink.path("used_bytes")),
                  Terminal.formatBytes(uplink.path("budget_bytes")),
                  switch (uplink.path("state").asText()) {
                    case "notes_only" -> ", and the rest is for notes";
                    case "urgent_only" -> ", and the rest is for urgent notes";
                    case "empty" -> ", so none is left";
                    default -> "";
                  }));
    }
    return text.toString();
  }

  private static String formatErrorCounts(JsonNode countsByCause) {
    StringJoiner text = new StringJoiner(", ").setEmptyValue("none");
    countsByCause
        .propertyStream()
        .filter(entry -> entry.getValue().asLong() > 0)
        .forEach(entry -> text.add(entry.getValue() + " " + entry.getKey()));
    return text.toString();
  }

  private static String formatDeviceIds(JsonNode devices) {
    return devices.isEmpty() ? "none" : String.join(", ", devices.findValuesAsText("device_id"));
  }
}
