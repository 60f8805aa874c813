package org.vikela.cli.client.note;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.vikela.cli.client.ClientCommand;
import org.vikela.core.message.api.Priority;
import org.vikela.node.client.DeviceClient;
import org.vikela.runtime.http.Json;
import picocli.CommandLine.Option;

/** The options of {@code inbox} that send a referral onward. */
final class InboxOnwardOptions {
  @Option(
      names = "--send-onward",
      required = true,
      paramLabel = "INDEX",
      description =
          "Send this referral on --to another address, with its attachments and its author.")
  private long index;

  @Option(names = "--to", required = true, paramLabel = "ID", description = "A facility or device.")
  private String destination = "";

  @Option(names = "--comment", paramLabel = "TEXT", description = "Add this text, as a reply.")
  private @Nullable String comment;

  @Option(
      names = "--priority",
      paramLabel = "PRIORITY",
      description = "urgent or routine. Default: the referral's.")
  private @Nullable Priority priority;

  void sendOnward(ClientCommand command, DeviceClient client) throws IOException {
    ObjectNode body =
        Json.createObject()
            .put("destination", destination)
            .put("comment", comment)
            .put("priority", priority == null ? null : Json.formatEnum(priority));
    command.printResult(
        client.postJson("/v1/inbox/" + index + "/onward", body),
        saved -> "Note %s to %s: saved".formatted(saved.path("message_id").asText(), destination));
  }
}
