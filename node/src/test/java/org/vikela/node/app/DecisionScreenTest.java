package org.vikela.node.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.node.app.Samples.REFERRAL;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.http.Json;

/** Notes whose status changes after they arrive. */
class DecisionScreenTest {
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
  void oneDisputedRetractionIsAcceptedAndTheOthersAreRejectedTogether() throws Exception {
    for (int index : List.of(1, 3, 5)) {
      amina.client().postAction("/v1/messages/" + amina.sendNote("clinic", REFERRAL) + "/retract");
      clinic.waitForValue("/v1/inbox/" + (index + 1), "/kind", "message");
      clinic.callApi("PATCH", "/v1/inbox/" + index, "{\"read\": true}".getBytes(UTF_8));
    }
    program.changeRoster(authority -> authority.revoke("amina"), clinic);
    browser.openApp(clinic, "inbox");
    browser.clickElement("#filter-undecided");
    browser.waitForText("a[href='#inbox/5']", "Retraction in doubt", "Girl, 3");
    browser.saveScreenshot("disputed-list");

    browser.clickElement("a[href='#inbox/5']");
    browser.waitForText("#conversation", "may still need care", REFERRAL, "does not apply until");
    browser.saveScreenshot("disputed");
    browser.clickElement(".accept-retraction");
    browser.clickElement("#dialog-confirm");
    browser.waitForText("#conversation", "The sender has retracted this note");

    browser.getDriver().executeScript("location.hash = 'inbox/3'");
    browser.clickElement(".rejectRetractions");
    browser.waitForText("dialog", "Reject 2 retractions?");
    browser.clickElement("#dialog-confirm");
    browser.waitForText("#conversation", "The note is valid", "Rejected retraction");
    browser.saveScreenshot("retraction-rejected");
    assertThat(clinic.client().getJson("/v1/inbox").findValues("rejected_retraction")).hasSize(2);
    assertThat(clinic.client().getJson("/v1/inbox/search").path("undecided_count").asInt())
        .isZero();
  }

  @Test
  void rejectionOfARetractionCanBeUndone() throws Exception {
    amina.client().postAction("/v1/messages/" + amina.sendNote("clinic", REFERRAL) + "/retract");
    clinic.waitForValue("/v1/inbox/2", "/kind", "message");
    clinic.callApi("PATCH", "/v1/inbox/1", "{\"read\": true}".getBytes(UTF_8));
    program.changeRoster(authority -> authority.revoke("amina"), clinic);
    browser.openApp(clinic, "inbox");
    browser.clickElement("a[href='#inbox/1']");
    browser.clickElement(".reject-retraction");
    browser.waitForText("#conversation", "The note is valid");

    browser.clickElement(".accept-retraction");
    browser.clickElement("#dialog-confirm");

    browser.waitForText("#conversation", "The sender has retracted this note");
  }

  @Test
  void quarantinedCorrectionSaysThatItIsOne() throws Exception {
    sendCorrectedNote();
    clinic.waitForValue("/v1/inbox/2", "/kind", "message");
    program.changeRoster(authority -> authority.revoke("amina"), clinic);
    browser.openApp(clinic, "inbox");

    browser.clickElement("a[href='#inbox/2']");

    browser.waitForText("#conversation", "Weight 14 kg", "a correction of an earlier note");
  }

  @Test
  void deletionOfACorrectionSaysThatItsOriginalStays() throws Exception {
    sendCorrectedNote();
    browser.openApp(clinic, "inbox");
    browser.clickElement("a[href='#inbox/2']");
    browser.waitForText("#conversation", "Weight 14 kg");

    browser.clickElement("#conversation .delete");

    browser.waitForText("dialog", "Its other versions stay");
  }

  @Test
  void revokedSendersNotesAreAcceptedTogetherWithoutHerRetraction() throws Exception {
    amina.sendNote("clinic", "first");
    amina.client().postAction("/v1/messages/" + amina.sendNote("clinic", "second") + "/retract");
    clinic.waitForValue("/v1/inbox/3", "/kind", "message");
    program.changeRoster(authority -> authority.revoke("amina"), clinic);
    browser.openApp(clinic, "inbox");
    browser.clickElement("a[href='#inbox/1']");

    browser.clickElement(".acceptNotes");
    browser.waitForText("dialog", "Accept 2 notes?");
    browser.saveScreenshot("accept-all");
    browser.clickElement("#dialog-confirm");

    browser.waitForText("#toast", "Your decision is saved");
    assertThat(clinic.client().getJson("/v1/inbox/search").findValuesAsText("kind"))
        .containsExactlyInAnyOrder("message", "message", "quarantined");
    assertThat(clinic.client().getJson("/v1/inbox/search").findValues("disputed_by")).hasSize(1);
  }

  @Test
  void revokedHandsetsCorrectionWarnsUntilItIsRejected() throws Exception {
    sendCorrectedNote();
    clinic.waitForValue("/v1/inbox/2", "/kind", "message");
    clinic.callApi("PATCH", "/v1/inbox/1", "{\"read\": true}".getBytes(UTF_8));
    program.changeRoster(authority -> authority.revoke("amina"), clinic);
    browser.openApp(clinic, "inbox");
    browser.waitForText("a[href='#inbox/1']", "Correction in doubt");

    browser.clickElement("a[href='#inbox/1']");
    browser.waitForText("#conversation", "Weight 41 kg", "which version is right");
    browser.clickElement(".open-disputed-correction");
    browser.waitForText("#conversation", "Weight 14 kg");
    browser.waitUntilTextIsAbsent("#conversation", "replaces an earlier one");
    browser.clickElement(".reject");

    browser.waitForText("#conversation", "Weight 14 kg", "found not to be genuine");
    assertThat(clinic.client().getJson("/v1/inbox/1").has("disputed_correction")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({".accept, true", ".reject, false"})
  void deletedCorrectionIsDecidedOnItsCard(String selector, boolean replaced) throws Exception {
    sendCorrectedNote();
    clinic.waitForValue("/v1/inbox/2", "/kind", "message");
    clinic.callApi("PATCH", "/v1/inbox/1", "{\"read\": true}".getBytes(UTF_8));
    clinic.client().deleteResource("/v1/inbox/2");
    program.changeRoster(authority -> authority.revoke("amina"), clinic);
    browser.openApp(clinic, "inbox");
    browser.clickElement("a[href='#inbox/1']");

    browser.clickElement(".open-disputed-correction");
    browser.waitForText("#conversation", "This note was deleted");
    browser.clickElement(selector);

    clinic.waitForValue("/v1/inbox/search", "/undecided_count", "0");
    assertThat(clinic.client().getJson("/v1/inbox/1").has("corrected_by")).isEqualTo(replaced);
  }

  @Test
  void retractionOfADeletedNoteIsDecidedOnItsOwnCard() throws Exception {
    amina.client().postAction("/v1/messages/" + amina.sendNote("clinic", REFERRAL) + "/retract");
    clinic.waitForValue("/v1/inbox/2", "/kind", "message");
    clinic.client().deleteResource("/v1/inbox/1");
    program.changeRoster(authority -> authority.revoke("amina"), clinic);
    browser.openApp(clinic, "inbox");
    browser.clickElement("a[href='#inbox/2']");

    browser.clickElement(".reject-retraction");

    clinic.waitForValue("/v1/inbox/2", "/rejected", "true");
  }

  @Test
  void noteThatTheRecordsSystemKeepsFailingIsListedAndSkipped() throws Exception {
    amina.deliverNote("clinic", REFERRAL);
    clinic.callApi(
        "PATCH", "/v1/inbox/1", "{\"failing\": {\"reason\": \"HTTP 500\"}}".getBytes(UTF_8));
    browser.openApp(clinic, "inbox");
    browser.clickElement("#filter-setAside");
    browser.clickElement("a[href='#inbox/1']");
    browser.waitForText("#conversation", "HTTP 500", "later notes wait");

    browser.clickElement(".skip");

    clinic.waitForValue("/v1/inbox/1", "/set_aside/reason", "Skipped after HTTP 500");
  }

  @Test
  void correctionReplacesItsOriginal() throws Exception {
    sendCorrectedNote();
    browser.openApp(clinic, "inbox");
    browser.waitForText("#inbox-list", "Weight 14 kg", "Replaced by a correction");
    browser.waitUntilTextIsAbsent("#inbox-list", "41 kg");
    browser.saveScreenshot("corrected-list");

    browser.clickElement("a[href='#inbox/1']");
    browser.waitForText("#conversation", "Act only on the correction");
    browser.waitForText("#note-pane", "Reply to");
    browser.waitUntilTextIsAbsent("#note-pane", "41 kg");
    browser.saveScreenshot("corrected");
    browser.clickElement(".open-correction");

    browser.waitForText("#conversation", "Weight 14 kg", "replaces an earlier one");
  }

  private void sendCorrectedNote() throws IOException {
    String originalId = amina.sendNote("clinic", "Weight 41 kg");
    amina
        .client()
        .postJson(
            "/v1/messages",
            Json.createObject()
                .put("destination", "clinic")
                .put("body_base64", "Weight 14 kg".getBytes(UTF_8))
                .put("corrects", originalId));
  }
}
