package org.vikela.cli.blackbox;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.vikela.cli.blackbox.log.Event;
import org.vikela.cli.blackbox.log.EventLog;

/** Calls the devices in one machine's {@code cluster.json}, and records every failed call. */
final class RecordingClient {
  static final ObjectMapper MAPPER = new ObjectMapper();

  /** Longer than the time after which a device that does not run answers 503. */
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);

  private static final int RETRY_MILLIS = 500;

  record Reply(Event.Call call, int status, byte[] body) {
    boolean isSuccess() {
      return status / 100 == 2;
    }

    JsonNode parseJson() throws IOException {
      return MAPPER.readTree(body);
    }
  }

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Path clusterFile;
  private final EventLog log;
  private final Map<String, Long> lastWriteMillisByDevice = new ConcurrentHashMap<>();
  private volatile JsonNode cluster;

  RecordingClient(Path clusterFile, EventLog log) throws IOException {
    this.clusterFile = clusterFile;
    this.log = log;
    reloadClusterFile();
  }

  static HttpRequest.Builder createRequest() {
    return HttpRequest.newBuilder().timeout(DEFAULT_TIMEOUT);
  }

  static HttpRequest.Builder createJsonRequest(String method, JsonNode body) {
    return createRequest()
        .header("Content-Type", "application/json")
        .method(method, HttpRequest.BodyPublishers.ofString(body.toString()));
  }

  synchronized JsonNode reloadClusterFile() throws IOException {
    cluster = MAPPER.readTree(clusterFile.toFile());
    return cluster;
  }

  boolean isLocal(String device) {
    return cluster.path("devices").has(device);
  }

  /** Returns when {@code device} last confirmed a write, or 0. */
  long getLastWriteMillis(String device) {
    return lastWriteMillisByDevice.getOrDefault(device, 0L);
  }

  Reply sendRequest(String device, String path, HttpRequest.Builder builder)
      throws IOException, InterruptedException {
    long startMillis = System.currentTimeMillis();
    JsonNode entry = cluster.path("devices").required(device);
    HttpRequest request =
        builder
            .uri(URI.create(entry.required("url").asText() + path))
            .setHeader("Authorization", "Bearer " + entry.required("token").asText())
            .build();
    int status = 0;
    byte[] body;
    try {
      HttpResponse<byte[]> response = http.send(request, HttpResponse.BodyHandlers.ofByteArray());
      status = response.statusCode();
      body = response.body();
    } catch (IOException e) {
      body = e.getClass().getSimpleName().getBytes(StandardCharsets.UTF_8);
      reloadClusterFile();
    }
    Reply reply =
        new Reply(new Event.Call(device, startMillis, System.currentTimeMillis()), status, body);
    if (!reply.isSuccess()) {
      String detail = new String(body, StandardCharsets.UTF_8);
      log.appendEvent(
          new Event.CallFailed(reply.call(), request.method() + " " + path, status, detail));
    } else if (!request.method().equals("GET")) {
      lastWriteMillisByDevice.merge(device, reply.call().endMillis(), Math::max);
    }
    return reply;
  }

  Reply retryUntilSuccess(String device, String path, HttpRequest.Builder builder)
      throws IOException, InterruptedException {
    Reply reply = sendRequest(device, path, builder);
    while (!reply.isSuccess()) {
      Thread.sleep(RETRY_MILLIS);
      reply = sendRequest(device, path, builder);
    }
    return reply;
  }
}
