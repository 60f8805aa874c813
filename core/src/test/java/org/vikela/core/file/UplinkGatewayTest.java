package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.file.model.Audience;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/**
 * A publisher and a gateway each have an uplink to a hub. Devices 6 to 8 are the gateway's village,
 * and device 9 is a visitor from another.
 */
class UplinkGatewayTest {
  final TestNetwork network = new TestNetwork(10);
  private final TestDevice publisher = network.getDevice(0);
  private final TestDevice hub = network.getDevice(3);
  private final TestDevice gateway = network.getDevice(6);
  private final TestDevice resident = network.getDevice(7);

  @BeforeEach
  void connectSites() {
    network.getRadio().startUplink(publisher, hub);
    network.getRadio().startUplink(gateway, hub);
  }

  @ParameterizedTest
  @CsvSource({"8, false, true", "8, true, true", "9, false, false", "9, true, false"})
  void titleCrossesForAWorkerBehindARelayOnlyIfSheIsOfTheGatewaysVillage(
      int workerIndex, boolean assigned, boolean expectedComplete) {
    TestDevice worker = network.getDevice(workerIndex);
    network.getRadio().startContact(gateway, resident);
    network.getRadio().startContact(resident, worker);
    FileId id = publishFile(1_000);
    network.runFor(10 * Micros.MINUTE);

    if (assigned) {
      String village = worker.getIdentity().getMember().enrolment().village();
      publisher.call(
          services -> services.files().assignFile(id, Audience.ofVillages(List.of(village))));
    } else {
      requestFile(worker, id);
    }
    network.runFor(2 * Micros.HOUR);

    assertThat(getState(worker, id) == FileState.COMPLETE).isEqualTo(expectedComplete);
  }

  @Test
  void visitorsRequestCrossesADirectUplink() {
    network.getRadio().startUplink(gateway, publisher);

    assertVisitorsRequestCompletes();
  }

  @Test
  void visitorsRequestCrossesAHub() {
    assertVisitorsRequestCompletes();
  }

  @Test
  void visitorsRequestBringsTheTitleToNoOtherSite() {
    TestDevice otherSite = network.getDevice(4);
    network.getRadio().startUplink(otherSite, hub);

    FileId id = assertVisitorsRequestCompletes();

    assertThat(getState(otherSite, id)).isNotEqualTo(FileState.COMPLETE);
  }

  @Test
  void hubFetchesNoTitleForAVisitorIfTheGatewayHasIt() {
    TestDevice visitor = network.getDevice(9);
    FileId id = publishFile(1_000);
    network.runFor(10 * Micros.MINUTE);
    FileFixture.copyCatalog(publisher, visitor);
    requestFile(visitor, id);
    // The visitor leaves with her request open, and the gateway keeps the demand.
    network.getRadio().endContact(gateway, hub);
    network.runSessions(gateway, visitor);
    beginImport(id);
    importChunk(id, new byte[1_000]);

    network.getRadio().startUplink(gateway, hub);
    network.runFor(3 * Micros.HOUR);

    assertThat(getState(gateway, id)).isEqualTo(FileState.COMPLETE);
    assertThat(getState(hub, id)).isEqualTo(FileState.AVAILABLE);
  }

  @Test
  void hubFetchesNoTitleThatTheGatewayIsImporting() {
    network.getRadio().startContact(gateway, resident);
    FileId id = publishFile(1_000);
    network.runFor(10 * Micros.MINUTE);

    beginImport(id);
    FileFixture.copyCatalog(publisher, gateway);
    network.runFor(50 * Micros.SECOND);
    importChunk(id, new byte[1_000]);
    network.runFor(3 * Micros.HOUR);

    assertThat(getState(gateway, id)).isEqualTo(FileState.COMPLETE);
    assertThat(getState(hub, id)).isEqualTo(FileState.AVAILABLE);
  }

  @ParameterizedTest
  @CsvSource({"true, 10", "false, 10"})
  void damagedOrInterruptedImportCompletesOverTheUplink(boolean damaged, int timeoutMinutes) {
    FileId id = publishFile(1_000);
    network.runFor(10 * Micros.MINUTE);

    beginImport(id);
    if (damaged) {
      byte[] chunk = new byte[1_000];
      chunk[0] = 1;
      importChunk(id, chunk);
    }
    network.runFor(timeoutMinutes * Micros.MINUTE);

    assertThat(getState(gateway, id)).isEqualTo(FileState.COMPLETE);
  }

  @Test
  void importWithADamagedManifestCompletesOverTheUplink() {
    FileId id = publishFile(1_000);
    network.runFor(10 * Micros.MINUTE);
    byte[] manifest = publisher.call(services -> services.files().getExporter().readManifest(id));
    manifest[0] ^= 1;

    gateway.call(services -> services.files().getImporter().beginTitle(id, manifest, false));
    importChunk(id, new byte[1_000]);
    network.runFor(10 * Micros.MINUTE);

    assertThat(getState(gateway, id)).isEqualTo(FileState.COMPLETE);
  }

  @Test
  void visitorsRequestCrossesAHubIfOnlyAnAbsentResidentHasTheTitle() {
    TestDevice visitor = network.getDevice(9);
    FileId id = publishFile(2_000_000);
    network.runFor(10 * Micros.MINUTE);
    FileFixture.copyCatalog(publisher, resident);
    requestFile(resident, id);
    network.runSessions(publisher, resident);
    // The contact ends before the gateway has cached the title.
    network.getRadio().startContact(gateway, resident);
    network.runUntil(() -> getState(gateway, id) == FileState.PARTIAL, Micros.HOUR);
    network.getRadio().endContact(gateway, resident);
    assertThat(getState(resident, id)).isEqualTo(FileState.COMPLETE);
    assertThat(getState(gateway, id)).isNotEqualTo(FileState.COMPLETE);

    FileFixture.copyCatalog(publisher, visitor);
    network.getRadio().startContact(gateway, visitor);
    network.runFor(10 * Micros.MINUTE);
    requestFile(visitor, id);
    network.runFor(3 * Micros.HOUR);

    assertThat(getState(visitor, id)).isEqualTo(FileState.COMPLETE);
  }

  @Test
  void moreRequestsThanASummaryRelaysCompleteBeforeAnIdleSession() {
    List<FileId> ids = IntStream.range(1_000, 1_030).mapToObj(this::publishFile).toList();
    network.runFor(10 * Micros.MINUTE);
    FileFixture.copyCatalog(publisher, resident);
    ids.forEach(id -> requestFile(resident, id));

    network.runSessions(gateway, resident);
    network.runFor(10 * Micros.MINUTE);

    assertThat(ids).map(id -> getState(gateway, id)).containsOnly(FileState.COMPLETE);
  }

  @Test
  void requestsCompleteThroughTwoSmallCaches() {
    for (TestDevice device : List.of(hub, gateway)) {
      device.setSettings(createSettings(3_500));
      device.boot();
    }
    network.getRadio().startContact(gateway, resident);
    List<FileId> ids = IntStream.range(1_000, 1_008).mapToObj(this::publishFile).toList();
    network.runFor(10 * Micros.MINUTE);

    ids.forEach(id -> requestFile(resident, id));
    network.runFor(12 * Micros.HOUR);

    assertThat(ids).map(id -> getState(resident, id)).containsOnly(FileState.COMPLETE);
  }

  private FileId assertVisitorsRequestCompletes() {
    TestDevice visitor = network.getDevice(9);
    network.getRadio().startContact(gateway, visitor);
    FileId id = publishFile(1_000);
    network.runFor(10 * Micros.MINUTE);

    requestFile(visitor, id);
    network.runFor(3 * Micros.HOUR);

    assertThat(getState(visitor, id)).as("the visitor's title").isEqualTo(FileState.COMPLETE);
    return id;
  }

  private static DeviceSettings createSettings(long cacheBytes) {
    DeviceSettings defaults = DeviceSettings.DEFAULT;
    return new DeviceSettings(
        defaults.radio(), 32, 16, cacheBytes, defaults.fileScale(), defaults.policies());
  }

  private void beginImport(FileId id) {
    byte[] manifest = publisher.call(services -> services.files().getExporter().readManifest(id));
    gateway.call(services -> services.files().getImporter().beginTitle(id, manifest, false));
  }

  private void importChunk(FileId id, byte[] chunk) {
    gateway.call(services -> services.files().getImporter().importChunk(id, 0, chunk, false));
  }

  private FileId publishFile(int sizeBytes) {
    return publisher.call(
        services ->
            TestApp.publishFile(
                services, "lesson " + sizeBytes, new byte[sizeBytes], PublishOptions.NO_EXPIRY));
  }

  private static void requestFile(TestDevice device, FileId id) {
    device.call(services -> services.files().requestFile(id, 7 * Micros.DAY));
  }

  private static FileState getState(TestDevice device, FileId id) {
    return device.read(services -> services.files().findFile(id).state());
  }
}
