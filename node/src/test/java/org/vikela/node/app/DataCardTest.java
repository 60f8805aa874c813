package org.vikela.node.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.core.identity.Hub;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

class DataCardTest {
  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final Browser browser = new Browser();

  @Test
  void workerSwitchesMobileDataOffAndReturnsToTheProgrammesLimit() throws Exception {
    TestNode amina = program.startNode("amina");
    String endpoint = "127.0.0.1:" + program.startNode("clinic").node().getPeerPort();
    program.changeRoster(
        authority ->
            authority.setSettings(
                ProgramSettings.DEFAULT
                    .withDataBudgetMegabytes(30)
                    .withHubs(List.of(new Hub(authority.getMember("clinic").index(), endpoint)))),
        amina);
    browser.openApp(amina, "device");
    browser.waitForText("#data-usage", "0 B of 30 MB");
    browser.saveScreenshot("mobile-data");

    browser.clickElement("#data-limit option[value='0']");
    browser.waitForText("#data-usage", "with other phones only");
    amina.waitForValue("/v1/status", "/uplink/budget_bytes", "0");

    browser.clickElement("#data-limit option[value='']");
    amina.waitForValue("/v1/status", "/uplink/budget_bytes", "30000000");
  }

  @Test
  void invalidLimitIsRefused() throws Exception {
    TestNode amina = program.startNode("amina");

    for (String body : List.of("{}", "{\"megabytes\": -1}", "{\"megabytes\": 4294967296}")) {
      assertThat(amina.callApi("PUT", "/v1/data-budget", body.getBytes(UTF_8)).getStatus())
          .isEqualTo(400);
    }
    amina.waitForValue("/v1/status", "/uplink/budget_overridden", "false");
  }
}
