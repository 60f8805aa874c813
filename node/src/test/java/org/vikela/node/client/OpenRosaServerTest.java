package org.vikela.node.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.client.MockServer.Answer;
import org.vikela.node.client.MockServer.Call;
import org.vikela.node.testing.Reply;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.http.Credentials;
import org.vikela.runtime.odk.OpenRosaRoutes;

class OpenRosaServerTest {
  private static final String PROJECT_PATH = "/v1/key/a$b!/projects/7";
  private static final String CREDENTIALS = "nurse:secret@";
  private static final byte[] PHOTO = TestNode.createRandomBytes(180_000);
  private static final String PHOTO_TEXT = new String(PHOTO, ISO_8859_1);

  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final MockServer server = new MockServer();
  private final List<String> acceptedBodies = new CopyOnWriteArrayList<>();
  private TestNode amina;
  private TestNode clinic;

  @BeforeEach
  void startNodes() throws IOException {
    amina = program.startNode("amina");
    clinic = program.startNode("clinic", amina);
    server.responder = this::answerLikeCentral;
  }

  @Test
  void submitsAFormWithItsPhotoInOneRequestAndSkipsOtherNotes() throws Exception {
    amina.sendNote("clinic", "plain text");
    sendForm("referral", Attachment.of("lésion.jpg", "image/jpeg", PHOTO));

    forwardInbox(CREDENTIALS, PROJECT_PATH + "/");

    String name = new String("lésion.jpg".getBytes(UTF_8), ISO_8859_1);
    assertThat(acceptedBodies)
        .singleElement()
        .asString()
        .contains(
            "name=\"xml_submission_file\"; filename=",
            createForm("referral"),
            "name=\"" + name + "\"",
            "image/jpeg",
            PHOTO_TEXT)
        .doesNotContain("*isIncomplete*");
    assertThat(listValues("forwarded")).containsExactly("false", "true");
  }

  @Test
  void retractedFormIsNeitherSentAgainByCollectNorSubmitted() throws Exception {
    submitToAmina("name=\"*isIncomplete*\"", "yes");
    String messageId = amina.client().getJson("/v1/messages").at("/messages/0/message_id").asText();
    amina.client().postAction("/v1/messages/" + messageId + "/retract");
    submitToAmina("name=\"rash.jpg\"; filename=\"rash.jpg\"", PHOTO_TEXT);
    sendForm("later");

    forwardInbox(CREDENTIALS, PROJECT_PATH);

    assertThat(acceptedBodies).singleElement().asString().contains(createForm("later"));
  }

  @Test
  void collectsRetryDoesNotUndoACancellation() throws Exception {
    clinic.stopNode();
    submitToAmina("name=\"*isIncomplete*\"", "yes");
    String messageId = amina.client().getJson("/v1/messages").at("/messages/0/message_id").asText();
    amina.client().postAction("/v1/messages/" + messageId + "/cancel");

    submitToAmina("name=\"rash.jpg\"; filename=\"rash.jpg\"", PHOTO_TEXT);

    assertThat(amina.getOutboxCount()).isEqualTo(1);
  }

  @Test
  void lateAttachmentHoldsNothingBackAndFollowsAfterRestarts() throws Exception {
    submitToAmina("name=\"*isIncomplete*\"", "yes");
    sendForm("later");
    forwardInbox(CREDENTIALS, PROJECT_PATH);
    assertThat(acceptedBodies).hasSize(2).first().asString().contains("*isIncomplete*");
    assertThat(listValues("forwarded")).containsExactly("false", "true");

    clinic.stopNode();
    submitToAmina("name=\"rash.jpg\"; filename=\"rash.jpg\"", PHOTO_TEXT);
    clinic = program.startNode("clinic", amina);
    clinic.waitForValue("/v1/inbox/1", "/attachments_pending", "false");
    forwardInbox(CREDENTIALS, PROJECT_PATH);
    forwardInbox(CREDENTIALS, PROJECT_PATH);

    assertThat(acceptedBodies)
        .hasSize(3)
        .last()
        .asString()
        .contains(createForm("referral"), PHOTO_TEXT)
        .doesNotContain("first.jpg", "*isIncomplete*");
    assertThat(listValues("forwarded")).containsExactly("true", "true");
  }

  @Test
  void setsAsideUnknownAndForbiddenFormsAndARefusedPhoto() throws Exception {
    sendForm("unknown");
    sendForm("forbidden");
    sendForm(
        "referral",
        Attachment.of("large.jpg", "image/jpeg", new byte[300_000]),
        Attachment.of("small.jpg", "", PHOTO));
    sendForm("later");

    forwardInbox(CREDENTIALS, PROJECT_PATH + "/submission");

    assertThat(listValues("reason"))
        .containsExactly("HTTP 404: No such form.", "HTTP 403", "Attachment 'large.jpg': HTTP 413");
    assertThat(listValues("forwarded")).containsExactly("false", "false", "false", "true");
    assertThat(acceptedBodies)
        .map(body -> body.contains(PHOTO_TEXT))
        .containsExactly(false, true, false);
  }

  @Test
  void wrongSettingsAndOutagesSetNothingAside() throws Exception {
    sendForm("referral");
    assertThatThrownBy(() -> forwardInbox("nurse:wrong@", PROJECT_PATH))
        .hasMessageContaining("401");
    assertThatThrownBy(() -> forwardInbox(CREDENTIALS, "/v1/key/token/projects/8"))
        .hasMessageContaining("404")
        .hasMessageNotContaining("token");

    Deque<Integer> statuses = new ArrayDeque<>(List.of(503, 200));
    server.responder =
        call ->
            call.method().equals("POST") && !statuses.isEmpty()
                ? new Answer(statuses.remove())
                : answerLikeCentral(call);
    forwardInbox(CREDENTIALS, PROJECT_PATH);

    assertThat(acceptedBodies).hasSize(1);
    assertThat(listValues("reason")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void answersADigestChallengeWithoutRevealingThePassword(int failureCount) throws Exception {
    sendForm("referral", Attachment.of("rash.jpg", "image/jpeg", PHOTO));
    server.responder =
        call ->
            server.calls.size() <= failureCount
                ? new Answer(503)
                : call.getHeader("Authorization").startsWith("Digest username=\"nurse\"")
                    ? new Answer(202)
                    : new Answer(
                        401,
                        Map.of(
                            "WWW-Authenticate",
                            "Digest realm=\"odk\", nonce=\"abc\", qop=\"auth\""),
                        "");

    forwardInbox(CREDENTIALS, "");

    assertThat(listValues("forwarded")).containsExactly("true");
    assertThat(server.calls).noneMatch(call -> call.getHeader("Authorization").startsWith("Basic"));
  }

  @Test
  void formThatIsRetractedOrDeletedDuringAnOutageIsNotSubmitted() throws Exception {
    for (String formId : List.of("retracted", "deleted", "last")) {
      sendForm(formId);
    }
    String messageId = listValues("message_id").get(0);
    server.responder =
        call -> {
          if (call.method().equals("HEAD")) {
            return new Answer(204);
          }
          server.responder = later -> new Answer(201);
          amina.client().postAction("/v1/messages/" + messageId + "/retract");
          clinic.waitForValue("/v1/inbox/4", "/retracts", messageId);
          clinic.client().deleteResource("/v1/inbox/2");
          return new Answer(503);
        };

    forwardInbox("", "");

    assertThat(server.calls).hasSize(2);
    assertThat(server.calls.get(1).body()).contains(createForm("last"));
  }

  @Test
  void unannouncedFileOfAForwardedFormFollowsOnce() throws Exception {
    submitToAmina("name=\"second.jpg\"", "second");
    clinic.waitForValue("/v1/inbox/1", "/attachments_pending", "false");
    forwardInbox(CREDENTIALS, PROJECT_PATH);
    submitToAmina("name=\"rash.jpg\"", PHOTO_TEXT);
    clinic.waitForValue("/v1/inbox/1", "/attachments/2/state", "complete");

    forwardInbox(CREDENTIALS, PROJECT_PATH);
    forwardInbox(CREDENTIALS, PROJECT_PATH);

    assertThat(acceptedBodies).map(body -> body.contains(PHOTO_TEXT)).containsExactly(false, true);
    assertThat(acceptedBodies.get(1)).doesNotContain("first.jpg");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retractedFormThatTheServerHasWithoutItsPhotoIsMarkedAsForwarded(boolean photoRefused)
      throws Exception {
    if (photoRefused) {
      sendForm("referral", Attachment.of("large.jpg", "image/jpeg", new byte[300_000]));
    } else {
      submitToAmina("name=\"*isIncomplete*\"", "yes");
      clinic.waitForValue("/v1/inbox/1", "/attachments/0/state", "complete");
    }
    forwardInbox(CREDENTIALS, PROJECT_PATH);
    String messageId = listValues("message_id").get(0);
    amina.client().postAction("/v1/messages/" + messageId + "/retract");
    clinic.waitForValue("/v1/inbox/2", "/retracts", messageId);

    forwardInbox(CREDENTIALS, PROJECT_PATH);

    assertThat(acceptedBodies).hasSize(1);
    assertThat(listValues("forwarded")).containsExactly("true", "false");
  }

  @Test
  void collectsRetryDoesNotUndoACancellationAfterAFailedResend() throws Exception {
    clinic.stopNode();
    submitToAmina("name=\"rash.jpg\"", "rash");
    String messageId = amina.client().getJson("/v1/messages").at("/messages/0/message_id").asText();
    amina.client().postAction("/v1/messages/" + messageId + "/cancel");
    byte[] document = createForm("referral").getBytes(UTF_8);
    String resentId =
        amina.sendNote(
            new NoteRequest("juma", document, Priority.URGENT, Micros.SECOND, "text/xml", null)
                .withReferences(null, MessageIds.parse(messageId)));
    amina.waitForState("/v1/messages/" + resentId, "expired_unconfirmed");

    submitToAmina("name=\"rash.jpg\"", "rash");

    assertThat(amina.getOutboxCount()).isEqualTo(2);
  }

  @Test
  void xmlNoteThatIsNoSubmissionIsSkipped() throws Exception {
    byte[] record = "<Patient id='17'><name>Achieng</name></Patient>".getBytes(UTF_8);
    amina.sendNote(
        new NoteRequest("clinic", record, Priority.URGENT, Micros.DAY, "application/xml", null));
    sendForm("referral");

    forwardInbox(CREDENTIALS, PROJECT_PATH);

    assertThat(acceptedBodies).singleElement().asString().contains(createForm("referral"));
  }

  @Test
  void nonLatinFileNameIsSentAsPlainUtf8() throws Exception {
    sendForm("referral", Attachment.of("Akɔsua \"1\".jpg", "image/jpeg", new byte[1]));

    forwardInbox(CREDENTIALS, PROJECT_PATH);

    String name = new String("\"Akɔsua \\\"1\\\".jpg\"".getBytes(UTF_8), ISO_8859_1);
    assertThat(acceptedBodies.get(0))
        .contains(
            "form-data; name=" + name + "; filename=" + name + "\r\nContent-Type: image/jpeg");
  }

  @Test
  void forbiddenFormIsSetAsideWhenTheFormListIsEmpty() throws Exception {
    sendForm("forbidden");
    sendForm("referral");
    server.responder =
        call ->
            call.method().equals("GET")
                ? new Answer(200, Map.of(), "<xforms/>")
                : answerLikeCentral(call);

    forwardInbox(CREDENTIALS, PROJECT_PATH);

    assertThat(listValues("reason")).containsExactly("HTTP 403");
    assertThat(listValues("forwarded")).containsExactly("false", "true");
  }

  @Test
  void retractedFormThatWasPostedJustBeforeACrashIsMarkedAsPossiblyForwarded() throws Exception {
    sendForm("referral");
    Path cursorFile = program.getDirectory().resolve("cursor");
    AtomicReference<byte[]> cursorAtCrash = new AtomicReference<>();
    server.responder =
        call -> {
          cursorAtCrash.set(Files.readAllBytes(cursorFile));
          return new Answer(call.method().equals("POST") ? 301 : 204);
        };
    assertThatThrownBy(() -> forwardInbox(CREDENTIALS, PROJECT_PATH)).hasMessageContaining("301");
    String messageId = listValues("message_id").get(0);
    amina.client().postAction("/v1/messages/" + messageId + "/retract");
    clinic.waitForValue("/v1/inbox/2", "/retracts", messageId);
    forwardInbox(CREDENTIALS, PROJECT_PATH);
    assertThat(listValues("possibly_forwarded")).as("marks after a known refusal").isEmpty();

    Files.write(cursorFile, cursorAtCrash.get());
    forwardInbox(CREDENTIALS, PROJECT_PATH);

    assertThat(listValues("possibly_forwarded")).containsExactly("true");
    assertThat(listValues("forwarded")).containsOnly("false");
  }

  @Test
  void retractedFormWhoseAcceptanceWasLostIsMarkedAsPossiblyForwarded() throws Exception {
    sendForm("referral");
    String messageId = listValues("message_id").get(0);
    server.responder =
        call -> {
          Answer answer = answerLikeCentral(call);
          if (answer.status() != 201) {
            return answer;
          }
          amina.client().postAction("/v1/messages/" + messageId + "/retract");
          clinic.waitForValue("/v1/inbox/2", "/retracts", messageId);
          return new Answer(504);
        };

    forwardInbox(CREDENTIALS, PROJECT_PATH);
    forwardInbox(CREDENTIALS, PROJECT_PATH);

    assertThat(acceptedBodies).hasSize(1);
    assertThat(listValues("possibly_forwarded"))
        .as("mark after a lost answer")
        .containsExactly("true");
  }

  @Test
  void lateAttachmentFollowsWhileTheLastEntryKeepsFailing() throws Exception {
    submitToAmina("name=\"*isIncomplete*\"", "yes");
    clinic.waitForValue("/v1/inbox/1", "/attachments/0/state", "complete");
    forwardInbox(CREDENTIALS, PROJECT_PATH);
    submitToAmina("name=\"rash.jpg\"; filename=\"rash.jpg\"", PHOTO_TEXT);
    clinic.waitForValue("/v1/inbox/1", "/attachments_pending", "false");
    sendForm("failing");
    // The redirect ends a forwarder that would retry without limit.
    server.responder =
        call ->
            call.body().contains(createForm("failing"))
                ? new Answer(server.calls.size() < 12 ? 500 : 301)
                : answerLikeCentral(call);

    assertThatThrownBy(() -> forwardInbox(CREDENTIALS, PROJECT_PATH)).hasMessageContaining("301");

    assertThat(acceptedBodies)
        .map(body -> body.contains(PHOTO_TEXT))
        .as("late attachment behind a failing entry")
        .contains(true);
  }

  @Test
  void formThatIsRetractedDuringAGatewayOutageIsNotMarked() throws Exception {
    assertUnsavedFormIsNotMarked(502);
  }

  @Test
  void formThatIsRetractedDuringAnOutageOfOnlyPostsIsNotMarked() throws Exception {
    assertUnsavedFormIsNotMarked(204);
  }

  private void assertUnsavedFormIsNotMarked(int headStatus) throws Exception {
    sendForm("referral");
    String messageId = listValues("message_id").get(0);
    server.responder =
        call -> {
          int status = call.method().equals("HEAD") ? headStatus : 502;
          if (status == 502) {
            amina.client().postAction("/v1/messages/" + messageId + "/retract");
            clinic.waitForValue("/v1/inbox/2", "/retracts", messageId);
          }
          return new Answer(status);
        };

    forwardInbox("", PROJECT_PATH);

    assertThat(listValues("forwarded"))
        .as("marks of a form that the server lacks")
        .containsExactly("false", "false");
  }

  private Answer answerLikeCentral(Call call) {
    if (!call.getHeader("X-OpenRosa-Version").equals("1.0")) {
      return new Answer(400);
    } else if (!call.path()
        .equals(PROJECT_PATH + (call.method().equals("GET") ? "/formList" : "/submission"))) {
      return new Answer(404);
    } else if (call.method().equals("HEAD")) {
      return new Answer(204);
    } else if (!call.getHeader("Authorization").equals("Basic bnVyc2U6c2VjcmV0")) {
      return new Answer(401);
    } else if (call.method().equals("GET")) {
      return new Answer(200, Map.of(), "<xforms><xform><formID>referral</formID></xform></xforms>");
    } else if (call.body().length() > 200_000) {
      return new Answer(413);
    } else if (call.body().contains(createForm("unknown"))) {
      return new Answer(
          404,
          Map.of("Content-Type", "text/xml"),
          "<OpenRosaResponse>\n <message>No such form.</message></OpenRosaResponse>");
    } else if (call.body().contains(createForm("forbidden"))) {
      return new Answer(403);
    }
    acceptedBodies.add(call.body());
    return new Answer(201);
  }

  /** Submits one of the requests into which ODK Collect splits a large submission. */
  private void submitToAmina(String lastDisposition, String lastContent) throws Exception {
    String part = "--b0undary\r\nContent-Disposition: form-data; %s\r\n\r\n%s\r\n";
    String body =
        part.repeat(3)
                .formatted(
                    "name=\"xml_submission_file\"",
                    createForm("referral"),
                    "name=\"first.jpg\"",
                    "first",
                    lastDisposition,
                    lastContent)
            + "--b0undary--\r\n";
    String path =
        OpenRosaRoutes.getBasePath(new Credentials(amina.node().getEndpoint().token()))
            + "/submission";
    Reply reply =
        amina.callApi(
            "POST",
            path,
            body.getBytes(ISO_8859_1),
            "Content-Type",
            "multipart/form-data; boundary=b0undary");
    assertThat(reply.getStatus()).as(reply.getText()).isBetween(201, 202);
  }

  private void sendForm(String formId, Attachment... attachments) throws IOException {
    String path =
        "/v1/messages/"
            + amina.sendNote(
                new NoteRequest(
                        "clinic",
                        createForm(formId).getBytes(UTF_8),
                        Priority.URGENT,
                        Micros.DAY,
                        "text/xml",
                        null)
                    .withAttachments(List.of(attachments)));
    amina.waitForState(path, "delivered");
    await()
        .until(
            () ->
                !amina
                    .client()
                    .getJson("/v1/messages")
                    .findValuesAsText("state")
                    .contains("saved"));
  }

  private static String createForm(String formId) {
    return "<data id=\"%s\"><meta><instanceID>uuid:%s</instanceID></meta></data>"
        .formatted(formId, formId);
  }

  private List<String> listValues(String field) throws IOException {
    return clinic.client().getJson("/v1/inbox").findValuesAsText(field);
  }

  private void forwardInbox(String userInfo, String path) throws Exception {
    MockServer.forwardInbox(
        clinic,
        program.getDirectory().resolve("cursor"),
        new OpenRosaServer(server.createClient(userInfo, path)));
  }
}
