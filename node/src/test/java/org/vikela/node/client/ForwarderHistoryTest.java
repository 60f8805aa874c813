package org.vikela.node.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.client.MockServer.Answer;
import org.vikela.node.client.MockServer.Call;
import org.vikela.node.testing.TestFiles;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.store.DurableFiles;

/** What a forwarder or a reader must remember, because the inbox no longer shows it. */
class ForwarderHistoryTest {
  private static final Retrier RETRIER = new Retrier(Duration.ZERO, line -> {});

  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final MockServer server = new MockServer();
  @RegisterExtension final MockServer deviceProxy = new MockServer();
  private final ReceiverModel receiver = new ReceiverModel();
  private TestNode amina;
  private TestNode clinic;

  @BeforeEach
  void startNodes() throws IOException {
    server.responder =
        call -> call.path().equals("/") ? receiver.savePost(call) : receiver.saveSubmission(call);
    clinic = program.startNode("clinic");
    amina = program.startNode("amina", clinic);
  }

  @Test
  void formWhoseCorrectionARestoreErasedIsSetAside() throws Exception {
    String originalId = deliverNote(createForm("v1", "", null));
    Path store = program.getDataDirectory("clinic").getStoreDirectory();
    Path backup = program.getDirectory().resolve("backup");
    clinic.stopNode();
    TestFiles.copyDirectory(store, backup);
    clinic = program.startNode("clinic", amina);
    deliverNote(createForm("v2", "v1", originalId));
    forwardSubmissions();
    program.stopNodes();
    DurableFiles.deleteRecursively(store);
    TestFiles.copyDirectory(backup, store);
    clinic = program.startNode("clinic");

    forwardSubmissions();

    assertThat(receiver.acceptedInstanceIds).containsExactly("v2");
    assertThat(clinic.client().getJson("/v1/inbox/1").at("/set_aside/reason").asText())
        .contains("correction");
  }

  @Test
  void formIsPostedOnceItsCorrectionIsRejected() throws Exception {
    String originalId = deliverNote(createForm("v1", "", null));
    clinic.client().patchJson("/v1/inbox/1", Json.createObject().put("read", true));
    deliverNote(createForm("v2", "v1", originalId));
    try (Forwarder forwarder = createForwarder(clinic.client(), createOpenRosaServer(), 0)) {
      server.responder = call -> new Answer(503);
      forwarder.attemptNext();
      server.responder = receiver::saveSubmission;
    }
    program.changeRoster(authority -> authority.revoke("amina"), clinic);
    clinic.client().postAction("/v1/inbox/2/reject");

    forwardSubmissions();

    assertThat(receiver.acceptedInstanceIds).containsExactly("v1");
  }

  @Test
  void editAndItsLateFileNameADeletedVersionThatTheServerHas() throws Exception {
    String firstId = deliverNote(createForm("v1", "", null));
    forwardSubmissions();
    String secondId = deliverNote(createForm("v2", "v1", firstId));
    String thirdId = deliverNote(addPendingFile(createForm("v3", "v2", secondId)));
    clinic.waitForValue("/v1/inbox/3", "/attachments/0/state", "complete");
    clinic.client().deleteResource("/v1/inbox/1");
    forwardSubmissions();
    clinic.client().deleteResource("/v1/inbox/2");
    List<Attachment> added = List.of(Attachment.of("late.jpg", "image/jpeg", new byte[1]));
    amina
        .node()
        .getEndpoint()
        .device()
        .run(
            services ->
                services
                    .messages()
                    .getAttachments()
                    .addAttachments(MessageIds.parse(thirdId), added));
    clinic.waitForValue("/v1/inbox/3", "/attachments_pending", "false");

    forwardSubmissions();

    assertThat(receiver.currentInstanceIds).containsExactly("v3");
    assertThat(clinic.client().getJson("/v1/inbox/3").path("forwarded").asBoolean()).isTrue();
  }

  @Test
  void editThatJoinsTwoSubmissionsIsSetAsideUntilItIsRetried() throws Exception {
    deliverNote(createForm("v1", "", null));
    deliverNote(createForm("v3", "v2", null));
    forwardSubmissions();
    deliverNote(createForm("v2", "v1", null));

    forwardSubmissions();
    assertThat(clinic.client().getJson("/v1/inbox/2").at("/set_aside/reason").asText())
        .contains("two submissions");
    clinic.client().postAction("/v1/inbox/2/accept?retry=true");
    forwardSubmissions();

    assertThat(receiver.acceptedInstanceIds).containsExactly("v1", "v3");
    assertThat(clinic.client().getJson("/v1/inbox").findValues("set_aside")).isEmpty();
  }

  @Test
  void postedNoteWhoseFileIsPendingIsNotQuarantined() throws Exception {
    deliverNote(addPendingFile(createForm("v1", "", null)));
    forwardNotes(clinic);

    program.changeRoster(authority -> authority.revoke("amina"), clinic);

    assertThat(clinic.client().getJson("/v1/inbox/1").path("kind").asText()).isEqualTo("message");
  }

  @Test
  void noteThatIsRevokedDuringItsPostGetsANoticeOfEachDecision() throws Exception {
    amina.deliverNote("clinic", "dose 5000 mg");
    server.responder =
        call -> {
          if (server.calls.size() == 1) {
            program.changeRoster(authority -> authority.revoke("amina"), clinic);
          }
          return new Answer(204);
        };
    forwardNotes(clinic);

    for (String decision : List.of("reject", "accept")) {
      clinic.client().postAction("/v1/inbox/1/" + decision);
      forwardNotes(clinic);
    }

    assertThat(listPosts())
        .containsExactly("message", "note_decision 2 false", "note_decision 3 true");
  }

  @Test
  void referralThatIsRetriedAfterItsRetractionGetsANotice() throws Exception {
    String referralId = deliverNote(createForm("v1", "", null));
    retractNote(referralId);
    server.responder = call -> server.calls.size() == 1 ? new Answer(422) : receiver.savePost(call);
    forwardNotes(clinic);
    clinic.client().postAction("/v1/inbox/1/accept?retry=true");

    forwardNotes(clinic);

    assertThat(receiver.messageIds).contains(referralId);
    assertThat(receiver.isCurrentAtWebhook(referralId)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retractionWaitsForAColleaguesNoteUnlessALaterNoteWould(boolean hasLaterNote)
      throws Exception {
    TestNode office = program.startPublisher("office");
    createFacility(List.of("clinic", "juma", "office"), office);
    TestNode juma = program.startNode("juma", clinic);
    program.changeRoster(authority -> {}, juma);
    String referralId = amina.sendNote(NoteRequest.of("ward", new byte[1], Priority.URGENT));
    amina.waitForValue("/v1/messages/" + referralId, "/replication", "confirmed");
    program.stopNodes();
    office = program.startNode("office");
    amina = program.startNode("amina", office);
    retractNote(referralId);
    forwardNotes(office);
    assertThat(listPosts()).containsExactly("retraction_decision 1 true");
    if (hasLaterNote) {
      amina.deliverNote("ward", "later");
      forwardNotes(office);
      assertThat(listPosts()).endsWith("retraction", "message");
    }

    program.startNode("clinic", office);
    office.waitForValue("/v1/inbox/messages/" + referralId, "/kind", "message");
    forwardNotes(office);

    assertThat(listPosts())
        .endsWith("message", hasLaterNote ? "retraction_decision 1 true" : "retraction");
    assertThat(receiver.isCurrentAtWebhook(referralId)).isFalse();
  }

  @Test
  void notesThatAWipedMemberCopiesAgainStaySkippedAndHandled() throws Exception {
    createFacility(List.of("clinic", "juma"));
    amina.deliverNote("ward", "old");
    TestNode juma = program.startNode("juma", clinic);
    juma.waitForValue("/v1/inbox", "/entries/0/kind", "message");
    createForwarder(clinic.client(), new Webhook(server.createClient("", "/")), 1).close();
    assertThat(readTexts(clinic.client())).containsExactly("old");
    clinic.stopNode();
    program.getDataDirectory("clinic").deleteStore();
    clinic = program.startNode("clinic", juma);
    clinic.waitForValue("/v1/inbox/search", "/entries/0/kind", "message");

    forwardNotes(clinic);

    assertThat(server.calls).isEmpty();
    assertThat(readTexts(clinic.client())).isEmpty();
  }

  @Test
  void readerGetsANoteWhoseListingAFullDeviceDidNotRecord() throws Exception {
    amina.deliverNote("clinic", "referral");
    program.changeRoster(authority -> authority.revoke("amina"), clinic);
    // The change feed has the same entries, and records no listing.
    deviceProxy.responder =
        call -> new Answer(200, Map.of(), clinic.client().getJson("/v1/changes").toString());
    assertThat(readTexts(new DeviceClient(deviceProxy.getUrl(), "unused"))).isEmpty();

    clinic.client().postAction("/v1/inbox/1/accept");

    assertThat(readTexts(clinic.client())).containsExactly("referral");
    assertThat(readTexts(clinic.client())).isEmpty();
  }

  @Test
  void readerStatesNoStatusOfANoteThatItSkipped() throws Exception {
    for (int count = 0; count < 2; count++) {
      deliverNote(NoteRequest.of("clinic", "urgent".getBytes(UTF_8), Priority.URGENT));
    }
    InboxCursor cursor = new InboxCursor(program.getDirectory().resolve("reader.cursor"), 1);
    new InboxReader(clinic.client(), cursor, entry -> {}).readAvailable();

    assertThat(readTexts(clinic.client())).isEmpty();

    assertThat(clinic.client().getJson("/v1/inbox").path("entries"))
        .map(entry -> entry.at("/status/state").asText())
        .containsExactly("", "handled");
  }

  @Test
  void idleForwarderRegistersAgain() throws Exception {
    deviceProxy.responder =
        call ->
            new Answer(
                200,
                Map.of(),
                call.method().equals("GET")
                    ? clinic.client().getJson(call.path()).toString()
                    : "{}");
    DeviceClient device = new DeviceClient(deviceProxy.getUrl(), "unused");
    try (Forwarder forwarder = createForwarder(device, createOpenRosaServer(), 0)) {
      forwarder.forwardAvailable();
      deviceProxy.calls.clear();

      forwarder.forwardAvailable();
    }

    assertThat(deviceProxy.calls).map(Call::path).contains("/v1/forwarders");
  }

  private void createFacility(List<String> members, TestNode... otherNodes) throws IOException {
    program.changeRoster(
        authority ->
            authority.createFacility(new Enrolment("ward", "Ward", "Maseno", false), members),
        amina,
        clinic);
    program.changeRoster(authority -> {}, otherNodes);
  }

  private static NoteRequest createForm(
      String instanceId, String deprecatedId, String correctedId) {
    String document =
        "<data id='referral'><meta><instanceID>%s</instanceID>%s</meta></data>"
            .formatted(
                instanceId,
                deprecatedId.isEmpty() ? "" : "<deprecatedID>" + deprecatedId + "</deprecatedID>");
    return new NoteRequest(
            "clinic", document.getBytes(UTF_8), Priority.URGENT, Micros.DAY, "text/xml", null)
        .withCorrectedIds(correctedId == null ? List.of() : List.of(MessageIds.parse(correctedId)));
  }

  private static NoteRequest addPendingFile(NoteRequest request) {
    return request.withAttachments(
        List.of(Attachment.of("first.jpg", "image/jpeg", new byte[1]).withSuccessor()));
  }

  private String deliverNote(NoteRequest request) {
    String messageId =
        MessageIds.format(
            amina
                .node()
                .getEndpoint()
                .device()
                .call(services -> services.messages().send(request))
                .messageId());
    amina.waitForState("/v1/messages/" + messageId, "delivered");
    return messageId;
  }

  private void retractNote(String messageId) throws IOException {
    amina.client().postAction("/v1/messages/" + messageId + "/retract");
    amina.waitForValue("/v1/messages/" + messageId, "/retraction_state", "delivered");
  }

  private List<String> listPosts() throws IOException {
    List<String> posts = new ArrayList<>();
    for (Call call : server.calls) {
      JsonNode post = Json.MAPPER.readTree(call.body());
      String kind = post.has("retracts") ? "retraction" : post.path("kind").asText();
      posts.add((kind + " " + post.path("number") + " " + post.path("accepted")).strip());
    }
    return posts;
  }

  private List<String> readTexts(DeviceClient device) throws Exception {
    List<String> texts = new ArrayList<>();
    InboxReader.Handler handler =
        entry -> {
          if (entry.hasNonNull("body_base64")) {
            texts.add(new String(entry.path("body_base64").binaryValue(), UTF_8));
          }
        };
    InboxCursor cursor = new InboxCursor(program.getDirectory().resolve("reader.cursor"), 0);
    new InboxReader(device, cursor, handler).readAvailable();
    return texts;
  }

  private OpenRosaServer createOpenRosaServer() {
    return new OpenRosaServer(server.createClient("", "/"));
  }

  private Forwarder createForwarder(DeviceClient device, RecordsSystem system, long initialIndex)
      throws Exception {
    return new Forwarder(device, system, getCursorFile(), initialIndex, RETRIER, entry -> {});
  }

  private void forwardSubmissions() throws Exception {
    MockServer.forwardInbox(clinic, getCursorFile(), createOpenRosaServer());
  }

  private void forwardNotes(TestNode node) throws Exception {
    MockServer.forwardInbox(node, getCursorFile(), new Webhook(server.createClient("", "/")));
  }

  private Path getCursorFile() {
    return program.getDirectory().resolve("cursor");
  }
}
