package org.vikela.node.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.vikela.node.app.Samples.REFERRAL;
import static org.vikela.node.app.Samples.createUrgentNote;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

/** What the screen of an open note shows and marks while its conversation changes. */
class OpenNoteTest {
  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final Browser browser = new Browser();
  @RegisterExtension final FaultProxy proxy = new FaultProxy();

  private TestNode clinic;
  private TestNode amina;

  @BeforeEach
  void startNodes() throws IOException {
    clinic = program.startNode("clinic");
    amina = program.startNode("amina", clinic);
  }

  @Test
  void followUpBelowPhotosIsReadOnlyOnceItIsInView() throws Exception {
    sendFollowUp(deliverReferralWithPhotos());
    browser.openApp(clinic, "inbox");
    browser.setScreenSize(390, 720);
    browser.recordRequests();

    browser.clickElement("a[href='#inbox/1']");
    clinic.waitForValue("/v1/inbox/1", "/read", "true");

    assertThat(browser.getDriver().executeScript("return requests.join()"))
        .asString()
        .doesNotContain("PATCH v1/inbox/2");
    browser.waitForText("#urgent-banner", "1 urgent note unread");
    browser.clickElement("#next-unread");
    clinic.waitForValue("/v1/inbox/2", "/read", "true");
    browser.waitForCondition("body", "[...document.images].every((image) => image.complete)");
    browser.waitUntilInView("#conversation li:last-child .note-body");
  }

  @Test
  void retractionClosesTheViewerAndShowsAtAnyScrollPosition() throws Exception {
    String messageId = deliverReferralWithPhotos();
    openFirstNote();
    browser.clickElement(".attachment + .attachment button.photo");
    browser.waitUntilInView("dialog img");

    amina.callApi("POST", "/v1/messages/" + messageId + "/retract", "{}".getBytes(UTF_8));

    browser.waitForCount("dialog", 0);
    browser.waitUntilInView("#retraction-banner");
    browser.waitForText("#retraction-banner", "Do not act on");
    browser.saveScreenshot("retracted-while-open");
    browser.clickElement("#close-note");
    browser.waitForCount("#retraction-banner[hidden]", 1);
  }

  @Test
  void answerAfterAGroupIsOutsideThatGroupsBox() throws Exception {
    String submission =
        """
        <data id="birth"><mother><name>Akinyi</name>
          <baby><medicine><dose>1</dose></medicine><allergy>none</allergy></baby>
          <bleeding>heavy</bleeding>
        </mother></data>""";
    amina.sendNote(
        new NoteRequest(
            "clinic", submission.getBytes(UTF_8), Priority.ROUTINE, Micros.DAY, "text/xml", null));

    openFirstNote();

    browser.waitForText(".answers", "heavy");
    assertThat(
            browser
                .getDriver()
                .executeScript(
                    "return [...document.querySelectorAll('.answers dl')].map((answer) => answer.parentElement.firstChild.textContent)"))
        .isEqualTo(List.of("mother", "medicine", "baby", "mother"));
    browser.saveScreenshot("nested-groups");
  }

  @Test
  void markUnreadOnANoteThatHasJustArrivedDoesNotMarkItRead() throws Exception {
    String messageId = amina.sendNote("clinic", "Fever");
    browser.setScreenSize(1280, 800);
    openFirstNote();
    clinic.waitForValue("/v1/inbox/1", "/read", "true");
    sendFollowUp(messageId);
    browser.waitForText("#conversation", "Worse");
    browser.waitForText("#urgent-banner", "1 urgent note unread");
    browser.recordRequests();

    browser.clickElement("#conversation li:last-child .mark-unread");

    assertThat(browser.getDriver().executeScript("return requests.join()"))
        .asString()
        .containsOnlyOnce("PATCH v1/inbox/2");
  }

  @Test
  void unfinishedReplyStaysInItsFormWhenAnotherNoteJoins() throws Exception {
    String messageId = clinic.sendNote("amina", "How is she?");
    amina.waitForValue("/v1/inbox/1", "/message_id", messageId);
    sendFollowUp(messageId);
    browser.openApp(clinic, "outbox");
    browser.clickElement(".note-row");
    browser.typeText("#note-text", "Bring her");
    sendFollowUp(messageId);
    clinic.waitForValue(
        "/v1/drafts/reply-" + clinic.callApi("GET", "/v1/inbox/1").getField("message_id"),
        "/text",
        "Bring her");

    browser.reloadPage();

    browser.waitForProperty("#note-text", "value", "Bring her");
  }

  @Test
  void deletionElsewhereClosesTheViewerAndErasesTheReply() throws Exception {
    String messageId = deliverReferralWithPhotos();
    openFirstNote();
    browser.typeText("#note-text", "Akinyi");
    clinic.waitForValue("/v1/drafts/reply-" + messageId, "/text", "Akinyi");
    browser.clickElement(".attachment + .attachment button.photo");

    clinic.client().deleteResource("/v1/inbox/1");

    browser.waitForCount("dialog, #compose-form", 0);
    await().until(() -> clinic.client().getJson("/v1/drafts").required("keys").isEmpty());
  }

  @Test
  void searchResultsFollowADeletionElsewhere() throws Exception {
    amina.deliverNote("clinic", REFERRAL);
    amina.deliverNote("clinic", "Weekly report");
    browser.openApp(clinic, "inbox");
    browser.waitForCount(".note-row", 2);
    browser.typeText("#inbox-search", "girl");
    browser.waitForCount(".note-row", 1);

    clinic.client().deleteResource("/v1/inbox/1");

    browser.waitForCount(".note-row", 0);
  }

  @Test
  void replyToAFollowUpOutlastsTheDeletionOfTheFirstNote() throws Exception {
    sendFollowUp(amina.sendNote("clinic", "Fever"));
    browser.openApp(clinic, "inbox");
    browser.clickElement("a[href='#inbox/2']");
    browser.typeText("#note-text", "Bring her");

    clinic.client().deleteResource("/v1/inbox/1");
    browser.waitUntilTextIsAbsent("#conversation", "Fever");
    browser.waitForCount(".note-row", 1);

    browser.clickElement("#send");
    browser.waitForText("#conversation .out", "Bring her");
  }

  @Test
  void formFollowsTheNoteThatGetsItsIndexAfterAReset() throws Exception {
    String messageId = amina.sendNote("clinic", "Cough");
    browser.openApp(proxy.connectNode(clinic), "inbox");
    browser.clickElement("a[href='#inbox/1']");
    browser.typeText("#note-text", "Give syrup");
    clinic.waitForValue("/v1/drafts/reply-" + messageId, "/text", "Give syrup");
    program.stopNodes();
    clinic = program.startWipedNode("clinic");
    program.startNode("juma", clinic).deliverNote("clinic", "Convulsions");

    proxy.connectNode(clinic);

    browser.waitForText("#conversation", "Convulsions");
    browser.waitForText("#compose-form", "Reply to Juma");
    browser.waitForProperty("#note-text", "value", "");
    assertThat(
            browser
                .getDriver()
                .executeScript("return document.querySelector('#toast').textContent"))
        .isEqualTo("");
  }

  @Test
  void noteThatArrivesAtTheOpenIndexStaysUnread() throws Exception {
    browser.openApp(clinic, "inbox");
    browser.getDriver().executeScript("location.hash = 'inbox/1'");
    browser.waitForText("#note-pane", "not on this phone");
    browser.recordRequests();

    amina.sendNote(createUrgentNote("clinic", REFERRAL));

    browser.waitForText("#conversation", REFERRAL);
    assertThat(browser.getDriver().executeScript("return requests.join()"))
        .asString()
        .doesNotContain("PATCH");
    browser.clickElement("#conversation .note-body");
    clinic.waitForValue("/v1/inbox/1", "/read", "true");
  }

  @Test
  void setAsideGapShowsItsReasonAndCanBeRetried() throws Exception {
    TestNode juma = program.startNode("juma");
    juma.sendExpiringNote("clinic", "We have no malaria tests left.");
    clinic.stopNode();
    clinic = program.startNode("clinic", juma);
    juma.deliverNote("clinic", REFERRAL);
    clinic.callApi(
        "PATCH", "/v1/inbox/1", "{\"set_aside\": {\"reason\": \"422: no body\"}}".getBytes(UTF_8));
    openFirstNote();
    browser.waitForText("#conversation", "did not arrive", "422: no body");

    browser.clickElement(".accept");

    browser.waitForCondition("body", "location.hash === '#inbox/3'");
    browser.getDriver().executeScript("location.hash = 'inbox/1'");
    browser.waitForCount("a.accepted", 1);
    browser.waitUntilTextIsAbsent("#conversation", "arrived since");
  }

  @Test
  void refusedPhotoDoesNotSayThatItsNoteIsAbsent() throws Exception {
    deliverReferralWithPhotos();
    clinic.callApi(
        "PATCH",
        "/v1/inbox/1",
        "{\"set_aside\": {\"reason\": \"Attachment 'a.jpg': HTTP 413\"}}".getBytes(UTF_8));

    openFirstNote();

    browser.waitForText("#conversation", "or one of its files", "Attachment 'a.jpg': HTTP 413");
    browser.waitUntilTextIsAbsent("#conversation", "not there");
  }

  @Test
  void rowsOfARetractionAndAReplyNameTheirReferral() throws Exception {
    String messageId = amina.sendNote("clinic", REFERRAL);
    sendFollowUp(messageId);
    amina.callApi(
        "POST",
        "/v1/messages/" + messageId + "/retract",
        "{\"reason\": \"Wrong patient\"}".getBytes(UTF_8));

    browser.openApp(clinic, "inbox");

    browser.waitForText("a[href='#inbox/3']", "Wrong patient", "About: Girl, 3");
    browser.waitForText("a[href='#inbox/2']", "Worse", "About: Girl, 3");
  }

  private void openFirstNote() {
    browser.openApp(clinic, "inbox");
    browser.clickElement("a[href='#inbox/1']");
  }

  private String deliverReferralWithPhotos() throws IOException {
    byte[] photo = Samples.createPhoto(480, 360);
    String messageId =
        amina.sendNote(
            createUrgentNote("clinic", "Rash")
                .withAttachments(
                    List.of(
                        Attachment.of("a.jpg", "image/jpeg", photo),
                        Attachment.of("b.jpg", "image/jpeg", photo))));
    clinic.waitForValue("/v1/inbox/1", "/attachments/0/state", "complete");
    clinic.waitForValue("/v1/inbox/1", "/attachments/1/state", "complete");
    return messageId;
  }

  private void sendFollowUp(String messageId) throws IOException {
    String followUpId =
        amina.sendNote(
            createUrgentNote("clinic", "Worse").withReferences(MessageIds.parse(messageId), null));
    amina.waitForState("/v1/messages/" + followUpId, "delivered");
  }
}
