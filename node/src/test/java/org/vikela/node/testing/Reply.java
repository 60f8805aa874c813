package org.vikela.node.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.vikela.runtime.http.Json;

/** A response that the JDK's client received; it shares no code with the product's client. */
public record Reply(HttpResponse<byte[]> response) {
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** Sends a request; {@code headers} alternate between names and values. */
  public static Reply sendRequest(
      String method, String url, HttpRequest.BodyPublisher body, String... headers)
      throws IOException, InterruptedException {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url)).method(method, body);
    if (headers.length > 0) {
      request.headers(headers);
    }
    return new Reply(CLIENT.send(request.build(), HttpResponse.BodyHandlers.ofByteArray()));
  }

  public static Reply sendGet(String url, String... headers)
      throws IOException, InterruptedException {
    return sendRequest("GET", url, HttpRequest.BodyPublishers.noBody(), headers);
  }

  public int getStatus() {
    return response.statusCode();
  }

  public String getHeader(String name) {
    return response.headers().firstValue(name).orElse("");
  }

  public byte[] getBytes() {
    return response.body();
  }

  public String getText() {
    return new String(response.body(), UTF_8);
  }

  public JsonNode getJson() throws IOException {
    return Json.MAPPER.readTree(response.body());
  }

  public String getField(String name) throws IOException {
    return getJson().required(name).asText();
  }
}
