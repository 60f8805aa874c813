package org.vikela.core.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.Internals;
import org.vikela.core.file.model.AssignedItem;
import org.vikela.core.file.model.Audience;
import org.vikela.core.file.model.FileId;
import org.vikela.core.fleet.VillageStatus.DeviceState;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxSummary;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Table;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

class FleetTest {
  private static final Table BUFFER_TABLE = new Table(61, "fleet_buffer");

  private final TestNetwork network = new TestNetwork(12);
  private final TestDevice headquarters = network.getDevice(0);
  private final TestDevice courier = network.getDevice(1);
  private final TestDevice worker = network.getDevice(3);
  private final TestDevice post = network.getDevice(4);

  @Test
  void reportStatesBatteryBacklogVersionAndReceiptDelay() {
    TestApp.sendNote(worker, post, "first");
    network.runFor(5 * Micros.HOUR + Micros.MINUTE);
    network.runSessions(worker, post);
    worker.call(
        services ->
            services.messages().send(NoteRequest.of("device-9", new byte[1], Priority.URGENT)));
    network.runFor(Micros.DAY + Micros.MINUTE);
    TestApp.sendNote(worker, network.getDevice(9), "second");
    worker.setRemainingJoules(3_000);

    network.runSessions(worker, courier, headquarters);

    DeviceHealth health = readReport(worker).latest().health();
    assertThat(health.batteryPercent()).isEqualTo(50);
    assertThat(health.outbox()).isEqualTo(new OutboxSummary(2, 1, Micros.DAY, 0, 5 * Micros.HOUR));
    assertThat(health.release()).matches("\\d+\\.\\d+\\.\\d+.*");
    assertThat(health.rosterVersion()).isEqualTo(12);
    assertThatThrownBy(() -> worker.read(services -> services.fleet().listReports(0, 1)))
        .hasMessageContaining("'device-0'");
  }

  @Test
  void backlogAgesWithItsReport() {
    TestApp.sendNote(worker, network.getDevice(9), "unsent");
    network.runSessions(worker, headquarters);

    network.runFor(4 * Micros.DAY);

    assertThat(readReport(worker).latest().getOutbox().oldestMicros())
        .isBetween(4 * Micros.DAY - Micros.HOUR, 4 * Micros.DAY + Micros.HOUR);
  }

  @Test
  void failedUrgentNoteCountsForThirtyDaysUnlessItIsSentAgain() {
    NoteRequest urgent = NoteRequest.of("device-9", new byte[1], Priority.URGENT);
    long firstId = worker.call(services -> services.messages().send(urgent)).messageId();
    worker.call(services -> services.messages().send(urgent));
    TestApp.sendNote(worker, network.getDevice(9), "routine");
    assertThat(reportOutboxAfterDays(10)).isEqualTo(new OutboxSummary(0, 0, 0, 2, null));

    worker.boot();
    worker.call(services -> services.messages().send(urgent.withReferences(null, firstId)));

    assertThat(reportOutboxAfterDays(1)).isEqualTo(new OutboxSummary(1, 1, Micros.DAY, 1, null));
    assertThat(reportOutboxAfterDays(20).failedUrgentCount()).isEqualTo(2);
    assertThat(reportOutboxAfterDays(5).failedUrgentCount()).isEqualTo(1);
    assertThat(reportOutboxAfterDays(10).failedUrgentCount()).isZero();
  }

  private OutboxSummary reportOutboxAfterDays(int dayCount) {
    network.runFor(dayCount * Micros.DAY + Micros.MINUTE);
    network.runSessions(worker, headquarters);
    return readReport(worker).latest().health().outbox();
  }

  @Test
  void deadHandsetDiffersFromCutOffVillage() {
    visitDevices(3, 4, 5, 6, 7, 8);
    for (int day = 0; day < 5; day++) {
      network.runFor(Micros.DAY);
      post.setRemainingJoules(1_400 - 250 * day);
      visitDevices(4, 5);
    }

    List<VillageStatus> villages = assessVillages(6);

    assertThat(villages.get(0).countDevices(DeviceState.CUT_OFF)).isEqualTo(3);
    VillageStatus reporting = villages.get(1);
    assertThat(reporting.getDevices())
        .map(report -> report.member().index())
        .containsExactly(3, 4, 5);
    assertThat(reporting.getDevices())
        .map(reporting::getDeviceState)
        .containsExactly(DeviceState.SILENT, DeviceState.LOW_BATTERY, DeviceState.REPORTING);
    assertAgeHours(network.getDevice(5), 0);
  }

  @Test
  void villageWithAWeeklyCourierIsCutOffOnlyAfterAMissedVisit() {
    for (int week = 0; week < 2; week++) {
      visitDevices(3, 4, 5);
      network.runFor(7 * Micros.DAY);
    }
    assertThat(assessVillages(3).get(0).countDevices(DeviceState.REPORTING)).isEqualTo(3);

    network.runFor(4 * Micros.DAY);

    assertThat(assessVillages(3).get(0).getState()).isEqualTo(VillageStatus.State.CUT_OFF);
  }

  @Test
  void weeklyVisitorsWithSeveralSessionsAreNotCutOff() {
    for (int week = 0; week < 8; week++) {
      for (int session = 0; session < 3; session++) {
        network.runSessions(worker, headquarters);
        network.runFor(Micros.MINUTE);
      }
      network.runFor(7 * Micros.DAY);

      assertThat(assessVillages(1).get(0).getState())
          .isEqualTo(week == 0 ? VillageStatus.State.CUT_OFF : VillageStatus.State.REPORTING);
    }
  }

  @Test
  void singleOutageDoesNotBecomeTheUsualSilence() {
    for (int silenceDays : new int[] {1, 1, 1, 1, 1, 14, 5}) {
      visitDevices(worker.getIndex());
      network.runFor(silenceDays * Micros.DAY);
    }

    assertThat(assessVillages(1).get(0).getState()).isEqualTo(VillageStatus.State.CUT_OFF);
  }

  @Test
  void oldReportOfACarrierThatWasOffReplacesNoNewerOne() {
    assertThat(submitReport(sealReport(worker, 7, 1))).isTrue();
    network.runFor(10 * Micros.DAY);

    assertThat(submitReport(sealReport(worker, 3, 1), new Age(Micros.HOUR, 12 * Micros.DAY, false)))
        .isFalse();
    assertThat(submitReport(sealReport(worker, 4, 1), new Age(Micros.HOUR, 2 * Micros.DAY, false)))
        .isTrue();
    assertThat(submitReport(sealReport(worker, 7, 2), new Age(0, 0, true))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {-40, 40})
  void ageIgnoresWallClocksAndCountsProvenDowntime(int stepDays) {
    network.runSessions(headquarters, courier, worker);
    network.runSessions(courier, post);
    courier.crash();
    network.runFor(10 * Micros.HOUR);
    courier.boot();
    for (TestDevice device : List.of(courier, headquarters)) {
      device.setWallMillis(device.getWallMillis() + TimeUnit.DAYS.toMillis(stepDays));
    }
    network.runSessions(post, courier, headquarters, courier);
    assertAgeHours(worker, 10);

    headquarters.crash();
    network.runFor(20 * Micros.HOUR);
    headquarters.boot();
    assertThat(readReport(worker).latest().age().isUncertain()).isTrue();
    assertThat(assessVillages(1).get(0).isAgeUncertain()).isTrue();
    network.runSessions(courier, headquarters);
    assertAgeHours(worker, 30);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "restore",
        "restore with counter",
        "wipe",
        "replace",
        "wipe headquarters",
        "replace headquarters"
      })
  void reportsContinueAfterAReset(String fault) {
    TestApp.sendNote(worker, post, "first");
    MemoryStore snapshot = worker.getStore().takeSnapshot();
    long counterValue = worker.getCounter().read();
    for (int day = 0; day < 4; day++) {
      visitDevices(worker.getIndex());
      network.runFor(Micros.DAY);
    }
    TestDevice device = fault.endsWith("headquarters") ? headquarters : worker;
    if (fault.startsWith("replace")) {
      new TestAuthority(network).replaceHandset(device);
    } else {
      device.restoreDisk(fault.startsWith("wipe") ? new MemoryStore() : snapshot);
      if (fault.endsWith("counter")) {
        device.getCounter().write(counterValue);
      }
      device.setWallMillis(0);
      device.boot();
    }

    visitDevices(worker.getIndex(), worker.getIndex());

    assertAgeHours(worker, 0);
  }

  @Test
  void forgedAlteredAndReplayedReportsAreRefused() {
    Report first = sealReport(worker, 7, 1);
    byte[] altered = sealReport(worker, 7, 2).encoded();
    altered[5] ^= 1;

    assertThat(submitReport(sealReport(courier, 7, 1_000))).isFalse();
    assertThat(submitReport(Report.decode(altered))).isFalse();
    assertThat(submitReport(first)).isTrue();
    assertThat(submitReport(first)).isFalse();
    assertThat(submitReport(sealReport(worker, 3, 1))).isTrue();
    assertThat(submitReport(first)).isFalse();
    assertThat(readReport(worker).latest()).as("authentic but malformed content").isNull();
  }

  @Test
  void reportsMoveOnlyTowardHeadquartersWithinTheCopyLimit() {
    List<TestDevice> carriers = network.getDevices().subList(5, 12);
    carriers.forEach(carrier -> network.runSessions(carrier, headquarters));
    carriers.forEach(carrier -> network.runSessions(worker, carrier));
    carriers.forEach(carrier -> network.runSessions(carrier, post));

    assertThat(listHolders(worker)).containsExactlyElementsOf(carriers.subList(0, 4));
    carriers.forEach(carrier -> network.runSessions(carrier, headquarters));
    assertThat(listHolders(worker)).isEmpty();
  }

  @Test
  void cutSessionLosesNoReport() {
    for (int frameCount = 1; frameCount < 10; frameCount++) {
      network.runFor(Micros.DAY);
      network.runSessions(headquarters, courier, worker);
      network.getRadio().scheduleCut(frameCount);
      network.runSessions(courier, headquarters, courier, headquarters);
      assertAgeHours(worker, 0);
    }
  }

  @Test
  void deviceWithFullFlashStillReports() {
    worker.getStore().setFull(true, true);

    visitDevices(worker.getIndex());

    assertAgeHours(worker, 0);
  }

  @Test
  void headquartersLearnsWhoHasAVersionAndWhoOpenedAnAlert() {
    FileId form =
        headquarters.call(
            services -> TestApp.publishFile(services, new byte[100], Micros.DAY * 30));
    headquarters.call(services -> services.files().assignFile(form, Audience.EVERYONE));
    long alertId =
        headquarters.call(
            services ->
                services
                    .files()
                    .getAlerts()
                    .sendAlert("Cholera", Audience.EVERYONE, 9 * Micros.DAY)
                    .id());
    visitDevices(3, 4);
    worker.call(services -> services.files().getAlerts().markOpened(alertId));
    network.runFor(Micros.DAY);

    visitDevices(3, 4);

    assertThat(
            headquarters.<List<AssignedItem>>read(services -> services.files().listAssignedItems()))
        .hasSize(2)
        .allSatisfy(
            item -> {
              assertThat(readReport(worker).holdings().hasOpened(item))
                  .isEqualTo(item.key() == alertId);
              assertThat(readReport(post).holdings().hasReceived(item)).isTrue();
              assertThat(readReport(post).holdings().hasOpened(item)).isFalse();
              assertThat(readReport(network.getDevice(5)).holdings().hasReceived(item)).isFalse();
            });
  }

  @Test
  void reportsFollowANewHeadquartersUntilItIsRevoked() {
    visitDevices(worker.getIndex());
    TestAuthority authority = new TestAuthority(network);
    authority
        .getAuthority()
        .setSettings(ProgramSettings.DEFAULT.withHeadquartersIndex(post.getIndex()));
    authority.pushRoster(post);

    network.runSessions(post, courier, worker, courier, post);

    assertThat(
            post.read(services -> services.fleet().listReports(worker.getIndex(), 1))
                .get(0)
                .latest())
        .isNotNull();
    authority.revokeDevice(post, courier);
    assertThat(courier.read(services -> services.fleet().getHeadquarters()).index()).isZero();
  }

  @Test
  void returningHeadquartersStartsEmpty() {
    visitDevices(worker.getIndex());
    TestAuthority authority = new TestAuthority(network);
    for (TestDevice next : List.of(post, headquarters)) {
      authority
          .getAuthority()
          .setSettings(ProgramSettings.DEFAULT.withHeadquartersIndex(next.getIndex()));
      authority.pushRoster(headquarters);
      network.runSessions(headquarters, post);
    }

    assertThat(readReport(worker).latest()).isNull();
  }

  private void visitDevices(int... indexes) {
    network.runSessions(headquarters, courier);
    Arrays.stream(indexes).forEach(index -> network.runSessions(courier, network.getDevice(index)));
    network.runSessions(courier, headquarters);
  }

  private List<VillageStatus> assessVillages(int deviceCount) {
    return VillageStatus.assessVillages(
        headquarters.read(services -> services.fleet().listReports(worker.getIndex(), deviceCount)),
        VillageStatus.DEFAULT_THRESHOLD_MICROS);
  }

  private DeviceReport readReport(TestDevice device) {
    return headquarters.read(services -> services.fleet().listReports(device.getIndex(), 1)).get(0);
  }

  private void assertAgeHours(TestDevice device, int expectedHours) {
    assertThat(readReport(device).getSilenceMicros() - expectedHours * Micros.HOUR)
        .isBetween(-3 * Micros.MINUTE, 3 * Micros.MINUTE);
  }

  private List<TestDevice> listHolders(TestDevice origin) {
    byte[] key = Report.encodeKey(Report.toSubject(origin.getIndex(), Report.HEALTH_KIND));
    return network.getDevices().stream()
        .filter(
            device ->
                device.read(
                        services ->
                            Internals.getKernel(services).getTransaction().get(BUFFER_TABLE, key))
                    != null)
        .toList();
  }

  /** Returns a report in the worker's name, under the key of {@code signer}. */
  private Report sealReport(TestDevice signer, int epoch, long sequence) {
    byte[] key =
        signer.read(
            services ->
                Report.deriveKey(services.membership(), services.fleet().getHeadquarters()));
    return Report.seal(
        Report.toSubject(worker.getIndex(), Report.HEALTH_KIND), epoch, sequence, new byte[2], key);
  }

  private boolean submitReport(Report report) {
    return submitReport(report, Age.ZERO);
  }

  private boolean submitReport(Report report, Age age) {
    return headquarters.call(
        services ->
            new ReportLog(Internals.getKernel(services), services.membership())
                .addReport(report, age));
  }
}
