package org.vikela.core.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Months;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.ReferralCounts.Counter;
import org.vikela.core.message.api.ReferralState;
import org.vikela.core.message.api.StatusRequest;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

class MonthlyFigureTest {
  private final TestNetwork network = new TestNetwork(6);
  private final TestDevice headquarters = network.getDevice(0);
  private final TestDevice nurse = network.getDevice(1);
  private final TestDevice worker = network.getDevice(3);
  private final int month = Months.getMonth(worker.getWallMillis());

  @Test
  void monthsAreThoseOfTheCalendar() {
    for (LocalDate date = LocalDate.EPOCH; date.getYear() < 2500; date = date.plusDays(1)) {
      assertThat(Months.getMonth(TimeUnit.DAYS.toMillis(date.toEpochDay())))
          .isEqualTo(12 * date.getYear() + date.getMonthValue() - 1);
    }
  }

  @Test
  void aStatusNarrowsTheBoundsThatAReceiptLeaves() {
    TestApp.sendNote(worker, nurse, "fever", Priority.URGENT);
    network.runFor(3 * Micros.HOUR);
    assertThat(listCounted(reportRow(month)))
        .containsExactly("SENT 1", "SHOWN_2H_MAX 1", "SHOWN_6H_MAX 1", "SHOWN_24H_MAX 1");

    network.runSessions(worker, nurse);
    assertThat(listCounted(reportRow(month)))
        .contains("SHOWN_2H_MAX 1", "SHOWN_6H_MIN 1", "DELIVERED 1");

    nurse.call(
        services ->
            services
                .messages()
                .getInbox()
                .setStatus(1, new StatusRequest(ReferralState.ARRIVED), null));
    network.runSessions(nurse, worker);
    assertThat(listCounted(reportRow(month)))
        .containsExactly(
            "SENT 1",
            "SHOWN_6H_MIN 1",
            "SHOWN_6H_MAX 1",
            "SHOWN_24H_MIN 1",
            "SHOWN_24H_MAX 1",
            "DELIVERED 1",
            "SEEN 1",
            "ARRIVED 1");
  }

  @Test
  void aCorrectionKeepsTheArrivalOfItsOriginal() {
    long id = TestApp.sendNote(worker, nurse, "41 kg", Priority.URGENT);
    network.runSessions(worker, nurse);
    setState(nurse, ReferralState.COMPLETED);
    NoteRequest correction =
        NoteRequest.of(nurse.getDeviceId(), new byte[1], Priority.URGENT)
            .withCorrectedIds(List.of(id));
    worker.call(services -> services.messages().send(correction));
    network.runSessions(nurse, worker);

    assertThat(listCounted(reportRow(month))).contains("SENT 1", "SEEN 1", "ARRIVED 1");
  }

  @Test
  void aPatientWhoWasSentOnwardAndDidNotArriveIsNotCounted() {
    TestDevice doctor = network.getDevice(2);
    long id = TestApp.sendNote(worker, nurse, "fever", Priority.URGENT);
    network.runSessions(worker, nurse);
    NoteRequest onward = NoteRequest.of(doctor.getDeviceId(), new byte[0], Priority.URGENT);
    nurse.call(services -> services.messages().getInbox().sendOnward(1, onward, 0, id));
    network.runSessions(nurse, doctor);
    setState(doctor, ReferralState.DID_NOT_ARRIVE);
    network.runSessions(doctor, nurse, worker);

    assertThat(listCounted(reportRow(month))).contains("SEEN 1").doesNotContain("ARRIVED 1");
  }

  @Test
  void aReferralThatNeverArrivedCountsAndNoOtherNoteDoes() {
    long id = TestApp.sendNote(worker, nurse, "fever", Priority.URGENT);
    TestApp.sendNote(worker, nurse, "stock");
    TestApp.cancelNote(worker, TestApp.sendNote(worker, nurse, "mistake", Priority.URGENT));
    NoteRequest addition =
        NoteRequest.of(nurse.getDeviceId(), new byte[1], Priority.URGENT).withReferences(id, null);
    worker.call(services -> services.messages().send(addition));
    network.runFor(9 * Micros.DAY);

    assertThat(listCounted(reportRow(month))).containsExactly("SENT 1", "FAILED 1");
  }

  @Test
  void anUnseenReferralIsOverdueAtHeadquarters() {
    TestApp.sendNote(worker, nurse, "fever", Priority.URGENT);
    network.runSessions(worker, nurse);
    network.runFor(2 * Micros.DAY);
    network.runSessions(worker, headquarters);

    List<DeviceReport> reports = headquarters.read(services -> services.fleet().listReports(0, 6));
    VillageStatus village =
        VillageStatus.assessVillages(reports, Micros.DAY).stream()
            .filter(status -> status.getName().equals(getVillage()))
            .findAny()
            .orElseThrow();
    assertThat(village.summarizeOutboxes().unseenCount()).isOne();
  }

  @Test
  void anEndedMonthNeedsALaterReportAndStaysAfterThePhoneForgetsIt() {
    TestApp.sendNote(worker, nurse, "fever", Priority.URGENT);
    assertThat(listMissing(reportRow(month))).doesNotContain(worker.getIndex()).hasSize(2);
    network.runFor(32 * Micros.DAY);
    assertThat(listMissing(readRow(month))).contains(worker.getIndex());
    assertThat(listMissing(reportRow(month))).doesNotContain(worker.getIndex());

    for (int count = 0; count < 3; count++) {
      network.runFor(45 * Micros.DAY);
      assertThat(listCounted(reportRow(month))).containsExactly("SENT 1", "FAILED 1");
      assertThat(listMissing(readRow(month))).doesNotContain(worker.getIndex());
    }
  }

  @Test
  void aWipeKeepsTheReportedReferralsAndMarksItsMonth() {
    TestApp.sendNote(worker, nurse, "first", Priority.URGENT);
    reportRow(month);
    worker.restoreDisk(new MemoryStore());
    worker.boot();
    network.runSessions(worker, headquarters);
    TestApp.sendNote(worker, nurse, "second", Priority.URGENT);

    MonthlyFigure.Row row = reportRow(month);

    assertThat(row.getCounts().getCount(Counter.SENT)).isEqualTo(2);
    assertThat(listMissing(row)).contains(worker.getIndex());
  }

  @Test
  void aPhoneWithAWrongDateIsMissingUntilItsDateIsCorrected() {
    long wallMillis = worker.getWallMillis();
    worker.setWallMillis(0);
    TestApp.sendNote(worker, nurse, "fever", Priority.URGENT);
    assertThat(listMissing(reportRow(month))).contains(worker.getIndex());

    worker.setWallMillis(wallMillis);

    assertThat(reportRow(month).getCounts().getCount(Counter.SENT)).isOne();
  }

  private static void setState(TestDevice device, ReferralState state) {
    device.call(
        services -> services.messages().getInbox().setStatus(1, new StatusRequest(state), null));
  }

  private MonthlyFigure.Row reportRow(int rowMonth) {
    network.runFor(Micros.MINUTE);
    network.runSessions(worker, headquarters);
    return readRow(rowMonth);
  }

  private MonthlyFigure.Row readRow(int rowMonth) {
    MonthlyFigure figure = new MonthlyFigure(Months.getMonth(headquarters.getWallMillis()));
    headquarters.read(services -> services.fleet().listReferrals(0, 6)).forEach(figure::addDevice);
    return Objects.requireNonNull(figure.getVillages(rowMonth).get(getVillage()));
  }

  private String getVillage() {
    return worker.getIdentity().getMember().enrolment().village();
  }

  private static List<String> listCounted(MonthlyFigure.Row row) {
    return Stream.of(Counter.values())
        .filter(counter -> row.getCounts().getCount(counter) > 0)
        .map(counter -> counter + " " + row.getCounts().getCount(counter))
        .toList();
  }

  private static List<Integer> listMissing(MonthlyFigure.Row row) {
    return row.getMissingDevices().stream().map(Member::index).toList();
  }
}
