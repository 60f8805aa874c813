package org.vikela.node.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.slf4j.LoggerFactory;
import org.vikela.node.testing.TestNode;

/** Headless Chromium with a phone's screen. Each action waits for its element. */
record Browser(ChromeDriver driver) {
  /** Skips the test if Chromium is not installed, unless the variable CI is true. */
  static Browser launchChromium() {
    Optional<File> chromium = findExecutable("chromium", "chromium-browser", "google-chrome");
    Optional<File> chromedriver = findExecutable("chromedriver");
    boolean installed = chromium.isPresent() && chromedriver.isPresent();
    String reason =
        "Browser tests need chromium and chromedriver on PATH (Debian: chromium, chromium-driver)";
    assertThat(installed || !"true".equals(System.getenv("CI"))).as(reason).isTrue();
    if (!installed) {
      LoggerFactory.getLogger(Browser.class).warn("{}; skipping them", reason);
    }
    assumeTrue(installed, reason);

    ChromeOptions options =
        new ChromeOptions()
            .setBinary(chromium.get())
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--disable-dev-shm-usage",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--no-first-run",
                "--no-proxy-server",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
            .setExperimentalOption(
                "mobileEmulation",
                Map.of(
                    "deviceMetrics",
                    Map.of("width", 360, "height", 720, "pixelRatio", 1.5, "touch", false)));
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    return new Browser(
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(chromedriver.get()).build(),
            options));
  }

  void openApp(TestNode node, String viewName) {
    driver.get(node.node().getEndpoint().getAppUrl());
    waitForText("#nearby-count", "nearby");
    clickElement("#tab-" + viewName);
  }

  void clickElement(String selector) {
    useElement(selector, WebElement::click);
  }

  void typeText(String selector, String text) {
    useElement(selector, element -> element.sendKeys(text));
  }

  void waitForText(String selector, String... expected) {
    useElement(selector, element -> assertThat(element.getText()).contains(expected));
  }

  void waitUntilTextIsAbsent(String selector, String text) {
    useElement(selector, element -> assertThat(element.getText()).doesNotContain(text));
  }

  void assertContentFits(String selector) {
    useElement(
        selector,
        element ->
            assertThat(element.getDomProperty("scrollWidth"))
                .isEqualTo(element.getDomProperty("clientWidth")));
  }

  int countElements(String selector) {
    return driver.findElements(By.cssSelector(selector)).size();
  }

  /**
   * Saves the screen as target/screenshots/NAME.png, after checking that the page fits its width.
   */
  void saveScreenshot(String name) throws IOException {
    assertThat(driver.executeScript("return document.documentElement.scrollWidth")).isEqualTo(360L);
    Path directory = Files.createDirectories(Path.of("target", "screenshots"));
    Files.write(directory.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
  }

  private void useElement(String selector, Consumer<WebElement> action) {
    await()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .ignoreExceptionsInstanceOf(WebDriverException.class)
        .untilAsserted(() -> action.accept(driver.findElement(By.cssSelector(selector))));
  }

  private static Optional<File> findExecutable(String... names) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .flatMap(directory -> Stream.of(names).map(name -> new File(directory, name)))
        .filter(File::canExecute)
        .findFirst();
  }
}
