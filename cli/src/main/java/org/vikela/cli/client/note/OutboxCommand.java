package org.vikela.cli.client.note;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLEncoder;
import org.jspecify.annotations.Nullable;
import org.vikela.cli.client.ClientCommand;
import org.vikela.core.message.api.OutboxState;
import org.vikela.node.client.DeviceClient;
import org.vikela.runtime.http.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code outbox} command. */
@Command(
    name = "outbox",
    description = "List sent notes and their states.",
    footer = {
      "  vikela outbox -d devices/amina",
      "  vikela outbox -d devices/amina --follow-ups",
      "  vikela outbox -d devices/amina --overdue --json"
    })
public final class OutboxCommand extends ClientCommand {
  /** A page holds the bodies of its notes. */
  private static final int PAGE_SIZE = 256;

  @Parameters(arity = "0..1", paramLabel = "MESSAGE_ID", description = "Show only this note.")
  private @Nullable String messageId;

  @Option(
      names = "--state",
      paramLabel = "STATE",
      description = "One of saved, delivered, expired_unconfirmed, undeliverable and cancelled.")
  private @Nullable OutboxState state;

  @Option(
      names = "--overdue",
      description = "Only urgent notes that need escalation by other means.")
  private boolean overdue;

  @Option(names = "--follow-ups", description = "Only notes with a follow-up that is not done.")
  private boolean followUps;

  @Option(
      names = "--search",
      paramLabel = "WORDS",
      description = "Only notes that have these words.")
  private @Nullable String search;

  @Option(names = "--followed-up", description = "Mark the follow-up of MESSAGE_ID as done.")
  private boolean followedUp;

  @Option(names = "--after", paramLabel = "INDEX", description = "Skip notes up to this index.")
  private long afterIndex;

  @Option(names = "--dismiss", description = "Dismiss the warning about MESSAGE_ID.")
  private boolean dismiss;

  @Option(names = "--delete", description = "Erase the text and attachments of MESSAGE_ID.")
  private boolean delete;

  @Override
  protected int runCommand(DeviceClient client) throws IOException {
    if (messageId != null) {
      String path = "/v1/messages/" + URLEncoder.encode(messageId, UTF_8);
      if (dismiss) {
        client.patchJson(path, Json.createObject().put("dismissed", true));
      }
      if (followedUp) {
        client.patchJson(path, Json.createObject().put("followed_up", true));
      }
      if (delete) {
        client.deleteResource(path);
      }
      printResult(client.getJson(path), note -> OutboxFormat.formatWithContent(client, note));
      return 0;
    } else if (dismiss || delete || followedUp) {
      throw new IllegalArgumentException("--followed-up, --dismiss and --delete need a MESSAGE_ID");
    }
    String query =
        "&limit="
            + PAGE_SIZE
            + "&overdue="
            + overdue
            + "&follow_up="
            + followUps
            + (search == null ? "" : "&q=" + URLEncoder.encode(search, UTF_8))
            + (state == null ? "" : "&state=" + Json.formatEnum(state));
    ListPrinter printer = new ListPrinter(this, "messages", OutboxFormat::formatNote);
    JsonNode page;
    do {
      page = client.getJson("/v1/messages?after=" + afterIndex + query).path("messages");
      for (JsonNode note : page) {
        printer.printElement(note);
        afterIndex = note.path("index").asLong();
      }
    } while (page.size() == PAGE_SIZE);
    printer.finishList("No notes.");
    return 0;
  }
}
