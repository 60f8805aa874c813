package org.vikela.node.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.runtime.http.Json;

class InboxReaderTest {
  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final TestProgram otherProgram = new TestProgram();
  @RegisterExtension final MockServer receiver = new MockServer();
  private final BlockingQueue<Integer> failureStatuses = new LinkedBlockingQueue<>();
  private final List<String> attemptKeys = new CopyOnWriteArrayList<>();
  private final List<String> acceptedTexts = new CopyOnWriteArrayList<>();
  private final Retrier retrier = new Retrier(Duration.ofMillis(1), message -> {});
  private TestNode amina;
  private TestNode clinic;

  @BeforeEach
  void startServers() throws IOException {
    receiver.responder =
        call -> {
          attemptKeys.add(call.getHeader("Idempotency-Key"));
          int status = Objects.requireNonNullElse(failureStatuses.poll(), 204);
          if (status == 204) {
            acceptedTexts.add(
                new String(
                    Json.MAPPER.readTree(call.body()).path("body_base64").binaryValue(), UTF_8));
          }
          return new MockServer.Answer(status);
        };
    amina = program.startNode("amina");
    clinic = program.startNode("clinic", amina);
    amina.sendNote("clinic", "one");
    amina.deliverNote("clinic", "two");
  }

  @Test
  void retriesWithOneKeyAndSkipsNothingAfterAWrongPassword() throws Exception {
    failureStatuses.addAll(List.of(503, 429, 204, 401));
    assertThatThrownBy(() -> forwardInbox(clinic)).hasMessageContainingAll("entry 2", "401");

    forwardInbox(clinic);
    forwardInbox(clinic);

    assertThat(acceptedTexts).containsExactly("one", "two");
    assertThat(attemptKeys).map(attemptKeys::indexOf).containsExactly(0, 0, 0, 3, 3);
  }

  @Test
  void followsEntriesAsTheyArrive() throws Exception {
    ExecutorService executor = Executors.newSingleThreadExecutor(new DaemonThreads("follower"));
    executor.submit(
        () -> {
          try (Forwarder forwarder = createForwarder(0)) {
            forwarder.followInbox(() -> {});
          }
          return null;
        });
    try {
      await().until(() -> acceptedTexts.size() == 2);
      amina.sendNote("clinic", "three");
      await().untilAsserted(() -> assertThat(acceptedTexts).containsExactly("one", "two", "three"));
    } finally {
      executor.shutdownNow();
      // The follower may still be saving its cursor in the directory that the fixture deletes.
      await().until(executor::isTerminated);
    }
  }

  @Test
  void forwardsEntriesThatReuseIndexesAfterAWipe() throws Exception {
    forwardInbox(clinic);
    clinic.stopNode();
    program.getDataDirectory("clinic").deleteStore();
    String readdressedId = amina.sendNote("clinic", "three");
    clinic = program.startNode("clinic", amina);
    amina.waitForState("/v1/messages/" + readdressedId, "delivered");

    forwardInbox(clinic);

    assertThat(acceptedTexts).containsExactly("one", "two", "three");
  }

  @Test
  void cursorWithAnInitialIndexSkipsNothingAfterAWipe() throws Exception {
    InboxCursor cursor = new InboxCursor(program.getDirectory().resolve("cursor"), 2);
    new InboxReader(clinic.client(), cursor, entry -> {}).readAvailable();
    clinic.stopNode();
    program.getDataDirectory("clinic").deleteStore();
    String readdressedId = amina.sendNote("clinic", "three");
    clinic = program.startNode("clinic", amina);
    amina.waitForState("/v1/messages/" + readdressedId, "delivered");

    forwardInbox(clinic);

    assertThat(acceptedTexts).containsExactly("three");
  }

  @Test
  void deletedNoteThatARestoreBringsBackIsForwarded() throws Exception {
    backUpClinic();
    clinic.client().deleteResource("/v1/inbox/1");
    forwardInbox(clinic);
    restoreClinic();

    forwardInbox(clinic);
    forwardInbox(clinic);

    assertThat(acceptedTexts).containsExactly("two", "one");
  }

  @Test
  void revivedNoteIsForwardedAfterAForwarderEndsDuringAnOutage() throws Exception {
    backUpClinic();
    clinic.client().deleteResource("/v1/inbox/1");
    forwardInbox(clinic);
    restoreClinic();
    failureStatuses.addAll(List.of(503, 301));
    assertThatThrownBy(() -> forwardInbox(clinic)).hasMessageContaining("301");

    forwardInbox(clinic);
    forwardInbox(clinic);

    assertThat(acceptedTexts).containsExactly("two", "one");
  }

  @Test
  void refusedAndDeletedNoteThatARestoreRevivesIsForwarded() throws Exception {
    backUpClinic();
    failureStatuses.add(422);
    forwardInbox(clinic);
    clinic.client().deleteResource("/v1/inbox/1");
    forwardInbox(clinic);
    restoreClinic();

    forwardInbox(clinic);
    forwardInbox(clinic);

    assertThat(acceptedTexts).containsExactly("two", "one");
  }

  @Test
  void incompleteAndDeletedNoteThatARestoreRevivesGetsItsLateAttachmentPosted() throws Exception {
    amina.stopNode();
    NoteRequest request =
        NoteRequest.of("clinic", "three".getBytes(UTF_8), Priority.URGENT)
            .withAttachments(
                List.of(Attachment.of("a.jpg", "image/jpeg", new byte[1]).withSuccessor()));
    TestNode juma = program.startNode("juma", clinic);
    long messageId =
        juma.node()
            .getEndpoint()
            .device()
            .call(services -> services.messages().send(request).messageId());
    clinic.waitForValue("/v1/inbox/3", "/attachments/0/state", "complete");
    juma.stopNode();
    backUpClinic();
    forwardInbox(clinic);
    clinic.client().deleteResource("/v1/inbox/3");
    forwardInbox(clinic);
    restoreClinic();
    List<Attachment> added = List.of(Attachment.of("b.jpg", "image/jpeg", "late".getBytes(UTF_8)));
    program
        .startNode("juma", clinic)
        .node()
        .getEndpoint()
        .device()
        .call(
            services -> {
              services.messages().getAttachments().addAttachments(messageId, added);
              return messageId;
            });
    clinic.waitForValue("/v1/inbox/3", "/attachments/1/state", "complete");

    forwardInbox(clinic);
    forwardInbox(clinic);

    assertThat(acceptedTexts).containsOnlyOnce("three", "late");
  }

  @Test
  void refusesTheCursorOfAnotherDevice() throws Exception {
    forwardInbox(clinic);

    assertThatThrownBy(() -> forwardInbox(amina)).hasMessageContaining("cursor of device 'clinic'");
  }

  @Test
  void anotherProgrammeWithTheSameIdsNeedsItsOwnCursorAndHasItsOwnKeys() throws Exception {
    forwardInbox(clinic);
    TestNode otherClinic = otherProgram.startNode("clinic");
    otherProgram.startNode("amina", otherClinic).deliverNote("clinic", "real");

    assertThatThrownBy(() -> forwardInbox(otherClinic))
        .hasMessageContaining("use a new cursor file");
    Files.delete(program.getDirectory().resolve("cursor"));
    forwardInbox(otherClinic);

    assertThat(acceptedTexts).containsExactly("one", "two", "real");
    assertThat(attemptKeys).doesNotHaveDuplicates();
  }

  @Test
  void oldCursorOfAnotherProgrammeSkipsNothing() throws Exception {
    Files.writeString(program.getDirectory().resolve("cursor"), "2 1 clinic\n");

    forwardInbox(clinic);
    forwardInbox(clinic);

    assertThat(acceptedTexts).containsExactly("one", "two");
  }

  @Test
  void refusesAFileThatIsNoCursor() throws Exception {
    for (String content : List.of("", "null", "{}", "[1]", "2 clinic")) {
      Files.writeString(program.getDirectory().resolve("cursor"), content);
      assertThatThrownBy(() -> forwardInbox(clinic)).hasMessageContaining("is not an inbox cursor");
    }
  }

  @Test
  void forwardsAQuarantinedNoteOnlyOnceItIsAccepted() throws Exception {
    forwardInbox(clinic);
    clinic.stopNode();
    clinic = program.deliverFromRevokedHandset(amina, "suspect");
    forwardInbox(clinic);
    assertThat(acceptedTexts).containsExactly("one", "two");

    clinic.client().postAction("/v1/inbox/3/accept");
    clinic.client().postAction("/v1/inbox/3/accept");
    forwardInbox(clinic);

    assertThat(acceptedTexts).containsExactly("one", "two", "suspect");
    assertThat(clinic.callApi("POST", "/v1/inbox/1/accept").getStatus()).isEqualTo(409);
    assertThat(clinic.callApi("POST", "/v1/inbox/9/accept").getStatus()).isEqualTo(404);
    assertThat(clinic.callApi("POST", "/v1/inbox/x/accept").getStatus()).isEqualTo(400);
  }

  /** Only the cursor file records what was posted, so a new one posts the present state. */
  @Test
  void newCursorFileRepeatsAPostWithTheSameKeyAndContentAndItsPresentStatus() throws Exception {
    forwardInbox(clinic);
    program.changeRoster(authority -> authority.revoke("amina"), clinic);
    Files.delete(program.getDirectory().resolve("cursor"));

    forwardInbox(clinic);

    assertThat(attemptKeys).map(attemptKeys::indexOf).containsExactly(0, 1, 0, 1);
    assertThat(receiver.calls.get(2).body())
        .isEqualTo(receiver.calls.get(0).body().replace("enrolled", "revoked"))
        .contains("revoked");
  }

  /**
   * A receiver that has never got a note needs its sender's present status, and one whose answer
   * was lost has got the earlier status. Without the cursor file the two histories are equal.
   */
  @Test
  void deviceCannotTellAnUnansweredPostFromNone() throws Exception {
    JsonNode entriesBefore = clinic.client().getJson("/v1/changes").path("entries");
    failureStatuses.addAll(List.of(504, 401));

    assertThatThrownBy(() -> forwardInbox(clinic)).hasMessageContaining("401");

    assertThat(attemptKeys).hasSize(2);
    assertThat(clinic.client().getJson("/v1/changes").path("entries")).isEqualTo(entriesBefore);
  }

  @Test
  void forwardedMarksThatARestoreErasedAreSetAgain() throws Exception {
    backUpClinic();
    forwardInbox(clinic);
    assertThat(clinic.client().getJson("/v1/inbox").findValuesAsText("forwarded"))
        .containsExactly("true", "true");
    restoreClinic();

    forwardInbox(clinic);

    assertThat(clinic.client().getJson("/v1/inbox").findValuesAsText("forwarded"))
        .as("forwarded marks after a restore")
        .containsExactly("true", "true");
  }

  @Test
  void restoreMarksNoEntryThatWasSkipped() throws Exception {
    backUpClinic();
    try (Forwarder forwarder = createForwarder(1)) {
      forwarder.forwardAvailable();
    }
    restoreClinic();

    forwardInbox(clinic);

    assertThat(acceptedTexts).containsExactly("two");
    assertThat(clinic.client().getJson("/v1/inbox").findValuesAsText("forwarded"))
        .containsExactly("false", "true");
  }

  @Test
  void retryOfAnEntryThatWasRefusedAfterARestoreHasTheSamePayload() throws Exception {
    backUpClinic();
    clinic.sendNote("amina", "after the backup");
    restoreClinic();
    failureStatuses.add(422);
    forwardInbox(clinic);
    clinic.client().postAction("/v1/inbox/1/accept");

    forwardInbox(clinic);

    assertThat(receiver.calls.get(0).body())
        .contains("\"recovered\":true")
        .isEqualTo(receiver.calls.get(2).body());
  }

  @Test
  void entryWithAReusedIndexInheritsNoMark() throws Exception {
    forwardInbox(clinic);
    program.stopNodes();
    clinic = program.startWipedNode("clinic");
    TestNode juma = program.startNode("juma", clinic);
    String failingId = juma.sendNote("clinic", "failing");
    juma.sendNote(
        NoteRequest.of("clinic", new byte[1], Priority.URGENT)
            .withAttachments(List.of(Attachment.of("a.jpg", "image/jpeg", new byte[1]))));
    clinic.waitForValue("/v1/inbox/2", "/attachments/0/state", "complete");
    receiver.responder =
        call ->
            new MockServer.Answer(
                call.body().contains(failingId)
                    ? 422
                    : call.body().contains("\"attachment\"") ? 413 : 204);

    forwardInbox(clinic);

    assertThat(clinic.client().getJson("/v1/inbox").findValuesAsText("forwarded"))
        .containsExactly("false", "false");
  }

  private void backUpClinic() throws IOException {
    clinic.stopNode();
    FileUtils.copyDirectory(
        program.getDataDirectory("clinic").getStoreDirectory().toFile(),
        program.getDirectory().resolve("backup").toFile());
    clinic = program.startNode("clinic");
  }

  private void restoreClinic() throws IOException {
    File store = program.getDataDirectory("clinic").getStoreDirectory().toFile();
    clinic.stopNode();
    FileUtils.deleteDirectory(store);
    FileUtils.moveDirectory(program.getDirectory().resolve("backup").toFile(), store);
    clinic = program.startNode("clinic");
  }

  private Forwarder createForwarder(long initialIndex) throws IOException, InterruptedException {
    return new Forwarder(
        clinic.client(),
        new Webhook(receiver.createClient("", "/")),
        program.getDirectory().resolve("cursor"),
        initialIndex,
        retrier,
        entry -> {});
  }

  private void forwardInbox(TestNode node) throws IOException, InterruptedException {
    MockServer.forwardInbox(
        node,
        program.getDirectory().resolve("cursor"),
        new Webhook(receiver.createClient("", "/")));
  }
}
