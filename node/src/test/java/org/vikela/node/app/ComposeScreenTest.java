package org.vikela.node.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.node.app.Samples.REFERRAL;

import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.Keys;
import org.vikela.core.identity.Enrolment;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

class ComposeScreenTest {
  private static final String SEND_CALL = "POST /v1/messages";

  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final Browser browser = new Browser();
  @RegisterExtension final FaultProxy proxy = new FaultProxy();

  private TestNode amina;

  @BeforeEach
  void openForm() throws IOException {
    amina = program.startNode("amina");
    browser.openApp(proxy.connectNode(amina), "compose");
  }

  @Test
  void draftSurvivesAReloadWhileTypingAndIsNotInBrowserStorage() throws Exception {
    browser.clickElement("#urgent");
    browser.writeNote("maséno", REFERRAL);

    browser.reloadPage();

    browser.waitForProperty("#note-text", "value", REFERRAL);
    browser.waitForProperty("#recipient", "value", "Maseno Clinic, Maseno");
    browser.waitForProperty("#urgent", "checked", "true");
    assertThat(
            (String)
                browser
                    .getDriver()
                    .executeScript("return JSON.stringify([localStorage, sessionStorage])"))
        .contains("token")
        .doesNotContain("Girl", "clinic");
    browser.saveScreenshot("compose");
  }

  @Test
  void formIsLockedDuringASlowSend() throws Exception {
    browser.writeNote("clinic", REFERRAL);
    proxy.holdRequests(SEND_CALL);

    browser.clickElement("#send");

    browser.waitForCount("#note-text:disabled, #recipient:disabled, #send:disabled", 3);
    browser.clickElement("#tab-inbox");
    browser.clickElement("#tab-compose");
    browser.waitForProperty("#note-text:disabled", "value", REFERRAL);
    proxy.releaseRequests();
    browser.waitForText("#conversation", "Saved", REFERRAL);
    assertThat(amina.getOutboxCount()).isEqualTo(1);
  }

  @Test
  void retryAfterALostAnswerAnEditAndAReloadSavesOneNote() throws Exception {
    sendWithLostAnswer();
    browser.typeText("#note-text", " ", Keys.BACK_SPACE);
    browser.reloadPage();
    browser.waitForText("#compose-error", "may not be saved");

    browser.clickElement("#send");

    browser.waitForText("#conversation", "Saved", REFERRAL);
    assertThat(amina.getOutboxCount()).isEqualTo(1);
    assertThat(amina.client().getJson("/v1/drafts").required("keys")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"POST /v1/messages, 502", "GET /v1/messages/.+, 429"})
  void discardWarnsAfterAnErrorThatMayFollowASavedNote(String call, int status) throws Exception {
    browser.writeNote("clinic", REFERRAL);
    proxy.replaceAnswers(call, status);
    browser.clickElement("#send");
    browser.waitForText("#compose-error", "may not be saved");

    browser.clickElement("#discard");

    browser.waitForText("dialog", "may have been sent already");
    assertThat(amina.getOutboxCount()).isEqualTo(1);
  }

  @Test
  void textAddedAfterALostAnswerIsKeptAndSentOnlyOnRequest() throws Exception {
    sendWithLostAnswer();
    browser.typeText("#note-text", " She vomits.");

    browser.clickElement("#send");
    browser.waitForText("#compose-error", "saved before you changed it");
    assertThat(amina.getOutboxCount()).isEqualTo(1);

    browser.clickElement("#send");
    browser.waitForText("#conversation", "She vomits.");
    assertThat(amina.getOutboxCount()).isEqualTo(2);
  }

  @Test
  void textTypedWhileTheNodeIsDownIsStoredOnceItRuns() throws Exception {
    browser.writeNote("clinic", "Fever");
    amina.stopNode();
    browser.typeText("#note-text", " and cough");
    browser.waitForText("#compose-error", "not stored yet");

    amina = program.startNode("amina");
    proxy.connectNode(amina);

    amina.waitForValue("/v1/drafts/new", "/text", "Fever and cough");
    browser.waitForCount("#compose-error[hidden]", 1);
  }

  @Test
  void noteOfSpacesIsRefused() throws Exception {
    browser.writeNote("clinic", "  \n\u00a0\u200b");

    browser.clickElement("#send");

    browser.waitForText("#compose-error", "The note is empty");
    browser.waitUntilInView("#compose-error");
    assertThat(amina.getOutboxCount()).isZero();
  }

  @Test
  void pickerOffersFacilitiesFirstAndCountsFurtherMatches() throws Exception {
    try (ProgramDirectory directory = ProgramDirectory.open(program.getDirectory())) {
      directory.enrollDevices(
          IntStream.range(0, 7)
              .mapToObj(index -> new Enrolment("nurse" + index, "Nurse " + index, "Maseno", false))
              .toList());
    }
    program.changeRoster(
        authority ->
            authority.createFacility(
                new Enrolment("ward", "Ward Dispensary", "Maseno", false),
                List.of("nurse0", "nurse1")),
        amina);
    browser.reloadPage();
    browser.waitForText("#recipient-matches", "Ward Dispensary", "Facility", "2 phones");

    browser.typeText("#recipient", "maseno");

    browser.waitForText("#recipient-matches li", "Ward Dispensary");
    browser.waitForText("#picker .more", "3 not shown");
    browser.saveScreenshot("picker");
    browser.clickElement("#picker .more");
    browser.waitForCount("#recipient-matches li", 9);
  }

  @Test
  void pickerOffersTheUsualRecipientFirst() throws Exception {
    for (String destination : List.of("juma", "clinic", "juma")) {
      amina.sendNote(destination, "stock");
    }
    browser.reloadPage();
    browser.waitForText("#recipient-matches li", "Juma");
    browser.waitForCount("#recipient-matches li", 2);
  }

  @Test
  void photoIsShrunkTurnedUprightAndKeptWithTheDraft(@TempDir Path directory) throws Exception {
    Path photo = Files.write(directory.resolve("photo.jpg"), Samples.createPhoto(2400, 1800));
    assertThat(Files.size(photo)).isGreaterThan(1 << 20);
    browser.writeNote("clinic", REFERRAL);
    browser.typeText(
        "#photo-file", Files.writeString(directory.resolve("text.jpg"), "text").toString());
    browser.waitForText("#compose-error", "cannot read that file");
    browser.typeText("#photo-camera", photo.toString());
    browser.waitForCount("fieldset:enabled #photo-list canvas", 1);
    browser.reloadPage();
    browser.waitForCount("#photo-list canvas", 1);
    browser.saveScreenshot("compose-photo");

    browser.clickElement("#send");

    browser.waitForText("#conversation", "The photo follows the text");
    browser.saveScreenshot("sent-photo");
    TestNode clinic = program.startNode("clinic", amina);
    clinic.waitForValue("/v1/inbox/1", "/attachments/0/state", "complete");
    byte[] received =
        clinic
            .callApi(
                "GET",
                clinic.client().getJson("/v1/inbox/1").at("/attachments/0/content_path").asText())
            .getBytes();
    BufferedImage image = ImageIO.read(new ByteArrayInputStream(received));
    assertThat(received.length).isLessThanOrEqualTo(150_000);
    assertThat(image.getHeight()).isGreaterThan(image.getWidth());
    assertThat((image.getRGB(image.getWidth() - 9, 9) >> 16) & 0xff)
        .as("red at the top right")
        .isGreaterThan(0x80);
  }

  private void sendWithLostAnswer() {
    browser.writeNote("clinic", REFERRAL);
    proxy.dropAnswers(SEND_CALL);
    browser.clickElement("#send");
    browser.waitForText("#compose-error", "may not be saved");
    proxy.dropAnswers("");
  }
}
