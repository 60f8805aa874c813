package org.vikela.node.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.client.MockServer.Answer;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.node.testing.TestFiles;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.store.DurableFiles;

class WebhookTest {
  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final MockServer server = new MockServer();

  @ParameterizedTest
  @ValueSource(ints = {409, 422})
  void refusedEntryIsSetAsideUntilItIsRetried(int status) throws Exception {
    TestNode amina = program.startNode("amina");
    TestNode clinic = program.startNode("clinic", amina);
    String refusedId = amina.sendNote("clinic", "refused");
    amina.deliverNote("clinic", "urgent");
    server.responder =
        call ->
            call.body().contains(refusedId)
                ? new Answer(
                    status,
                    Map.of("Content-Type", "application/problem+json"),
                    "{\"detail\": \"âge\\nmanquant\"}")
                : new Answer(204);

    forwardInbox(clinic, "cursor");
    clinic.stopNode();
    clinic = program.startNode("clinic");
    int callCount = server.calls.size();
    forwardInbox(clinic, "cursor");

    assertThat(server.calls).hasSize(callCount);
    JsonNode entries = clinic.client().getJson("/v1/inbox").path("entries");
    assertThat(entries.findValuesAsText("reason"))
        .containsExactly("HTTP " + status + ": âge manquant");
    assertThat(entries.findValuesAsText("forwarded")).containsExactly("false", "true");

    server.responder = call -> new Answer(204);
    program.changeRoster(
        authority -> authority.editMember(new Enrolment("amina", "Amina Oduya", "Maseno", false)),
        clinic);
    clinic.client().postAction("/v1/inbox/1/accept");
    clinic.client().postAction("/v1/inbox/1/accept");
    forwardInbox(clinic, "cursor");

    assertThat(server.calls).hasSize(callCount + 1);
    assertThat(server.calls.get(callCount).getHeader("Idempotency-Key"))
        .isEqualTo(server.calls.get(0).getHeader("Idempotency-Key"));
    assertThat(server.calls.get(callCount).body()).isEqualTo(server.calls.get(0).body());
    JsonNode forwarded = clinic.client().getJson("/v1/inbox/search?forwarded=true");
    assertThat(forwarded.findValuesAsText("index")).containsExactly("3", "2");
    assertThat(forwarded.required("set_aside_count").asInt()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withdrawnFormIsReportedInASeparatePayloadAndInTheArchive(boolean forwardedFirst)
      throws Exception {
    TestNode clinic = program.startNode("clinic");
    String instance = "<data id='referral' version='1'><meta><instanceID/></meta></data>";
    String form =
        "<h:html xmlns='http://www.w3.org/2002/xforms' xmlns:h='http://www.w3.org/1999/xhtml'>"
            + "<h:head><h:title>Referral</h:title><model><instance>"
            + instance
            + "</instance></model></h:head><h:body/></h:html>";
    String formPath = clinic.publishFile("referral.xml", form.getBytes(UTF_8));
    program
        .startNode("amina", clinic)
        .sendNote(
            new NoteRequest(
                "clinic", instance.getBytes(UTF_8), Priority.URGENT, Micros.DAY, "text/xml", null));
    clinic.waitForValue("/v1/status", "/queues/inbox_count", "1");
    if (forwardedFirst) {
      forwardInbox(clinic, "cursor");
    }
    clinic.client().deleteResource(formPath + "?reason=Wrong+units");

    forwardInbox(clinic, "cursor");
    forwardInbox(clinic, "cursor");

    assertThat(server.calls)
        .map(call -> Json.MAPPER.readTree(call.body()).path("kind").asText())
        .containsExactly("message", "form_withdrawal");
    assertThat(server.calls).map(call -> call.getHeader("Idempotency-Key")).doesNotHaveDuplicates();
    assertThat(server.calls).noneMatch(call -> call.body().contains("Wrong units"));
    try (ZipInputStream zip =
        new ZipInputStream(
            new ByteArrayInputStream(clinic.callApi("GET", "/v1/archive").getBytes()))) {
      for (String name : List.of("inbox.csv", "inbox.json")) {
        assertThat(zip.getNextEntry().getName()).isEqualTo(name);
        assertThat(zip.readAllBytes()).asString(UTF_8).contains("form_withdrawal", "Wrong units");
      }
    }
  }

  @Test
  void logHasNeitherTheBodyNorTheReasonForARefusal(@TempDir Path directory) throws Exception {
    TestNode amina = program.startNode("amina");
    TestNode clinic = program.startNode("clinic", amina);
    amina.deliverNote("clinic", "Neema has a fever");
    server.responder = call -> new Answer(422, Map.of(), "no patient is named Neema");
    StringBuilder log = new StringBuilder();

    MockServer.forwardInbox(
        clinic,
        directory.resolve("cursor"),
        new Webhook(server.createClient("", "/in")),
        log::append);

    assertThat(log)
        .contains("inbox entry 1 was refused", "set_aside")
        .doesNotContain("Neema", "body_base64");
    assertThat(clinic.client().getJson("/v1/inbox/1").at("/set_aside/reason").asText())
        .contains("Neema");
  }

  @Test
  void membersOfAFacilityPostEqualPayloadsWithEqualKeys() throws Exception {
    TestNode amina = startSenderWithFacility();
    amina.sendExpiringNote("ward", "expired");
    byte[] photo = TestNode.createRandomBytes(20_000);
    amina.sendNote(
        NoteRequest.of("ward", "referral".getBytes(UTF_8), Priority.URGENT)
            .withAttachments(List.of(Attachment.of("rash.jpg", "image/jpeg", photo))));
    TestNode clinic = program.startNode("clinic", amina);
    clinic.waitForValue("/v1/inbox/2", "/attachments/0/state", "complete");
    clinic.sendNote("juma", "personal");
    amina.stopNode();
    TestNode juma = program.startNode("juma", clinic);
    juma.waitForValue(
        "/v1/inbox/search?priority=urgent", "/entries/0/attachments/0/state", "complete");

    forwardInbox(clinic, "clinic.cursor");
    forwardInbox(juma, "juma.cursor");

    List<String> posts =
        server.calls.stream()
            .filter(call -> call.body().contains("\"ward\""))
            .map(call -> call.getHeader("Idempotency-Key") + call.body())
            .toList();
    assertThat(posts).hasSize(6);
    assertThat(posts.subList(3, 6)).isEqualTo(posts.subList(0, 3));
    assertThat(server.calls.subList(0, 3))
        .map(call -> call.getHeader("Idempotency-Key"))
        .doesNotHaveDuplicates();
    assertThat(server.calls.subList(0, 3))
        .map(call -> Json.MAPPER.readTree(call.body()).path("kind").asText())
        .containsExactly("gap", "message", "attachment");
    assertThat(Json.MAPPER.readTree(server.calls.get(2).body()).path("body_base64").binaryValue())
        .isEqualTo(photo);
  }

  @Test
  void retractionIsPostedAndLeavesTheNotesPayloadUnchanged() throws Exception {
    TestNode amina = startSenderWithFacility();
    TestNode clinic = program.startNode("clinic", amina);
    String messageId =
        amina.sendNote(NoteRequest.of("ward", new byte[1], Priority.URGENT).withAuthor("Zawadi"));
    amina.waitForState("/v1/messages/" + messageId, "delivered");
    amina.client().postAction("/v1/messages/" + messageId + "/retract");
    clinic.waitForValue("/v1/inbox/2", "/retracts", messageId);

    forwardInbox(clinic, "cursor");

    assertThat(server.calls).hasSize(2);
    assertThat(server.calls.get(0).body()).contains("Zawadi").doesNotContain("retract");
    assertThat(Json.MAPPER.readTree(server.calls.get(1).body()).path("retracts").asText())
        .isEqualTo(messageId);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void retractionThatIsRejectedAndThenAcceptedGetsAPostForEachDecision(
      boolean restored, boolean referralDeleted) throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    String messageId = amina.sendNote("clinic", "Start insulin");
    amina.client().postAction("/v1/messages/" + messageId + "/retract");
    clinic.waitForValue("/v1/inbox/2", "/retracts", messageId);
    forwardInbox(clinic, "cursor");
    if (referralDeleted) {
      clinic.client().deleteResource("/v1/inbox/1");
    }
    program.changeRoster(authority -> authority.revoke("amina"), clinic);

    Path store = program.getDataDirectory("clinic").getStoreDirectory();
    Path backup = program.getDirectory().resolve("backup");
    program.stopNodes();
    TestFiles.copyDirectory(store, backup);
    clinic = program.startNode("clinic");
    clinic.client().postAction("/v1/inbox/1/reject-retraction");
    forwardInbox(clinic, "cursor");
    if (restored) {
      clinic.stopNode();
      DurableFiles.deleteRecursively(store);
      Files.move(backup, store);
      clinic = program.startNode("clinic");
    }

    clinic.client().postAction("/v1/inbox/1/accept-retraction");
    forwardInbox(clinic, "cursor");
    forwardInbox(clinic, "cursor");

    assertThat(server.calls)
        .map(call -> Json.MAPPER.readTree(call.body()))
        .map(
            payload ->
                payload.path("kind").asText() + payload.path("number") + payload.path("accepted"))
        .containsExactly(
            "message", "message", "retraction_decision2false", "retraction_decision3true");
  }

  @Test
  void deletedRetractionIsPostedWithoutItsReason() throws Exception {
    TestNode amina = program.startNode("amina");
    TestNode clinic = program.startNode("clinic", amina);
    String messageId = amina.sendNote("clinic", "Start insulin");
    amina.client().postAction("/v1/messages/" + messageId + "/retract");
    clinic.waitForValue("/v1/inbox/2", "/retracts", messageId);
    clinic.client().deleteResource("/v1/inbox/2");

    forwardInbox(clinic, "cursor");
    forwardInbox(clinic, "cursor");

    assertThat(server.calls)
        .map(call -> Json.MAPPER.readTree(call.body()))
        .map(payload -> payload.path("kind").asText() + payload.path("retracts").asText())
        .containsExactly("message", "message" + messageId);
  }

  @Test
  void repeatedNoteForAFacilityIsLinkedToTheFirst() throws Exception {
    TestNode amina = startSenderWithFacility();
    TestNode clinic = program.startNode("clinic", amina);
    byte[] body = "referral".getBytes(UTF_8);
    String firstId =
        amina.sendNote(new NoteRequest("ward", body, Priority.URGENT, Micros.DAY, "", "visit-17"));
    amina.sendNote(
        NoteRequest.of("ward", body, Priority.URGENT)
            .withReferences(null, MessageIds.parse(firstId)));
    clinic.waitForValue("/v1/inbox/2", "/repeat_of", firstId);

    forwardInbox(clinic, "cursor");

    assertThat(server.calls)
        .map(call -> Json.MAPPER.readTree(call.body()))
        .map(payload -> payload.path("kind").asText() + payload.path("repeat_of").asText())
        .containsExactly("message", "message", "repeat" + firstId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatThatArrivedBeforeItsOriginalIsLinkedToIt(boolean deleted) throws Exception {
    TestNode amina = startSenderWithFacility();
    NoteRequest request =
        new NoteRequest("ward", new byte[1], Priority.URGENT, Micros.DAY, "", "visit-17");
    String firstId = amina.sendNote(request);
    String contentPath =
        amina
            .client()
            .postAction("/v1/messages/" + firstId + "/export")
            .path("content_path")
            .asText();
    byte[] noteFile = amina.callApi("GET", contentPath).getBytes();
    amina.stopNode();
    amina = program.startWipedNode("amina");
    amina
        .client()
        .uploadFile("PUT", "/v1/roster", ProgramDirectory.getRosterFile(program.getDirectory()));
    TestNode clinic = program.startNode("clinic", amina);
    String secondId = amina.sendNote(request);
    clinic.waitForValue("/v1/inbox", "/entries/0/message_id", secondId);
    forwardInbox(clinic, "cursor");
    if (deleted) {
      clinic.callApi("DELETE", "/v1/inbox/1");
    }

    clinic.callApi("POST", "/v1/inbox/import", noteFile);
    forwardInbox(clinic, "cursor");

    assertThat(server.calls)
        .map(call -> Json.MAPPER.readTree(call.body()))
        .map(payload -> payload.path("message_id").asText() + payload.path("repeat_of").asText())
        .containsExactly(secondId, firstId, secondId + firstId);
  }

  private TestNode startSenderWithFacility() throws Exception {
    try (ProgramDirectory directory = ProgramDirectory.open(program.getDirectory())) {
      directory.changeRoster(
          authority ->
              authority.createFacility(
                  new Enrolment("ward", "Ward", "Maseno", false), List.of("clinic", "juma")));
    }
    TestNode amina = program.startNode("amina");
    amina
        .client()
        .uploadFile("PUT", "/v1/roster", ProgramDirectory.getRosterFile(program.getDirectory()));
    return amina;
  }

  private void forwardInbox(TestNode node, String cursorName) throws Exception {
    MockServer.forwardInbox(
        node,
        program.getDirectory().resolve(cursorName),
        new Webhook(server.createClient("", "/")));
  }
}
