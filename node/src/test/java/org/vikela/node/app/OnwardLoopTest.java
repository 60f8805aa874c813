package org.vikela.node.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.identity.Enrolment;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.node.testing.ReferralForm;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.http.Json;

/** A worker, a clinic, a hospital and the carrier who alone connects them, each in the browser. */
class OnwardLoopTest {
  private static final String PATIENT = "Baraka Ouma";
  private static final String INSTRUCTIONS = "Phenobarbital 15 mg at night";
  private static final String WARD = "Ward Dispensary";
  private static final String HOSPITAL = "Kisumu Hospital";

  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final Browser browser = new Browser();

  private TestNode carrier;
  private TestNode worker;
  private TestNode nurse;
  private TestNode doctor;
  private String referralPath;

  @BeforeEach
  void referChild() throws Exception {
    try (ProgramDirectory directory = ProgramDirectory.open(program.getDirectory())) {
      directory.enrollDevices(
          List.of(
              new Enrolment("grace", "Grace Wanjiru", "Maseno", false),
              new Enrolment("joy", "Joy Akinyi", "Maseno", false),
              new Enrolment("omondi", "Dr Omondi", "Kisumu", true)));
    }
    program.changeRoster(
        authority -> {
          authority.createFacility(
              new Enrolment("ward", WARD, "Maseno", false), List.of("grace", "joy"));
          authority.createFacility(
              new Enrolment("hospital", HOSPITAL, "Kisumu", false), List.of("omondi"));
        });
    carrier = startWithRoster("juma");
    doctor = startWithRoster("omondi", carrier);
    nurse = startWithRoster("grace", carrier);
    worker = startWithRoster("amina", carrier);
    doctor.publishFile("referral.xml", ReferralForm.createForm(""));
    ReferralForm.submitForm(
        worker, "ward", PATIENT, "Neema Ouma", "a", "", Samples.createPhoto(120, 90));
    referralPath =
        "/v1/messages/"
            + worker.client().getJson("/v1/messages").at("/messages/0/message_id").asText();
    nurse.waitForValue("/v1/inbox/1", "/attachments/0/state", "complete");
    browser.setScreenSize(360, 740);
  }

  @ParameterizedTest
  @CsvSource({
    "en,Sent onward to,Referred by,signature shows,Completed,Follow up on",
    "fr,Transmis à,Référé par,signature de ce téléphone,Terminé,Suivi le",
    "sw,Imetumwa mbele kwa,Rufaa ya,Sahihi ya simu,Imekamilika,Fuatilia"
  })
  void hospitalCompletesAnOnwardReferralAndTheWorkerSeesTheFollowUp(
      String language,
      String sentTo,
      String referredBy,
      String verified,
      String completed,
      String followUp)
      throws Exception {
    openInLanguage(nurse, language, "inbox");
    browser.waitForText("#urgent-list .summary", PATIENT + " · ");
    browser.waitUntilTextIsAbsent("#urgent-list .summary", "2027-01-05", "collect:", "ward");
    browser.clickElement("#urgent-list a");
    browser.clickElement(".outcome-sent_onward");
    browser.waitForCount("#recipient-matches li", 1);
    browser.clickElement("#recipient-matches button");
    browser.typeText("#onward-comment", "Diazepam given at 9");
    browser.saveScreenshot(language + "-onward-dialog");
    browser.clickElement("#dialog-confirm");
    browser.waitForText("#conversation .statements", sentTo + " " + HOSPITAL);
    browser.waitForCount("#conversation .onward-copy", 1);
    browser.saveScreenshot(language + "-onward-nurse");

    doctor.waitForValue("/v1/inbox/1", "/attachments/0/state", "complete");
    doctor.waitForValue("/v1/inbox/2", "/kind", "message");
    openInLanguage(doctor, language, "inbox");
    browser.waitForText("#urgent-list", PATIENT, referredBy + " Amina Achieng");
    browser.saveScreenshot(language + "-onward-rows");
    browser.clickElement("#urgent-list a[href='#inbox/1']");
    browser.waitForText("#conversation .origin", "Amina Achieng", verified);
    browser.waitForText("#conversation", "Danger sign", PATIENT, "Diazepam given at 9");
    browser.waitForCondition("#conversation img", "element.naturalWidth > 0");
    browser.saveScreenshot(language + "-onward-hospital");
    browser.clickElement(".outcome-completed");
    browser.typeText("#instructions", INSTRUCTIONS);
    browser.clickElement("#follow-up-7");
    browser.clickElement("#dialog-confirm");
    browser.waitForText("#conversation .statement", completed);
    browser.waitForText("#compose-form", WARD, "Amina Achieng");
    browser.typeText("#note-text", "He goes home tomorrow");
    browser.saveScreenshot(language + "-onward-reply");
    browser.clickElement("#send");

    worker.waitForValue(referralPath, "/status/state", "completed");
    worker.waitForValue("/v1/inbox/1", "/reply_to", "hospital");
    openInLanguage(worker, language, "outbox");
    browser.waitForText("#outbox-list li", PATIENT, completed, followUp);
    browser.clickElement("#outbox-list a");
    browser.waitForText("#conversation .statement", HOSPITAL, completed, INSTRUCTIONS, followUp);
    browser.waitForText("#conversation", sentTo + " " + HOSPITAL, "He goes home tomorrow");
    browser.saveScreenshot(language + "-onward-worker");

    // The second nurse has been away until now.
    TestNode colleague = startWithRoster("joy", nurse);
    String entryPath = referralPath.replace("/v1/", "/v1/inbox/");
    colleague.waitForValue(entryPath, "/status/state", "completed");
    openInLanguage(colleague, language, "inbox");
    browser.clickElement(
        "a[href='#inbox/" + colleague.client().getJson(entryPath).path("index") + "']");
    browser.waitForText(
        "#conversation", INSTRUCTIONS, "Diazepam given at 9", "He goes home tomorrow");
    browser.saveScreenshot(language + "-onward-colleague");
  }

  @Test
  void colleagueWarnsTheHospitalOfARetractionWhileTheNurseIsAway() throws Exception {
    TestNode colleague = startWithRoster("joy", nurse, carrier);
    sendOnward();
    colleague.waitForValue("/v1/inbox/1", "/status/state", "sent_onward");
    openReferral(doctor);
    browser.waitForText("#conversation", PATIENT);
    nurse.stopNode();

    worker
        .client()
        .postJson(referralPath + "/retract", Json.createObject().put("reason", "Wrong child"));

    browser.waitForText("#retraction-banner", "retracted");
    browser.waitForText("#conversation .origin-warning", "Do not act on it");
    browser.waitForText("#conversation", "Joy Akinyi", "Wrong child");
    browser.saveScreenshot("onward-retracted");
    program.startNode("grace", colleague, carrier);
    await().until(() -> doctor.client().getJson("/v1/inbox/1").has("retracted_by"));
  }

  @Test
  void instructionsReachTheWorkerAfterTheClinicHasDeletedTheReferral() throws Exception {
    String onwardPath = "/v1/messages/" + sendOnward();
    nurse.waitForValue(onwardPath, "/attachments/0/state", "delivered");
    openReferral(nurse);
    browser.clickElement("#conversation .in .delete");
    browser.clickElement("#dialog-confirm");
    nurse.waitForValue("/v1/inbox/1", "/kind", "deleted");

    doctor
        .client()
        .postJson(
            "/v1/inbox/1/status",
            Json.createObject()
                .put("state", "completed")
                .put("instructions", INSTRUCTIONS)
                .put("follow_up_date", "2001-01-01"));

    browser.openApp(worker, "outbox");
    browser.clickElement("#follow-up-list a");
    browser.waitForText("#conversation .statement", HOSPITAL, INSTRUCTIONS);
    assertThat(nurse.client().getJson("/v1/inbox/1").toString())
        .contains("completed")
        .doesNotContain(INSTRUCTIONS);
  }

  private String sendOnward() throws IOException {
    String messageId =
        nurse
            .client()
            .postJson("/v1/inbox/1/onward", Json.createObject().put("destination", "hospital"))
            .path("message_id")
            .asText();
    doctor.waitForValue("/v1/inbox/1", "/origin/verified", "true");
    return messageId;
  }

  private void openReferral(TestNode node) {
    browser.openApp(node, "inbox");
    browser.clickElement("a[href='#inbox/1']");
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
}
