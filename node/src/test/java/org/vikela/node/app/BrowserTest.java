package org.vikela.node.app;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.node.testing.TestProgram;

/** Every test here has the same origin, as when the system gives a node an earlier node's port. */
class BrowserTest {
  private static final String READ_VALUES =
      "return [localStorage.key1, sessionStorage.key1].join()";

  private static HttpServer server;

  @RegisterExtension final Browser browser = new Browser();

  @BeforeAll
  static void startServer() throws IOException {
    server = HttpServer.create(TestProgram.FREE_PORT, 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("<html></html>".getBytes(StandardCharsets.UTF_8));
          }
        });
    server.start();
  }

  @AfterAll
  static void stopServer() {
    server.stop(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, false, true, false})
  void storageSurvivesAReloadButNotItsTest(boolean inSecondTab) {
    if (inSecondTab) {
      browser.openSecondTab();
    }
    browser.getDriver().get("http://127.0.0.1:" + server.getAddress().getPort());
    assertThat(browser.getDriver().executeScript(READ_VALUES)).isEqualTo(",");

    browser.getDriver().executeScript("localStorage.key1 = 'a'; sessionStorage.key1 = 'b'");
    browser.reloadPage();

    assertThat(browser.getDriver().executeScript(READ_VALUES)).isEqualTo("a,b");
  }
}
