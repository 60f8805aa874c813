package org.vikela.node.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.client.MockServer.Answer;
import org.vikela.node.client.MockServer.Call;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.http.Json;

/** Changes entries and forms after the forwarder has handled them. */
class ForwarderFollowUpTest {
  private static final String INSTANCE =
      "<data id='referral' version='1'><meta><instanceID/></meta></data>";
  private static final String FORM =
      "<h:html xmlns='http://www.w3.org/2002/xforms' xmlns:h='http://www.w3.org/1999/xhtml'>"
          + "<h:head><h:title>Referral</h:title><model><instance>"
          + INSTANCE
          + "</instance></model></h:head><h:body/></h:html>";

  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final MockServer server = new MockServer();
  private TestNode amina;
  private TestNode clinic;

  @BeforeEach
  void startClinic() throws IOException {
    clinic = program.startNode("clinic");
  }

  @Test
  void refusedWithdrawalIsPostedAgainUntilItIsAccepted() throws Exception {
    String formPath = deliverSubmission();
    forwardInbox("cursor", 204);
    clinic.client().deleteResource(formPath);
    forwardInbox("cursor", 400);

    assertThat(forwardInbox("cursor", 204)).containsExactly("form_withdrawal");
    assertThat(forwardInbox("cursor", 204)).isEmpty();
  }

  @Test
  void deletedSubmissionGetsItsWithdrawal() throws Exception {
    String formPath = deliverSubmission();
    amina.deliverNote("clinic", "no submission");
    forwardInbox("cursor", 204);
    clinic.client().deleteResource("/v1/inbox/1");
    clinic.client().deleteResource("/v1/inbox/2");

    clinic.client().deleteResource(formPath);

    assertThat(forwardInbox("cursor", 204)).containsExactly("form_withdrawal");
  }

  @Test
  void withdrawalOfAFormsLastNameIsPosted() throws Exception {
    String formPath = deliverSubmission();
    clinic.publishFile("copy.xml", FORM.getBytes(UTF_8));
    clinic.client().deleteResource(formPath + "?name=copy.xml");
    assertThat(forwardInbox("cursor", 204)).containsExactly("message");

    clinic.client().deleteResource(formPath);

    assertThat(forwardInbox("cursor", 204)).containsExactly("form_withdrawal");
  }

  @Test
  void entryThatAnotherSystemRefusedIsMarkedAndPostedOnceToEach() throws Exception {
    deliverSubmission();
    forwardInbox("refusing.cursor", 422);

    forwardInbox("cursor", 204);
    assertThat(clinic.client().getJson("/v1/inbox/1").path("forwarded").asBoolean()).isTrue();
    clinic.client().postAction("/v1/inbox/1/accept");

    assertThat(forwardInbox("cursor", 204)).isEmpty();
    assertThat(forwardInbox("refusing.cursor", 204)).containsExactly("message");
    assertThat(server.calls.get(2).body()).isEqualTo(server.calls.get(0).body());
  }

  @Test
  void deletedGapIsNotPostedAgain() throws Exception {
    setGapAside();

    clinic.client().deleteResource("/v1/inbox/1");

    assertThat(forwardInbox("cursor", 422)).isEmpty();
    assertThat(forwardInbox("new.cursor", 204)).containsExactly("message");
  }

  @Test
  void retriedGapIsNotReplaced() throws Exception {
    setGapAside();

    clinic.client().postAction("/v1/inbox/1/accept");

    JsonNode gap = clinic.client().getJson("/v1/inbox/1");
    assertThat(gap.has("replaced_by")).isFalse();
    assertThat(gap.path("accepted_as").asInt()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withdrawalIsPostedOnlyWithThatOfTheSubmissionsOwnVersion(boolean deleted) throws Exception {
    String firstPath = deliverSubmission();
    forwardInbox("cursor", 204);
    if (deleted) {
      clinic.client().deleteResource("/v1/inbox/1");
    }
    byte[] secondForm = FORM.replace("version='1'", "version='2'").getBytes(UTF_8);
    clinic.client().deleteResource(clinic.publishFile("referral.xml", secondForm));
    assertThat(forwardInbox("cursor", 204)).isEmpty();

    clinic.client().deleteResource(firstPath);

    assertThat(forwardInbox("cursor", 204)).containsExactly("form_withdrawal");
  }

  @ParameterizedTest
  @ValueSource(ints = {204, 422, 500})
  void submissionThatIsSetAsideGetsAWithdrawalFromDuringItsRetries(int noticeStatus)
      throws Exception {
    String formPath = deliverSubmission();
    program.startNode("juma", clinic).deliverNote("clinic", "later");
    server.responder =
        call -> {
          if (server.calls.size() == 1) {
            clinic.client().deleteResource(formPath);
          }
          int entryStatus = call.body().equals(server.calls.get(0).body()) ? 500 : 204;
          return new Answer(call.body().contains("form_withdrawal") ? noticeStatus : entryStatus);
        };

    MockServer.forwardInbox(
        clinic,
        program.getDirectory().resolve("cursor"),
        new Webhook(server.createClient("", "/")));

    assertThat(server.calls).anyMatch(call -> call.body().contains("form_withdrawal"));
    assertThat(forwardInbox("cursor", 204).contains("form_withdrawal"))
        .isEqualTo(noticeStatus != 204);
  }

  @Test
  void failingHeadBlocksNoForm() throws Exception {
    assertFormIsPostedDespiteFailingHead("");
  }

  @Test
  void failingHeadBlocksNoFormWithCredentials() throws Exception {
    assertFormIsPostedDespiteFailingHead("user:password@");
  }

  @ParameterizedTest
  @CsvSource({"Basic, 99, 401", "Basic, 99, 400", "Digest, 99, 401", "Digest, 1, 400"})
  void failingHeadSelectsTheServersScheme(String scheme, int failingCallCount, int emptyPostStatus)
      throws Exception {
    deliverSubmission();
    Answer challenge =
        new Answer(401, Map.of("WWW-Authenticate", scheme + " realm=\"odk\", nonce=\"abc\""), "");
    server.responder =
        call -> {
          if (call.method().equals("HEAD")) {
            return server.calls.size() <= failingCallCount ? new Answer(502) : challenge;
          } else if (call.body().isEmpty() && emptyPostStatus != 401) {
            return new Answer(emptyPostStatus);
          }
          return call.getHeader("Authorization").startsWith(scheme) ? new Answer(201) : challenge;
        };

    forwardSubmissions("user:password@");

    assertThat(server.calls)
        .hasSizeLessThan(6)
        .filteredOn(call -> !call.getHeader("Authorization").isEmpty())
        .singleElement()
        .matches(call -> call.body().contains("instanceID"));
  }

  @Test
  void longOutageRevealsNoPasswordToADigestServer() throws Exception {
    deliverSubmission();
    Answer challenge =
        new Answer(401, Map.of("WWW-Authenticate", "Digest realm=\"odk\", nonce=\"abc\""), "");
    server.responder =
        call ->
            server.calls.size() <= 12
                ? new Answer(502)
                : call.getHeader("Authorization").isEmpty() ? challenge : new Answer(201);

    forwardSubmissions("user:password@");

    assertThat(server.calls)
        .anyMatch(call -> call.getHeader("Authorization").startsWith("Digest"))
        .noneMatch(call -> call.getHeader("Authorization").startsWith("Basic"));
  }

  @Test
  void formThatIsRetractedWhileItsProbesFailIsNotMarked() throws Exception {
    deliverSubmission();
    String messageId = clinic.client().getJson("/v1/inbox/1").path("message_id").asText();
    server.responder =
        call -> {
          if (server.calls.size() == 1) {
            amina.client().postAction("/v1/messages/" + messageId + "/retract");
            clinic.waitForValue("/v1/inbox/2", "/retracts", messageId);
          }
          return new Answer(502);
        };

    forwardSubmissions("user:password@");

    assertThat(server.calls).isNotEmpty().allMatch(call -> call.body().isEmpty());
    assertThat(clinic.client().getJson("/v1/inbox/1").path("forwarded").asBoolean()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "Digest, 405, 401, Digest",
    "Basic, 405, 400, Basic",
    "Basic, 405, 500, Basic",
    "Digest, 405, 400, Basic Digest",
    "Basic, 405, 502, Basic",
    "Digest, 204, 401, Basic Digest"
  })
  void headWithoutAChallengeBlocksNoForm(
      String scheme, int headStatus, int emptyPostStatus, String expectedSchemes) throws Exception {
    deliverSubmission();
    Answer challenge =
        new Answer(401, Map.of("WWW-Authenticate", scheme + " realm=\"odk\", nonce=\"abc\""), "");
    server.responder =
        call -> {
          if (call.method().equals("HEAD")) {
            return new Answer(headStatus);
          } else if (call.body().isEmpty() && emptyPostStatus != 401) {
            return new Answer(emptyPostStatus);
          }
          return call.getHeader("Authorization").startsWith(scheme) ? new Answer(201) : challenge;
        };

    forwardSubmissions("user:password@");

    assertThat(server.calls)
        .filteredOn(call -> !call.getHeader("Authorization").isEmpty())
        .allMatch(call -> call.body().contains("instanceID"))
        .map(call -> call.getHeader("Authorization").replaceFirst(" .*", ""))
        .containsExactly(expectedSchemes.split(" "));
  }

  private void forwardSubmissions(String userInfo) throws Exception {
    MockServer.forwardInbox(
        clinic,
        program.getDirectory().resolve("cursor"),
        new OpenRosaServer(server.createClient(userInfo, "")));
  }

  private void assertFormIsPostedDespiteFailingHead(String userInfo) throws Exception {
    deliverSubmission();
    // HEAD recovers, so that a forwarder that waits for it ends.
    server.responder =
        call ->
            new Answer(call.method().equals("POST") ? 201 : server.calls.size() < 4 ? 502 : 204);

    forwardSubmissions(userInfo);

    assertThat(server.calls.stream().limit(3).map(Call::method))
        .as("requests while HEAD fails")
        .contains("POST");
  }

  @Test
  void refusedNoticeGetsOneAttemptAtEachStart() throws Exception {
    clinic.client().deleteResource(deliverSubmission());
    forwardInbox("cursor", kind -> kind.equals("message") ? 204 : 409);
    clinic.client().deleteResource("/v1/inbox/1");

    assertThat(forwardInbox("cursor", 409)).containsExactly("form_withdrawal");
    assertThat(forwardInbox("cursor", 503)).containsExactly("form_withdrawal");
    assertThat(forwardInbox("cursor", 204)).containsExactly("form_withdrawal");
  }

  @Test
  void refusedWithdrawalIsNotPostedWhileItsFormIsReinstated() throws Exception {
    String formPath = deliverSubmission();
    clinic.client().deleteResource(formPath);
    forwardInbox("cursor", kind -> kind.equals("message") ? 204 : 422);

    clinic.callApi("POST", "/v1/files?name=referral.xml&reinstate=true", FORM.getBytes(UTF_8));

    assertThat(forwardInbox("cursor", 204)).isEmpty();
    clinic.client().deleteResource(formPath);
    assertThat(forwardInbox("cursor", 204)).containsExactly("form_withdrawal");
  }

  @ParameterizedTest
  @ValueSource(ints = {204, 422, 500})
  void withdrawalIsPostedWhileTheLastEntryKeepsFailing(int noticeStatus) throws Exception {
    String formPath = deliverSubmission();
    forwardInbox("cursor", 204);
    amina.deliverNote("clinic", "failing");
    clinic.client().deleteResource(formPath);

    // The redirect ends a forwarder that would retry without limit.
    ToIntFunction<String> statusByKind =
        kind -> server.calls.size() > 12 ? 301 : kind.equals("message") ? 500 : noticeStatus;
    assertThatThrownBy(() -> forwardInbox("cursor", statusByKind)).hasMessageContaining("301");

    assertThat(server.calls).anyMatch(call -> call.body().contains("form_withdrawal"));
    assertThat(forwardInbox("cursor", 204).contains("form_withdrawal"))
        .isEqualTo(noticeStatus != 204);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failingWithdrawalsHoldBackNoOther(boolean lastEntryFails) throws Exception {
    String formPath = deliverSubmission();
    sendSubmission(2);
    sendSubmission(3);
    forwardInbox("cursor", 204);
    if (lastEntryFails) {
      amina.deliverNote("clinic", "failing");
    }
    clinic.client().deleteResource(formPath);
    String lastId = clinic.client().getJson("/v1/inbox/3").path("message_id").asText();
    server.calls.clear();

    ToIntFunction<String> statusByKind =
        kind -> {
          int callCount = server.calls.size();
          int status = server.calls.get(callCount - 1).body().contains(lastId) ? 204 : 500;
          return callCount > 10 ? 301 : status;
        };
    assertThatThrownBy(() -> forwardInbox("cursor", statusByKind)).hasMessageContaining("301");

    assertThat(server.calls).filteredOn(call -> call.body().contains(lastId)).hasSize(1);
    assertThat(forwardInbox("cursor", 204)).filteredOn("form_withdrawal"::equals).hasSize(2);
  }

  private void setGapAside() throws Exception {
    clinic.stopNode();
    amina = program.startNode("amina");
    amina.sendExpiringNote("clinic", "expired");
    clinic = program.startNode("clinic", amina);
    amina.deliverNote("clinic", "next");
    assertThat(forwardInbox("cursor", 422)).containsExactly("gap", "message");
  }

  /** Returns the path of the submission's form. */
  private String deliverSubmission() throws Exception {
    amina = program.startNode("amina", clinic);
    sendSubmission(1);
    return clinic.publishFile("referral.xml", FORM.getBytes(UTF_8));
  }

  private void sendSubmission(int inboxCount) throws Exception {
    amina.sendNote(
        new NoteRequest(
            "clinic", INSTANCE.getBytes(UTF_8), Priority.URGENT, Micros.DAY, "text/xml", null));
    clinic.waitForValue("/v1/status", "/queues/inbox_count", String.valueOf(inboxCount));
  }

  /** Returns the kinds of the posts, each of which gets {@code status}. */
  private List<String> forwardInbox(String cursorName, int status) throws Exception {
    return forwardInbox(cursorName, kind -> status);
  }

  private List<String> forwardInbox(String cursorName, ToIntFunction<String> statusByKind)
      throws Exception {
    List<String> kinds = new CopyOnWriteArrayList<>();
    server.responder =
        call -> {
          kinds.add(Json.MAPPER.readTree(call.body()).path("kind").asText());
          return new Answer(statusByKind.applyAsInt(kinds.get(kinds.size() - 1)));
        };
    MockServer.forwardInbox(
        clinic,
        program.getDirectory().resolve(cursorName),
        new Webhook(server.createClient("", "/")));
    return kinds;
  }
}
