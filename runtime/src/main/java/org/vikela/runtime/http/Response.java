package org.vikela.runtime.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.Map;

/** A status, headers and a body that is written on demand. */
public final class Response {
  public static final long UNKNOWN_LENGTH = -1;

  // The values of HttpExchange.sendResponseHeaders.
  private static final long NO_BODY = -1;
  private static final long CHUNKED = 0;
  private static final int MAX_WRITE_BYTES = 64 << 10;

  /** Writes a body. If it throws, the connection is cut, so the client sees an incomplete body. */
  public interface Body {
    void writeTo(OutputStream output) throws IOException;
  }

  private final Status status;
  private final long length;
  private final Body body;
  private final Map<String, String> headers = new HashMap<>();

  public Response(Status status, long length, Body body) {
    this.status = status;
    this.length = length;
    this.body = body;
  }

  public static Response fromStatus(Status status) {
    return new Response(status, 0, output -> {});
  }

  public static Response fromBytes(Status status, String contentType, byte[] bytes) {
    return new Response(status, bytes.length, output -> writeBytes(output, bytes))
        .setHeader("Content-Type", contentType);
  }

  public static Response fromJson(Status status, JsonNode value) {
    return fromBytes(status, Json.MEDIA_TYPE, Json.encode(value));
  }

  /** Writes in slices: each connection keeps a buffer of twice its largest write. */
  public static void writeBytes(OutputStream output, byte[] bytes) throws IOException {
    for (int offset = 0; offset < bytes.length; offset += MAX_WRITE_BYTES) {
      output.write(bytes, offset, Math.min(MAX_WRITE_BYTES, bytes.length - offset));
    }
  }

  public Response setHeader(String name, String value) {
    headers.put(name, value);
    return this;
  }

  /** Sends the response. Returns whether it had a body; if not, {@code exchange} is closed. */
  public boolean sendTo(HttpExchange exchange) throws IOException {
    headers.forEach(exchange.getResponseHeaders()::set);
    if (length == 0 || exchange.getRequestMethod().equals("HEAD")) {
      if (length > 0) {
        exchange.getResponseHeaders().set("Content-Length", Long.toString(length));
      }
      exchange.sendResponseHeaders(status.getCode(), NO_BODY);
      return false;
    }
    exchange.sendResponseHeaders(status.getCode(), length == UNKNOWN_LENGTH ? CHUNKED : length);
    body.writeTo(exchange.getResponseBody());
    exchange.getResponseBody().flush();
    return true;
  }
}
