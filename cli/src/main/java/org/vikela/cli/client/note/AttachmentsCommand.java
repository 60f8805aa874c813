package org.vikela.cli.client.note;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.vikela.cli.client.ClientCommand;
import org.vikela.cli.client.Deadline;
import org.vikela.cli.client.Downloads;
import org.vikela.core.file.model.FileNames;
import org.vikela.core.file.model.PortableNames;
import org.vikela.node.client.DeviceClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code attachments} command. */
@Command(
    name = "attachments",
    description = "List or save the attachments of a received or sent note.",
    footer = {
      "  vikela attachments -d devices/clinic 5f0c2a9e41d7b380",
      "  vikela attachments -d devices/clinic 5f0c2a9e41d7b380 --output photos --wait"
    })
public final class AttachmentsCommand extends ClientCommand {
  private static final long POLL_MILLIS = 250;
  private static final Set<String> ARRIVED_STATES = Set.of("delivered", "complete");

  @Parameters(paramLabel = "MESSAGE_ID", description = "The note's id.")
  private String messageId;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "DIR",
      description = "Save them in DIR; exit status 1 if this device lacks any.")
  private @Nullable Path outputDirectory;

  @Option(
      names = "--wait",
      description = "Wait while any is on its way; exit status 1 unless all arrive.")
  private boolean wait;

  @Mixin private Deadline deadline;

  @Override
  protected int runCommand(DeviceClient client) throws IOException, InterruptedException {
    deadline.limitCalls(client);
    JsonNode note = readNote(client);
    while (wait && note.path("attachments_pending").asBoolean() && !deadline.hasPassed()) {
      Thread.sleep(POLL_MILLIS);
      note = readNote(client);
    }
    JsonNode attachments = note.path("attachments");
    if (outputDirectory != null) {
      saveAttachments(client, attachments, outputDirectory);
    }
    ListPrinter printer = new ListPrinter(this, "attachments", NoteFormat::formatAttachment);
    for (JsonNode attachment : attachments) {
      printer.printElement(attachment);
    }
    printer.finishList("No attachments.");
    if ((wait || outputDirectory != null) && note.path("attachments_pending").asBoolean()) {
      printNotice("Some attachments are still on their way.");
      // A sender has its own files, whether or not they have arrived.
      if (wait || !note.path("direction").asText().equals("out")) {
        return 1;
      }
    }
    if (wait && !ARRIVED_STATES.containsAll(attachments.findValuesAsText("state"))) {
      return 1;
    }
    return outputDirectory == null
            || attachments.valueStream().allMatch(saved -> saved.has("output"))
        ? 0
        : 1;
  }

  private JsonNode readNote(DeviceClient client) throws IOException {
    String id = MessageIdArguments.normalizeId(messageId);
    return client
        .getJson("/v1/conversations/" + id)
        .path("entries")
        .valueStream()
        .filter(entry -> entry.path("message_id").asText().equals(id))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("this device has no note " + id));
  }

  /** Overwrites no file, so one patient's photo never replaces another's. */
  private static void saveAttachments(DeviceClient client, JsonNode attachments, Path directory)
      throws IOException {
    Files.createDirectories(directory);
    Downloads.syncParent(directory);
    for (int position = 0; position < attachments.size(); position++) {
      JsonNode attachment = attachments.get(position);
      if (!attachment.has("content_path")) {
        continue;
      }
      String name = attachment.path("name").asText();
      boolean usable = PortableNames.toFileName(name).equals(FileNames.toKey(name));
      Path target = directory.resolve(usable ? name : "attachment-" + (position + 1));
      if (!Files.exists(target)) {
        Downloads.downloadFile(client, attachment, target);
      } else if (Downloads.hasOtherContent(target, attachment)) {
        throw new IllegalArgumentException(
            target + " already exists with other content; give another --output DIR");
      }
      ((ObjectNode) attachment).put("output", target.toString());
    }
  }
}
