package org.vikela.node.odk;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
import org.vikela.core.message.api.TermPage;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.node.testing.Reply;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

/** What the destination lists for the files of a submission. */
class SubmittedFilesTest {
  private static final String INSTANCE =
      "<data id='referral'><meta><instanceID>uuid:1</instanceID></meta></data>";

  @RegisterExtension final TestProgram program = new TestProgram();
  private TestNode amina;
  private TestNode clinic;

  @BeforeEach
  void startNodes() throws IOException {
    amina = program.startNode("amina");
    clinic = program.startNode("clinic", amina);
  }

  @ParameterizedTest
  @ValueSource(strings = {"message/rfc822", "multipart/related; boundary=inner"})
  void fileWithAMimeContainerTypeArrivesUnchanged(String contentType) throws Exception {
    String content = "Subject: POSITIVE\r\n\r\n--inner\r\n\r\nSee subject.\r\n--inner--\r\n";

    submitParts(
        createPart("result.eml", contentType, content) + createPart("a.jpg", "image/jpeg", "A"));

    clinic.waitForValue("/v1/inbox/1", "/attachments_pending", "false");
    JsonNode files = clinic.client().getJson("/v1/inbox/1").path("attachments");
    assertThat(clinic.callApi("GET", files.at("/0/content_path").asText()).getText())
        .isEqualTo(content);
    assertThat(files.findValuesAsText("content_type"))
        .containsExactly(contentType.replaceFirst(";.*", ""), "image/jpeg");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, Attachment.MAX_COUNT_PER_NOTE})
  void lastRequestWithoutANewFileEndsThePendingState(int fileCount) throws Exception {
    submitParts(
        IntStream.range(0, fileCount)
                .mapToObj(index -> createPart(index + ".jpg", "image/jpeg", "A"))
                .collect(Collectors.joining())
            + createPart("*isIncomplete*", "text/plain", "yes"));
    submitParts("");
    submitParts("");

    clinic.waitForValue("/v1/inbox/1", "/attachments_pending", "false");
    amina.waitForValue("/v1/messages", "/messages/0/attachments_pending", "false");
    assertThat(clinic.client().getJson("/v1/inbox/1").path("attachments")).hasSize(fileCount);
    assertThat(amina.client().getJson("/v1/messages").at("/messages/0/attachments"))
        .hasSize(fileCount);
  }

  @Test
  void searchFindsTheNameOfAFileOfALaterRequest() throws Exception {
    submitParts(
        createPart("a.jpg", "image/jpeg", "A") + createPart("*isIncomplete*", "text/plain", "yes"));
    submitParts(createPart("xray.jpg", "image/jpeg", "B"));

    clinic.waitForValue("/v1/inbox/1", "/attachments/1/state", "complete");
    assertThat(clinic.client().getJson("/v1/inbox/search?q=xray").path("entries")).hasSize(1);
    assertThat(amina.client().getJson("/v1/messages?q=xray").path("messages")).hasSize(1);
  }

  @Test
  void resendBetweenTwoRequestsHasTheFilesOfBoth() throws Exception {
    clinic.stopNode();
    submitParts(
        createPart("a.jpg", "image/jpeg", "A") + createPart("*isIncomplete*", "text/plain", "yes"));
    String firstId = amina.client().getJson("/v1/messages").at("/messages/0/message_id").asText();
    byte[] document =
        amina.client().getJson("/v1/messages/" + firstId).path("body_base64").binaryValue();
    amina.client().postAction("/v1/messages/" + firstId + "/cancel");
    String expiringId =
        amina.sendNote(
            new NoteRequest("clinic", document, Priority.URGENT, Micros.SECOND, "text/xml", null)
                .withReferences(null, MessageIds.parse(firstId)));
    amina.waitForState("/v1/messages/" + expiringId, "expired_unconfirmed");

    submitParts(createPart("b.jpg", "image/jpeg", "B"));

    JsonNode files = amina.client().getJson("/v1/messages").at("/messages/2/attachments");
    assertThat(files.findValuesAsText("name")).containsExactly("a.jpg", "b.jpg");
  }

  @Test
  void laterFileReachesEachDestinationThatHasTheForm() throws Exception {
    submitParts(
        createPart("a.jpg", "image/jpeg", "A") + createPart("*isIncomplete*", "text/plain", "yes"));
    JsonNode first = amina.client().getJson("/v1/messages").at("/messages/0");
    amina.sendNote(
        new NoteRequest(
                "juma",
                INSTANCE.getBytes(StandardCharsets.UTF_8),
                Priority.ROUTINE,
                Micros.DAY,
                "text/xml",
                null)
            .withReferences(null, MessageIds.parse(first.path("message_id").asText())));

    submitParts(createPart("b.jpg", "image/jpeg", "B"));

    assertThat(amina.client().getJson("/v1/messages").path("messages"))
        .hasSize(2)
        .allSatisfy(
            note ->
                assertThat(note.path("attachments").findValuesAsText("name")).contains("b.jpg"));
  }

  @Test
  @ExpectedToFail(message = "the search finds the added file")
  void searchFindsAnUnannouncedFileOfAnIndexedNote() throws Exception {
    submitParts("");
    for (int count = 1; count < TermPage.ENTRY_COUNT; count++) {
      amina.sendNote("clinic", "note");
    }
    clinic.waitForSearchIndex();
    submitParts(createPart("xray.jpg", "image/jpeg", "B"));

    clinic.waitForValue("/v1/inbox/1", "/attachments/0/state", "complete");
    assertThat(clinic.client().getJson("/v1/inbox/search?q=xray").path("entries"))
        .as("the search finds the added file")
        .hasSize(1);
  }

  @Test
  void fileCanFollowTheEndOfASplitSubmission() throws Exception {
    String incomplete = createPart("*isIncomplete*", "text/plain", "yes");
    for (String name : new String[] {"a.jpg", "b.jpg"}) {
      submitParts(createPart(name, "image/jpeg", "A") + incomplete);
      submitParts("");
    }

    clinic.waitForValue("/v1/inbox/1", "/attachments/1/state", "complete");
    clinic.waitForValue("/v1/inbox/1", "/attachments_pending", "false");
    assertThat(clinic.client().getJson("/v1/inbox/1").path("attachments").findValuesAsText("name"))
        .containsExactly("a.jpg", "b.jpg");
  }

  private void submitParts(String parts) throws Exception {
    Reply reply =
        Reply.sendRequest(
            "POST",
            amina.node().getOdkUrl() + "/submission",
            HttpRequest.BodyPublishers.ofString(
                createPart("xml_submission_file", "text/xml", INSTANCE) + parts + "--outer--\r\n"),
            "Content-Type",
            "multipart/form-data; boundary=outer");
    assertThat(reply.getStatus()).as(reply.getText()).isEqualTo(201);
  }

  private static String createPart(String name, String type, String content) {
    return "--outer\r\nContent-Disposition: form-data; name=\"%s\"\r\nContent-Type: %s\r\n\r\n%s\r\n"
        .formatted(name, type, content);
  }
}
