package org.vikela.node.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.node.client.MockServer.Answer;
import org.vikela.node.client.MockServer.Call;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.driver.DaemonThreads;

/** What the answer to one post may do to the others. */
class ForwarderIsolationTest {
  /** Later requests get 401, which ends a forwarder that would retry without limit. */
  private static final int MAX_REQUEST_COUNT = 30;

  private static final Map<String, String> HTML = Map.of("Content-Type", "text/html");

  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final MockServer server = new MockServer();
  private TestNode amina;
  private TestNode clinic;

  @BeforeEach
  void startNodes() throws IOException {
    clinic = program.startNode("clinic");
    amina = program.startNode("amina", clinic);
  }

  @ParameterizedTest
  @ValueSource(ints = {408, 429, 503})
  void backoffOfOneNoteDelaysNoOtherSenderAndEndsWithASkip(int status) throws Exception {
    String failingId = sendForm(amina, "first", "");
    sendForm(amina, "second", "");
    sendForm(program.startNode("juma", clinic), "other", "");
    failCalls(call -> call.body().contains(failingId), new Answer(status));
    Retrier retrier = new Retrier(Duration.ofMinutes(1), line -> {});

    try (Webhook system = new Webhook(server.createClient("", "/"));
        Forwarder forwarder =
            new Forwarder(clinic.client(), system, getCursorFile(), 0, retrier, entry -> {})) {
      attemptAll(forwarder);
      assertThat(listValues("forwarded")).containsExactly("false", "false", "true");

      clinic.callApi(
          "PATCH", "/v1/inbox/1", "{\"set_aside\": {\"reason\": \"Skipped\"}}".getBytes(UTF_8));
      attemptAll(forwarder);
    }

    assertThat(listValues("forwarded")).containsExactly("false", "true", "true");
    assertThat(server.calls).hasSize(3);
  }

  @Test
  void retryAfterDelaysEverySender() throws Exception {
    sendForm(amina, "first", "");
    sendForm(program.startNode("juma", clinic), "other", "");
    failCalls(call -> true, new Answer(429, Map.of("Retry-After", "600"), ""));

    try (Webhook system = new Webhook(server.createClient("", "/"));
        Forwarder forwarder = createForwarder(system)) {
      attemptAll(forwarder);
    }

    assertThat(server.calls).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"403, true", "410, true", "302, false", "403, false", "404, false"})
  void noteThatAloneIsForbiddenIsSetAside(int status, boolean openRosa) throws Exception {
    String forbiddenId = sendForm(amina, "edit", "<deprecatedID>first</deprecatedID>");
    sendForm(openRosa ? amina : program.startNode("juma", clinic), "other", "");
    failCalls(
        call -> call.body().contains(forbiddenId) || call.body().contains("deprecatedID"),
        new Answer(status));

    forwardInbox(openRosa);

    assertThat(listValues("reason")).containsExactly("HTTP " + status);
    assertThat(listValues("forwarded")).containsExactly("false", "true");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void accountThatLosesItsPermissionSetsNothingAside(boolean openRosa) throws Exception {
    sendForm(amina, "first", "");
    sendForm(amina, "second", "");
    failCalls(call -> server.calls.size() > 1, new Answer(403));

    assertThatThrownBy(() -> forwardInbox(openRosa)).hasMessageContaining("403");

    assertThat(listValues("set_aside")).isEmpty();
    assertThat(listValues("forwarded")).containsExactly("true", "false");
  }

  @Test
  void refusalByAnotherSystemEndsNoRetries() throws Exception {
    sendForm(amina, "first", "");
    failCalls(call -> true, new Answer(422));
    MockServer.forwardInbox(
        clinic, program.getDirectory().resolve("other"), new Webhook(server.createClient("", "/")));
    failCalls(call -> server.calls.size() < 4, new Answer(502));

    forwardInbox(true);

    assertThat(listValues("forwarded")).containsExactly("true");
    assertThat(listValues("reason")).containsExactly("HTTP 422");
  }

  @Test
  void attachmentWithABlankNameIsPosted() throws Exception {
    sendForm(amina, "first", "", Attachment.of(" ", "image/jpeg", "photo".getBytes(UTF_8)));
    clinic.waitForValue("/v1/inbox/1", "/attachments_pending", "false");
    failCalls(call -> false, new Answer(500));

    forwardInbox(true);

    assertThat(server.calls).singleElement().matches(call -> call.body().contains("photo"));
    assertThat(listValues("forwarded")).containsExactly("true");
  }

  /** The first answer is the receiver's own, and the second may be that of a portal. */
  @ParameterizedTest
  @CsvSource({
    "'', <!DOCTYPE html><form method=post><input type=password></form>, true",
    "'', <html><meta http-equiv=\"refresh\" content=\"0; url=/login\"></html>, true",
    "OK, <html><body>Your bundle has run out</body></html>, true",
    "<html><body>OK</body></html>, <html><script src=login.js></script></html>, true",
    "<html><body>OK</body></html>, <html><body>Saved</body></html>, false",
    "OK, <?xml version='1.0'?><result><form>referral</form></result>, false",
    "OK, <?xml version='1.0'?><html><form></form></html>, true",
    "OK, <b>Saved</b>, false"
  })
  void pageOfAPortalIsNoAcceptance(String usualBody, String body, boolean isPortal)
      throws Exception {
    sendForm(amina, "first", "");
    server.responder = call -> new Answer(200, HTML, usualBody);
    forwardInbox(false);
    sendForm(amina, "second", "");
    server.responder = call -> new Answer(200, HTML, server.calls.size() == 2 ? body : usualBody);

    forwardInbox(false);

    assertThat(server.calls).hasSize(isPortal ? 3 : 2);
    assertThat(listValues("forwarded")).containsExactly("true", "true");
  }

  @Test
  @ExpectedToFail(message = "posts that reached the receiver")
  void staticPageIsNoAcceptanceOfTheFirstPost() throws Exception {
    String messageId = sendForm(amina, "first", "");
    server.responder =
        call ->
            server.calls.size() == 1
                ? new Answer(200, HTML, "<html>No data bundle</html>")
                : new Answer(204);

    forwardInbox(false);

    assertThat(server.calls.stream().skip(1).map(Call::body))
        .as("posts that reached the receiver")
        .anyMatch(body -> body.contains(messageId));
  }

  /** The receiver answers any method, and {@code %s} stands for a text that differs each time. */
  @ParameterizedTest
  @ValueSource(strings = {"<html><body>OK</body></html>", "<html><body>Saved %s</body></html>"})
  void receiverThatAnswersWithAPageGetsEachNoteOnce(String page) throws Exception {
    server.responder =
        call ->
            server.calls.size() > MAX_REQUEST_COUNT
                ? new Answer(401)
                : new Answer(200, HTML, page.formatted("x".repeat(server.calls.size())));

    for (int run = 0; run < 2; run++) {
      sendForm(amina, "first" + run, "");
      sendForm(amina, "second" + run, "");
      forwardInbox(false);
    }

    assertThat(server.calls).hasSize(4).extracting(Call::method).containsOnly("POST");
    assertThat(listValues("forwarded")).containsExactly("true", "true", "true", "true");
  }

  @ParameterizedTest
  @ValueSource(ints = {403, 404})
  void followingForwarderOutlastsAForbiddenFirstNote(int status) throws Exception {
    String forbiddenId = sendForm(amina, "first", "");
    sendForm(amina, "second", "");
    server.responder = call -> new Answer(call.body().contains(forbiddenId) ? status : 201);
    ExecutorService executor = Executors.newSingleThreadExecutor(new DaemonThreads("follower"));
    Future<?> follower =
        executor.submit(
            () -> {
              try (Webhook system = new Webhook(server.createClient("", "/"));
                  Forwarder forwarder = createForwarder(system)) {
                forwarder.followInbox(() -> {});
              }
              return null;
            });
    try {
      await().until(() -> follower.isDone() || server.calls.size() > MAX_REQUEST_COUNT);
      assertThat(follower).isNotDone();
      clinic.waitForValue("/v1/inbox/1", "/failing/reason", "HTTP " + status);

      sendForm(program.startNode("juma", clinic), "other", "");

      await().until(() -> listValues("forwarded").equals(List.of("false", "true", "true")));
      clinic.waitForValue("/v1/inbox/1", "/set_aside/reason", "HTTP " + status);
    } finally {
      executor.shutdownNow();
      // An interrupt does not end a long poll.
      clinic.stopNode();
      await().until(executor::isTerminated);
    }
  }

  @Test
  void singleRunServesEverySenderBeforeItBlamesTheUrl() throws Exception {
    sendForm(amina, "forbidden", "");
    sendForm(program.startNode("juma", clinic), "forbidden", "");
    sendForm(program.startPublisher("doctor", clinic), "forbidden", "");
    String allowedId = sendForm(program.startPublisher("nurse", clinic), "other", "");
    server.responder = call -> new Answer(call.body().contains(allowedId) ? 201 : 403);

    forwardInbox(false);

    assertThat(listValues("forwarded")).containsExactly("false", "false", "false", "true");
  }

  @Test
  void receiversOwnPageIsAnAcceptanceWithEitherStatus() throws Exception {
    sendForm(amina, "first", "");
    sendForm(amina, "second", "");
    server.responder =
        call -> new Answer(server.calls.size() == 2 ? 200 : 201, HTML, "<html>Saved</html>");

    forwardInbox(false);

    assertThat(server.calls).hasSize(2);
    assertThat(listValues("forwarded")).containsExactly("true", "true");
  }

  private static void attemptAll(Forwarder forwarder) throws Exception {
    for (int count = 0; count < MAX_REQUEST_COUNT; count++) {
      forwarder.attemptNext();
    }
  }

  /** Other posts are accepted, and the probes of an OpenRosa forwarder succeed. */
  private void failCalls(Predicate<Call> filter, Answer failure) {
    server.responder =
        call -> {
          if (server.calls.size() > MAX_REQUEST_COUNT) {
            return new Answer(401);
          }
          return switch (call.method()) {
            case "HEAD" -> new Answer(204);
            case "GET" -> new Answer(200, Map.of(), "<xforms><formID>referral</formID></xforms>");
            default -> filter.test(call) ? failure : new Answer(201);
          };
        };
  }

  private String sendForm(TestNode sender, String instanceId, String meta, Attachment... files)
      throws IOException {
    byte[] document =
        "<data id='referral'><meta><instanceID>%s</instanceID>%s</meta></data>"
            .formatted(instanceId, meta)
            .getBytes(UTF_8);
    String messageId =
        sender.sendNote(
            new NoteRequest("clinic", document, Priority.URGENT, Micros.DAY, "text/xml", null)
                .withAttachments(List.of(files)));
    sender.waitForState("/v1/messages/" + messageId, "delivered");
    return messageId;
  }

  private List<String> listValues(String field) throws IOException {
    JsonNode inbox = clinic.client().getJson("/v1/inbox");
    return inbox.findValuesAsText(field);
  }

  private Forwarder createForwarder(RecordsSystem system) throws Exception {
    Retrier retrier = new Retrier(Duration.ZERO, line -> {});
    return new Forwarder(clinic.client(), system, getCursorFile(), 0, retrier, entry -> {});
  }

  private Path getCursorFile() {
    return program.getDirectory().resolve("cursor");
  }

  private void forwardInbox(boolean openRosa) throws Exception {
    RecordsClient client = server.createClient("", "/");
    MockServer.forwardInbox(
        clinic, getCursorFile(), openRosa ? new OpenRosaServer(client) : new Webhook(client));
  }
}
