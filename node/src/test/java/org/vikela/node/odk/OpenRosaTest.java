package org.vikela.node.odk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.identity.Hashes;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.wire.ByteWriter;
import org.vikela.node.testing.Reply;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.store.DurableFiles;
import org.vikela.runtime.store.SqliteStore;
import org.w3c.dom.NodeList;

/** Follows OpenRosa's HTTP, Form List, Form Submission and Metadata specifications. */
class OpenRosaTest {
  private static final String LIST = "http://openrosa.org/xforms/xformsList";
  private static final String MANIFEST = "http://openrosa.org/xforms/xformsManifest";
  private static final String RESPONSE = "http://openrosa.org/http/response";
  private static final String FORM =
      """
      <h:html xmlns="http://www.w3.org/2002/xforms" xmlns:h="http://www.w3.org/1999/xhtml">
        <h:head><h:title>Fièvre &amp; &lt;cough></h:title>
          <model><instance><data %s><meta><instanceID/></meta></data></instance></model>
        </h:head><h:body/>
      </h:html>""";
  private static final String INSTANCE =
      """
      <data id="referral" xmlns:orx="http://openrosa.org/xforms"><name>Zoë</name>
        <vikela_priority>urgent</vikela_priority>
        <orx:meta><orx:instanceID> uuid:1 </orx:instanceID></orx:meta>
      </data>""";
  private static final String FORM_PART = createPart("xml_submission_file", "text/xml", INSTANCE);
  private static final String END = "--boundary--\r\n";

  @RegisterExtension final TestProgram program = new TestProgram();
  private TestNode amina;

  @BeforeEach
  void startNode() throws IOException {
    amina = program.startNode("amina");
  }

  @Test
  void formAndMediaPublishedElsewhereAreFetchedListedAndDownloaded() throws Exception {
    TestNode clinic = program.startNode("clinic", amina);
    byte[] form = FORM.formatted("id='referral' version='3'").getBytes(UTF_8);
    byte[] media = "name,label".getBytes(UTF_8);
    clinic.publishFile("referral-media/villages.csv", media);
    clinic.publishFile("referral-media/../escape.csv", new byte[1]);
    clinic.publishFile("referral.xml", form);
    clinic.publishFile("other.xml", "not XML".getBytes(UTF_8));
    await().until(() -> listForms(amina, "").getText().contains("manifestUrl"));

    Reply list = listForms(amina, "deviceID=collect%3A1");

    assertHeaders(list, 200);
    assertThat(list.getHeader("Content-Type")).isEqualTo("text/xml; charset=utf-8");
    assertThat(readTexts(list, LIST, "formID")).containsExactly("referral");
    assertThat(readTexts(list, LIST, "name")).containsExactly("Fièvre & <cough>");
    assertThat(readTexts(list, LIST, "version")).containsExactly("3");
    assertDownload(list, LIST, form);
    Reply manifest = Reply.sendGet(readTexts(list, LIST, "manifestUrl").get(0));
    assertThat(readTexts(manifest, MANIFEST, "filename")).containsExactly("villages.csv");
    assertDownload(manifest, MANIFEST, media);
  }

  @Test
  void formListFiltersByIdAndListsOlderVersionsOnRequest() throws Exception {
    TestNode clinic = program.startNode("clinic");
    for (String attributes :
        List.of("id='a' version='9'", "id='a' version='10'", "xmlns='urn:b'")) {
      clinic.publishFile(
          attributes.hashCode() + ".xml", FORM.formatted(attributes).getBytes(UTF_8));
    }

    assertThat(readTexts(listForms(clinic, ""), LIST, "formID"))
        .containsExactlyInAnyOrder("a", "urn:b");
    assertThat(readTexts(listForms(clinic, "formID=a"), LIST, "version")).containsExactly("10");
    assertThat(readTexts(listForms(clinic, "formID=a&listAllVersions=true"), LIST, "version"))
        .containsExactly("10", "9");
  }

  @Test
  void headAnswers204ToTheRightKeyOnly() throws Exception {
    assertHeaders(
        Reply.sendRequest(
            "HEAD", amina.node().getOdkUrl() + "/submission", HttpRequest.BodyPublishers.noBody()),
        204);
    assertThat(amina.callApi("HEAD", "/odk/wrong/submission").getStatus()).isEqualTo(401);
  }

  @Test
  void splitAndRepeatedSubmissionIsOneNoteWithEachFileOnce() throws Exception {
    String first =
        FORM_PART
            + createPart("a.jpg", "image/jpeg", "A")
            + createPart("*isIncomplete*", "text/plain", "yes")
            + END;
    String second = FORM_PART + createPart("b.jpg", "image/jpeg", "B") + END;
    for (String body : List.of(first, first, second, second)) {
      Reply reply = submitBody(body);
      assertHeaders(reply, 201);
      assertThat(readTexts(reply, RESPONSE, "message"))
          .singleElement()
          .asString()
          .contains("Maseno Clinic");
      amina.stopNode();
      startNode();
    }

    assertThat(amina.getOutboxCount()).isEqualTo(1);
    TestNode clinic = program.startNode("clinic", amina);
    clinic.waitForValue("/v1/inbox/1", "/attachments_pending", "false");
    assertThat(clinic.readInboxTexts()).containsExactly(INSTANCE);
    JsonNode entry = clinic.client().getJson("/v1/inbox/1");
    assertThat(entry.path("priority").asText()).isEqualTo("urgent");
    assertThat(entry.path("attachments"))
        .map(
            file ->
                file.path("name").asText()
                    + "="
                    + clinic.callApi("GET", file.path("content_path").asText()).getText())
        .containsExactly("a.jpg=A", "b.jpg=B");
  }

  @Test
  void firstRequestOfASplitSubmissionArrivesAndAnnouncesTheRest() throws Exception {
    TestNode clinic = program.startNode("clinic", amina);
    submitBody(
        FORM_PART
            + createPart("a.jpg", "image/jpeg", "A")
            + createPart("*isIncomplete*", "text/plain", "yes")
            + END);
    clinic.waitForValue("/v1/inbox/1", "/attachments/0/state", "complete");
    assertThat(clinic.callApi("GET", "/v1/inbox/1").getField("attachments_pending"))
        .isEqualTo("true");
    submitBody(FORM_PART + createPart("b.mp4", "video/mp4", "B") + END);
    clinic.waitForValue("/v1/inbox/1", "/attachments/1/state", "complete");
    assertThat(clinic.callApi("GET", "/v1/inbox/1").getField("attachments_pending"))
        .isEqualTo("false");
  }

  @Test
  void submissionOverALimitIsRefusedAndSavesNothing() throws Exception {
    assertRefused(FORM_PART + createPhotos(0, 1, 6_000_000) + END, 413, "0.jpg has 6000000 bytes");
    assertRefused(FORM_PART + createPhotos(0, 5, 1_000_000) + END, 413, "5000000 bytes");
    assertRefused(FORM_PART + createPhotos(0, 33, 1) + END, 413, "33 files");
    assertThat(amina.getOutboxCount()).isZero();
  }

  @Test
  void laterRequestThatExceedsTheLimitOfItsNoteIsRefused() throws Exception {
    assertHeaders(submitBody(FORM_PART + createPhotos(0, 4, 1_000_000) + END), 201);
    assertRefused(FORM_PART + createPhotos(4, 5, 1_000_000) + END, 413, "5000000 bytes");
    assertThat(amina.client().getJson("/v1/messages").at("/messages/0/attachments")).hasSize(4);
  }

  @Test
  void encryptedAnswersAreSavedAsTheLastPermittedFile() throws Exception {
    String answers = createPart("submission.xml.enc", "application/octet-stream", "A");
    assertHeaders(submitBody(FORM_PART + createPhotos(0, 31, 1) + answers + END), 201);
    JsonNode file = amina.client().getJson("/v1/messages").at("/messages/0/attachments/31");
    assertThat(file.path("name").asText()).isEqualTo("submission.xml.enc");
    assertThat(file.path("state").asText()).isEqualTo("saved");
  }

  @Test
  void changedContentUnderOneInstanceIdIsAConflict() throws Exception {
    submitBody(FORM_PART + createPart("a.jpg", "image/jpeg", "A") + END);
    assertRefused(FORM_PART + createPart("a.jpg", "image/jpeg", "B") + END, 409, "instanceID");
    assertRefused(FORM_PART.replace("Zoë", "Ann") + END, 409, "instanceID");
    assertThat(amina.getOutboxCount()).isEqualTo(1);
  }

  @Test
  void refusedSubmissionSavesNoPart() throws Exception {
    assertRefused(FORM_PART, 400, "multipart");
    assertRefused(createPart("other", "text/xml", INSTANCE) + END, 400, "xml_submission_file");
    assertRefused(FORM_PART.replace("uuid:1", "") + END, 400, "instanceID");
    assertRefused(FORM_PART.replace("</data>", "") + END, 400, "not valid XML");
    for (String character : List.of("&#29;", "&#x1d;", "\u001d")) {
      String body = FORM_PART.replace("Zoë", "<batch>A&#10;" + character + "</batch>") + END;
      assertRefused(body, 400, "'batch' has the invisible control character U+001D");
      assertRefused(body, 400, "Fill in the form again");
    }
    assertRefused(
        FORM_PART.replace("<data", "<!DOCTYPE data [<!ENTITY a 'b'>]><data") + END, 400, "DOCTYPE");
    assertRefused(FORM_PART.replace("Zoë", "A".repeat(65_537)) + END, 413, "NOT SENT");
    assertRefused(FORM_PART + createPart("a".repeat(300), "image/jpeg", "A") + END, 400, "name");
    assertThat(amina.getOutboxCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          </h:html>     | ``                                                  | not valid XML
          <h:html       | <!DOCTYPE html [<!ENTITY a 'b'>]><h:html            | DOCTYPE
          (?s).+        | <data/>                                             | not an XForm
          <instanceID/> | ``                                                  | instanceID
          </model>      | <submission action='http://localhost/x'/></model>   | submission action
          </model>      | <instance id='v' src='jr://file-csv/v.csv'/></model> | referral-media/v.csv
          </model>      | <bind nodeset='/data/meta' relevant='1 +'/></model> | display condition
          <h:body/>     | <h:body><input ref='/data/absent'/></h:body>        | /data/absent
          """)
  void unusableFormIsRefusedAndTheWorkingOneStays(
      String pattern, String replacement, String expectedText) throws Exception {
    TestNode clinic = program.startNode("clinic");
    String form = FORM.formatted("id='referral'");
    clinic.publishFile("referral.xml", form.getBytes(UTF_8));

    Reply reply =
        clinic.callApi(
            "POST",
            "/v1/files?name=referral.xml",
            form.replaceAll(pattern, replacement).getBytes(UTF_8));

    assertThat(reply.getStatus()).isEqualTo(400);
    assertThat(reply.getField("detail")).contains(expectedText);
    assertDownload(listForms(clinic, ""), LIST, form.getBytes(UTF_8));
  }

  @Test
  void newBytesUnderALiveNameAreTheOnlyVersionListed() throws Exception {
    TestNode clinic = program.startNode("clinic");
    String form = FORM.formatted("id='referral'");
    clinic.publishFile("referral.xml", form.getBytes(UTF_8));
    String mediaPath = clinic.publishFile("referral-media/v.csv", "name,label".getBytes(UTF_8));
    byte[] revised =
        FORM.formatted("id='referral' version='2'")
            .replace("<meta>", "<village/><meta>")
            .replace(
                "</model>",
                "<instance id='v' src='jr://file-csv/v.csv'/><instance id='last' src='jr://instance/last-saved'/></model>")
            .replace(
                "<h:body/>",
                """
                <h:body><select1 ref="/data/village"><label>Village</label>
                  <itemset nodeset="instance('v')/root/item"><value ref="name"/><label ref="label"/></itemset>
                </select1></h:body>""")
            .getBytes(UTF_8);

    Reply saved = clinic.callApi("POST", "/v1/files?name=referral.xml", revised);

    assertThat(saved.getStatus()).as(saved.getText()).isEqualTo(201);
    assertDownload(listForms(clinic, "listAllVersions=true"), LIST, revised);
    assertThat(clinic.callApi("GET", mediaPath).getField("kept")).isEqualTo("true");
  }

  @Test
  void oldFormIsListedAsOutdatedWhileTheNewOnesMediaAreMissing() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode juma = program.startNode("juma", 10_000, clinic);
    String form = FORM.formatted("id='referral'");
    clinic.publishFile("referral.xml", form.getBytes(UTF_8));
    await().until(() -> listForms(juma, "").getText().contains("downloadUrl"));

    clinic.publishFile("referral-media/v.csv", new byte[20_000]);
    String revised =
        FORM.formatted("id='referral' version='2'")
            .replace("</model>", "<instance id='v' src='jr://file-csv/v.csv'/></model>");
    juma.waitForState(clinic.publishFile("referral.xml", revised.getBytes(UTF_8)), "complete");

    Reply list = listForms(juma, "");
    assertDownload(list, LIST, form.getBytes(UTF_8));
    assertThat(readTexts(list, LIST, "name").get(0)).endsWith("(outdated)");
  }

  @Test
  void wipedDeviceListsNoFormsUntilItHasMetAPeer() throws Exception {
    amina.sendNote("clinic", "before the wipe");
    amina.stopNode();
    DurableFiles.deleteRecursively(program.getDataDirectory("amina").getStoreDirectory());
    startNode();
    assertHeaders(listForms(amina, ""), 503);

    program.startNode("clinic", amina);

    await().untilAsserted(() -> assertHeaders(listForms(amina, ""), 200));
  }

  @Test
  void resubmissionSendsAFailedFormAndItsAttachmentsOnceMore() throws Exception {
    byte[] partHash =
        Hashes.computeSha256(
            new ByteWriter()
                .writeString("uuid:1")
                .writeString("xml_submission_file")
                .toByteArray());
    Reply first =
        amina.callApi(
            "POST",
            "/v1/messages",
            "{\"destination\":\"clinic\",\"body_base64\":\"AA==\",\"ttl_s\":1}".getBytes(UTF_8),
            "Idempotency-Key",
            "odk:" + HexFormat.of().formatHex(partHash));
    amina.waitForState("/v1/messages/" + first.getField("message_id"), "expired_unconfirmed");

    String body = FORM_PART + createPart("a.jpg", "image/jpeg", "A") + END;
    assertHeaders(submitBody(body), 201);
    assertHeaders(submitBody(body), 201);

    assertThat(amina.getOutboxCount()).isEqualTo(2);
    assertThat(amina.client().getJson("/v1/messages").at("/messages/1/attachments")).hasSize(1);
    assertThat(amina.client().getJson("/v1/messages").findValues("resent_as")).hasSize(1);
  }

  @Test
  void resubmissionOfADeliveredAndDeletedFormSucceedsAndSendsNothing() throws Exception {
    program.startNode("clinic", amina);
    String body = FORM_PART + createPhotos(0, 1, 1) + END;
    submitBody(body);
    String messageId = getFirstMessageId();
    String path = "/v1/messages/" + messageId;
    amina.waitForState(path, "delivered");
    amina.waitForValue(path, "/attachments/0/state", "delivered");
    amina.client().deleteResource(path);

    assertHeaders(submitBody(body), 201);
    assertRefused(body.replace("Zoë", "Anna"), 409, messageId);
    assertThat(amina.getOutboxCount()).isZero();
  }

  @Test
  void resubmissionSendsADeletedFormWhoseAttachmentFailed() throws Exception {
    TestNode clinic = program.startNode("clinic", amina);
    submitBody(FORM_PART + END);
    String path = "/v1/messages/" + getFirstMessageId();
    amina.waitForState(path, "delivered");
    clinic.stopNode();
    String body = FORM_PART + createPhotos(0, 1, 1) + END;
    submitBody(body);
    PublicKeys keys = new PrivateKeys(new byte[PrivateKeys.SEED_BYTES]).getPublicKeys();
    program.changeRoster(
        authority -> authority.replace(authority.getDevice("clinic").enrolment(), keys), amina);
    amina.waitForValue(path, "/attachments/0/state", "undeliverable");
    amina.client().deleteResource(path);

    assertHeaders(submitBody(body), 201);

    assertThat(amina.client().getJson("/v1/messages").at("/messages/0/attachments")).hasSize(1);
  }

  /** Release 0.3.0 deleted the content of a note when it was delivered. */
  @Test
  void fileForADeliveredNoteWithoutStoredContentIsSent() throws Exception {
    program.startNode("clinic", amina);
    submitBody(FORM_PART + END);
    amina.waitForState("/v1/messages/" + getFirstMessageId(), "delivered");
    program.stopNodes();
    try (SqliteStore store = program.openStore("amina")) {
      WriteBatch.Write deletion =
          new WriteBatch.Write(MessageTables.OUTBOX_CONTENT, MessageTables.encodeKey(1), null);
      store.commit(new WriteBatch(List.of(deletion), List.of()));
    }
    startNode();

    assertHeaders(submitBody(FORM_PART + END), 201);
    assertThat(amina.getOutboxCount()).isEqualTo(1);
    assertHeaders(submitBody(FORM_PART + createPhotos(0, 1, 1) + END), 201);
    assertThat(amina.client().getJson("/v1/messages").at("/messages/1/attachments")).hasSize(1);
  }

  @Test
  void urgentFlagInAnyRepeatOrPossiblyInAnEncryptedFormIsUrgent() throws Exception {
    TestNode clinic = program.startNode("clinic", amina);
    clinic.publishFile("survey.xml", FORM.formatted("id='survey'").getBytes(UTF_8));
    clinic.publishFile(
        "referral.xml",
        FORM.formatted("id='referral'")
            .replace("<meta>", "<vikela_priority/><meta>")
            .getBytes(UTF_8));
    await().until(() -> readTexts(listForms(amina, ""), LIST, "formID").size() == 2);

    submitBody(FORM_PART.replace("<name>", "<child><vikela_priority/></child><name>") + END);
    for (String formId : List.of("referral", "unknown", "survey")) {
      String envelope =
          "<data id='%s' encrypted='yes'><meta><instanceID>%1$s</instanceID></meta></data>";
      submitBody(createPart("xml_submission_file", "text/xml", envelope.formatted(formId)) + END);
    }

    assertThat(amina.client().getJson("/v1/messages").findValuesAsText("priority"))
        .containsExactly("urgent", "urgent", "urgent", "routine");
  }

  @Test
  void largestAttachmentWithTheLongestAmharicNameArrives() throws Exception {
    String name = "ፎ".repeat(251) + ".jpg";

    assertHeaders(
        submitBody(FORM_PART + createPart(name, "image/jpeg", "A".repeat(1 << 20)) + END), 201);

    TestNode clinic = program.startNode("clinic", amina);
    clinic.waitForValue("/v1/inbox/1", "/attachments/0/state", "complete");
    assertThat(clinic.client().getJson("/v1/inbox/1").at("/attachments/0/name").asText())
        .isEqualTo(name);
  }

  private String getFirstMessageId() throws IOException {
    return amina.client().getJson("/v1/messages").at("/messages/0/message_id").asText();
  }

  private static String createPhotos(int startIndex, int endIndex, int sizeBytes) {
    return IntStream.range(startIndex, endIndex)
        .mapToObj(index -> createPart(index + ".jpg", "image/jpeg", "A".repeat(sizeBytes)))
        .collect(Collectors.joining());
  }

  private void assertRefused(String body, int expectedStatus, String expectedText)
      throws Exception {
    Reply reply = submitBody(body);
    assertHeaders(reply, expectedStatus);
    assertThat(readTexts(reply, RESPONSE, "message"))
        .singleElement()
        .asString()
        .contains(expectedText);
  }

  /** Submits with chunked transfer encoding, which a server must accept. */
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

  private static Reply listForms(TestNode node, String query) throws Exception {
    return Reply.sendGet(
        node.node().getOdkUrl() + "/formList?" + query, "X-OpenRosa-Version", "1.0");
  }

  private static String createPart(String name, String type, String content) {
    return "--boundary\r\nContent-Disposition: form-data; name=\"%s\"; filename=\"x\"\r\nContent-Type: %s\r\n\r\n%s\r\n"
        .formatted(name, type, content);
  }

  private static void assertHeaders(Reply reply, int expectedStatus) {
    assertThat(reply.getStatus()).as(reply.getText()).isEqualTo(expectedStatus);
    assertThat(reply.getHeader("X-OpenRosa-Version")).isEqualTo("1.0");
    assertThat(reply.getHeader("X-OpenRosa-Accept-Content-Length")).containsOnlyDigits();
    assertThat(reply.getHeader("Date")).endsWith(" GMT");
  }

  private static void assertDownload(Reply listing, String namespace, byte[] expected)
      throws Exception {
    assertThat(readTexts(listing, namespace, "hash"))
        .containsExactly(
            "md5:" + HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(expected)));
    assertThat(Reply.sendGet(readTexts(listing, namespace, "downloadUrl").get(0)).getBytes())
        .isEqualTo(expected);
  }

  private static List<String> readTexts(Reply reply, String namespace, String name)
      throws Exception {
    NodeList nodes =
        DocumentBuilderFactory.newDefaultNSInstance()
            .newDocumentBuilder()
            .parse(new ByteArrayInputStream(reply.getBytes()))
            .getElementsByTagNameNS(namespace, name);
    return IntStream.range(0, nodes.getLength())
        .mapToObj(index -> nodes.item(index).getTextContent())
        .toList();
  }
}
