package org.vikela.node.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.LanNode;
import org.vikela.node.client.DeviceClient;

/** A running node, and shortcuts for its API. */
public record TestNode(LanNode node, DeviceClient client) {
  public Reply callApi(String method, String path, byte[] body, String... headers)
      throws IOException, InterruptedException {
    String[] allHeaders =
        Stream.concat(Stream.of(getAuthorization()), Stream.of(headers)).toArray(String[]::new);
    return Reply.sendRequest(
        method,
        client.getBaseUrl() + path,
        HttpRequest.BodyPublishers.ofByteArray(body),
        allHeaders);
  }

  public Reply callApi(String method, String path, String... headers)
      throws IOException, InterruptedException {
    return callApi(method, path, new byte[0], headers);
  }

  public String[] getAuthorization() {
    return new String[] {"Authorization", "Bearer " + node.getEndpoint().token()};
  }

  /** Sends a routine note and returns its id. */
  public String sendNote(String destination, String text) throws IOException {
    return sendNote(NoteRequest.of(destination, text.getBytes(UTF_8), Priority.ROUTINE));
  }

  public String sendNote(NoteRequest note) throws IOException {
    return client.sendMessage(note).path("message_id").asText();
  }

  /** Sends a note that lives for one second, and waits until it has expired. */
  public void sendExpiringNote(String destination, String text) throws IOException {
    String messageId =
        sendNote(
            new NoteRequest(
                destination, text.getBytes(UTF_8), Priority.ROUTINE, Micros.SECOND, "", null));
    waitForState("/v1/messages/" + messageId, "expired_unconfirmed");
  }

  public void deliverNote(String destination, String text) throws IOException {
    waitForState("/v1/messages/" + sendNote(destination, text), "delivered");
  }

  /** Publishes a file and returns its API path. */
  public String publishFile(String name, byte[] content) throws IOException, InterruptedException {
    Reply reply = callApi("POST", "/v1/files?name=" + URLEncoder.encode(name, UTF_8), content);
    assertThat(reply.getStatus()).as(reply.getText()).isEqualTo(201);
    return reply.getHeader("Location");
  }

  public void waitForState(String path, String expectedState) {
    waitForValue(path, "/state", expectedState);
  }

  public void waitForValue(String path, String pointer, String expected) {
    await()
        .untilAsserted(
            () ->
                assertThat(callApi("GET", path).getJson().at(pointer).asText())
                    .as(path + " " + pointer)
                    .isEqualTo(expected));
  }

  /** Waits until the first page of the inbox has its search digests. */
  public void waitForSearchIndex() {
    await()
        .until(
            () ->
                node.getEndpoint()
                    .device()
                    .query(services -> services.messages().getInbox().hasTerms(0)));
  }

  public List<String> readInboxTexts() throws IOException {
    return client.getJson("/v1/inbox").findValues("body_base64").stream()
        .map(
            body ->
                body.isNull()
                    ? "(gap)"
                    : new String(Base64.getDecoder().decode(body.asText()), UTF_8))
        .toList();
  }

  public int getOutboxCount() throws IOException {
    return client.getJson("/v1/messages").path("messages").size();
  }

  public void stopNode() {
    node.close();
  }

  public static byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return bytes;
  }
}
