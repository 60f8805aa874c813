package org.vikela.node.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.ExpectedToFail;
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
  private static final int MAX_REQUEST_COUNT = 14;

  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final MockServer server = new MockServer();
  @RegisterExtension final MockServer deviceProxy = new MockServer();
  private final List<Integer> acceptedSequences = new CopyOnWriteArrayList<>();
  private volatile Supplier<Answer> headAnswer = () -> new Answer(405);
  private TestNode amina;
  private TestNode clinic;

  @BeforeEach
  void deliverNotes() throws IOException {
    amina = program.startNode("amina");
    clinic = program.startNode("clinic", amina);
    for (String text : List.of("one", "two", "three")) {
      amina.deliverNote("clinic", text);
    }
    setAnswers(sequence -> new Answer(204));
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 502})
  void entryThatAloneFailsIsSetAside(int status) throws Exception {
    setAnswers(sequence -> new Answer(sequence == 1 ? status : 204));

    forwardInbox(clinic);

    assertThat(acceptedSequences).containsExactly(2, 2, 3);
    assertThat(listValues("reason")).containsExactly("HTTP " + status);
    assertThat(listValues("forwarded")).containsExactly("false", "true", "true");
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6, 7, 8, 9, 10})
  void outageWithStatus500SetsNothingAside(int failureCount) throws Exception {
    setAnswers(sequence -> new Answer(countPosts() <= failureCount ? 500 : 204));

    forwardInbox(clinic);

    assertThat(acceptedSequences).containsExactlyInAnyOrder(1, 2, 3);
    assertThat(listValues("forwarded")).containsOnly("true");
  }

  @Test
  void outageThatIsInterruptedForOneProbeSetsNothingAside() throws Exception {
    setAnswers(sequence -> new Answer(countPosts() == 6 || countPosts() > 10 ? 204 : 502));

    forwardInbox(clinic);

    assertThat(listValues("forwarded")).containsOnly("true");
  }

  @ParameterizedTest
  @ValueSource(ints = {502, 504})
  void gatewayOutageThatEndsAfterAProbeKeepsTheOrder(int status) throws Exception {
    setAnswers(sequence -> new Answer(countPosts() <= 6 ? status : 204));

    forwardInbox(clinic);

    assertThat(acceptedSequences).containsExactly(1, 2, 3);
  }

  @ParameterizedTest
  @CsvSource({"504, 4", "504, 5", "504, 6", "504, 7", "502, 8", "500, 9", "500, 10"})
  void gatewayOutageThatEndsJustBeforeAProbeKeepsTheOrder(int status, int failureCount)
      throws Exception {
    Supplier<Answer> answer = () -> new Answer(server.calls.size() <= failureCount ? status : 204);
    headAnswer = answer;
    setAnswers(sequence -> answer.get());

    forwardInbox(clinic);

    assertThat(acceptedSequences).containsExactly(1, 2, 3);
  }

  @Test
  void entryThatAloneFailsIsSetAsideIfEveryHeadRequestFails() throws Exception {
    server.responder =
        call -> {
          int status = Json.MAPPER.readTree(call.body()).path("sequence").asInt() > 1 ? 204 : 500;
          return new Answer(server.calls.size() > 50 ? 401 : status);
        };

    try (Webhook webhook = new Webhook(server.createClient("", "/"))) {
      InboxCursor cursor = new InboxCursor(null, 0);
      Retrier retrier = new Retrier(Duration.ZERO, line -> {});
      new InboxReader(
              clinic.client(),
              cursor,
              new Forwarder(clinic.client(), webhook, cursor, retrier, entry -> {}))
          .readAvailable();
    }

    assertThat(listValues("forwarded")).containsExactly("false", "true", "true");
  }

  @Test
  @ExpectedToFail(message = "order of accepted entries")
  void outageOfOnlyPostsThatEndsJustBeforeAProbeKeepsTheOrder() throws Exception {
    setAnswers(sequence -> new Answer(countPosts() <= 5 ? 504 : 204));

    forwardInbox(clinic);

    assertThat(acceptedSequences).as("order of accepted entries").containsExactly(1, 2, 3);
  }

  @Test
  void positionIsReportedToADeviceThatRefusesOnlySubmissions() throws Exception {
    TestNode device = interceptCalls(call -> call.body().contains("only_submissions"), 400);

    try (RecordsSystem system = new OpenRosaServer(server.createClient("", "/"))) {
      MockServer.createForwarder(device, program.getDirectory().resolve("cursor"), system)
          .readAvailable();
    }

    assertThat(deviceProxy.calls).anyMatch(call -> call.body().endsWith("\"after\":3}"));
  }

  @Test
  void outageWithStatus503KeepsTheOrder() throws Exception {
    setAnswers(sequence -> new Answer(countPosts() <= 8 ? 503 : 204));

    forwardInbox(clinic);

    assertThat(acceptedSequences).containsExactly(1, 2, 3);
  }

  @Test
  void successWithAnUnknownContentEncodingIsNotRetried() throws Exception {
    setAnswers(sequence -> new Answer(200, Map.of("Content-Encoding", "UTF-8"), "ok"));

    forwardInbox(clinic);

    assertThat(acceptedSequences).containsExactly(1, 2, 3);
  }

  @Test
  void refusedEntryIsPostedAgainWhenTheDeviceHasLostItsMark() throws Exception {
    setAnswers(sequence -> new Answer(sequence == 1 ? 422 : 204));
    // Marks that are acknowledged and not stored leave the state of a restored device.
    forwardInbox(interceptCalls(call -> call.body().contains("set_aside"), 200));
    setAnswers(sequence -> new Answer(204));

    forwardInbox(clinic);
    forwardInbox(clinic);

    assertThat(acceptedSequences).containsExactly(2, 3, 1);
  }

  @Test
  void fullDeviceBlocksNothingAndGetsItsMarksLater() throws Exception {
    setAnswers(sequence -> new Answer(sequence == 1 ? 422 : 204));

    forwardInbox(interceptCalls(call -> call.method().equals("POST"), 507));
    assertThat(acceptedSequences).containsExactly(2, 3);
    forwardInbox(clinic);

    assertThat(server.calls).hasSize(3);
    assertThat(listValues("reason")).containsExactly("HTTP 422");
    assertThat(listValues("forwarded")).containsExactly("false", "true", "true");
  }

  @Test
  void unreadableFormDoesNotEndTheForwarder() throws Exception {
    byte[] document = "<data id='referral'/>".getBytes(UTF_8);
    amina.sendNote(
        new NoteRequest("clinic", document, Priority.URGENT, Micros.DAY, "text/xml", null));
    amina.deliverNote("clinic", "five");

    forwardInbox(interceptCalls(call -> call.path().endsWith("/answers"), 409));

    assertThat(acceptedSequences).containsExactly(1, 2, 3, 4, 5);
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

  private long countPosts() {
    return server.calls.stream().filter(call -> call.method().equals("POST")).count();
  }

  private void setAnswers(IntFunction<Answer> answerBySequence) {
    server.responder =
        call -> {
          if (call.method().equals("HEAD")) {
            return headAnswer.get();
          }
          int sequence = Json.MAPPER.readTree(call.body()).path("sequence").asInt();
          Answer answer =
              countPosts() > MAX_REQUEST_COUNT ? new Answer(401) : answerBySequence.apply(sequence);
          if (answer.status() < 300) {
            acceptedSequences.add(sequence);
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
    try (Webhook webhook = new Webhook(server.createClient("", "/"))) {
      MockServer.createForwarder(node, program.getDirectory().resolve("cursor"), webhook)
          .readAvailable();
    }
  }
}
