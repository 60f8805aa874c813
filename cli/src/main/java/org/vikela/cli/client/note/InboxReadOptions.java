package org.vikela.cli.client.note;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.vikela.cli.client.ClientCommand;
import org.vikela.node.client.DeviceClient;
import org.vikela.node.client.Forwarder;
import org.vikela.node.client.InboxCursor;
import org.vikela.node.client.InboxReader;
import org.vikela.node.client.OpenRosaServer;
import org.vikela.node.client.RecordsClient;
import org.vikela.node.client.RecordsSystem;
import org.vikela.node.client.Retrier;
import org.vikela.node.client.Webhook;
import picocli.CommandLine.Option;

/** The options of {@code inbox} that print or forward entries in order. */
final class InboxReadOptions {
  private static final String WEBHOOK_VARIABLE = "VIKELA_WEBHOOK_AUTHORIZATION";
  private static final String OPENROSA_VARIABLE = "VIKELA_OPENROSA_AUTHORIZATION";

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
          "POST each entry and attachment to URL with an Idempotency-Key. Needs --cursor. $"
              + WEBHOOK_VARIABLE
              + " sets the Authorization header.")
  private @Nullable String webhookUrl;

  @Option(
      names = "--openrosa",
      paramLabel = "URL",
      description =
          "Submit ODK forms with their attachments to this OpenRosa server. Needs --cursor. $"
              + OPENROSA_VARIABLE
              + " sets the Authorization header.")
  private @Nullable String openRosaUrl;

  void readEntries(ClientCommand command, DeviceClient client)
      throws IOException, InterruptedException {
    if (afterIndex < 0) {
      throw new IllegalArgumentException("--after must be at least 0, got " + afterIndex);
    }
    Retrier retrier = new Retrier(Duration.ofSeconds(1), command::printNotice);
    ListPrinter printer =
        new ListPrinter(command, "entries", shown -> InboxFormat.formatEntry(client, shown));
    InboxReader.Handler handler =
        follow
            ? entry -> command.printResult(entry, shown -> InboxFormat.formatEntry(client, shown))
            : printer::printElement;
    WaitingNotices waiting = new WaitingNotices(client, command::printNotice);
    try (RecordsSystem system = openRecordsSystem()) {
      if (system != null && cursorFile != null) {
        try (Forwarder forwarder =
            new Forwarder(client, system, cursorFile, afterIndex, retrier, handler)) {
          if (follow) {
            forwarder.followInbox(waiting::printChanges);
          }
          forwarder.forwardAvailable();
        }
        waiting.printChanges();
        printer.finishList("No new entries.");
        return;
      }
    }
    InboxCursor cursor = new InboxCursor(cursorFile, afterIndex);
    InboxReader reader = new InboxReader(client, cursor, handler);
    if (follow) {
      reader.followInbox(retrier, waiting::printChanges);
    } else if (command.isJson()) {
      // A parser takes nothing from a truncated list.
      cursor.deferSaving();
    }
    reader.readAvailable();
    waiting.printChanges();
    printer.finishList("No new entries.");
    cursor.commitPosition();
  }

  private @Nullable RecordsSystem openRecordsSystem() {
    if (webhookUrl != null && openRosaUrl != null) {
      throw new IllegalArgumentException(
          "--webhook and --openrosa each need their own command and --cursor");
    } else if (webhookUrl != null) {
      return new Webhook(createClient("--webhook", webhookUrl, WEBHOOK_VARIABLE));
    }
    return openRosaUrl == null
        ? null
        : new OpenRosaServer(createClient("--openrosa", openRosaUrl, OPENROSA_VARIABLE));
  }

  private RecordsClient createClient(String option, String url, String authorizationVariable) {
    if (cursorFile == null) {
      throw new IllegalArgumentException(
          option + " needs --cursor FILE, or each start would forward the whole inbox");
    }
    return new RecordsClient(url, authorizationVariable, System.getenv());
  }
}
