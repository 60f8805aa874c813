package org.vikela.cli.run;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.vikela.node.testing.PageBrowser;

/** The live view of a running demo, in a browser. */
@Paced
class LiveViewIT {
  private static final String SENDER = "[aria-label=worker-1].sender";
  private static final String DESTINATION = "[aria-label=clinic].destination";

  /** A replay shows each status for about 2 s, which a poll on a busy machine can miss. */
  private static final String RECORD_STATUSES =
      """
      const element = document.getElementById('status');
      window.statuses = [];
      new MutationObserver(() => statuses.push(element.checkVisibility() && element.innerText))
        .observe(element, {childList: true});
      """;

  @TempDir static Path directory;
  private static ClusterProcess demo;

  @RegisterExtension final PageBrowser browser = new PageBrowser();

  @BeforeAll
  static void startDemo() throws IOException {
    demo = new ClusterProcess(directory, "demo --speed 120");
    demo.createPoller().until(() -> demo.readLog().contains("The receipt is back"));
  }

  @AfterAll
  static void stopDemo() {
    demo.close();
  }

  @BeforeEach
  void openView() {
    browser.getDriver().get(demo.findInLog("Live view +(\\S+)"));
    browser.waitForText("#status", "Delivered");
  }

  @Test
  void showsBothEndsTheArrivalAndTheReceiptsPath() throws IOException {
    browser.waitForCount(SENDER + ".delivered, " + DESTINATION + ".delivered", 2);
    browser.waitForText("#roles", "sender ✓", "destination ✓");
    for (String hopClass : List.of(".note", ".receipt")) {
      browser.waitForCondition("#hops", "element.querySelectorAll('" + hopClass + "').length >= 2");
    }
    browser.waitForText("#steps", "got the receipt from clinic", "worker-1 got the receipt from");
    for (int width : List.of(390, 1280)) {
      browser.setScreenSize(width, 800);
      browser.waitForCondition("#devices", "bounds.width > 0.7 * element.parentNode.clientWidth");
      browser.assertReadable();
      browser.saveScreenshot("live-view-" + width);
    }
  }

  @Test
  void replayStartsAtTheSenderAndReturnsToThePresent() {
    browser.typeText("#time", Keys.HOME);
    browser.waitForCount(SENDER + ".holder", 1);
    browser.waitForCount("#devices .delivered, #hops path", 0);
    browser.clickElement("#go-live");
    browser.waitForText("#status", "Delivered");

    browser.getDriver().executeScript(RECORD_STATUSES);
    browser.clickElement("#replay");

    browser.waitForCondition(
        "#status", "/on its way to clinic.*The receipt is on its way back/.test(statuses.join())");
    browser.waitForCount("#go-live[aria-pressed=true]", 1);
    browser.waitForCount("#devices .delivered", 2);
  }

  @Test
  void pollingResumesAfterFailures() {
    browser
        .getDriver()
        .executeScript(
            "window.originalFetch = fetch; window.fetch = () => Promise.reject(new TypeError())");
    browser.waitUntilInView("#connection-error");
    String frozenTime = browser.getDriver().findElement(By.id("clock")).getText();

    browser.getDriver().executeScript("window.fetch = originalFetch");

    browser.waitForCount("#connection-error[hidden]", 1);
    browser.waitUntilTextIsAbsent("#clock", frozenTime);
  }

  @Test
  void selectionSurvivesANewNoteAndAReload() throws IOException {
    ClusterProcess.runCommand(
        directory,
        "send --device clinic --to worker-9 Hello --cluster " + demo.findInLog("--cluster (\\S+)"));

    browser.waitForText("#notes", "clinic → worker-9");
    browser.waitForCount(SENDER + ".delivered", 1);

    browser.getDriver().findElement(By.xpath("//option[contains(., '→ worker-9')]")).click();
    browser.waitForCount("[aria-label=worker-9].destination", 1);
    browser.reloadPage();
    browser.waitForCount("[aria-label=worker-9].destination", 1);
  }
}
