package org.vikela.node.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.node.app.Samples.REFERRAL;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

/** A page that is locked or hidden, or whose lock another client changes. */
class UnattendedPageTest {
  private static final String ALERT_TEXT = "Boil all water.";
  private static final String COUNT_TONES =
      """
      window.toneCount = 0;
      OscillatorNode.prototype.start = ((start) => function() {
        toneCount++;
        start.call(this);
      })(OscillatorNode.prototype.start);
      """;

  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final Browser browser = new Browser();
  private TestNode clinic;
  private TestNode amina;

  @BeforeEach
  void openApp() throws Exception {
    clinic = program.startNode("clinic");
    amina = program.startNode("amina", clinic);
    browser.openApp(amina, "inbox");
    browser.recordRequests();
    browser.getDriver().executeScript(COUNT_TONES);
  }

  @Test
  void unlockByAnotherClientOpensNoAlert() throws Exception {
    browser.getDriver().executeScript("location.hash = 'alerts'");
    browser.waitForText("#main-pane", "No alert");
    lockApp();
    sendAlert();

    unlockFromAnotherClient();

    browser.waitForText("#alert-list", ALERT_TEXT);
    assertThat(listRequests()).doesNotContain("/open");
    lockApp();
    browser.typeText("#pin", "4711\n");
    amina.waitForValue("/v1/alerts", "/alerts/0/opened", "true");
  }

  @Test
  void unlockByAnotherClientMarksNoNoteAsRead() throws Exception {
    clinic.deliverNote("amina", REFERRAL);
    browser.clickElement("#inbox-list a");
    amina.waitForValue("/v1/inbox/1", "/read", "true");
    lockApp();
    amina.callApi("PATCH", "/v1/inbox/1", "{\"read\": false}".getBytes(UTF_8));
    browser.getDriver().executeScript("requests.length = 0");

    unlockFromAnotherClient();

    browser.waitForText("#conversation", REFERRAL);
    assertThat(listRequests()).doesNotContain("PATCH");
    browser.clickElement("#tab-inbox");
    browser.clickElement("#inbox-list a");
    amina.waitForValue("/v1/inbox/1", "/read", "true");
  }

  @Test
  void lockedPageRingsOnceAndShowsOnlyTheCount() throws Exception {
    lockApp();

    sendAlert();

    amina.waitForValue("/v1/alerts", "/alerts/0/rung", "true");
    browser.waitForText("#main-pane", "1 new alert");
    assertThat(browser.getDriver().getPageSource()).doesNotContain(ALERT_TEXT, "Maseno");
    browser.typeText("#pin", "4711\n");
    browser.waitForText("#alert-banner", "1 new alert");
    assertThat(browser.getDriver().executeScript("return toneCount")).isEqualTo(1L);
  }

  @Test
  void hiddenPageRings() throws Exception {
    browser.getDriver().executeScript("Object.defineProperty(document, 'hidden', {value: true})");

    sendAlert();

    amina.waitForValue("/v1/alerts", "/alerts/0/rung", "true");
    assertThat(browser.getDriver().executeScript("return toneCount")).isEqualTo(1L);
  }

  @Test
  void pageReportsActivityAfterAnotherClientSetsAPin() throws Exception {
    setPin();
    browser.getDriver().executeScript("requests.length = 0");
    browser.waitForCondition(
        "body", "requests.filter((call) => call === 'GET v1/status').length > 1");

    browser.clickElement("#device-name");

    assertThat(listRequests()).contains("POST v1/activity");
  }

  private String listRequests() {
    return String.valueOf(browser.getDriver().executeScript("return requests.join()"));
  }

  private void setPin() throws Exception {
    amina.callApi("PUT", "/v1/pin", "{\"pin\": \"4711\"}".getBytes(UTF_8));
  }

  private void lockApp() throws Exception {
    setPin();
    amina.callApi("POST", "/v1/lock");
    browser.waitUntilInView("#pin");
  }

  private void unlockFromAnotherClient() throws Exception {
    amina.callApi("POST", "/v1/unlock", "{\"pin\": \"4711\"}".getBytes(UTF_8));
  }

  private void sendAlert() throws Exception {
    String body = "{\"text\": \"%s\", \"assigned_to\": \"everyone\"}".formatted(ALERT_TEXT);
    clinic.callApi("POST", "/v1/alerts", body.getBytes(UTF_8));
    amina.waitForValue("/v1/alerts", "/alerts/0/text", ALERT_TEXT);
  }
}
