package org.vikela.node.app;

import java.io.IOException;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.openqa.selenium.WindowType;
import org.vikela.node.testing.PageBrowser;
import org.vikela.node.testing.TestNode;

/** Adds the web app's actions to {@link PageBrowser}. */
final class Browser extends PageBrowser {
  private static final String RECORD_REQUESTS =
      """
      window.requests = [];
      XMLHttpRequest.prototype.open = ((open) => function(method, url) {
        requests.push(`${method} ${url}`);
        open.call(this, method, url);
      })(XMLHttpRequest.prototype.open);
      """;

  private String firstWindowHandle = "";
  private String otherWindowHandle = "";

  /** Opens a second tab of the browser, and switches to it. */
  void openSecondTab() {
    otherWindowHandle = getDriver().getWindowHandle();
    firstWindowHandle = otherWindowHandle;
    getDriver().switchTo().newWindow(WindowType.TAB);
    isolateStorage();
  }

  void switchTab() {
    String handle = otherWindowHandle;
    otherWindowHandle = getDriver().getWindowHandle();
    getDriver().switchTo().window(handle);
  }

  @Override
  public void afterTestExecution(ExtensionContext context) throws IOException {
    if (!firstWindowHandle.isEmpty()) {
      if (getDriver().getWindowHandle().equals(firstWindowHandle)) {
        switchTab();
      }
      getDriver().close();
      getDriver().switchTo().window(firstWindowHandle);
    }
    super.afterTestExecution(context);
  }

  /** Makes the open page append "METHOD URL" to {@code window.requests} as it starts each call. */
  void recordRequests() {
    getDriver().executeScript(RECORD_REQUESTS);
  }

  void openApp(TestNode node, String tabName) {
    openApp(node.node().getEndpoint().getAppUrl(), tabName);
  }

  void openApp(String url, String tabName) {
    getDriver().get(url);
    waitForText("#nearby-count", "nearby");
    clickElement("#tab-" + tabName);
  }

  /** Fills the form of a new note, whose recipient is the first match of {@code query}. */
  void writeNote(String query, String text) {
    typeText("#recipient", query);
    clickElement("#recipient-matches button");
    typeText("#note-text", text);
  }

  @Override
  public void saveScreenshot(String name) throws IOException {
    waitUntilWidthFits("#main-pane");
    waitUntilWidthFits("#note-pane");
    super.saveScreenshot(name);
  }
}
