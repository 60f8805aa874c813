package org.vikela.node.app;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Hub;
import org.vikela.core.identity.Identity;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.identity.Roster;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.store.DataDirectory;
import org.vikela.runtime.store.FileCommitCounter;
import org.vikela.runtime.store.FileKeyStorage;
import org.vikela.runtime.store.SqliteStore;

class AdviceScreenTest {
  private static final List<String> DEVICE_IDS =
      List.of("amina", "juma", "clinic", "shop", "grace", "hub");
  private static final int DAY_COUNT = 7;

  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final Browser browser = new Browser();

  /** The hub's address in the end. It never answers, so the node is offline. */
  @AutoClose
  private final ServerSocket silentHub = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());

  AdviceScreenTest() throws IOException {}

  @Test
  void adviceIsShownInEachLanguageUntilTheNoteIsDelivered() throws Exception {
    writeHistory();
    TestNode amina = program.startNode("amina");
    browser.setScreenSize(320, 640);
    browser.openApp(amina, "trip");
    amina.callApi(
        "PUT", "/v1/trips", "{\"village\": \"Maseno\", \"departure_in_s\": 3600}".getBytes(UTF_8));
    browser.waitForText("#trip-list", "Pass Corner shop as you leave");
    browser.saveScreenshot("advice-trip");

    String messageId = amina.sendNote(Samples.createUrgentNote("clinic", Samples.REFERRAL));
    browser.openApp(amina, "outbox");
    browser.waitForText("#outbox-list", "Take this phone to Corner shop.");
    browser.clickElement("#outbox-list a");
    browser.waitForText(
        ".advice",
        "Corner shop",
        "It last had one about 3 days ago.",
        "near Grace",
        "Hand over now");
    browser.saveScreenshot("advice-en");
    showNote("fr", messageId);
    browser.waitForText(".advice", "Apportez ce téléphone à Corner shop", "environ 3 jours");
    browser.saveScreenshot("advice-fr");
    showNote("sw", messageId);
    browser.waitForText(".advice", "Peleka simu hii kwa Corner shop", "karibu na Grace");
    browser.saveScreenshot("advice-sw");

    program.startNode("clinic", amina);
    amina.waitForState("/v1/messages/" + messageId, "delivered");
    browser.waitForCount(".advice", 0);
  }

  private void showNote(String language, String messageId) {
    browser.getDriver().executeScript("location.hash = 'device'");
    browser.clickElement("option[value='" + language + "']");
    browser.waitForProperty("html", "lang", language);
    browser.getDriver().executeScript("location.hash = arguments[0]", "outbox/" + messageId);
  }

  /** Simulates the last week on these handsets, and gives amina's node the resulting store. */
  private void writeHistory() throws IOException {
    try (ProgramDirectory directory = ProgramDirectory.open(program.getDirectory())) {
      directory.enrollDevices(
          List.of(
              new Enrolment("shop", "Corner shop", "Kisian", false),
              new Enrolment("grace", "Grace", "Kisian", false),
              new Enrolment("hub", "Hub", "Server", false)));
    }
    TestNetwork network = new TestNetwork(1, 0, DeviceSettings.DEFAULT);
    List<WriteBatch> batches = new ArrayList<>();
    network.addObserver(
        new NetworkObserver() {
          @Override
          public void onCommit(TestDevice device, WriteBatch batch) {
            if (device.getDeviceId().equals("amina")) {
              batches.add(new WriteBatch(batch.writes(), List.of()));
            }
          }
        });
    Map<String, TestDevice> devices = new HashMap<>();
    for (String deviceId : DEVICE_IDS) {
      Identity identity =
          program
              .getDataDirectory(deviceId)
              .readIdentity(new FileKeyStorage(program.getKeyDirectory()));
      devices.put(deviceId, network.addDevice(identity, DeviceSettings.DEFAULT, devices.size()));
    }
    setHubEndpoint(network, "hub");
    runWeek(network, deviceId -> Objects.requireNonNull(devices.get(deviceId)));
    setHubEndpoint(network, "127.0.0.1:" + silentHub.getLocalPort());
    try (SqliteStore store = program.openStore("amina")) {
      batches.forEach(store::commit);
    }
    copyCounter(Objects.requireNonNull(devices.get("amina")));
  }

  /** Without its counter, the node would take the store for a restored one. */
  private void copyCounter(TestDevice device) throws IOException {
    String name =
        HexFormat.of().formatHex(device.getIdentity().keys().getPublicKeys().signingKey());
    Path directory = Files.createDirectories(program.getDirectory().resolve("counters/" + name));
    try (FileCommitCounter counter = FileCommitCounter.open(directory.resolve("counter"), false)) {
      counter.write(device.getCounter().read());
    }
  }

  /** The village passes the shop at 08:00, and juma takes its notes to the clinic after 13:00. */
  private static void runWeek(TestNetwork network, Function<String, TestDevice> devices) {
    TestDevice amina = devices.apply("amina");
    amina.setWallMillis(
        System.currentTimeMillis()
            - (DAY_COUNT * Micros.DAY + 9 * Micros.HOUR) / Micros.MILLISECOND);
    devices.apply("hub").connectToMains();
    devices.apply("clinic").connectToMains();
    network.getInternet().connect(devices.apply("hub"), devices.apply("clinic"));
    for (int day = 0; day <= DAY_COUNT; day++) {
      network.runFor(day * Micros.DAY + 8 * Micros.HOUR - network.getNowMicros());
      network.runSessions(devices.apply("grace"), devices.apply("shop"), amina);
      network.runFor(Micros.HOUR);
      if (day == DAY_COUNT - 3) {
        network.runSessions(amina, devices.apply("grace"));
        network.getInternet().startCoverage(amina, 20_000, true);
        network.runFor(30 * Micros.SECOND);
        network.getInternet().endCoverage(amina);
      }
      if (day < DAY_COUNT) {
        network.runFor(4 * Micros.HOUR);
        network.runSessions(devices.apply("shop"), devices.apply("juma"), devices.apply("clinic"));
      }
    }
  }

  private void setHubEndpoint(TestNetwork network, String endpoint) throws IOException {
    program.changeRoster(
        authority ->
            authority.setSettings(
                ProgramSettings.DEFAULT.withHubs(
                    List.of(new Hub(authority.getMember("hub").index(), endpoint)))));
    Roster roster =
        DataDirectory.readRoster(ProgramDirectory.getRosterFile(program.getDirectory()));
    network
        .getDevices()
        .forEach(device -> device.call(services -> TestAuthority.importRoster(services, roster)));
  }
}
