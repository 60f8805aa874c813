package org.vikela.node.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.node.client.MockServer.Answer;
import org.vikela.node.client.MockServer.Call;
import org.vikela.node.testing.Reply;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.runtime.http.Json;

/** Forwards an inbox of three notes while the receiver or the device fails. */
class ForwarderFailureTest {
  /** Later requests get 401, which ends a forwarder that would retry without limit. */
  private static final int MAX_REQUEST_COUNT = 30;

  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final MockServer server = new MockServer();
  @RegisterExtension final MockServer deviceProxy = new MockServer();
  private final List<Integer> acceptedIndexes = new CopyOnWriteArrayList<>();
  private TestNode amina;
  private TestNode clinic;

  @BeforeEach
  void deliverNotes() throws IOException {
    amina = program.startNode("amina");
    clinic = program.startNode("clinic", amina);
    for (String text : List.of("one", "two", "three")) {
      amina.deliverNote("clinic", text);
    }
    setAnswers(index -> new Answer(204));
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 502})
  void entryThatAloneFailsIsSetAsideOnceAnotherSendersNoteIsAccepted(int status) throws Exception {
    sendNoteOfAnotherSender();
    setAnswers(index -> new Answer(index == 1 ? status : 204));

    forwardInbox(clinic);

    assertThat(acceptedIndexes).containsExactly(4, 4, 4, 2, 3);
    assertThat(listValues("reason")).containsExactly("HTTP " + status);
    assertThat(listValues("forwarded")).containsExactly("false", "true", "true", "true");
  }

  @Test
  void failingEntryThatAPersonSetsAsideReleasesItsSendersLaterNotes() throws Exception {
    setAnswers(index -> new Answer(index == 1 ? 500 : 204));
    assertThatThrownBy(() -> forwardInbox(clinic)).hasMessageContaining("401");
    assertThat(acceptedIndexes).isEmpty();
    JsonNode listed = clinic.client().getJson("/v1/inbox/search?set_aside=true");
    assertThat(listed.path("entries").findValuesAsText("index")).containsExactly("1");
    assertThat(listed.at("/entries/0/failing/reason").asText()).isEqualTo("HTTP 500");
    server.calls.clear();

    clinic.callApi(
        "PATCH", "/v1/inbox/1", "{\"set_aside\": {\"reason\": \"Skipped\"}}".getBytes(UTF_8));
    forwardInbox(clinic);

    assertThat(acceptedIndexes).containsExactly(2, 3);
    assertThat(listValues("failing")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 502, 503, 504})
  void outageOfAnyLengthKeepsTheOrderAndSetsNothingAside(int status) throws Exception {
    sendNoteOfAnotherSender();
    for (int length = 1; length <= MAX_REQUEST_COUNT - 4; length++) {
      int failureCount = length;
      server.calls.clear();
      acceptedIndexes.clear();
      Files.deleteIfExists(program.getDirectory().resolve("cursor"));
      setAnswers(index -> new Answer(server.calls.size() <= failureCount ? status : 204));

      forwardInbox(clinic);

      assertThat(acceptedIndexes).hasSize(4).containsSubsequence(1, 2, 3);
      assertThat(listValues("reason")).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {15, 16})
  void outageThatIsInterruptedForOnePostSetsNothingAside(int lastFailedCall) throws Exception {
    sendNoteOfAnotherSender();
    setAnswers(
        index ->
            new Answer(
                (index == 4 && acceptedIndexes.isEmpty()) || server.calls.size() > lastFailedCall
                    ? 204
                    : 502));

    forwardInbox(clinic);

    assertThat(acceptedIndexes).startsWith(4).endsWith(1, 2, 3);
    assertThat(listValues("forwarded")).containsOnly("true");
  }

  @Test
  void successWithAnUnknownContentEncodingIsNotRetried() throws Exception {
    setAnswers(index -> new Answer(200, Map.of("Content-Encoding", "UTF-8"), "ok"));

    forwardInbox(clinic);

    assertThat(acceptedIndexes).containsExactly(1, 2, 3);
  }

  @Test
  void refusedEntryIsPostedAgainWhenTheDeviceHasLostItsMark() throws Exception {
    setAnswers(index -> new Answer(index == 1 ? 422 : 204));
    // Marks that are acknowledged and not stored leave the state of a restored device.
    forwardInbox(interceptCalls(call -> call.body().contains("set_aside"), 200));
    setAnswers(index -> new Answer(204));

    forwardInbox(clinic);
    forwardInbox(clinic);

    assertThat(acceptedIndexes).containsExactly(2, 3, 1);
  }

  @Test
  void fullDeviceBlocksNothingAndGetsItsMarksLater() throws Exception {
    setAnswers(index -> new Answer(index == 1 ? 422 : 204));

    forwardInbox(interceptCalls(call -> call.method().equals("POST"), 507));
    assertThat(acceptedIndexes).containsExactly(2, 3);
    forwardInbox(clinic);

    assertThat(acceptedIndexes).containsExactly(2, 3);
    assertThat(listValues("reason")).containsExactly("HTTP 422");
    assertThat(listValues("forwarded")).containsExactly("false", "true", "true");
  }

  @Test
  void statusIsReadAfterTheServerHasClosedWithoutReadingTheBody() throws Exception {
    // The body exceeds every socket buffer, so its write always fails.
    String text = "A".repeat(24 << 20);
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        RecordsClient client =
            new RecordsClient("http://127.0.0.1:" + listener.getLocalPort(), "UNSET", Map.of())) {
      FutureTask<Integer> refusal =
          new FutureTask<>(
              () -> {
                try (Socket socket = listener.accept()) {
                  int firstByte = socket.getInputStream().read();
                  socket
                      .getOutputStream()
                      .write("HTTP/1.1 413 Too Large\r\nContent-Length: 0\r\n\r\n".getBytes(UTF_8));
                  return firstByte;
                }
              });
      DaemonThreads.startThread("refusing-server", refusal);

      assertThatThrownBy(() -> client.postJson(Json.createObject().put("text", text), "key"))
          .hasMessageContaining("HTTP status 413");
    }
  }

  private void sendNoteOfAnotherSender() throws IOException {
    program.startNode("juma", clinic).deliverNote("clinic", "four");
  }

  private void setAnswers(IntFunction<Answer> answerByIndex) {
    server.responder =
        call -> {
          int index = Json.MAPPER.readTree(call.body()).path("index").asInt();
          Answer answer =
              server.calls.size() > MAX_REQUEST_COUNT
                  ? new Answer(401)
                  : answerByIndex.apply(index);
          if (answer.status() < 300) {
            acceptedIndexes.add(index);
          }
          return answer;
        };
  }

  /**
   * Returns the clinic behind a proxy that answers the calls of {@code filter} with {@code status}.
   */
  private TestNode interceptCalls(Predicate<Call> filter, int status) {
    deviceProxy.responder =
        call -> {
          if (filter.test(call)) {
            long callCount = deviceProxy.calls.stream().filter(filter).count();
            return new Answer(callCount > MAX_REQUEST_COUNT ? 401 : status, Map.of(), "{}");
          }
          String override = call.getHeader("X-HTTP-Method-Override");
          try {
            Reply reply =
                clinic.callApi(
                    override.isEmpty() ? call.method() : override,
                    call.path(),
                    call.body().getBytes(ISO_8859_1));
            return new Answer(reply.getStatus(), Map.of(), reply.getText());
          } catch (InterruptedException e) {
            throw new IOException(e);
          }
        };
    return new TestNode(clinic.node(), new DeviceClient(deviceProxy.getUrl(), "unused"));
  }

  private List<String> listValues(String field) throws IOException {
    return clinic.client().getJson("/v1/inbox").findValuesAsText(field);
  }

  private void forwardInbox(TestNode node) throws Exception {
    MockServer.forwardInbox(
        node, program.getDirectory().resolve("cursor"), new Webhook(server.createClient("", "/")));
  }
}
