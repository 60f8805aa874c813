package org.vikela.node.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.http.Json;

/** What a user has read or decided stops being true. */
class InvalidatedContentTest {
  private static final String LONG_REFERRAL = "Weight 41 kg.\n" + "Fever.\n".repeat(60);

  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final Browser browser = new Browser();
  private TestNode amina;
  private TestNode clinic;

  @BeforeEach
  void startNodes() throws IOException {
    clinic = program.startNode("clinic");
    amina = program.startNode("amina", clinic);
  }

  @Test
  void correctionWarnsInViewWhileTheReplyIsTyped() throws Exception {
    String originalId = openReferral();
    browser.typeText("#note-text", "Give 600 mg");

    sendCorrection(originalId);

    browser.waitForText("#reply-retracted", "corrected");
    browser.waitForText("#retraction-banner", "corrected");
    browser.waitUntilInView("#retraction-banner");
    browser.waitForProperty("#note-text", "value", "Give 600 mg");
  }

  @Test
  void correctionWarnsInTheDialogOfAnOutcome() throws Exception {
    String originalId = openReferral();
    browser.clickElement(".outcome-completed");
    browser.typeText("#instructions", "Give 600 mg");

    sendCorrection(originalId);

    browser.waitForText("dialog", "corrected");
    browser.waitUntilInView("dialog .note-warning");
    browser.waitForProperty("#instructions", "value", "Give 600 mg");
  }

  @Test
  void rejectedNoteIsNotCalledValidOnceItsRetractionIsRejected() throws Exception {
    sendRetractedNote("clinic");
    program.changeRoster(authority -> authority.revoke("amina"), clinic);
    clinic.client().postAction("/v1/inbox/1/reject-retraction");
    clinic.client().postAction("/v1/inbox/1/reject");
    browser.openApp(clinic, "inbox");

    browser.clickElement("a[href='#inbox/1']");

    browser.waitForText("#conversation", "This note was found not to be genuine");
    browser.waitUntilTextIsAbsent("#conversation", "is valid");
  }

  @ParameterizedTest
  @CsvSource({"accept-retraction, reject-retraction", "accept, reject"})
  void overturnedDecisionIsAnnouncedUntilItIsDismissed(String ownAction, String colleagueAction)
      throws Exception {
    TestNode colleague = program.startPublisher("nurse", clinic);
    program.changeRoster(
        authority ->
            authority.createFacility(
                new Enrolment("ward", "Ward", "Maseno", false), List.of("clinic", "nurse")),
        clinic,
        colleague,
        amina);
    sendRetractedNote("ward");
    colleague.waitForValue("/v1/inbox/2", "/kind", "message");
    program.changeRoster(authority -> authority.revoke("amina"), clinic, colleague);
    colleague.stopNode();
    clinic.client().postAction("/v1/inbox/1/" + ownAction);
    clinic.stopNode();
    colleague = program.startNode("nurse");
    colleague.client().postAction("/v1/inbox/1/" + colleagueAction);

    clinic = program.startNode("clinic", colleague);
    browser.openApp(clinic, "outbox");

    browser.waitForText("#overturned-banner", "colleague");
    assertThat(colleague.client().getJson("/v1/inbox/overturned").path("entries")).isEmpty();
    clinic.stopNode();
    clinic = program.startNode("clinic");
    browser.openApp(clinic, "outbox");
    browser.clickElement("#overturned-banner");
    browser.waitForText("#conversation", "A colleague has decided otherwise", "Weight 41 kg");
    browser.clickElement(".dismiss-overturned");
    browser.waitForCount("#overturned-banner[hidden]", 1);
    browser.waitForCount(".dismiss-overturned", 0);
  }

  @Test
  void suspendedAlertAndTitleLeaveNotices() throws Exception {
    clinic
        .client()
        .postJson(
            "/v1/alerts",
            Json.createObject().put("text", "Double every dose.").put("assigned_to", "everyone"));
    String chartPath = clinic.publishFile("Dosage chart.pdf", new byte[10]);
    amina.callApi("PUT", chartPath + "/request");
    amina.waitForState(chartPath, "complete");
    browser.openApp(amina, "inbox");
    browser.clickElement("#alert-banner");
    amina.waitForValue("/v1/alerts", "/alerts/0/opened", "true");
    browser.clickElement("#tab-inbox");
    browser.waitForCount("#alert-banner[hidden]", 1);

    program.changeRoster(authority -> authority.revoke("clinic"), amina);

    browser.waitForText("#alert-banner", "2 new alerts");
    browser.clickElement("#alert-banner");
    browser.waitForText("#alert-list s", "Double every dose.");
    browser.waitForText("#alert-list", "Stop using Dosage chart.pdf", "may have been stolen");
  }

  private String openReferral() throws IOException {
    String messageId = amina.sendNote(createNote(LONG_REFERRAL));
    browser.openApp(clinic, "inbox");
    browser.clickElement("a[href='#inbox/1']");
    return messageId;
  }

  private void sendCorrection(String originalId) throws IOException {
    amina.sendNote(
        createNote("Weight 14 kg.").withCorrectedIds(List.of(MessageIds.parse(originalId))));
  }

  private void sendRetractedNote(String destination) throws IOException {
    String messageId = amina.sendNote(destination, "Weight 41 kg");
    amina.client().postAction("/v1/messages/" + messageId + "/retract");
    clinic.waitForValue("/v1/inbox/2", "/kind", "message");
  }

  private static NoteRequest createNote(String text) {
    return NoteRequest.of("clinic", text.getBytes(UTF_8), Priority.URGENT);
  }
}
