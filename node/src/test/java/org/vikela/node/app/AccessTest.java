package org.vikela.node.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.node.app.Samples.REFERRAL;

import com.sun.net.httpserver.HttpServer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.core.app.Pin;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.server.ApiServer;

class AccessTest {
  private static final String CALL_API =
      """
      const [url, authorization, done] = arguments;
      const headers = {Authorization: authorization};
      const body = JSON.stringify({destination: 'clinic', body_base64: ''});
      Promise.allSettled([
        fetch(`${url}/v1/inbox`, {headers}),
        fetch(`${url}/v1/messages`, {method: 'POST', headers, body}),
        fetch(`${url}/v1/messages`, {method: 'POST', mode: 'no-cors', body}),
      ]).then((results) => done(results.map((result) => result.value?.ok === true)));
      """;

  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final Browser browser = new Browser();

  @Test
  void pinLocksTheAppAndRemovesNotesFromThePage() throws Exception {
    TestNode clinic = program.startNode("clinic");
    program.startNode("amina", clinic).deliverNote("clinic", REFERRAL);
    browser.openApp(clinic, "device");
    assertThat(browser.getDriver().getCurrentUrl()).doesNotContain("token");
    browser.clickElement("#set-pin");
    browser.typeText("#new-pin", "4711");
    browser.typeText("#repeated-pin", "4712\n");
    browser.waitForText("#pin-form-error", "not the same");
    browser.saveScreenshot("set-pin");
    browser.typeText("#new-pin", "4711");
    browser.typeText("#repeated-pin", "4711\n");

    browser.clickElement("#lock");
    browser.typeText("#pin", "1111\n");
    browser.waitForText("#unlock-form-error", "Wrong PIN");
    browser.clickElement("#forgotten-pin summary");
    browser.waitForText(
        "#forgotten-pin", clinic.client().getJson("/v1/pin").required("reset_challenge").asText());
    browser.saveScreenshot("unlock");
    browser.typeText("#pin", "4711\n");
    browser.clickElement("#tab-inbox");
    browser.clickElement("#inbox-list a");
    browser.typeText("#note-text", "Come now");

    clinic.callApi("POST", "/v1/lock");

    browser.waitUntilInView("#pin");
    assertThat(browser.getDriver().getPageSource()).doesNotContain("Girl, 3", "Amina");
    browser.typeText("#pin", "4711\n");
    browser.waitForText("#conversation", REFERRAL);
    browser.waitForProperty("#note-text", "value", "Come now");
  }

  @Test
  void resetCodeSaysThatItRemovedThePin() throws Exception {
    TestNode clinic = program.startNode("clinic");
    browser.openApp(clinic, "inbox");
    clinic.callApi(
        "PUT",
        "/v1/pin",
        "{\"pin\": \"4711\"}".getBytes(UTF_8),
        "Content-Type",
        "application/json");
    clinic.callApi("POST", "/v1/lock");
    String code =
        clinic
            .node()
            .getEndpoint()
            .device()
            .query(
                services ->
                    Pin.computeResetCode(
                        services.membership().getPrivateKeys(),
                        services.membership().getRoster().getProgramKeys(),
                        services.pins().findPin().orElseThrow().getResetChallenge()));
    browser.clickElement("#forgotten-pin summary");
    browser.waitForText("#forgotten-pin", "removes the PIN");

    browser.typeText("#pin", code + "\n");

    browser.waitForText("#pin-banner", "Your PIN was removed");
    browser.saveScreenshot("pin-removed");
    browser.clickElement("#pin-banner");
    browser.waitForText("#set-pin", "Set a PIN");
    browser.waitForProperty("#pin-banner", "hidden", "true");
  }

  @Test
  void appAsksForTheTokenAndReportsAStoppedDevice() throws Exception {
    TestNode amina = program.startNode("amina");
    try (ApiServer server = ApiServer.start(TestProgram.FREE_PORT)) {
      browser
          .getDriver()
          .get(server.addDevice(3, "secret", amina.node().getEndpoint().device()).url().toString());
      browser.typeText("#token", "wrong\n");
      browser.waitForText("#sign-in-form-error", "not this device’s token");
      browser.typeText("#token", "secret\n");
      browser.waitForText("#device-name", "Amina Achieng");
    }

    browser.waitForText("#connection-error", "not answering");
  }

  @Test
  void pageOfAnotherSiteCannotCallTheApiEvenWithTheToken() throws Exception {
    TestNode amina = program.startNode("amina");
    Object[] arguments = {amina.client().getBaseUrl(), amina.getAuthorization()[1]};
    HttpServer otherSite = HttpServer.create(TestProgram.FREE_PORT, 0);
    otherSite.createContext("/", exchange -> exchange.sendResponseHeaders(200, -1));
    otherSite.start();
    try {
      browser.openApp(amina, "inbox");
      assertThat(browser.getDriver().executeAsyncScript(CALL_API, arguments))
          .isEqualTo(List.of(true, true, false));

      browser.getDriver().get("http://127.0.0.1:" + otherSite.getAddress().getPort());
      assertThat(browser.getDriver().executeAsyncScript(CALL_API, arguments))
          .isEqualTo(List.of(false, false, false));
      assertThat(amina.getOutboxCount()).isEqualTo(1);
    } finally {
      otherSite.stop(0);
    }
  }

  @Test
  void revokedPhoneShowsOnlyHowManyOfItsNotesFailed() throws Exception {
    TestNode clinic = program.startNode("clinic");
    program.startNode("amina", clinic).deliverNote("clinic", Samples.REFERRAL);
    clinic.sendNote("juma", "Bring her card.");
    browser.openApp(clinic, "inbox");
    browser.clickElement("#inbox-list a");
    browser.waitForText("#conversation", Samples.REFERRAL);

    program.changeRoster(authority -> authority.revoke("clinic"), clinic);

    browser.waitForText("#revoked-screen", "removed from the programme", "1 note from this phone");
    browser.waitForCondition("body", "!/Girl, 3|her card/.test(element.textContent)");
    browser.saveScreenshot("revoked");
  }
}
