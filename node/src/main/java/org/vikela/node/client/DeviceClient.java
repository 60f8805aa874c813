package org.vikela.node.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.runtime.http.Json;

/** Calls one device's API. A refusal is an {@link ApiException}. Thread-safe. */
public final class DeviceClient {
  /** Finds a device's present URL, which may change when it restarts. */
  public interface Locator {
    URI findUrl() throws IOException;
  }

  /** Reads a device's present token, which may change when it restarts. */
  public interface TokenSource {
    String readToken() throws IOException;
  }

  private final Locator locator;
  private final TokenSource tokenSource;
  private volatile LongSupplier readTimeoutMillis = () -> Long.MAX_VALUE;

  public DeviceClient(URI url, String token) {
    this(() -> url, () -> token);
    if (url.getHost() == null || !String.valueOf(url.getScheme()).matches("https?")) {
      throw new IllegalArgumentException(
          "the device's URL must have the form http[s]://HOST[:PORT][/PATH], got '" + url + "'");
    }
  }

  /** Creates a client that asks {@code locator} and {@code tokenSource} before each call. */
  public DeviceClient(Locator locator, TokenSource tokenSource) {
    this.locator = locator;
    this.tokenSource = tokenSource;
  }

  /** Shortens the read timeout of each later call to the value of {@code timeoutMillis}. */
  public void limitReadTimeout(LongSupplier timeoutMillis) {
    readTimeoutMillis = timeoutMillis;
  }

  public String getBaseUrl() throws IOException {
    return locator.findUrl().toString().replaceFirst("/*(#.*)?$", "");
  }

  /** Gets {@code path}, which starts with a slash and may have an encoded query. */
  public JsonNode getJson(String path) throws IOException {
    return createCall("GET", path, Map.of()).readJson();
  }

  /**
   * Like {@link #getJson}, for a response that may not fit the heap. The caller closes the parser.
   */
  public JsonParser openJson(String path) throws IOException {
    return Json.MAPPER.createParser(createCall("GET", path, Map.of()).openBody());
  }

  public JsonNode putJson(String path, JsonNode body) throws IOException {
    return createCall("PUT", path, Map.of()).sendJson(body).readJson();
  }

  public JsonNode patchJson(String path, JsonNode body) throws IOException {
    return createCall("POST", path, Map.of("X-HTTP-Method-Override", "PATCH"))
        .sendJson(body)
        .readJson();
  }

  public JsonNode postAction(String path) throws IOException {
    return postJson(path, Json.createObject());
  }

  public JsonNode postJson(String path, JsonNode body) throws IOException {
    return createCall("POST", path, Map.of()).sendJson(body).readJson();
  }

  public JsonNode deleteResource(String path) throws IOException {
    return createCall("DELETE", path, Map.of()).readJson();
  }

  /** Saves {@code note}. Fails if its idempotency key was used for another note. */
  public JsonNode sendMessage(NoteRequest note) throws IOException {
    ObjectNode body =
        Json.createObject()
            .put("destination", note.destination())
            .put("body_base64", note.body())
            .put("priority", Json.formatEnum(note.priority()))
            .put("ttl_s", (double) note.ttlMicros() / Micros.SECOND)
            .put("content_type", note.contentType());
    if (note.inReplyTo() != null) {
      body.put("in_reply_to", MessageIds.format(note.inReplyTo()));
    }
    if (!note.author().isEmpty()) {
      body.put("author", note.author());
    }
    if (note.resendOf() != null) {
      body.put("resend_of", MessageIds.format(note.resendOf()));
    }
    if (!note.correctedIds().isEmpty()) {
      body.put("corrects", MessageIds.format(note.correctedIds().get(0)));
    }
    for (Attachment attachment : note.attachments()) {
      body.withArrayProperty("attachments")
          .addObject()
          .put("name", attachment.getDescriptor().name())
          .put("content_type", attachment.getDescriptor().contentType())
          .put("body_base64", attachment.getContent());
    }
    String key = note.idempotencyKey();
    HttpCall call =
        createCall("POST", "/v1/messages", key == null ? Map.of() : Map.of("Idempotency-Key", key));
    JsonNode answer = call.sendJson(body).readJson();
    // A device with release 0.4.0 or earlier reports the conflict with 201 and this header.
    String conflict = call.findResponseHeader("Idempotency-Conflict");
    if (conflict != null) {
      throw new ApiException(HttpURLConnection.HTTP_CONFLICT, conflict);
    }
    return answer;
  }

  /**
   * Streams {@code file}, which may be a pipe, as the request's body.
   *
   * @throws FileSystemException if {@code file} cannot be opened or read, or changes meanwhile
   */
  public JsonNode uploadFile(String method, String path, Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IllegalArgumentException(file + " is a directory");
    }
    try (UploadedFileStream body = UploadedFileStream.open(file)) {
      return createCall(method, path, Map.of("Content-Type", "application/octet-stream"))
          .sendBody(body, body.getLength())
          .readJson();
    }
  }

  /** Returns up to {@code maxBytes} of a resource that supports ranges. */
  public byte[] readFirstBytes(String path, int maxBytes) throws IOException {
    try (InputStream body =
        createCall("GET", path, Map.of("Range", "bytes=0-" + (maxBytes - 1))).openBody()) {
      return body.readNBytes(maxBytes);
    }
  }

  public void downloadTo(String path, OutputStream output) throws IOException {
    createCall("GET", path, Map.of()).readBody(output);
  }

  private HttpCall createCall(String method, String path, Map<String, String> extraHeaders)
      throws IOException {
    Map<String, String> headers = new HashMap<>(extraHeaders);
    headers.put("Authorization", "Bearer " + tokenSource.readToken());
    return new HttpCall(
        method, URI.create(getBaseUrl() + path), headers, readTimeoutMillis.getAsLong());
  }
}
