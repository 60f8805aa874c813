package org.vikela.cli.lan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.runtime.store.DataDirectory;

/** Clients that stop in mid-call, and together would fill a real node's 64 MB heap or its slots. */
class StalledClientsIT {
  private static final NoteRequest LARGEST_NOTE =
      NoteRequest.of("device-1", new byte[NoteRequest.MAX_BODY_BYTES], Priority.URGENT);

  private final List<Socket> clients = new ArrayList<>();
  private final ExecutorService writers = Executors.newCachedThreadPool();
  private Fleet fleet;

  @BeforeEach
  void startNodes() throws Exception {
    fleet = new Fleet(2);
    fleet.startNodes();
  }

  @AfterEach
  void stopNodes() throws IOException {
    for (Socket client : clients) {
      client.close();
    }
    writers.shutdown();
    fleet.close();
  }

  @Test
  void nodeSurvivesPausedInboxReaders() throws Exception {
    NodeProcess destination = fleet.getNodes().get(0);
    NodeProcess sender = fleet.getNodes().get(1);
    sender.close();
    sender.addPeer(destination.getPeerPort());
    sender.startProcess();
    sender.waitUntilReady();
    // The listing must exceed the socket buffers, or no response would stall.
    int noteCount = 80;
    for (int index = 0; index < noteCount; index++) {
      sender.sendNote(destination, NoteRequest.MAX_BODY_BYTES, Priority.URGENT);
    }
    Fleet.waitUntil(() -> destination.getInboxCount() == noteCount);
    DataDirectory directory =
        new DataDirectory(fleet.getDirectory().resolve("program/devices/device-0"));
    URI url = directory.readUrl().orElseThrow();
    byte[] request =
        "GET /v1/inbox HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n"
            .formatted(directory.readToken())
            .getBytes(UTF_8);

    while (clients.size() < 150) {
      Socket client = new Socket(url.getHost(), url.getPort());
      clients.add(client);
      client.setSoTimeout(60_000);
      client.getOutputStream().write(request);
      assertThat(client.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 200");
    }

    assertThat(destination.getJson("/v1/inbox").path("entries").size()).isEqualTo(noteCount);
    assertThat(destination.readLog()).doesNotContain("OutOfMemoryError");
  }

  @ParameterizedTest
  @CsvSource({
    "POST /v1/messages, 999000, 70",
    "POST /v1/files?name=form.xml, 4000000, 16",
    "GET /v1/inbox?wait_s=300, 0, 1030"
  })
  void nodeSavesTheLargestNote(String requestLine, int sentBytes, int clientCount)
      throws Exception {
    DataDirectory directory =
        new DataDirectory(fleet.getDirectory().resolve("program/devices/device-0"));
    URI url = directory.readUrl().orElseThrow();
    byte[] request =
        "%s HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(requestLine, directory.readToken(), sentBytes + 1, " ".repeat(sentBytes))
            .getBytes(UTF_8);
    List<Callable<Socket>> writes = new ArrayList<>();
    while (clients.size() < clientCount) {
      Socket client = new Socket(url.getHost(), url.getPort());
      // With a small buffer, the write ends only once the node has read most of it.
      client.setSendBufferSize(64 << 10);
      clients.add(client);
      writes.add(
          () -> {
            client.getOutputStream().write(request);
            return client;
          });
    }
    writers.invokeAll(writes, 1, TimeUnit.MINUTES);

    JsonNode answer = fleet.getNodes().get(0).getClient().sendMessage(LARGEST_NOTE);

    assertThat(answer.path("state").asText()).isEqualTo("saved");
    assertThat(fleet.getNodes().get(0).readLog()).doesNotContain("OutOfMemoryError");
  }
}
