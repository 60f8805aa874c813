package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.stream.Stream;
import org.vikela.core.identity.Hashes;
import org.vikela.runtime.http.Json;

/**
 * Posts inbox entries to a URL, at least once each, with a key by which the receiver drops repeats.
 */
public record Webhook(URI url, Map<String, String> headers, Retrier retrier) {
  public Webhook {
    HttpCall.requireHttpUrl("the webhook's URL", url);
  }

  /** Returns once the receiver has answered {@code entry} with a 2xx status. */
  public void postEntry(JsonNode entry) throws IOException, InterruptedException {
    Map<String, String> requestHeaders = new HashMap<>(headers);
    requestHeaders.put("Idempotency-Key", computeIdempotencyKey(entry));
    retrier.runUntilSuccess(
        "posting inbox entry " + entry.path("index") + " to the webhook",
        () -> {
          new HttpCall("POST", url, requestHeaders)
              .sendJson(entry)
              .readBody(OutputStream.nullOutputStream());
          return entry;
        });
  }

  /** An entry's position in its stream is unique in a programme, and gaps have one too. */
  private static String computeIdempotencyKey(JsonNode entry) {
    ArrayNode position = Json.MAPPER.createArrayNode();
    Stream.of("kind", "sender", "incarnation", "destination", "sequence")
        .map(entry::required)
        .forEach(position::add);
    return HexFormat.of().formatHex(Hashes.computeSha256(Json.encode(position)));
  }
}
