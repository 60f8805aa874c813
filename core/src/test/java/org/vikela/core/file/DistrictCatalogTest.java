package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.vikela.core.file.FileFixture.CHUNK_BYTES;
import static org.vikela.core.file.FileFixture.assertContent;
import static org.vikela.core.file.FileFixture.assertRefused;
import static org.vikela.core.file.FileFixture.callFiles;
import static org.vikela.core.file.FileFixture.getInfo;
import static org.vikela.core.file.FileFixture.getState;
import static org.vikela.core.file.FileFixture.requestFile;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.vikela.core.Internals;
import org.vikela.core.Services;
import org.vikela.core.file.FileFixture.TestFile;
import org.vikela.core.file.model.Alert;
import org.vikela.core.file.model.Audience;
import org.vikela.core.file.model.CatalogChange;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.CatalogCut;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException.Reason;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.session.Session;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

class DistrictCatalogTest {
  private static final List<Enrolment> ENROLMENTS =
      List.of(
          new Enrolment("office", "Office", "Nairobi", true, ""),
          new Enrolment("siaya-clinic", "Clinic", "Ugunja", true, "Siaya"),
          new Enrolment("amina", "Amina", "Sega", false, "Siaya"),
          new Enrolment("akinyi", "Akinyi", "Yala", false, "siaya"),
          new Enrolment("busia-clinic", "Clinic", "Nambale", true, "Busia"),
          new Enrolment("juma", "Juma", "Butula", false, "Busia"));

  private final TestNetwork network =
      new TestNetwork(1, ENROLMENTS, FileFixture.createSettings(100 * CHUNK_BYTES));
  private final FileFixture fixture = new FileFixture(network, FileFixture.FILE_SCALE);
  private final TestAuthority authority = new TestAuthority(network);
  private final TestDevice office = network.getDevice(0);
  private final TestDevice siayaClinic = network.getDevice(1);
  private final TestDevice amina = network.getDevice(2);
  private final TestDevice akinyi = network.getDevice(3);
  private final TestDevice busiaClinic = network.getDevice(4);
  private final TestDevice juma = network.getDevice(5);

  @Test
  void deviceListsItsDistrictAndTheNation() {
    TestFile national = fixture.publishFile(office, 1_000);
    TestFile siaya = fixture.publishFile(siayaClinic, 1_000);
    TestFile busia = fixture.publishFile(busiaClinic, 1_000);
    requestFile(juma, national);

    network.runSessions(busiaClinic, office, siayaClinic, amina, akinyi, juma, busiaClinic, juma);

    assertThat(listIds(office)).containsExactlyInAnyOrder(national.id(), busia.id(), siaya.id());
    assertThat(listIds(akinyi)).containsExactlyInAnyOrder(national.id(), siaya.id());
    assertThat(listIds(juma)).containsExactlyInAnyOrder(national.id(), busia.id());
    assertContent(juma, national);
  }

  @Test
  void sessionAcrossABorderCostsTheSameWhateverTheDistrictsList() {
    fixture.publishFile(office, 1_000);
    network.runSessions(office, siayaClinic, busiaClinic, siayaClinic, busiaClinic);
    long previousBytes = measureControlBytes(siayaClinic, busiaClinic);
    for (int count = 0; count < 50; count++) {
      fixture.publishFile(siayaClinic, 1_000);
      fixture.publishFile(busiaClinic, 1_000);
    }

    assertThat(measureControlBytes(siayaClinic, busiaClinic)).isLessThan(previousBytes + 50);
  }

  @Test
  void withdrawalInOneDistrictLeavesTheSameContentInAnother() {
    TestFile file = fixture.publishFile(siayaClinic, 1_000, "chart.pdf");
    fixture.publishFile(busiaClinic, file, "chart.pdf");
    callFiles(siayaClinic, files -> files.withdrawFile(file.id()));
    requestFile(office, file);

    network.runSessions(amina, siayaClinic, office, busiaClinic, office, juma);

    assertThat(getState(amina, file)).isEqualTo(FileState.WITHDRAWN);
    assertThat(getState(busiaClinic, file)).isEqualTo(FileState.SAVED);
    assertContent(office, file);

    callFiles(office, files -> files.withdrawFile(file.id()));
    network.runSessions(office, juma);

    assertThat(getState(juma, file)).isEqualTo(FileState.WITHDRAWN);
  }

  @Test
  void equalNamesConflictOnlyWhereADistrictSeesBoth() {
    TestFile siaya = fixture.publishFile(siayaClinic, 1_000, "rota.pdf");
    fixture.publishFile(busiaClinic, 1_000, "rota.pdf");
    network.runSessions(siayaClinic, office, busiaClinic);
    assertThat(getListing(office, siaya).concurrentIds()).isEmpty();

    TestFile national = fixture.publishFile(office, 1_000, "rota.pdf");

    assertThat(getListing(office, siaya).concurrentIds()).containsExactly(national.id());
    assertThat(getListing(office, national).concurrentIds()).hasSize(2);
  }

  @Test
  void titleFromBeforeTheDistrictsStaysNationalWithItsNextVersionAndMedia() {
    TestFile first = fixture.publishFile(office, 1_000, "form.xml");
    moveDevice(office, "Siaya");
    TestFile image = fixture.publishFile(office, 1_000, "form-media/arm.png");
    TestFile local = fixture.publishFile(office, 1_000, "minutes.pdf");
    TestFile second =
        fixture.publishFile(
            office,
            fixture.createFile(1_000),
            new PublishOptions(
                "form.xml",
                PublishOptions.NO_EXPIRY,
                1_000,
                null,
                false,
                List.of("form-media/arm.png")));

    network.runSessions(office, juma);

    assertThat(getState(juma, first)).isEqualTo(FileState.REPLACED);
    assertThat(listIds(juma)).contains(second.id(), image.id()).doesNotContain(local.id());
  }

  @Test
  void assignmentToEveryoneBindsOnlyTheTitlesDistrict() {
    TestFile file = fixture.publishFile(siayaClinic, 1_000);
    callFiles(siayaClinic, files -> files.assignFile(file.id(), Audience.EVERYONE));

    network.runSessions(amina, siayaClinic, office);

    assertContent(amina, file);
    assertThat(getListing(office, file).assignedTo()).isEqualTo(Audience.EVERYONE);
    assertThat(office.read(Services::files).listAssignedItems()).isEmpty();
    assertRefused(
        office,
        files -> files.assignFile(file.id(), new Audience(false, List.of("Butula"))),
        Reason.INVALID,
        "village 'Butula' is outside the title's district");
  }

  @Test
  void alertLeavesItsDistrictUnlessAllItsVillagesAreThere() {
    sendAlert(siayaClinic, "local", new Audience(false, List.of("Sega")));
    network.runSessions(amina, siayaClinic, juma);
    assertThat(juma.read(Services::files).isCatalogEmpty()).isTrue();

    sendAlert(siayaClinic, "border", new Audience(false, List.of("Sega", "Butula")));
    sendAlert(siayaClinic, "everyone", Audience.EVERYONE);
    sendAlert(office, "national", Audience.EVERYONE);
    network.runSessions(office, siayaClinic, amina, juma);

    assertThat(listAlertTexts(juma)).containsExactlyInAnyOrder("border", "everyone", "national");
    assertThat(listAlertTexts(amina)).hasSize(4);
  }

  @Test
  void villageThatChangesDistrictKeepsItsAlertUntilThatExpires() {
    Audience audience = new Audience(false, List.of("Sega", "Yala"));
    callFiles(
        siayaClinic, files -> files.getAlerts().sendAlert("cholera", audience, 20 * Micros.DAY));
    network.runSessions(amina, siayaClinic, office);
    moveDevice(amina, "Busia");
    moveDevice(akinyi, "Busia");
    akinyi.boot();

    network.runSessions(amina, juma, akinyi, office);
    network.runFor(15 * Micros.DAY);
    network.runSessions(amina, juma, akinyi);

    assertThat(listAlertTexts(amina)).containsExactly("cholera");
    assertThat(listAlertTexts(akinyi)).containsExactly("cholera");
    network.runFor(7 * Micros.DAY);
    amina.boot();
    network.runSessions(amina, juma);
    assertThat(FileFixture.listRows(amina, FileFixture.PAGES)).isEmpty();
  }

  @Test
  @ExpectedToFail(message = "alerts of the new resident")
  void workerWhoJoinsAVillageAfterItsChangeOfDistrictGetsItsAlert() {
    sendAlert(siayaClinic, "cholera", new Audience(false, List.of("Sega")));
    moveDevice(amina, "Busia");
    moveDevice(juma, "Busia", "Sega");

    network.runSessions(siayaClinic, office, amina, juma, office);

    assertThat(listAlertTexts(juma)).as("alerts of the new resident").containsExactly("cholera");
  }

  @Test
  void custodySurvivesAMoveAndRestoresALostPublisher() {
    TestFile file = fixture.publishFile(siayaClinic, 1_000);
    network.runSessions(siayaClinic, amina);
    assertThat(getInfo(amina, file).custody()).isTrue();

    moveDevice(amina, "Busia");
    network.runFor(30 * Micros.DAY);
    amina.boot();
    network.runSessions(amina, juma, amina);

    assertThat(getInfo(amina, file).custody()).isTrue();
    assertThat(listIds(juma)).isEmpty();

    requestFile(akinyi, file);
    network.runSessions(akinyi, amina);

    assertContent(akinyi, file);
    assertThat(getInfo(akinyi, file).custody()).isTrue();
  }

  @Test
  void formerDistrictsLogsAreDeletedWithItsLastCopy() {
    TestFile file = fixture.publishFile(siayaClinic, 1_000);
    network.runSessions(siayaClinic, amina);
    moveDevice(amina, "Busia", "Butula");
    callFiles(siayaClinic, files -> files.withdrawFile(file.id()));

    network.runSessions(amina, siayaClinic);
    amina.boot();
    assertThat(listAlertTexts(amina)).as("the notice of the withdrawal").hasSize(1);
    amina.call(services -> services.files().getAlerts().markOpened(file.id().word0()));
    network.runSessions(amina, juma);
    amina.boot();

    assertThat(FileFixture.listRows(amina, FileFixture.PAGES)).as("the national page").hasSize(1);
    assertThat(listIds(amina)).isEmpty();
    assertThat(FileFixture.listRows(amina, FileFixture.COPIES)).isEmpty();
    assertThat(amina.read(Services::files).isCatalogConfirmed()).isTrue();

    fixture.publishFile(busiaClinic, file);
    requestFile(amina, file);
    network.runSessions(busiaClinic, amina);

    assertThat(getState(amina, file)).isEqualTo(FileState.COMPLETE);
    assertThat(getInfo(amina, file).unconfirmed()).isFalse();
  }

  @Test
  void movedDeviceHearsOfRetractionsFromItsNewDistrict() {
    TestFile withdrawn = fixture.publishFile(siayaClinic, 1_000, "dosage.pdf");
    TestFile replaced = fixture.publishFile(siayaClinic, 1_000, "rota.pdf");
    network.runSessions(amina, siayaClinic, office);
    moveDevice(amina, "Busia");
    callFiles(office, files -> files.withdrawFile(withdrawn.id(), null, "Wrong dose"));
    fixture.publishFile(siayaClinic, 1_000, "rota.pdf");

    network.runSessions(siayaClinic, office, juma, amina);

    for (int bootCount = 0; bootCount < 2; bootCount++) {
      assertThat(getState(amina, withdrawn)).isEqualTo(FileState.WITHDRAWN);
      assertThat(getState(amina, replaced)).isEqualTo(FileState.OUTDATED);
      amina.boot();
    }
    assertThat(listIds(juma)).isEmpty();
  }

  @Test
  void copyOfAWithdrawalIsListedDirectlyAfterItsOriginal() {
    TestFile first = fixture.publishFile(siayaClinic, 1_000, "first.pdf");
    TestFile second = fixture.publishFile(siayaClinic, 1_000, "second.pdf");
    callFiles(siayaClinic, files -> files.withdrawFile(first.id()));
    fixture.publishFile(siayaClinic, 1_000, "third.pdf");
    callFiles(siayaClinic, files -> files.withdrawFile(second.id()));

    network.runSessions(siayaClinic, juma, office, siayaClinic, amina);

    for (TestDevice device : List.of(office, amina)) {
      assertThat(device.read(Services::files).listChanges("siaya-clinic"))
          .extracting(change -> change.kind() + " " + change.label())
          .containsExactly(
              "PUBLISH first.pdf",
              "PUBLISH second.pdf",
              "WITHDRAW first.pdf",
              "WITHDRAW first.pdf",
              "PUBLISH third.pdf",
              "WITHDRAW second.pdf",
              "WITHDRAW second.pdf");
    }
  }

  @Test
  void cutOfACopiedWithdrawalLeavesAMovedDeviceConfirmed() {
    TestFile file = fixture.publishFile(siayaClinic, 1_000, "dosage.pdf");
    TestFile other = fixture.publishFile(siayaClinic, 1_000, "rota.pdf");
    network.runSessions(amina, siayaClinic, office);
    moveDevice(amina, "Busia");
    callFiles(siayaClinic, files -> files.withdrawFile(file.id()));
    network.runSessions(siayaClinic, office, juma, amina);
    authority.revokeDevice(siayaClinic);

    for (boolean keepsWithdrawal : List.of(false, true, false)) {
      authority.signCut(
          siayaClinic,
          office,
          CatalogCut.State.SIGNED,
          change -> keepsWithdrawal || change.kind() == CatalogChange.Kind.PUBLISH);
      authority.pushRoster(amina, juma);
      network.runSessions(amina, juma);

      assertThat(getState(amina, file).isLive()).isEqualTo(!keepsWithdrawal);
      assertThat(getInfo(amina, other).unconfirmed()).isFalse();
    }
  }

  @Test
  void movedDeviceHearsOfTheWithdrawalOfALaterVersion() {
    TestFile first = fixture.publishFile(siayaClinic, 1_000, "dosage.pdf");
    fixture.publishFile(siayaClinic, 1_000, "rota.pdf");
    network.runSessions(amina, siayaClinic, office);
    moveDevice(amina, "Busia");
    fixture.publishFile(siayaClinic, 1_000, "dosage.pdf");
    TestFile third = fixture.publishFile(siayaClinic, 1_000, "dosage.pdf");
    network.runSessions(siayaClinic, office);
    callFiles(office, files -> files.withdrawFile(third.id(), null, "Wrong dose"));

    network.runSessions(office, juma, amina);

    for (int bootCount = 0; bootCount < 2; bootCount++) {
      assertThat(getState(amina, first)).isEqualTo(FileState.REPLACED);
      assertThat(getState(amina, third)).isEqualTo(FileState.WITHDRAWN);
      amina.boot();
    }
    assertThat(listIds(juma)).isEmpty();
  }

  @Test
  void titlesAssignedToAnotherVillageLeaveRoomForARequest() {
    siayaClinic.setSettings(FileFixture.createSettings(1_000 * CHUNK_BYTES));
    siayaClinic.boot();
    amina.setSettings(FileFixture.createSettings(20 * CHUNK_BYTES));
    amina.boot();
    for (int count = 0; count < 30; count++) {
      TestFile file = fixture.publishFile(siayaClinic, CHUNK_BYTES);
      callFiles(
          siayaClinic, files -> files.assignFile(file.id(), new Audience(false, List.of("Yala"))));
    }
    network.runSessions(siayaClinic, amina, siayaClinic, amina);
    TestFile video = fixture.publishFile(siayaClinic, 2 * CHUNK_BYTES);

    requestFile(amina, video);
    network.runSessions(siayaClinic, amina);

    assertContent(amina, video);
  }

  @Test
  void nationalCopyOfAWithdrawalDoesNotEndItsReinstatement() {
    TestFile file = fixture.publishFile(siayaClinic, 1_000, "dosage.pdf");
    network.runSessions(siayaClinic, office);
    callFiles(office, files -> files.withdrawFile(file.id()));
    network.runSessions(office, siayaClinic);
    fixture.reinstateFile(siayaClinic, file, "dosage.pdf", null);

    network.runSessions(office, juma, amina, siayaClinic, amina);

    assertContent(amina, file);
  }

  @Test
  void officesNewVersionReplacesOnlyItsDistrictsTitleOfThatName() {
    TestFile siaya = replaceAtOffice(siayaClinic);
    TestFile busia = replaceAtOffice(busiaClinic);
    fixture.publishFile(office, busia, "contacts.txt");

    network.runSessions(amina, office, juma);

    assertThat(getState(amina, siaya).isLive()).isTrue();
    assertThat(listIds(amina)).doesNotContain(busia.id());
    assertThat(getState(juma, busia).isLive()).isTrue();
    assertThatThrownBy(() -> fixture.publishFile(office, 1_000, "contacts.txt"))
        .hasMessageContaining("for several districts");
  }

  private TestFile replaceAtOffice(TestDevice clinic) {
    TestFile first = fixture.publishFile(clinic, 1_000, "contacts.txt");
    network.runSessions(clinic, office);
    return fixture.publishFile(
        office,
        fixture.createFile(1_000),
        new PublishOptions("contacts.txt", PublishOptions.NO_EXPIRY, 1_000, first.id()));
  }

  @Test
  void twoSessionsThatEndInOneStepDeleteAFormerDistrictOnce() {
    TestFile file = fixture.publishFile(siayaClinic, 1_000);
    callFiles(siayaClinic, files -> files.withdrawFile(file.id()));
    network.runSessions(siayaClinic, amina);
    moveDevice(amina, "Busia", "Butula");
    network.getRadio().openLink(amina, juma);
    network.getRadio().openLink(amina, busiaClinic);
    network.runUntil(
        () -> amina.read(Internals::getSessions).getOpenSessions().size() == 2, Micros.MINUTE);

    amina.call(
        services -> {
          Internals.getSessions(services).getOpenSessions().forEach(Session::close);
          return services;
        });

    assertThat(FileFixture.listRows(amina, FileFixture.PAGES)).as("the national page").hasSize(1);
    assertThat(listIds(amina)).isEmpty();
    assertThat(amina.read(Services::files).isCatalogConfirmed()).isTrue();
  }

  @Test
  void neighborAcrossABorderDoesNotConfirmARestoredCatalog() {
    network.runSessions(amina, siayaClinic);
    MemoryStore snapshot = amina.getStore().takeSnapshot();
    fixture.publishFile(siayaClinic, 1_000);
    network.runSessions(amina, siayaClinic);
    amina.restoreDisk(snapshot);
    amina.boot();

    network.runSessions(amina, juma);
    assertThat(amina.read(Services::files).isCatalogConfirmed()).isFalse();

    network.runSessions(amina, siayaClinic);
    assertThat(amina.read(Services::files).isCatalogConfirmed()).isTrue();
  }

  private long measureControlBytes(TestDevice first, TestDevice second) {
    fixture.resetCounters();
    network.runSessions(first, second);
    return fixture.controlBytes;
  }

  private void moveDevice(TestDevice device, String district) {
    moveDevice(device, district, ENROLMENTS.get(device.getIndex()).village());
  }

  private void moveDevice(TestDevice device, String district, String village) {
    authority
        .getAuthority()
        .editMember(ENROLMENTS.get(device.getIndex()).withDistrict(district).withVillage(village));
    authority.pushRoster(network.getDevices().toArray(TestDevice[]::new));
  }

  private static FileInfo.Listing getListing(TestDevice device, TestFile file) {
    return Objects.requireNonNull(getInfo(device, file).listing());
  }

  private static void sendAlert(TestDevice publisher, String text, Audience audience) {
    callFiles(publisher, files -> files.getAlerts().sendAlert(text, audience, Micros.DAY));
  }

  private static List<String> listAlertTexts(TestDevice device) {
    return device.read(services -> services.files().getAlerts().listAlerts()).stream()
        .map(Alert::text)
        .toList();
  }

  private static List<FileId> listIds(TestDevice device) {
    return device.read(services -> services.files().listFiles()).stream()
        .map(FileInfo::id)
        .toList();
  }
}
