package org.vikela.node.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.vikela.node.app.Samples.REFERRAL;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.openqa.selenium.Keys;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

/** A draft with two tabs, a hanging node, or a send whose answer was lost. */
class DraftScreenTest {
  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final Browser browser = new Browser();
  @RegisterExtension final FaultProxy proxy = new FaultProxy();

  private TestNode amina;

  @BeforeEach
  void openForm() throws IOException {
    amina = program.startNode("amina");
    browser.openApp(proxy.connectNode(amina), "compose");
    browser.waitForCount("#note-text:enabled", 1);
  }

  @Test
  void photoThatIsChosenWhileTheAppIsLockedJoinsTheDraft() throws Exception {
    browser.writeNote("clinic", REFERRAL);
    amina.waitForValue("/v1/drafts/new", "/text", REFERRAL);
    browser.getDriver().executeScript("window.photoInput = document.querySelector('#photo-file')");
    amina.callApi("PUT", "/v1/pin", "{\"pin\": \"4711\"}".getBytes(UTF_8));
    amina.callApi("POST", "/v1/lock");
    browser.waitUntilInView("#pin");

    browser
        .getDriver()
        .executeScript(
            """
            const transfer = new DataTransfer();
            const bytes = Uint8Array.from(atob(arguments[0]), (character) => character.charCodeAt(0));
            transfer.items.add(new File([bytes], 'photo.jpg'));
            photoInput.files = transfer.files;
            photoInput.dispatchEvent(new Event('change'));
            """,
            Base64.getEncoder().encodeToString(Samples.createPhoto(64, 48)));
    browser.waitForCondition("body", "photoInput.value === ''");
    proxy.holdRequests("PUT /v1/drafts/new");
    browser.typeText("#pin", "4711\n");

    browser.waitForCount("fieldset:enabled #photo-list li", 1);
    proxy.releaseRequests();
    browser.clickElement("#send");
    browser.waitForText("#conversation", REFERRAL);
    assertThat(amina.client().getJson("/v1/messages").at("/messages/0/attachments")).hasSize(1);
  }

  @Test
  void twoTabsKeepTheirOwnTextAndPhotosThroughReloads() throws Exception {
    writeReferralInSecondTab();
    Path photo =
        Files.write(program.getDirectory().resolve("photo.jpg"), Samples.createPhoto(64, 48));
    browser.typeText("#photo-file", photo.toString());
    browser.waitForCount("fieldset:enabled #photo-list li", 1);
    browser.switchTab();
    browser.writeNote("juma", "Gloves");
    await().until(() -> listDraftTexts().contains("Gloves"));
    browser.waitForText("#draft-list", "Girl, 3");

    browser.reloadPage();
    browser.waitForProperty("#note-text", "value", "Gloves");
    browser.clickElement("#send");

    browser.waitForText("#conversation", "Gloves");
    assertThat(amina.client().getJson("/v1/messages").at("/messages/0/attachments")).isEmpty();
    browser.clickElement("#tab-compose");
    browser.waitForText("#draft-list", "To Maseno Clinic", "Girl, 3");
    browser.waitForCount("#photo-list li", 0);
    browser.switchTab();
    browser.reloadPage();
    browser.waitForProperty("#note-text", "value", REFERRAL);
    browser.waitForCount("#photo-list li", 1);
  }

  @Test
  void sendInAnotherTabKeepsTheDraft() throws Exception {
    writeReferralInSecondTab();
    browser.switchTab();
    browser.writeNote("juma", "Gloves");
    browser.clickElement("#send");
    browser.waitForText("#conversation", "Gloves");

    assertThat(listDraftTexts()).containsExactly(REFERRAL);
    browser.switchTab();
    browser.clickElement("#tab-outbox");
    browser.clickElement("#tab-compose");
    browser.waitForProperty("#note-text", "value", REFERRAL);
  }

  @Test
  void draftThatAnotherTabHasSentTakesANewReferralWithoutAConflict() throws Exception {
    browser.writeNote("clinic", "Gloves");
    amina.waitForValue("/v1/drafts/new", "/text", "Gloves");
    browser.openSecondTab();
    browser.openApp(proxy.connectNode(amina), "compose");
    browser.waitForProperty("#note-text", "value", "Gloves");
    browser.clickElement("#send");
    browser.waitForText("#conversation", "Gloves");
    browser.switchTab();
    browser.typeText("#note-text", Keys.chord(Keys.CONTROL, "a"), REFERRAL);

    browser.clickElement("#send");

    browser.waitForText("#conversation", REFERRAL);
    assertThat(amina.getOutboxCount()).isEqualTo(2);
  }

  @Test
  void photosWithoutADraftDoNotJoinTheNextNote() throws Exception {
    amina.callApi("PUT", "/v1/drafts/new.photos", "{\"photos\": [\"AAAA\"]}".getBytes(UTF_8));
    browser.reloadPage();
    browser.writeNote("clinic", REFERRAL);
    amina.waitForValue("/v1/drafts/new", "/text", REFERRAL);
    browser.reloadPage();

    browser.clickElement("#send");

    browser.waitForText("#conversation", REFERRAL);
    assertThat(amina.client().getJson("/v1/messages").at("/messages/0/attachments")).isEmpty();
  }

  @Test
  void hangingWriteShowsTheWarningAndTheLeavePrompt() {
    browser
        .getDriver()
        .executeScript("Object.defineProperty(XMLHttpRequest.prototype, 'timeout', {set() {}})");
    proxy.holdRequests("PUT /v1/drafts/new");

    browser.typeText("#note-text", "Fever");

    browser.waitForText("#compose-error", "not stored yet");
    browser.waitForCondition(
        "body", "!window.dispatchEvent(new Event('beforeunload', {cancelable: true}))");
    proxy.releaseRequests();
    browser.waitForCount("#compose-error[hidden]", 1);
  }

  @Test
  void retryOfACancelledNoteKeepsTheDraftAndSendsItOnRequest() throws Exception {
    amina.callApi("POST", "/v1/messages/" + sendWithLostAnswer() + "/cancel");

    browser.clickElement("#send");
    browser.waitForText("#compose-error", "Nothing was sent", "Maseno Clinic", "Cancelled");

    browser.clickElement("#send");
    amina.waitForValue("/v1/messages", "/messages/1/state", "saved");
  }

  @Test
  void editOfADraftThatAnotherTabHasChangedKeepsItsPhoto() throws Exception {
    amina.callApi("PUT", "/v1/drafts/new", "{\"text\": \"Rash\"}".getBytes(UTF_8));
    amina.callApi("PUT", "/v1/drafts/new.photos", "{\"photos\": [\"AAAA\"]}".getBytes(UTF_8));
    browser.reloadPage();
    browser.waitForCount("#photo-list li", 1);
    browser.openSecondTab();
    browser.openApp(proxy.connectNode(amina), "compose");
    browser.clickElement("#photo-list button");
    await().until(() -> listDraftTexts().equals(List.of("Rash")));
    browser.switchTab();

    browser.clickElement("#urgent");

    await().until(() -> listDraftTexts().size() == 3);
    browser.waitForText("#draft-list", "Rash");
    browser.reloadPage();
    browser.waitForProperty("#urgent", "checked", "true");
    browser.waitForCount("#photo-list li", 1);
  }

  @Test
  void conflictNamesTheFirstRecipientAlsoAfterAReload() throws Exception {
    sendWithLostAnswer();
    browser.typeText("#recipient", Keys.chord(Keys.CONTROL, "a"), "juma");
    browser.clickElement("#recipient-matches button");

    browser.clickElement("#send");

    browser.waitForText("#compose-error", "addressed to Maseno Clinic");
    browser.reloadPage();
    browser.waitForText("#compose-error", "addressed to Maseno Clinic");
  }

  private void writeReferralInSecondTab() throws IOException {
    browser.openSecondTab();
    browser.openApp(proxy.connectNode(amina), "compose");
    browser.writeNote("clinic", REFERRAL);
    amina.waitForValue("/v1/drafts/new", "/text", REFERRAL);
  }

  /** Returns the id of the note, which is saved. */
  private String sendWithLostAnswer() throws IOException {
    browser.writeNote("clinic", REFERRAL);
    proxy.dropAnswers("POST /v1/messages");
    browser.clickElement("#send");
    browser.waitForText("#compose-error", "may not be saved");
    proxy.dropAnswers("");
    return amina.client().getJson("/v1/messages").at("/messages/0/message_id").asText();
  }

  private List<String> listDraftTexts() throws Exception {
    List<String> texts = new ArrayList<>();
    for (JsonNode key : amina.client().getJson("/v1/drafts").path("keys")) {
      texts.add(amina.callApi("GET", "/v1/drafts/" + key.asText()).getJson().path("text").asText());
    }
    return texts;
  }
}
