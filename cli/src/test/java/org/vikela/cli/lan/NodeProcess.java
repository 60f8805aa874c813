package org.vikela.cli.lan;

import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.vikela.cli.run.PortAllocator;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.client.DeviceClient;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.store.DataDirectory;

/** One {@code vikela node} process with a 64 MB heap, which keeps its peer port across restarts. */
final class NodeProcess implements Closeable {
  private final Fleet fleet;
  private final String deviceId;
  private final int peerPort = PortAllocator.allocatePort();
  private final List<String> peerOptions = new ArrayList<>();
  private final Path log;
  private volatile DeviceClient client;
  private Process process;

  NodeProcess(Fleet fleet, String deviceId) throws IOException {
    this.fleet = fleet;
    this.deviceId = deviceId;
    log = fleet.getDirectory().resolve(deviceId + ".log");
  }

  int getPeerPort() {
    return peerPort;
  }

  void addPeer(int port) {
    addAddress("--peer", port);
  }

  void addAddress(String optionName, int port) {
    peerOptions.add(optionName + "=127.0.0.1:" + port);
  }

  void startProcess() throws IOException {
    String arguments =
        "node -d program/devices/%s --bind 127.0.0.1 --port %d --api-port 0 --counter-directory counters --key-directory keys %s %s"
            .formatted(deviceId, peerPort, String.join(" ", peerOptions), Fleet.NODE_OPTIONS);
    ProcessBuilder builder = fleet.createCommand(arguments).redirectOutput(log.toFile());
    builder.environment().merge("JAVA_OPTS", " -Xmx64m", String::concat);
    process = builder.start();
  }

  void waitUntilReady() throws IOException {
    await()
        .atMost(5, TimeUnit.MINUTES)
        .failFast(deviceId + " exited; see " + log, () -> !process.isAlive())
        .until(() -> readLog().contains("App:"));
    DataDirectory data =
        new DataDirectory(fleet.getDirectory().resolve("program/devices/" + deviceId));
    client = new DeviceClient(data.readUrl().orElseThrow(), data.readToken());
  }

  String readLog() throws IOException {
    return Files.readString(log);
  }

  DeviceClient getClient() {
    return client;
  }

  double getCpuSeconds() {
    return process.info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
  }

  /** Returns the note's API path. */
  String sendNote(NodeProcess destination, int sizeBytes, Priority priority) throws IOException {
    JsonNode saved =
        client.sendMessage(
            NoteRequest.of(destination.deviceId, createRandomBytes(sizeBytes), priority));
    return "/v1/messages/" + saved.path("message_id").asText();
  }

  /** Sends an urgent note, and returns the seconds until {@code destination} shows an entry. */
  double timeUrgentNote(NodeProcess destination) throws IOException {
    long inboxCount = destination.getInboxCount();
    long startNanos = System.nanoTime();
    sendNote(destination, Fleet.NOTE_BYTES, Priority.URGENT);
    JsonNode page = destination.client.getJson("/v1/inbox?wait_s=100&after=" + inboxCount);
    return page.path("entries").isEmpty()
        ? Double.POSITIVE_INFINITY
        : Fleet.getSecondsSince(startNanos);
  }

  long getInboxCount() throws IOException {
    return client.getJson("/v1/inbox?limit=1").path("last_index").asLong();
  }

  long getStoredBytes() throws IOException {
    return getStatusValue("stored_bytes");
  }

  long getStatusValue(String field) throws IOException {
    return getJson("/v1/status").findValue(field).asLong();
  }

  /** Returns the file's API path. */
  String publishFile(int sizeBytes) throws IOException {
    Path file = Files.write(fleet.getDirectory().resolve("video"), createRandomBytes(sizeBytes));
    return "/v1/files/"
        + client
            .uploadFile("POST", "/v1/files?name=video-" + System.nanoTime(), file)
            .path("sha256")
            .asText();
  }

  void requestFile(String path) throws IOException {
    client.putJson(path + "/request", Json.createObject());
  }

  JsonNode getJson(String path) throws IOException {
    return client.getJson(path);
  }

  boolean hasState(String path, String state) throws IOException {
    return getJson(path).path("state").asText().equals(state);
  }

  /** Kills the process. */
  @Override
  public void close() {
    if (process != null) {
      process.destroyForcibly().onExit().join();
    }
  }

  private static byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    new Random().nextBytes(bytes);
    return bytes;
  }
}
