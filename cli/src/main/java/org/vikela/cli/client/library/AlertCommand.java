package org.vikela.cli.client.library;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.cli.client.ClientCommand;
import org.vikela.cli.client.Terminal;
import org.vikela.node.client.DeviceClient;
import org.vikela.runtime.http.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code alert} commands. */
@Command(
    name = "alert",
    description = "Send, list, open and withdraw short texts for everyone or for villages.",
    subcommands = {
      AlertCommand.SendAlert.class,
      AlertCommand.ListAlerts.class,
      AlertCommand.OpenAlert.class,
      AlertCommand.WithdrawAlert.class
    })
public final class AlertCommand {
  private static final String PATH = "/v1/alerts";

  private AlertCommand() {}

  @Command(
      name = "send",
      description = "Send a text that rings once on each device. Only a publisher may.",
      footer = {
        "  vikela alert send -d devices/clinic --to everyone 'Boil all drinking water.'",
        "  vikela alert send -d devices/clinic --to Kisian --to Maseno 'Report every rash.'"
      })
  static final class SendAlert extends ClientCommand {
    private static final String EVERYONE = "everyone";

    @Parameters(paramLabel = "TEXT", description = "At most 500 characters.")
    private String text = "";

    @Option(
        names = "--to",
        required = true,
        paramLabel = "VILLAGE",
        description = "A village of the roster, or 'everyone'. Repeat it for several villages.")
    private List<String> villages = new ArrayList<>();

    @Option(
        names = "--ttl",
        paramLabel = "SECONDS",
        description = "How long the alert applies. Default: 14 days.")
    private @Nullable Long ttlSeconds;

    @Override
    protected int runCommand(DeviceClient client) throws IOException {
      ObjectNode body = Json.createObject().put("text", text).put("ttl_s", ttlSeconds);
      if (villages.stream().anyMatch(EVERYONE::equalsIgnoreCase)) {
        body.put("assigned_to", EVERYONE);
      } else {
        villages.forEach(body.putArray("assigned_to")::add);
      }
      printResult(client.postJson(PATH, body), AlertCommand::formatAlert);
      return 0;
    }
  }

  @Command(
      name = "list",
      description = "List the alerts and the withdrawals of titles that this device held.",
      footer = "  vikela alert list -d devices/amina --unopened")
  static final class ListAlerts extends ClientCommand {
    @Option(names = "--unopened", description = "List only those that are not yet opened.")
    private boolean unopened;

    @Override
    protected int runCommand(DeviceClient client) throws IOException {
      printResult(client.getJson(PATH + "?unopened=" + unopened), AlertCommand::formatAlerts);
      return 0;
    }
  }

  @Command(
      name = "open",
      description = "Print an alert, and record that it was opened.",
      footer = "  vikela alert open -d devices/amina 9f2c41d07be6a358")
  static final class OpenAlert extends ClientCommand {
    @Parameters(paramLabel = "ALERT_ID", description = "The id that 'alert list' shows.")
    private String alertId = "";

    @Override
    protected int runCommand(DeviceClient client) throws IOException {
      printResult(client.postAction(formatPath(alertId) + "/open"), AlertCommand::formatAlert);
      return 0;
    }
  }

  @Command(
      name = "withdraw",
      description = "Tell those who have an alert that it no longer applies. Any publisher may.",
      footer = "  vikela alert withdraw -d devices/clinic 9f2c41d07be6a358 --reason 'Wrong date'")
  static final class WithdrawAlert extends ClientCommand {
    @Parameters(paramLabel = "ALERT_ID", description = "The id that 'alert list' shows.")
    private String alertId = "";

    @Option(names = "--reason", paramLabel = "TEXT", description = "Shown with the withdrawal.")
    private String reason = "";

    @Override
    protected int runCommand(DeviceClient client) throws IOException {
      String path = formatPath(alertId) + "?reason=" + URLEncoder.encode(reason, UTF_8);
      printResult(client.deleteResource(path), AlertCommand::formatAlert);
      return 0;
    }
  }

  private static String formatPath(String alertId) {
    return PATH + "/" + URLEncoder.encode(alertId, UTF_8);
  }

  private static String formatAlerts(JsonNode result) {
    JsonNode alerts = result.path("alerts");
    return alerts.isEmpty()
        ? "No alerts."
        : alerts.valueStream().map(AlertCommand::formatAlert).collect(Collectors.joining("\n"));
  }

  private static String formatAlert(JsonNode alert) {
    boolean unopened = alert.path("addressed").asBoolean() && !alert.path("opened").asBoolean();
    String heading =
        "%s  %s%s, from %s%s, arrived %s ago\n"
            .formatted(
                alert.path("alert_id").asText(),
                alert.path("state").asText()
                    + (alert.path("unconfirmed").asBoolean() ? ", unconfirmed" : ""),
                unopened ? ", unopened" : "",
                alert.path("publisher_name").asText(),
                formatAudience(alert.path("assigned_to")),
                Terminal.formatSeconds(alert.path("age_s")));
    String reason = alert.path("reason").asText();
    String text =
        (alert.has("sha256") ? "Stop using " : "")
            + alert.path("text").asText()
            + formatVersion(alert, "sha256", ", version %s")
            + formatVersion(alert, "current_sha256", "; version %s is current")
            + (reason.isEmpty() ? "" : "\nReason: " + reason);
    return heading + text.indent(4).stripTrailing();
  }

  private static String formatVersion(JsonNode alert, String field, String format) {
    return alert.has(field) ? format.formatted(alert.path(field).asText().substring(0, 8)) : "";
  }

  private static String formatAudience(JsonNode audience) {
    String names =
        audience.isArray()
            ? audience.valueStream().map(JsonNode::asText).collect(Collectors.joining(", "))
            : audience.asText();
    return names.isEmpty() ? "" : " to " + names;
  }
}
