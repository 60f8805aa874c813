package org.vikela.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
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
      "  vikela send --cluster runs/demo --device d00001 --to d00002 --wait hello"
    })
public final class SendCommand extends ClientCommand {
  @Option(
      names = {"--to", "--destination"},
      required = true,
      paramLabel = "ID",
      description = "The destination's device id.")
  private String destination;

  @Parameters(arity = "0..1", paramLabel = "TEXT", description = "The note, at most 64 KiB.")
  private @Nullable String text;

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description = "Read the note from FILE; - is standard input.")
  private @Nullable Path file;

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
    Priority priority = urgent ? Priority.URGENT : Priority.ROUTINE;
    long ttlMicros =
        ttlSeconds == null ? priority.getDefaultTtlMicros() : TimeUnit.SECONDS.toMicros(ttlSeconds);
    JsonNode note =
        client.sendMessage(
            new NoteRequest(
                destination, readBody(), priority, ttlMicros, contentType, idempotencyKey));
    if (urgent && !isJson()) {
      printForecast(client, note);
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

  private void printForecast(DeviceClient client, JsonNode saved) {
    try {
      JsonNode note = client.getJson("/v1/messages/" + saved.path("message_id").asText());
      if (note.has("arrival_probability_24h")) {
        printNotice("Forecast: " + OutboxCommand.formatForecast(note));
      }
    } catch (IOException e) {
      // The note is saved, so the command must not fail.
      printNotice("No forecast: " + e.getMessage());
    }
  }

  private String formatNote(JsonNode note) {
    return "Note "
        + note.path("message_id").asText()
        + " to "
        + destination
        + ": "
        + OutboxCommand.formatState(note);
  }

  private byte[] readBody() throws IOException {
    if (text != null && file == null) {

      return text.getBytes(UTF_8);
    }
    if (text != null || file == null) {
      throw new IllegalArgumentException("give either TEXT or --file");
    }
    try (InputStream input = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
      byte[] body = input.readNBytes(NoteRequest.MAX_BODY_BYTES + 1);
      if (body.length > NoteRequest.MAX_BODY_BYTES) {
        throw new IllegalArgumentException(
            "--file "
                + file
                + " exceeds a note's limit of "
                + NoteRequest.MAX_BODY_BYTES
                + " bytes");
      }
      return body;
    }
  }
}
