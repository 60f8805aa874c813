package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.util.HexFormat;
import java.util.stream.Stream;
import org.vikela.core.identity.Hashes;
import org.vikela.runtime.http.Json;

/**
 * Posts inbox entries to a URL, at least once each, with a key by which the receiver drops repeats.
 */
public record Webhook(WebhookClient client, Retrier retrier) {
  /**
   * Returns once the receiver has answered {@code entry} with a 2xx status. A quarantined note is
   * not posted; accepting it appends an entry that is.
   */
  public void postEntry(JsonNode entry) throws IOException, InterruptedException {
    if (entry.path("kind").asText().equals("quarantined")) {
      return;
    }
    retrier.runUntilSuccess(
        "posting inbox entry " + entry.path("index") + " to the webhook",
        () -> {
          client.postJson(entry, computeIdempotencyKey(entry));
          return entry;
        });
  }

  /** An entry's position in its programme's streams is unique, and gaps have one too. */
  private static String computeIdempotencyKey(JsonNode entry) {
    ArrayNode position = Json.MAPPER.createArrayNode();
    Stream.of("program_id", "kind", "sender", "incarnation", "epoch", "destination", "sequence")
        .map(entry::required)
        .forEach(position::add);
    return HexFormat.of().formatHex(Hashes.computeSha256(Json.encode(position)));
  }
}
