package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.file.FileFixture.assertContent;
import static org.vikela.core.file.FileFixture.callFiles;
import static org.vikela.core.file.FileFixture.copyCatalog;
import static org.vikela.core.file.FileFixture.getState;
import static org.vikela.core.file.FileFixture.getStatus;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.file.FileFixture.TestFile;
import org.vikela.core.file.model.Audience;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.FileState;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Table;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/** What a publisher signs after its revocation, and gives to a carrier that has not heard. */
class RevokedPublisherTest {
  private final FileFixture fixture = new FileFixture(4);
  private final TestNetwork network = fixture.network;
  private final TestAuthority authority = new TestAuthority(network);
  private final TestDevice publisher = fixture.getDevice(0);
  private final TestDevice stolen = fixture.getDevice(1);
  private final TestDevice carrier = fixture.getDevice(2);
  private final TestDevice worker = fixture.getDevice(3);
  private final TestFile chart = fixture.publishFile(publisher, 100);
  private final TestFile earlier = fixture.publishFile(stolen, 100);

  @BeforeEach
  void replicateTitles() {
    copyCatalog(publisher, stolen);
    network.runSessions(publisher, carrier, stolen);
    network.runFor(Micros.MINUTE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"revoke", "revoke and replace", "replace"})
  void laterEntriesAreRefusedAndDiscardedWhileEarlierTitlesSpread(String change) {
    Enrolment enrolment = stolen.getIdentity().getMember().enrolment();
    ProgramAuthority signer = authority.getAuthority();
    if (change.contains("revoke")) {
      signer.revoke(enrolment.deviceId());
    }
    if (change.contains("replace")) {
      signer.replace(enrolment, new PrivateKeys(new byte[32]).getPublicKeys());
    }
    if (change.equals("replace")) {
      // A replacement alone takes effect when the first device gets it.
      authority.pushRoster(publisher);
    }
    releaseForgedEntries();
    authority.pushRoster(publisher, worker);

    network.runSessions(carrier, publisher, carrier, publisher, carrier, worker);

    for (TestDevice device : List.of(publisher, carrier, worker)) {
      assertOnlyGenuineEntries(device);
      device.boot();
      assertOnlyGenuineEntries(device);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredCustodianRefusesLaterEntries(boolean relayed) {
    MemoryStore snapshot = publisher.getStore().takeSnapshot();
    authority.revokeDevice(stolen, publisher);
    publisher.restoreDisk(snapshot);
    publisher.boot();
    releaseForgedEntries();

    network.runSessions(relayed ? carrier : stolen, publisher);

    assertThat(getState(publisher, chart)).isEqualTo(FileState.SAVED);
  }

  @Test
  void restoreRevivesNoDiscardedEntry() {
    authority.revokeDevice(stolen);
    network.runFor(Micros.MINUTE);
    releaseForgedEntries();
    network.runSessions(carrier, worker);
    MemoryStore snapshot = worker.getStore().takeSnapshot();
    authority.pushRoster(worker);
    callFiles(worker, files -> assertThat(files.getAlerts().listAlerts()).isEmpty());

    worker.restoreDisk(snapshot);
    network.runFor(Micros.HOUR);
    worker.boot();
    network.runSessions(carrier, worker);

    callFiles(
        worker, files -> assertThat(files.getAlerts().listAlerts()).as("revived alerts").isEmpty());
  }

  @Test
  void forgottenWithdrawalByAThiefLeavesNoTitleUnconfirmed() {
    network.runSessions(publisher, worker);
    MemoryStore snapshot = worker.getStore().takeSnapshot();
    authority.revokeDevice(stolen, publisher);
    network.runFor(Micros.MINUTE);
    releaseForgedEntries();
    network.runSessions(carrier, worker);

    worker.restoreDisk(snapshot);
    worker.boot();
    network.runSessions(publisher, worker, publisher);
    network.runFor(2 * Micros.DAY);
    network.runSessions(publisher, worker);

    callFiles(
        worker,
        files ->
            assertThat(files.listFiles())
                .noneMatch(FileInfo::unconfirmed)
                .map(FileInfo::id)
                .contains(chart.id()));
  }

  @Test
  void laterEntriesAreRefusedFromACarriersCard() {
    authority.revokeDevice(stolen, publisher);
    releaseForgedEntries();

    copyCatalog(carrier, publisher);

    assertThat(getState(publisher, chart)).isEqualTo(FileState.SAVED);
  }

  @Test
  void clocksThatAreAheadDeleteNoGenuineTitleOnOtherDevices() {
    for (TestDevice device : List.of(stolen, carrier)) {
      device.setWallMillis(2 * device.getWallMillis());
    }
    TestFile genuine = fixture.publishFile(stolen, 100);
    network.runSessions(stolen, carrier, worker);

    authority.revokeDevice(stolen, worker);

    assertContent(worker, genuine);
    authority.pushRoster(publisher, carrier);
    network.runSessions(worker, publisher, carrier);
    assertContent(publisher, genuine);
    assertContent(carrier, genuine);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondHopKeepsEarlierTitlesOfAPageWithLaterEntries(boolean usesCard) {
    authority.revokeDevice(stolen, publisher);
    releaseForgedEntries();
    if (usesCard) {
      copyCatalog(carrier, worker);
    }
    network.runSessions(carrier, worker);

    authority.pushRoster(worker);

    assertContent(worker, earlier);
    assertThat(getState(worker, chart).isLive()).isTrue();
  }

  @Test
  void cardExportedBeforeTheRevocationKeepsItsTitles() {
    List<byte[]> pages = FileFixture.exportCatalog(stolen);
    authority.revokeDevice(stolen, publisher);
    network.runFor(Micros.MINUTE);
    pages.forEach(page -> FileFixture.importPage(worker, page));
    TestFile forged = fixture.publishFile(stolen, 100);
    copyCatalog(stolen, worker);

    authority.pushRoster(worker);

    assertThat(worker.read(services -> services.files().listFiles()).stream().map(FileInfo::id))
        .contains(earlier.id())
        .doesNotContain(forged.id());
  }

  @Test
  void lostReleaseTimesValidateNoLaterEntry() {
    authority.revokeDevice(stolen, publisher);
    releaseForgedEntries();
    Table table = new Table(48, "catalog_release_time");
    FileFixture.listRows(carrier, table)
        .forEach(row -> carrier.getStore().loseRow(table, row.key()));
    carrier.boot();

    copyCatalog(carrier, publisher);

    assertThat(getState(publisher, chart)).isEqualTo(FileState.SAVED);
  }

  @Test
  @ExpectedToFail(message = "chart after a demotion")
  void laterEntriesOfADemotedPublisherAreRefused() {
    Enrolment enrolment = stolen.getIdentity().getMember().enrolment();
    authority
        .getAuthority()
        .editMember(
            new Enrolment(enrolment.deviceId(), enrolment.name(), enrolment.village(), false));
    authority.pushRoster(publisher);
    releaseForgedEntries();

    copyCatalog(carrier, publisher);

    assertThat(getState(publisher, chart)).as("chart after a demotion").isEqualTo(FileState.SAVED);
  }

  @Test
  void earlierTitlesAreAcceptedFromARelayWithoutReleaseTimes() {
    authority.revokeDevice(stolen, worker);

    importWithoutReleaseTimes(worker);

    assertThat(getState(worker, earlier)).isEqualTo(FileState.AVAILABLE);
  }

  @Test
  @ExpectedToFail(message = "chart after undated entries")
  void laterEntriesAreRefusedFromARelayWithoutReleaseTimes() {
    authority.revokeDevice(stolen, publisher);
    releaseForgedEntries();

    importWithoutReleaseTimes(publisher);

    assertThat(getState(publisher, chart))
        .as("chart after undated entries")
        .isEqualTo(FileState.SAVED);
  }

  /** Imports the carrier's catalog in the format of release 0.4.0. */
  private void importWithoutReleaseTimes(TestDevice target) {
    int fieldBytes = new FieldWriter().writeLong(1, 0).writeLong(2, 0).toByteArray().length;
    for (byte[] record : FileFixture.exportCatalog(carrier)) {
      FieldReader fields = new FieldReader(record);
      byte[] datedPage = fields.getBytes(TitleExporter.PAGE_TAG);
      byte[] page = Arrays.copyOf(datedPage, datedPage.length - fieldBytes);
      byte[] signedBytes =
          TitleExporter.encodeSignedBytes(page, fields.getLong(TitleExporter.WALL_TIME_TAG));
      byte[] signature = carrier.getIdentity().keys().sign(TitleExporter.PURPOSE, signedBytes);
      FieldWriter writer =
          new FieldWriter()
              .writeString(TitleExporter.PROGRAM_TAG, fields.getString(TitleExporter.PROGRAM_TAG))
              .writeVarint(TitleExporter.EXPORTER_TAG, fields.getVarint(TitleExporter.EXPORTER_TAG))
              .writeVarint(
                  TitleExporter.INCARNATION_TAG, fields.getVarint(TitleExporter.INCARNATION_TAG))
              .writeBytes(TitleExporter.PAGE_TAG, page)
              .writeBytes(TitleExporter.SIGNATURE_TAG, signature)
              .writeBytes(TitleExporter.NONCE_TAG, fields.getBytes(TitleExporter.NONCE_TAG))
              .writeBytes(TitleExporter.ENTRIES_TAG, fields.getBytes(TitleExporter.ENTRIES_TAG))
              .writeLong(TitleExporter.WALL_TIME_TAG, fields.getLong(TitleExporter.WALL_TIME_TAG));
      FileFixture.importPage(target, writer.toByteArray());
    }
  }

  /** The alerts fill the log's first page and start another. */
  private void releaseForgedEntries() {
    stolen.setWallMillis(0);
    TestFile forged = fixture.publishFile(stolen, 1_000);
    callFiles(stolen, files -> files.withdrawFile(chart.id()));
    for (int alertCount = 0; alertCount < 64; alertCount++) {
      callFiles(
          stolen,
          files ->
              files.getAlerts().sendAlert("Double every dose.", Audience.EVERYONE, Micros.DAY));
    }
    network.runSessions(stolen, carrier);
    assertContent(carrier, forged);
  }

  private void assertOnlyGenuineEntries(TestDevice device) {
    callFiles(
        device,
        files -> {
          assertThat(files.listFiles()).map(FileInfo::id).containsOnly(chart.id(), earlier.id());
          assertThat(files.getAlerts().listAlerts()).isEmpty();
          assertThat(files.isCatalogConfirmed()).isTrue();
        });
    assertContent(device, chart);
    assertContent(device, earlier);
    assertThat(getStatus(device).usedBytes()).isEqualTo(200);
  }
}
