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
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.PortAllocator;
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
  private String javaOptions = "";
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
    addOption(optionName + "=127.0.0.1:" + port);
  }

  void addOption(String option) {
    peerOptions.add(option);
  }

  /** Makes the process resolve names from {@code lines} alone, which are as in /etc/hosts. */
  void setHosts(String lines) throws IOException {
    Path file = Files.writeString(fleet.getDirectory().resolve(deviceId + ".hosts"), lines);
    javaOptions = " -Djdk.net.hosts.file=" + file;
  }

  DataDirectory getDataDirectory() {
    return new DataDirectory(fleet.getDirectory().resolve("program/devices/" + deviceId));
  }

  void startProcess() throws IOException {
    String arguments =
        "node -d program/devices/%s --bind 127.0.0.1 --port %d --api-port 0 --counter-directory counters --key-directory keys %s %s"
            .formatted(deviceId, peerPort, String.join(" ", peerOptions), Fleet.NODE_OPTIONS);
    ProcessBuilder builder = fleet.createCommand(arguments).redirectOutput(log.toFile());
    builder.environment().merge("JAVA_OPTS", " -Xmx64m" + javaOptions, String::concat);
    process = builder.start();
  }

  void waitUntilReady() throws IOException {
    await()
        .atMost(5, TimeUnit.MINUTES)
        .failFast(deviceId + " exited; see " + log, () -> !process.isAlive())
        .until(() -> readLog().contains("App:"));
    DataDirectory data = getDataDirectory();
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
    return sendNote(destination.deviceId, sizeBytes, priority);
  }

  String sendNote(String destinationId, int sizeBytes, Priority priority) throws IOException {
    JsonNode saved =
        client.sendMessage(NoteRequest.of(destinationId, createRandomBytes(sizeBytes), priority));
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

  /** Returns the API path that each shown note has at its sender, in the inbox's order. */
  List<String> listInboxPaths() throws IOException {
    return getJson("/v1/inbox")
        .path("entries")
        .valueStream()
        .map(entry -> "/v1/messages/" + entry.path("message_id").asText())
        .toList();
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
