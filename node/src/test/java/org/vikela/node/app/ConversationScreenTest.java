package org.vikela.node.app;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.vikela.node.app.Samples.REFERRAL;
import static org.vikela.node.app.Samples.createUrgentNote;

import java.net.http.HttpRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.WriteBatch;
import org.vikela.node.testing.Reply;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.store.SqliteStore;

class ConversationScreenTest {
  private static final String ANSWER = "Give the first dose now. We are expecting her.";
  private static final String FORM =
      """
      <h:html xmlns="http://www.w3.org/2002/xforms" xmlns:h="http://www.w3.org/1999/xhtml">
        <h:head><h:title>Child referral</h:title><model>
          <instance><data id="referral">
            <name/><signs/><photo/><vikela_priority/><meta><instanceID/></meta>
          </data></instance>
          <bind nodeset="/data/photo" type="binary"/>
        </model></h:head>
        <h:body>
          <input ref="/data/name"><label>Name of the child</label></input>
          <select ref="/data/signs"><label>Danger signs</label>
            <item><label>Very sleepy</label><value>lethargy</value></item>
            <item><label>Cannot drink</label><value>no_fluids</value></item>
          </select>
          <upload ref="/data/photo" mediatype="image/*"><label>Photo of the rash</label></upload>
        </h:body>
      </h:html>""";
  private static final String SUBMISSION =
      """
      --boundary
      Content-Disposition: form-data; name="xml_submission_file"; filename="submission.xml"
      Content-Type: text/xml

      <data id="referral"><name>Akinyi Odhiambo</name><signs>lethargy no_fluids</signs>
        <photo>rash.jpg</photo><vikela_priority>urgent</vikela_priority>
        <meta><instanceID>uuid:1</instanceID></meta></data>
      --boundary
      Content-Disposition: form-data; name="rash.jpg"; filename="rash.jpg"
      Content-Type: image/jpeg

      %s
      --boundary--
      """;

  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final Browser browser = new Browser();

  @Test
  void replyNamesItsReferralAtBothEnds() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    amina.deliverNote("clinic", REFERRAL);
    amina.deliverNote("clinic", "Weekly report");
    browser.openApp(clinic, "inbox");
    browser.clickElement("a[href='#inbox/1']");
    browser.waitForText("#compose-form", "Reply to Amina Achieng, Kisian", "About: Girl, 3");
    browser.typeText("#note-text", ANSWER);

    browser.clickElement("#tab-compose");
    browser.waitForText("#draft-list", "To Amina Achieng", ANSWER);
    browser.getDriver().navigate().back();
    browser.waitForProperty("#note-text", "value", ANSWER);
    browser.clickElement("#send");

    browser.waitForText("#conversation .in", "Answered");
    browser.waitForText("#conversation .out", ANSWER);
    amina.waitForValue(
        "/v1/inbox/1",
        "/in_reply_to",
        clinic.client().getJson("/v1/inbox/1").path("message_id").asText());
    browser.openApp(amina, "inbox");
    browser.clickElement("#inbox-list a");
    browser.waitForText("#conversation .in", "Maseno Clinic", "About: Girl, 3", ANSWER);
    browser.waitForProperty("#conversation .out .note-body", "textContent", REFERRAL);
    browser.waitForCount("#conversation > li", 2);
    browser.saveScreenshot("conversation");
    browser.setScreenSize(1366, 700);
    browser.saveScreenshot("conversation-laptop");
  }

  @Test
  void noteThatArrivesOnAnUnattendedScreenStaysUnread() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    String messageId = amina.sendNote("clinic", "Fever");
    browser.openApp(clinic, "inbox");
    browser.clickElement("#inbox-list a");
    clinic.waitForValue("/v1/inbox/1", "/read", "true");

    amina.callApi(
        "POST",
        "/v1/messages",
        "{\"destination\": \"clinic\", \"body_base64\": \"V29yc2U=\", \"in_reply_to\": \"%s\"}"
            .formatted(messageId)
            .getBytes(UTF_8));

    browser.waitForText("#conversation", "Worse");
    browser.waitForText("#unread-count", "1");
    assertThat(clinic.client().getJson("/v1/inbox/2").required("read").asBoolean()).isFalse();
    browser.clickElement("#conversation li:last-child .note-body");
    clinic.waitForValue("/v1/inbox/2", "/read", "true");
  }

  @Test
  void submissionShowsItsQuestionsWithThePhotoInside() throws Exception {
    TestNode clinic = program.startNode("clinic");
    clinic.publishFile("referral.xml", FORM.getBytes(UTF_8));
    TestNode amina = program.startNode("amina", clinic);
    submitReferral(amina, Samples.createPhoto(640, 560));
    browser.openApp(clinic, "inbox");
    browser.waitForText("#urgent-list", "Child referral", "Akinyi Odhiambo");

    browser.clickElement("#urgent-list a");

    browser.waitForText(
        ".answers",
        "Name of the child",
        "Akinyi Odhiambo",
        "Danger signs",
        "Very sleepy",
        "Cannot drink");
    browser.waitForCondition(".answers img[alt='Photo of the rash']", "element.naturalWidth > 0");
    browser.waitUntilTextIsAbsent("#conversation", "<", "uuid", "vikela_priority");
    browser.waitForProperty("#urgent", "checked", "true");
    browser.waitForCount(".note-row", 1);
    browser.saveScreenshot("referral");
    browser.clickElement("button.photo");
    browser.waitUntilInView("dialog img");
  }

  @Test
  void photoIsAnnouncedUntilItArrives() throws Exception {
    TestNode amina = program.startNode("amina");
    submitReferral(amina, Samples.createPhoto(64, 48));
    byte[] textKey =
        HexFormat.of()
            .parseHex(amina.client().getJson("/v1/messages").at("/messages/0/message_id").asText());
    program.startNode("juma", amina).waitForValue("/v1/status", "/queues/urgent_count", "1");
    program.stopNodes();
    // The carrier keeps the text, and no fragment of the photo.
    try (SqliteStore store = program.openStore("juma")) {
      List<WriteBatch.Write> deletions = new ArrayList<>();
      store.scan(
          MessageTables.COPY,
          (key, row) -> deletions.add(new WriteBatch.Write(MessageTables.COPY, key, null)));
      deletions.removeIf(deletion -> Arrays.equals(deletion.key(), textKey));
      store.commit(new WriteBatch(deletions, List.of()));
    }
    TestNode clinic = program.startNode("clinic", program.startNode("juma"));
    browser.openApp(clinic, "inbox");
    browser.clickElement("#urgent-list a");
    browser.waitForText(".answers", "does not have the form", "Akinyi Odhiambo", "is on its way");
    browser.saveScreenshot("photo-pending");

    program.startNode("amina", clinic);

    browser.waitForCondition(".answers img", "element.naturalWidth > 0");
    browser.waitUntilTextIsAbsent("#conversation", "on its way");
  }

  @Test
  void noteIsDeletedOnlyAfterConfirmation() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    amina.deliverNote("clinic", REFERRAL);
    browser.openApp(clinic, "inbox");
    browser.clickElement("#inbox-list a");
    browser.typeText("#note-text", ANSWER);
    browser.doubleTapElement(".delete");
    browser.saveScreenshot("delete");
    browser.clickElement("#dialog-cancel");
    assertThat(clinic.readInboxTexts()).containsExactly(REFERRAL);

    deleteOpenNote();
    clinic.waitForValue("/v1/inbox/1", "/kind", "deleted");
    await().until(() -> clinic.client().getJson("/v1/drafts").required("keys").isEmpty());

    browser.openApp(amina, "outbox");
    browser.clickElement("#outbox-list a");
    deleteOpenNote();
  }

  @Test
  void deletingAReferralErasesItsDeliveredReplyAndShowsTheOneOnItsWay() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    Long referralId = MessageIds.parse(amina.sendNote("clinic", REFERRAL));
    clinic.waitForValue("/v1/inbox/1", "/kind", "message");
    String deliveredPath =
        "/v1/messages/"
            + clinic.sendNote(createUrgentNote("amina", ANSWER).withReferences(referralId, null));
    clinic.waitForState(deliveredPath, "delivered");
    amina.stopNode();
    clinic.sendNote(createUrgentNote("amina", "Bring her card.").withReferences(referralId, null));
    browser.openApp(clinic, "inbox");
    browser.clickElement("#inbox-list a");

    browser.clickElement(".in .delete");
    browser.waitForText("dialog", "Your 2 replies");
    browser.clickElement("#dialog-confirm");

    clinic.waitForValue(deliveredPath, "/deleted", "true");
    browser.waitForText("#toast", "A reply that is still on its way stays");
    browser.waitForText("#conversation", "This note was deleted", "Bring her card.");
    browser.waitUntilTextIsAbsent("#conversation", ANSWER, REFERRAL);
    browser.saveScreenshot("deleted-with-reply");
  }

  private static void submitReferral(TestNode sender, byte[] photo) throws Exception {
    String body = SUBMISSION.replace("\n", "\r\n").formatted(new String(photo, ISO_8859_1));
    Reply reply =
        Reply.sendRequest(
            "POST",
            sender.node().getOdkUrl() + "/submission",
            HttpRequest.BodyPublishers.ofString(body, ISO_8859_1),
            "Content-Type",
            "multipart/form-data; boundary=boundary");
    assertThat(reply.getStatus()).as(reply.getText()).isEqualTo(201);
  }

  private void deleteOpenNote() {
    browser.clickElement(".delete");
    browser.clickElement("#dialog-confirm");
    browser.waitForText("#conversation", "This note was deleted");
    browser.waitForCondition("body", "!element.textContent.includes('Girl, 3')");
  }
}
