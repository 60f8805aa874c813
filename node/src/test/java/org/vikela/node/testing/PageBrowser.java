package org.vikela.node.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterTestExecutionCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.Rectangle;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.slf4j.LoggerFactory;
import org.vikela.core.testing.PortAllocator;

/**
 * Headless Chromium with a phone's screen, shared by a JVM's tests. Each action waits for its
 * element.
 */
public class PageBrowser implements BeforeEachCallback, AfterTestExecutionCallback {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final long DOUBLE_TAP_NANOS = Duration.ofMillis(500).toNanos();
  private static final int DOUBLE_TAP_RADIUS_PX = 30;
  private static final String SHORTEN_POLL_INTERVAL =
      "window.setInterval = ((start) => (task, delay) => start(task, delay / 5))(setInterval)";
  private static final String CLEAR_OLDER_STORAGE =
      """
      for (const storage of location.protocol === 'http:' ? [localStorage, sessionStorage] : []) {
        if (Number(storage.getItem('test-number')) < %1$d) {
          storage.clear();
          storage.setItem('test-number', %1$d);
        }
      }
      """;
  private static final AtomicInteger TEST_COUNT = new AtomicInteger();
  private static final int MIN_FONT_PX = 11;
  private static final int A4_PRINTABLE_WIDTH_PX = 700;
  private static final String LIST_UNREADABLE_ELEMENTS =
      """
      const [minFontPx] = arguments;
      return [document.documentElement, ...document.querySelectorAll('body *')].filter((element) => {
        const style = getComputedStyle(element);
        const bounds = element.getBoundingClientRect();
        const scrollable = element === document.documentElement || /auto|scroll/.test(style.overflowX);
        const hasText = bounds.width > 1
          && [...element.childNodes].some((node) => node instanceof Text && node.data.trim());
        const { a, b } = element.getScreenCTM?.() ?? new DOMMatrix();
        const fontPx = parseFloat(style.fontSize) * Math.hypot(a, b);
        return (scrollable && element.scrollWidth > element.clientWidth) || (hasText
          && (fontPx < minFontPx || bounds.left < 0 || bounds.right > document.documentElement.clientWidth));
      }).map((element) => element.outerHTML.slice(0, 120));
      """;

  private record Chromium(ChromeDriver driver) implements AutoCloseable {
    Chromium {
      driver.executeCdpCommand(
          "Page.addScriptToEvaluateOnNewDocument", Map.of("source", SHORTEN_POLL_INTERVAL));
    }

    @Override
    public void close() {
      driver.quit();
    }
  }

  private record Click(double x, double y, long nanos) {}

  private ChromeDriver driver;
  private int testNumber;
  private Click lastClick = new Click(0, 0, System.nanoTime());

  @Override
  public void beforeEach(ExtensionContext context) {
    driver =
        context
            .getRoot()
            .getStore(ExtensionContext.Namespace.GLOBAL)
            .getOrComputeIfAbsent(Chromium.class, key -> launchChromium(), Chromium.class)
            .driver();
    testNumber = TEST_COUNT.incrementAndGet();
    isolateStorage();
    emulateMedia("screen", "none");
    setScreenSize(360, 640);
  }

  /**
   * Makes the current tab's pages clear what earlier tests stored. A node can get an earlier node's
   * port, and thus its origin with the language that was chosen there.
   */
  protected void isolateStorage() {
    driver.executeCdpCommand(
        "Page.addScriptToEvaluateOnNewDocument",
        Map.of("source", CLEAR_OLDER_STORAGE.formatted(testNumber)));
  }

  /** Leaves the app while its node still runs, so that the page has no draft left to store. */
  @Override
  public void afterTestExecution(ExtensionContext context) throws IOException {
    if (context.getExecutionException().isPresent()) {
      writeScreenshot("failed-" + context.getRequiredTestMethod().getName());
    }
    driver.get("about:blank");
  }

  public ChromeDriver getDriver() {
    return driver;
  }

  public void setScreenSize(int width, int height) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of(
            "width", width, "height", height, "deviceScaleFactor", 1.5, "mobile", width < height));
  }

  /** Lays the page out as on A4 paper from a greyscale printer, until the test ends. */
  public void emulateGreyPrint() {
    emulateMedia("print", "achromatopsia");
    setScreenSize(A4_PRINTABLE_WIDTH_PX, A4_PRINTABLE_WIDTH_PX);
  }

  private void emulateMedia(String mediaType, String visionDeficiency) {
    driver.executeCdpCommand("Emulation.setEmulatedMedia", Map.of("media", mediaType));
    driver.executeCdpCommand(
        "Emulation.setEmulatedVisionDeficiency", Map.of("type", visionDeficiency));
  }

  public void openFile(Path file) {
    driver.get(file.toUri().toString());
  }

  public void reloadPage() {
    driver.navigate().refresh();
  }

  /** Clicks once the element is enabled, and late enough not to complete a double tap. */
  public void clickElement(String selector) {
    useElement(
        selector,
        element -> {
          assertThat(element.isEnabled()).isTrue();
          driver.executeScript("arguments[0].scrollIntoView({block: 'nearest'})", element);
          Rectangle bounds = element.getRect();
          double x = bounds.x + bounds.width / 2.0;
          double y = bounds.y + bounds.height / 2.0;
          assertThat(
                  System.nanoTime() - lastClick.nanos() > DOUBLE_TAP_NANOS
                      || Math.hypot(x - lastClick.x(), y - lastClick.y()) > DOUBLE_TAP_RADIUS_PX)
              .isTrue();
          element.click();
          lastClick = new Click(x, y, System.nanoTime());
        });
  }

  public void doubleTapElement(String selector) {
    useElement(
        selector,
        element -> {
          Rectangle bounds = element.getRect();
          new Actions(driver).click(element).pause(Duration.ofMillis(200)).click().perform();
          lastClick =
              new Click(
                  bounds.x + bounds.width / 2.0, bounds.y + bounds.height / 2.0, System.nanoTime());
        });
  }

  public void typeText(String selector, CharSequence... keys) {
    useElement(
        selector,
        element -> {
          assertThat(element.isEnabled()).isTrue();
          element.sendKeys(keys);
        });
  }

  public void waitForText(String selector, String... expected) {
    useElement(selector, element -> assertThat(element.getText()).contains(expected));
  }

  public void waitUntilTextIsAbsent(String selector, String... texts) {
    useElement(selector, element -> assertThat(element.getText()).doesNotContain(texts));
  }

  public void waitForProperty(String selector, String name, String expected) {
    useElement(selector, element -> assertThat(element.getDomProperty(name)).isEqualTo(expected));
  }

  public void waitForCount(String selector, int expectedCount) {
    useElement(
        "body",
        body -> assertThat(body.findElements(By.cssSelector(selector))).hasSize(expectedCount));
  }

  /** Waits until the JavaScript {@code condition} holds for the selected {@code element}. */
  public void waitForCondition(String selector, String condition) {
    useElement(
        selector,
        element ->
            assertThat(
                    driver.executeScript(
                        "const [element] = arguments; const bounds = element.getBoundingClientRect(); return "
                            + condition,
                        element))
                .as("%s: %s", selector, condition)
                .isEqualTo(true));
  }

  /** Waits until the user can see the element without scrolling. */
  public void waitUntilInView(String selector) {
    waitForCondition(
        selector,
        "element.contains(document.elementFromPoint(bounds.x + bounds.width / 2, bounds.y + bounds.height / 2))");
  }

  /**
   * Saves the screen as target/screenshots/NAME.png, after checking that the page fits its width.
   */
  public void saveScreenshot(String name) throws IOException {
    waitUntilWidthFits("html");
    writeScreenshot(name);
  }

  protected void waitUntilWidthFits(String selector) {
    waitForCondition(selector, "element.scrollWidth === element.clientWidth");
  }

  /**
   * Checks that no element scrolls horizontally, and that all text is inside the viewport's width
   * and at least MIN_FONT_PX high after SVG scaling.
   */
  public void assertReadable() {
    assertThat((List<?>) driver.executeScript(LIST_UNREADABLE_ELEMENTS, MIN_FONT_PX)).isEmpty();
  }

  private void writeScreenshot(String name) throws IOException {
    Path directory = Files.createDirectories(Path.of("target", "screenshots"));
    Files.write(directory.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
  }

  /** Skips the test if Chromium is not installed, unless the variable CI is true. */
  private static Chromium launchChromium() {
    Optional<File> chromium = findExecutable("chromium", "chromium-browser", "google-chrome");
    Optional<File> chromedriver = findExecutable("chromedriver");
    boolean installed = chromium.isPresent() && chromedriver.isPresent();
    String reason =
        "Browser tests need chromium and chromedriver on PATH (Debian: chromium, chromium-driver)";
    assertThat(installed || !"true".equals(System.getenv("CI"))).as(reason).isTrue();
    if (!installed) {
      LoggerFactory.getLogger(PageBrowser.class).warn("{}; skipping them", reason);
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
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    try {
      ChromeDriverService service =
          new ChromeDriverService.Builder()
              .usingDriverExecutable(chromedriver.get())
              .usingPort(PortAllocator.allocatePort())
              .withTimeout(TIMEOUT)
              .build();
      return new Chromium(new ChromeDriver(service, options));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void useElement(String selector, Consumer<WebElement> action) {
    await()
        .atMost(TIMEOUT)
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(25))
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
