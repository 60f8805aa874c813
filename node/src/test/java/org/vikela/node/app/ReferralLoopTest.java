package org.vikela.node.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.node.app.Samples.REFERRAL;
import static org.vikela.node.app.Samples.createUrgentNote;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.identity.Enrolment;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.http.Json;

/** A referral's way back, from the nurse's screen through a carrier to the worker's. */
class ReferralLoopTest {
  private static final String INSTRUCTIONS = "Amoxicillin 250 mg <b>twice</b> a day";

  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final Browser browser = new Browser();

  @ParameterizedTest
  @CsvSource({
    "en,Not yet seen,Seen,Patient arrived,Completed,Follow up on",
    "fr,Pas encore vu,Vu,Patient arrivé,Terminé,Suivi le",
    "sw,Bado haujaonwa,Umeonwa,Mgonjwa amefika,Imekamilika,Fuatilia"
  })
  void workerSeesEachStepAndTheFollowUp(
      String language,
      String unseen,
      String seen,
      String arrived,
      String completed,
      String followUp)
      throws Exception {
    program.setParameter("message.overdue_s", 0);
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", program.startNode("juma", clinic));
    String path = "/v1/messages/" + amina.sendNote(createUrgentNote("clinic", REFERRAL));
    amina.waitForValue(path, "/status/state", "unseen");
    browser.setScreenSize(360, 740);
    openInLanguage(amina, language, "outbox");
    browser.waitForText("#overdue-list li", unseen, "Maseno Clinic");
    browser.saveScreenshot(language + "-loop-unseen");

    browser.openSecondTab();
    browser.setScreenSize(360, 740);
    openInLanguage(clinic, language, "inbox");
    browser.clickElement("#urgent-list a");
    browser.waitForText("#conversation .statements", seen);
    amina.waitForValue(path, "/status/state", "seen");
    amina.waitForValue(path, "/overdue", "false");
    browser.clickElement(".outcome-arrived");
    browser.waitForText("#conversation .statement", arrived);
    browser.clickElement(".outcome-completed");
    browser.typeText("#instructions", INSTRUCTIONS);
    browser.clickElement("#follow-up-7");
    browser.saveScreenshot(language + "-loop-complete");
    browser.clickElement("#dialog-confirm");
    clinic.waitForValue("/v1/inbox/1", "/status/statements/2/delivered", "true");
    browser.waitForText("#conversation .statement", completed, INSTRUCTIONS);
    browser.saveScreenshot(language + "-loop-nurse");

    browser.switchTab();
    browser.waitForText("#outbox-list li", completed, followUp);
    browser.clickElement("#outbox-list a");
    browser.waitForText(
        "#conversation .statements", completed, INSTRUCTIONS, followUp, arrived, seen);
    browser.saveScreenshot(language + "-loop-worker");
  }

  @Test
  void colleagueWhoWasAwayCorrectsAnOutcome() throws Exception {
    program.changeRoster(
        authority ->
            authority.createFacility(
                new Enrolment("ward", "Ward Dispensary", "Maseno", false),
                List.of("clinic", "juma")));
    TestNode clinic = startWithRoster("clinic");
    TestNode amina = startWithRoster("amina", clinic);
    String path = "/v1/messages/" + amina.sendNote(createUrgentNote("ward", REFERRAL));
    amina.waitForState(path, "delivered");
    setStatus(clinic, 1, Json.createObject().put("state", "arrived"));

    TestNode juma = startWithRoster("juma", clinic);
    juma.waitForValue("/v1/inbox/1", "/status/state", "arrived");
    browser.openApp(juma, "inbox");
    browser.waitForText("#inbox-list li", "Patient arrived");
    browser.clickElement("#inbox-list a");
    browser.clickElement(".outcome-did_not_arrive");
    browser.waitForText("dialog", "“Patient arrived” will be shown as a mistake");
    browser.clickElement("#dialog-confirm");

    amina.waitForValue(path, "/status/state", "did_not_arrive");
    clinic.waitForValue("/v1/inbox/1", "/status/state", "did_not_arrive");
    browser.waitForText("#conversation .wrong", "Patient arrived", "A mistake");
    juma.waitForValue("/v1/inbox/1", "/status/statements/1/delivered", "true");
    browser.waitForText("#conversation .statement", "It has reached Amina");
    browser.saveScreenshot("loop-corrected");
    browser.clickElement(".undo-outcome");
    amina.waitForValue(path, "/status/state", "seen");
    browser.openApp(amina, "outbox");
    browser.waitForText("#outbox-list li", "Seen", "Outcome corrected");
  }

  @Test
  void outboxListsDueFollowUpsSearchesAndTakesAnAddition() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    for (String patient : List.of("Baraka Ouma", "Neema Atieno")) {
      amina.waitForState(
          "/v1/messages/" + amina.sendNote(createUrgentNote("clinic", patient)), "delivered");
    }
    setStatus(clinic, 1, createCompletion(LocalDate.of(2001, 1, 1)));
    setStatus(clinic, 2, createCompletion(LocalDate.of(2150, 1, 1)));
    browser.setScreenSize(1280, 800);
    browser.openApp(amina, "outbox");
    browser.waitForText("#filter-follow-ups", "Follow-ups (2)");
    browser.waitForText("#follow-up-list", "Baraka Ouma");
    browser.waitForCount("#follow-up-list li", 1);

    browser.clickElement("#follow-up-list a");
    browser.saveScreenshot("loop-follow-up");
    browser.clickElement(".follow-up-done");
    browser.waitForText("#filter-follow-ups", "Follow-ups (1)");
    browser.typeText("#outbox-search", "ouma BARAKA");
    browser.waitForCount("#outbox-list li", 1);
    browser.waitForText("#outbox-list li", "Baraka Ouma");

    browser.clickElement(".add-to-note");
    browser.waitForText("#compose-form", "Add to your note to Maseno Clinic");
    browser.typeText("#note-text", "His fever is back");
    browser.clickElement("#send");
    browser.waitForText("#conversation", "Baraka Ouma", "His fever is back");
    clinic.waitForValue(
        "/v1/inbox/3",
        "/in_reply_to",
        clinic.client().getJson("/v1/inbox/1").path("message_id").asText());
  }

  @Test
  void lockedAppCountsUnseenNotesAndShowsNothingOfThem() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    clinic.client().putJson("/v1/pin", Json.createObject().put("pin", "4711"));
    clinic.client().postAction("/v1/lock");
    amina.sendNote(createUrgentNote("clinic", REFERRAL));

    browser.getDriver().get(clinic.node().getEndpoint().getAppUrl());

    browser.waitForText("#locked-unseen-count", "1 urgent note has not been seen");
    assertThat(browser.getDriver().getPageSource()).doesNotContain("Amina");
    browser.saveScreenshot("loop-locked");
  }

  @Test
  void headquartersCountsItsReferralsAndNamesThePhonesWithoutAReport() throws Exception {
    program.setParameter("message.overdue_s", 0);
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    for (int count = 0; count < 2; count++) {
      amina.waitForState(
          "/v1/messages/" + amina.sendNote(createUrgentNote("clinic", REFERRAL)), "delivered");
    }
    setStatus(clinic, 1, Json.createObject().put("state", "arrived"));
    clinic.waitForValue("/v1/fleet/referrals?village=Kisian", "/months/0/villages/0/arrived", "1");

    browser.setScreenSize(360, 740);
    browser.openApp(clinic, "fleet");
    browser.waitForText("#fleet-summary", "1 urgent referral delivered but not seen");
    browser.saveScreenshot("loop-fleet");
    browser.clickElement("#fleet-referrals");
    browser.waitForText(
        "#referral-list li", "Kisian", "Reports missing: 1 of 2 phones", "Juma <i>Otieno</i>");
    browser.saveScreenshot("loop-monthly");
  }

  private void openInLanguage(TestNode node, String language, String tabName) {
    browser.openApp(node, "device");
    browser.clickElement("#language option[value=" + language + "]");
    browser.waitForProperty("html", "lang", language);
    browser.clickElement("#tab-" + tabName);
  }

  private TestNode startWithRoster(String deviceId, TestNode... peers) throws IOException {
    TestNode node = program.startNode(deviceId, peers);
    program.changeRoster(authority -> {}, node);
    return node;
  }

  private static JsonNode createCompletion(LocalDate followUpDate) {
    return Json.createObject()
        .put("state", "completed")
        .put("follow_up_date", followUpDate.toString());
  }

  private static void setStatus(TestNode node, long index, JsonNode body) throws IOException {
    node.client().postJson("/v1/inbox/" + index + "/status", body);
  }
}
