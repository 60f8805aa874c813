package org.vikela.node.odk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;
import org.vikela.node.testing.Reply;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.store.SqliteStore;

/** Repeats submissions whose delivered notes are deleted or lost. */
class DeletedSubmissionTest {
  private static final String INSTANCE =
      "<data id='referral'><name>Zoë</name><meta><instanceID>uuid:1</instanceID></meta></data>";
  private static final String FORM_PART = createPart("xml_submission_file", "text/xml", INSTANCE);
  private static final String END = "--boundary--\r\n";

  @RegisterExtension final TestProgram program = new TestProgram();
  private TestNode amina;

  @BeforeEach
  void startNode() throws IOException {
    amina = program.startNode("amina");
  }

  @Test
  void repeatOfASplitSubmissionSucceedsAfterItsNoteIsDeleted() throws Exception {
    TestNode clinic = program.startNode("clinic", amina);
    String first =
        FORM_PART + createPhotos(0, 1, 1) + createPart("*isIncomplete*", "text/plain", "yes") + END;
    String second = FORM_PART + createPhotos(1, 2, 1) + END;
    submitBody(first);
    submitBody(second);
    String messageId = getFirstMessageId();
    String path = "/v1/messages/" + messageId;
    amina.waitForState(path, "delivered");
    amina.waitForValue(path, "/attachments/0/state", "delivered");
    amina.waitForValue(path, "/attachments/1/state", "delivered");
    amina.client().deleteResource(path);
    amina.stopNode();
    amina = program.startNode("amina", clinic);

    assertStatus(submitBody(first), 201);
    assertStatus(submitBody(FORM_PART + createPhotos(0, 2, 1) + END), 201);
    assertStatus(submitBody(second), 201);
    assertRefused(second.replace("Zoë", "Anna"), 409, messageId);
    assertRefused(FORM_PART + createPhotos(1, 2, 2) + END, 409, messageId);
    assertThat(amina.getOutboxCount()).isZero();

    String third = FORM_PART + createPhotos(2, 3, 1) + END;
    assertRefused(third.replace("Zoë", "Anna"), 409, messageId);
    assertRefused(FORM_PART + createPhotos(1, 3, 2) + END, 409, messageId);
    assertStatus(submitBody(third), 201);
    assertStatus(submitBody(third), 201);
    assertStatus(submitBody(FORM_PART + createPhotos(0, 3, 1) + END), 201);
    assertThat(amina.getOutboxCount()).isOne();
    clinic.waitForValue("/v1/inbox/2", "/attachments/0/name", "2.jpg");
    clinic.waitForValue("/v1/inbox/2", "/repeat_of", messageId);
  }

  /** Delivers {@code body} to a facility's only member, and returns that member after a wipe. */
  private TestNode loseForm(String body) throws Exception {
    amina.stopNode();
    program.setOdkDestination("ward");
    startNode();
    TestNode clinic = program.startNode("clinic", amina);
    program.changeRoster(
        authority ->
            authority.createFacility(
                new Enrolment("ward", "Ward", "Maseno", false), List.of("clinic")),
        amina,
        clinic);
    submitBody(body);
    String path = "/v1/messages/" + getFirstMessageId();
    amina.waitForValue(path, "/replication", "single_member");
    clinic.stopNode();
    program.getDataDirectory("clinic").deleteStore();
    clinic = program.startNode("clinic", amina);
    amina.waitForValue(path, "/loss_suspected", "true");
    return clinic;
  }

  @Test
  void changedFormIsRefusedWhileItsLossIsSuspected() throws Exception {
    loseForm(FORM_PART + END);
    String messageId = getFirstMessageId();
    String changedBody = FORM_PART.replace("Zoë", "Anna") + END;

    assertRefused(changedBody, 409, messageId);
    amina.client().deleteResource("/v1/messages/" + messageId);
    assertRefused(changedBody, 409, messageId);

    assertStatus(submitBody(FORM_PART + END), 201);
    assertThat(amina.getOutboxCount()).isOne();
  }

  @Test
  void lostFormIsSentAgainWithANewFileAfterItsDeletion() throws Exception {
    TestNode wipedClinic =
        loseForm(FORM_PART + createPart("*isIncomplete*", "text/plain", "yes") + END);
    amina.client().deleteResource("/v1/messages/" + getFirstMessageId());
    String completeBody = FORM_PART + createPhotos(0, 1, 1) + END;

    assertStatus(submitBody(completeBody), 201);
    assertStatus(submitBody(completeBody), 201);

    assertThat(amina.getOutboxCount()).isOne();
    await()
        .until(
            () ->
                wipedClinic
                    .client()
                    .getJson("/v1/inbox")
                    .findValuesAsText("name")
                    .contains("0.jpg"));
  }

  @Test
  void formThatWasLostWithAFacilitysOnlyMemberIsSentAgainOnce() throws Exception {
    TestNode wipedClinic = loseForm(FORM_PART + END);

    assertStatus(submitBody(FORM_PART + END), 201);
    assertStatus(submitBody(FORM_PART + END), 201);

    assertThat(amina.getOutboxCount()).isEqualTo(2);
    await()
        .until(
            () ->
                wipedClinic
                    .client()
                    .getJson("/v1/inbox")
                    .findValuesAsText("kind")
                    .contains("message"));
  }

  @Test
  void resendOfADeletedFormIsARepeatOnlyIfItIsUnchanged() throws Exception {
    TestNode clinic = program.startNode("clinic", amina);
    submitBody(FORM_PART + END);
    String firstId = getFirstMessageId();

    String secondId = deleteAndResend(firstId, INSTANCE);
    String thirdId = deleteAndResend(secondId, INSTANCE);
    String changedId = deleteAndResend(thirdId, INSTANCE.replace("Zoë", "Anna"));

    clinic.waitForValue("/v1/inbox/4", "/message_id", changedId);
    assertThat(clinic.client().getJson("/v1/inbox").path("entries"))
        .map(entry -> entry.path("repeat_of").asText())
        .containsExactly("", firstId, firstId, "");
  }

  private String deleteAndResend(String messageId, String document) throws Exception {
    amina.waitForState("/v1/messages/" + messageId, "delivered");
    amina.client().deleteResource("/v1/messages/" + messageId);
    return amina.sendNote(
        new NoteRequest(
                "clinic", document.getBytes(UTF_8), Priority.URGENT, Micros.DAY, "text/xml", null)
            .withReferences(null, MessageIds.parse(messageId)));
  }

  @Test
  void formThatTheAppResentIsNotSentAgainAfterItsDeletion() throws Exception {
    submitBody(FORM_PART + END);
    String firstId = getFirstMessageId();
    amina.client().postAction("/v1/messages/" + firstId + "/cancel");
    String path =
        "/v1/messages/"
            + amina.sendNote(
                new NoteRequest(
                        "clinic",
                        INSTANCE.getBytes(UTF_8),
                        Priority.URGENT,
                        Micros.DAY,
                        "text/xml",
                        null)
                    .withReferences(null, MessageIds.parse(firstId)));
    program.startNode("clinic", amina);
    amina.waitForState(path, "delivered");
    amina.client().deleteResource(path);

    assertStatus(submitBody(FORM_PART + END), 201);

    assertThat(amina.getOutboxCount()).isOne();
  }

  /** Nothing tells the same form from a changed one, which 201 would drop. */
  @Test
  void formWhoseTombstoneHasNoDigestIsNotSentAgain() throws Exception {
    deleteFormWithoutDigest();

    assertRefused(FORM_PART.replace("Zoë", "Anna") + END, 409, "cannot be compared");
    assertRefused(FORM_PART + END, 409, "already delivered");

    assertThat(amina.getOutboxCount()).isZero();
  }

  /** Delivers and deletes a form, and leaves the tombstone that release 0.4.0 wrote. */
  private void deleteFormWithoutDigest() throws Exception {
    submitBody(FORM_PART + END);
    String path = "/v1/messages/" + getFirstMessageId();
    program.stopNodes();
    try (SqliteStore store = program.openStore("amina")) {
      HexFormat hex = HexFormat.of();
      long digest = new NoteContent("text/xml", INSTANCE.getBytes(UTF_8)).computeDigest();
      replaceInRow(store, MessageTables.OUTBOX, hex.toHexDigits(digest), hex.toHexDigits(0L));
      // Deletion computes the digests of parts only for a submission.
      replaceInRow(
          store,
          MessageTables.OUTBOX_CONTENT,
          hex.formatHex("text/xml".getBytes(UTF_8)),
          hex.formatHex("text/csv".getBytes(UTF_8)));
    }
    startNode();
    program.startNode("clinic", amina);
    amina.waitForState(path, "delivered");
    amina.client().deleteResource(path);
  }

  private static void replaceInRow(SqliteStore store, Table table, String oldHex, String newHex) {
    byte[] key = MessageTables.encodeKey(1);
    HexFormat hex = HexFormat.of();
    byte[] row =
        hex.parseHex(
            hex.formatHex(Objects.requireNonNull(store.get(table, key))).replace(oldHex, newHex));
    store.commit(new WriteBatch(List.of(new WriteBatch.Write(table, key, row)), List.of()));
  }

  private String getFirstMessageId() throws IOException {
    return amina.client().getJson("/v1/messages").at("/messages/0/message_id").asText();
  }

  private static String createPhotos(int startIndex, int endIndex, int sizeBytes) {
    return IntStream.range(startIndex, endIndex)
        .mapToObj(index -> createPart(index + ".jpg", "image/jpeg", "A".repeat(sizeBytes)))
        .collect(Collectors.joining());
  }

  private Reply submitBody(String body) throws Exception {
    return Reply.sendRequest(
        "POST",
        amina.node().getOdkUrl() + "/submission?deviceID=1",
        HttpRequest.BodyPublishers.ofInputStream(
            () -> new ByteArrayInputStream(body.getBytes(UTF_8))),
        "Content-Type",
        "multipart/form-data; boundary=boundary",
        "X-OpenRosa-Version",
        "1.0");
  }

  private static String createPart(String name, String type, String content) {
    return "--boundary\r\nContent-Disposition: form-data; name=\"%s\"; filename=\"x\"\r\nContent-Type: %s\r\n\r\n%s\r\n"
        .formatted(name, type, content);
  }

  private void assertRefused(String body, int expectedStatus, String expectedText)
      throws Exception {
    Reply reply = submitBody(body);
    assertStatus(reply, expectedStatus);
    assertThat(reply.getText()).contains(expectedText);
  }

  private static void assertStatus(Reply reply, int expectedStatus) {
    assertThat(reply.getStatus()).as(reply.getText()).isEqualTo(expectedStatus);
  }
}
