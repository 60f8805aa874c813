package org.vikela.cli.client.note;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import org.vikela.cli.client.ClientCommand;
import org.vikela.node.client.DeviceClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code conversation} command. */
@Command(
    name = "conversation",
    description = "Show a note with its replies, oldest first.",
    footer = "  vikela conversation -d devices/amina 5f0c2a9e41d7b380")
public final class ConversationCommand extends ClientCommand {
  @Parameters(paramLabel = "MESSAGE_ID", description = "The id of any of its notes.")
  private String messageId;

  @Override
  protected int runCommand(DeviceClient client) throws IOException {
    ListPrinter printer =
        new ListPrinter(
            this,
            "entries",
            entry ->
                switch (entry.path("direction").asText()) {
                  case "in" -> InboxFormat.formatEntry(client, entry);
                  case "member" -> formatMemberReply(client, entry);
                  default -> OutboxFormat.formatWithContent(client, entry);
                });
    String id = MessageIdArguments.normalizeId(messageId);
    for (JsonNode entry : client.getJson("/v1/conversations/" + id).path("entries")) {
      printer.printElement(entry);
    }
    printer.finishList("No notes.");
    return 0;
  }

  private static String formatMemberReply(DeviceClient client, JsonNode reply) {
    String id = reply.path("message_id").asText();
    List<String> labels = NoteFormat.listLabels(reply);
    labels.add(0, reply.path("state").asText());
    NoteFormat.describeSenderStatus(reply).ifPresent(labels::add);
    String heading =
        "%s  %s  from colleague %s to %s  %s, %s"
            .formatted(
                id,
                reply.path("sent_at").asText(),
                reply.path("sender").asText(),
                reply.path("destination").asText(),
                reply.path("priority").asText(),
                String.join(", ", labels));
    return NoteFormat.formatNote(client, "/v1/messages/" + id, heading, reply);
  }
}
