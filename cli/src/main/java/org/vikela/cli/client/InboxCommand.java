package org.vikela.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.vikela.node.client.DeviceClient;
import org.vikela.node.client.InboxCursor;
import org.vikela.node.client.InboxReader;
import org.vikela.node.client.Retrier;
import org.vikela.node.client.Webhook;
import org.vikela.node.client.WebhookClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code inbox} command. */
@Command(
    name = "inbox",
    description = "Print received notes in order, or forward them to a webhook.",
    footer = {
      "  vikela inbox -d devices/clinic",
      "  vikela inbox -d devices/clinic --follow --json",
      "  vikela inbox -d devices/clinic --follow --cursor emr.cursor --webhook http://localhost:9000/in"
    })
public final class InboxCommand extends ClientCommand {
  @Option(
      names = "--after",
      paramLabel = "INDEX",
      description = "Skip entries up to this index, unless --cursor exists.")
  private long afterIndex;

  @Option(
      names = {"-f", "--follow"},
      description = "Keep waiting for new entries. With --json, prints one entry a line.")
  private boolean follow;

  @Option(
      names = "--cursor",
      paramLabel = "FILE",
      description = "Resume from FILE, and keep the position there.")
  private @Nullable Path cursorFile;

  @Option(
      names = "--webhook",
      paramLabel = "URL",
      description =
          "POST each entry to URL with an Idempotency-Key, retrying until it is accepted. Needs --cursor. $"
              + WebhookClient.AUTHORIZATION_VARIABLE
              + " sets the Authorization header.")
  private @Nullable String webhookUrl;

  @Option(
      names = "--accept",
      paramLabel = "INDEX",
      description = "Accept a quarantined note. It is appended again, as a message.")
  private @Nullable Long acceptedIndex;

  @Override
  protected int runCommand(DeviceClient client) throws IOException, InterruptedException {
    if (afterIndex < 0) {
      throw new IllegalArgumentException("--after must be at least 0, got " + afterIndex);
    }
    if (acceptedIndex != null) {
      if (follow || cursorFile != null || webhookUrl != null || afterIndex != 0) {
        throw new IllegalArgumentException(
            "--accept cannot be combined with --after, --follow, --cursor or --webhook");
      }
      printResult(
          client.postAction("/v1/inbox/" + acceptedIndex + "/accept"), InboxCommand::formatEntry);
      return 0;
    }
    Retrier retrier = new Retrier(Duration.ofSeconds(1), this::printNotice);
    ListPrinter printer = new ListPrinter(this, "entries", InboxCommand::formatEntry);
    InboxReader.Handler handler =
        follow ? entry -> printResult(entry, InboxCommand::formatEntry) : printer::printElement;
    try (WebhookClient receiver =
        webhookUrl == null ? null : new WebhookClient(webhookUrl, System.getenv())) {
      InboxReader reader =
          new InboxReader(
              client,
              new InboxCursor(cursorFile, afterIndex),
              receiver == null ? handler : createForwarder(receiver, retrier, handler));
      WaitingNotices waiting = new WaitingNotices(client, this::printNotice);
      if (follow) {
        reader.followInbox(retrier, waiting::printChanges);
      } else {
        reader.readAvailable();
        printer.finishList("No new entries.");
        waiting.printChanges();
      }
    }
    return 0;
  }

  private InboxReader.Handler createForwarder(
      WebhookClient receiver, Retrier retrier, InboxReader.Handler printer) {
    if (cursorFile == null) {
      throw new IllegalArgumentException(
          "--webhook needs --cursor FILE, or each start would forward the whole inbox");
    }
    Webhook webhook = new Webhook(receiver, retrier);
    return entry -> {
      webhook.postEntry(entry);
      // A forwarder's output is a log, so it holds no note's body.
      printer.handleEntry(
          ((ObjectNode) entry).without(List.of("body_base64", "quarantined_body_base64")));
    };
  }

  private static String formatEntry(JsonNode entry) {
    String heading =
        "#"
            + entry.path("index").asLong()
            + "  "
            + entry.path("received_at").asText()
            + "  from "
            + entry.path("sender").asText()
            + "  ";
    if (entry.path("kind").asText().equals("gap")) {
      long first = entry.path("sequence").asLong();
      long last = entry.path("last_sequence").asLong();
      return heading
          + "GAP: "
          + (first == last ? "note " + first : "notes " + first + " to " + last)
          + (entry.path("reason").asText().equals("damaged")
              ? " was lost to damaged storage"
              : " expired on the way");
    }
    heading += String.join(", ", listLabels(entry));
    JsonNode body =
        entry.has("quarantined_body_base64")
            ? entry.path("quarantined_body_base64")
            : entry.path("body_base64");
    return body.isMissingNode()
        ? heading
        : heading + "\n" + formatBody(body).indent(4).stripTrailing();
  }

  private static List<String> listLabels(JsonNode entry) {
    List<String> labels = new ArrayList<>(List.of(entry.path("priority").asText()));
    labels.add(
        "written %s (%s before)"
            .formatted(
                entry.path("sent_at").asText(), Terminal.formatSeconds(entry.path("delay_s"))));
    if (entry.path("age_uncertain").asBoolean()) {
      labels.add("AGE UNCERTAIN");
    }
    if (entry.path("late").asBoolean()) {
      labels.add("LATE: past its lifetime");
    }
    if (entry.has("repeat_of")) {
      labels.add("REPEAT of message " + entry.path("repeat_of").asText());
    }
    if (entry.path("recovered").asBoolean()) {
      labels.add("recovered");
    }
    if (!entry.path("sender_status").asText().equals("enrolled")) {
      labels.add(
          "sender's handset " + entry.path("sender_status").asText().toUpperCase(Locale.ROOT));
    }
    if (entry.has("accepted_as")) {
      labels.add("accepted as #" + entry.path("accepted_as"));
    } else if (entry.path("kind").asText().equals("quarantined")) {
      labels.add("QUARANTINED: check with the sender, then use --accept " + entry.path("index"));
    }
    return labels;
  }

  private static String formatBody(JsonNode bodyBase64) {
    byte[] body = Base64.getDecoder().decode(bodyBase64.asText());
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(body)).toString();
    } catch (CharacterCodingException e) {
      return "(" + body.length + " bytes that are not text; --json prints them)";
    }
  }
}
