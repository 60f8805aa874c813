package org.vikela.cli.client.note;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.vikela.cli.client.ClientCommand;
import org.vikela.cli.client.Deadline;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.client.DeviceClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code send} command. */
@Command(
    name = "send",
    description = "Send a note. It returns once the note is saved on the device.",
    footer = {
      "  vikela send -d devices/amina --to clinic --urgent 'Child, 3, fever for 4 days'",
      "  vikela send -d devices/amina --to clinic --file visit.json --content-type application/json",
      "  vikela send -d devices/amina --to clinic --attach wound.jpg 'Burn, left hand'",
      "  vikela send -d devices/clinic --to amina --reply-to 5f0c2a9e41d7b380 'Come today'",
      "  vikela send --cluster runs/demo --device d00001 --to d00002 --wait hello"
    })
public final class SendCommand extends ClientCommand {
  @Option(
      names = {"--to", "--destination"},
      paramLabel = "ID",
      description = "The id of a device or facility. Required unless --resend-of is given.")
  private String destination = "";

  @Parameters(arity = "0..1", paramLabel = "TEXT", description = "The note, at most 64 KiB.")
  private @Nullable String text;

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description = "Read the note from FILE; - is standard input.")
  private @Nullable Path file;

  @Option(
      names = "--attach",
      paramLabel = "FILE",
      description = "Attach FILE, of at most 1 MiB. Repeatable, up to 4 MiB in all.")
  private List<Path> attachedFiles = new ArrayList<>();

  @Option(
      names = "--reply-to",
      paramLabel = "MESSAGE_ID",
      description = "The note that it answers.")
  private @Nullable String answeredId;

  @Option(
      names = "--resend-of",
      paramLabel = "MESSAGE_ID",
      description =
          "Send a failed, cancelled or retracted note again. Other options override its fields.")
  private @Nullable String replacedId;

  @Option(
      names = "--corrects",
      paramLabel = "MESSAGE_ID",
      description = "The sent note that this one replaces at its destination.")
  private @Nullable String correctedId;

  @Option(
      names = "--author",
      paramLabel = "NAME",
      description = "Who wrote it, if not the device's owner.")
  private String author = "";

  @Option(names = "--urgent", description = "Send it before routine notes, with more copies.")
  private boolean urgent;

  @Option(
      names = "--ttl",
      paramLabel = "SECONDS",
      description = "The time until it expires. Default: 3 days if urgent, otherwise 7.")
  private @Nullable Long ttlSeconds;

  @Option(names = "--content-type", paramLabel = "TYPE", description = "The note's media type.")
  private String contentType = "";

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "Makes a retry safe: the same KEY saves the note once.")
  private @Nullable String idempotencyKey;

  @Option(names = "--wait", description = "Wait for the outcome; exit status 1 unless delivered.")
  private boolean wait;

  @Mixin private Deadline deadline;

  @Override
  protected int runCommand(DeviceClient client) throws IOException {
    deadline.limitCalls(client);
    Long originalId =
        replacedId == null ? null : MessageIdArguments.parseId("--resend-of", replacedId);
    byte[] body = originalId == null ? readBody() : inheritFields(client, originalId);
    if (destination.isEmpty()) {
      throw new IllegalArgumentException("--to is required");
    }
    String key = Objects.requireNonNullElse(idempotencyKey, UUID.randomUUID().toString());
    Priority priority = urgent ? Priority.URGENT : Priority.ROUTINE;
    long ttlMicros =
        ttlSeconds == null ? priority.getDefaultTtlMicros() : TimeUnit.SECONDS.toMicros(ttlSeconds);
    JsonNode note =
        client.sendMessage(
            new NoteRequest(destination, body, priority, ttlMicros, contentType, key)
                .withReferences(
                    answeredId == null
                        ? null
                        : MessageIdArguments.parseId("--reply-to", answeredId),
                    originalId)
                .withCorrectedIds(
                    correctedId == null
                        ? List.of()
                        : List.of(MessageIdArguments.parseId("--corrects", correctedId)))
                .withAuthor(author)
                .withAttachments(readAttachments()));
    if (urgent && !isJson()) {
      printReceiptDelays(client, note);
    }
    if (wait) {
      printNotice(formatNote(note) + "; waiting for the receipt");
      do {
        note =
            client.getJson(
                "/v1/messages/" + note.path("message_id").asText() + deadline.getPollQuery());
      } while (note.path("state").asText().equals("saved") && !deadline.hasPassed());
    }
    printResult(note, this::formatNote);
    return !wait || note.path("state").asText().equals("delivered") ? 0 : 1;
  }

  /** Fills the omitted options from the note with {@code originalId}, and returns the body. */
  private byte[] inheritFields(DeviceClient client, long originalId) throws IOException {
    JsonNode original = client.getJson("/v1/messages/" + MessageIds.format(originalId));
    urgent |= original.path("priority").asText().equals("urgent");
    if (destination.isEmpty()) {
      destination = original.path("destination").asText();
    }
    if (contentType.isEmpty()) {
      contentType = original.path("content_type").asText();
    }
    if (text != null || file != null) {
      return readBody();
    } else if (!original.has("body_base64")) {
      throw new IllegalArgumentException(
          "--resend-of " + replacedId + " has no stored text; give TEXT or --file");
    }
    return original.path("body_base64").binaryValue();
  }

  private void printReceiptDelays(DeviceClient client, JsonNode saved) {
    try {
      JsonNode note = client.getJson("/v1/messages/" + saved.path("message_id").asText());
      if (OutboxFormat.isUrgentAndPending(note)) {
        printNotice("No receipt yet; " + OutboxFormat.formatReceiptDelays(note));
        OutboxFormat.listAdvice(note).forEach(this::printNotice);
      }
    } catch (IOException e) {
      // The note is saved, so the command must not fail.
      printNotice("Cannot read the note's state: " + e.getMessage());
    }
  }

  private String formatNote(JsonNode note) {
    return "Note "
        + note.path("message_id").asText()
        + " to "
        + destination
        + ": "
        + OutboxFormat.formatState(note);
  }

  private byte[] readBody() throws IOException {
    if (text != null && file == null) {

      return text.getBytes(UTF_8);
    }
    if (text != null || file == null) {
      throw new IllegalArgumentException("give either TEXT or --file");
    }
    return readFile("--file", file, NoteRequest.MAX_BODY_BYTES);
  }

  private List<Attachment> readAttachments() throws IOException {
    List<Attachment> attachments = new ArrayList<>();
    for (Path path : attachedFiles) {
      String name = String.valueOf(path.getFileName());
      String type = Objects.toString(URLConnection.guessContentTypeFromName(name), "");
      attachments.add(Attachment.of(name, type, readFile("--attach", path, Attachment.MAX_BYTES)));
    }
    return attachments;
  }

  private static byte[] readFile(String option, Path path, int maxBytes) throws IOException {
    if (Files.isDirectory(path)) {
      throw new IllegalArgumentException(option + " " + path + " is a directory");
    }
    try (InputStream input = path.toString().equals("-") ? System.in : Files.newInputStream(path)) {
      byte[] content = input.readNBytes(maxBytes + 1);
      if (content.length > maxBytes) {
        throw new IllegalArgumentException(
            option + " " + path + " exceeds the limit of " + maxBytes + " bytes");
      }
      return content;
    }
  }
}
