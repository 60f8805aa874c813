package org.vikela.node.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

class AlertsScreenTest {
  private static final String TEXT = "Cholera in the ward: <b>boil</b> all drinking water.";

  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final Browser browser = new Browser();
  @RegisterExtension final FaultProxy proxy = new FaultProxy();

  @Test
  void alertIsOpenedOnlyWhileItIsInViewOfAUser() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    String oldestId = sendAlert(clinic, "Boil all water. ".repeat(30));
    for (int count = 0; count < 3; count++) {
      sendAlert(clinic, "Avoid the bridge. ".repeat(26));
    }
    amina.waitForValue("/v1/alerts", "/alerts/3/alert_id", oldestId);
    browser.openApp(amina, "inbox");
    browser.recordRequests();
    browser.clickElement("#alert-banner");
    amina.waitForValue("/v1/alerts", "/alerts/0/opened", "true");

    String newestId = sendAlert(clinic, "The clinic is closed.");
    browser.waitForText("#alert-list", "The clinic is closed.");

    assertThat(browser.getDriver().executeScript("return requests.join()"))
        .asString()
        .doesNotContain(oldestId + "/open", newestId + "/open");
    browser.waitForText("#alert-banner", "new alerts");
    browser.clickElement("#device-name");
    amina.waitForValue("/v1/alerts", "/alerts/0/opened", "true");
  }

  @Test
  void alertsOfTwoPublishersThatArriveTogetherAreInTheOrderOfSending() throws Exception {
    TestNode clinic = program.startNode("clinic");
    List<TestNode> publishers = List.of(clinic, program.startPublisher("office", clinic));
    for (int index = 0; index < 4; index++) {
      String alertId = sendAlert(publishers.get(index % 2), "Alert " + index);
      publishers.get(1 - index % 2).waitForValue("/v1/alerts", "/alerts/0/alert_id", alertId);
    }
    browser.openApp(program.startNode("amina", clinic), "library");

    browser.clickElement("#alert-banner");

    browser.waitForCount("#alert-list li", 4);
    assertThat(
            browser
                .getDriver()
                .executeScript("return document.querySelector('#alert-list').innerText"))
        .asString()
        .containsSubsequence("Alert 3", "Alert 2", "Alert 1", "Alert 0")
        .contains("Sent ");
  }

  @Test
  void retryAfterALostAnswerSendsOneAlert() throws Exception {
    TestNode clinic = program.startNode("clinic");
    browser.openApp(proxy.connectNode(clinic), "library");
    browser.clickElement("#alerts-link");
    browser.clickElement("#alert-form summary");
    browser.typeText("#alert-text", TEXT);
    browser.clickElement("#audience-everyone");
    proxy.dropAnswers("POST /v1/alerts");
    browser.clickElement("#alert-send");
    browser.clickElement("#dialog-confirm");
    browser.waitForText("#alert-list", TEXT);
    browser.waitForCount("#alert-send:not([aria-disabled])", 1);
    proxy.dropAnswers("");

    browser.clickElement("#alert-send");
    browser.clickElement("#dialog-confirm");

    browser.waitForCount("#alert-form[open]", 0);
    assertThat(clinic.client().getJson("/v1/alerts").path("alerts")).hasSize(1);
  }

  @Test
  void alertIsSentToAVillageRingsIsOpenedAndIsWithdrawn() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    browser.openApp(clinic, "library");
    browser.clickElement("#alerts-link");
    browser.clickElement("#alert-form summary");
    browser.typeText("#alert-text", TEXT);
    browser.clickElement("#alert-send");
    browser.waitForText("#alert-form-error", "choose everyone or a village");
    browser.clickElement("#audience-everyone + button");
    browser.saveScreenshot("alert-form");
    browser.clickElement("#alert-send");
    browser.clickElement("#dialog-confirm");
    browser.waitForText("#alert-list", TEXT, "To Kisian");

    browser.openApp(amina, "inbox");
    browser.waitForText("#alert-banner", "1 new alert");
    browser.clickElement("#device-name");
    amina.waitForValue("/v1/alerts?unopened=true", "/alerts/0/rung", "true");
    browser.clickElement("#alert-banner");
    browser.waitForText("#alert-list", "New", TEXT, "Maseno Clinic");
    browser.waitForCount("#alert-form", 0);
    amina.waitForValue("/v1/alerts", "/alerts/0/opened", "true");

    String chartPath = clinic.publishFile("Dosage chart.pdf", new byte[10]);
    amina.callApi("PUT", chartPath + "/request");
    amina.waitForState(chartPath, "complete");
    clinic.client().deleteResource(chartPath + "?reason=The+infant+dose+is+wrong.");
    browser.waitForText("#alert-list", "Stop using Dosage chart.pdf", "The infant dose is wrong.");
    browser.saveScreenshot("alerts");

    browser.openApp(clinic, "library");
    browser.clickElement("#alerts-link");
    browser.clickElement("#alert-list button");
    browser.typeText("#alert-reason", "Wrong ward");
    browser.clickElement("#dialog-confirm");
    amina.waitForValue("/v1/alerts?unopened=true", "/alerts/0/reason", "Wrong ward");
    browser.waitForText("#alert-list", "no longer applies", "Withdrawn by Maseno Clinic");
    browser.setScreenSize(1280, 800);
    browser.saveScreenshot("alerts-laptop");
  }

  private static String sendAlert(TestNode publisher, String text) throws Exception {
    String body = "{\"text\": \"%s\", \"assigned_to\": \"everyone\"}".formatted(text);
    return publisher.callApi("POST", "/v1/alerts", body.getBytes(UTF_8)).getField("alert_id");
  }
}
