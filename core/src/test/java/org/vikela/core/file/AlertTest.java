package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.vikela.core.file.FileFixture.CHUNK_BYTES;
import static org.vikela.core.file.FileFixture.callFiles;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.vikela.core.file.FileFixture.TestFile;
import org.vikela.core.file.model.Alert;
import org.vikela.core.file.model.Audience;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

class AlertTest {
  private static final String TEXT = "Boil all drinking water.";

  private final FileFixture fixture = FileFixture.createWithVillages(100 * CHUNK_BYTES);
  private final TestNetwork network = fixture.network;
  private final TestDevice publisher = fixture.getDevice(0);
  private final TestDevice otherPublisher = fixture.getDevice(1);
  private final TestDevice worker = fixture.getDevice(2);
  private final TestDevice outsider = fixture.getDevice(3);

  @Test
  void forgottenWithdrawalOfAReplacedPublisherLeavesItsAlertUnconfirmed() {
    long id = sendAlert(Audience.EVERYONE);
    network.runSessions(publisher, worker, outsider);
    MemoryStore snapshot = worker.getStore().takeSnapshot();
    callFiles(publisher, files -> files.getAlerts().withdrawAlert(id, "Wrong dose"));
    network.runSessions(publisher, worker);
    TestAuthority authority = new TestAuthority(network);
    authority.replaceHandset(publisher);

    worker.restoreDisk(snapshot);
    worker.boot();
    authority.pushRoster(worker);
    network.runSessions(outsider, worker);

    assertThat(listAlerts(worker).get(0).unconfirmed()).as("the restored alert").isTrue();
  }

  @Test
  void restoredAlertIsUnconfirmedUntilItsForgottenWithdrawalReturns() {
    long id = sendAlert(Audience.EVERYONE);
    sendAlert(Audience.EVERYONE);
    network.runSessions(publisher, worker, outsider);
    MemoryStore snapshot = worker.getStore().takeSnapshot();
    callFiles(publisher, files -> files.getAlerts().withdrawAlert(id, "Wrong dose"));
    network.runSessions(publisher, worker);

    worker.restoreDisk(snapshot);
    worker.boot();
    assertThat(listAlerts(worker)).extracting("unconfirmed").containsExactly(true, true);

    network.runSessions(outsider, worker);
    worker.boot();
    assertThat(listAlerts(worker))
        .filteredOn("unconfirmed", true)
        .extracting("id")
        .containsExactly(id);

    network.runSessions(publisher, worker);
    assertThat(listAlerts(worker))
        .extracting("state", "unconfirmed")
        .containsExactlyInAnyOrder(
            tuple(Alert.State.WITHDRAWN, false), tuple(Alert.State.ACTIVE, false));
  }

  @Test
  void villageThatHasLeftTheRosterIsRefused() {
    Audience audience = Audience.ofVillages(List.of("Kisian"));
    sendAlert(audience);
    TestAuthority authority = new TestAuthority(network);
    authority.getAuthority().editMember(new Enrolment("amina", "Amina", "Luanda", false));
    authority.pushRoster(publisher);

    assertThatThrownBy(() -> sendAlert(audience)).hasMessageContaining("is not in the roster");
  }

  @Test
  void importedAlertRingsOnlyIfItsLifetimeExceedsTheAgeOfTheFile() {
    sendAlert(Audience.EVERYONE);
    List<byte[]> pages = publisher.read(services -> services.files().getExporter().exportCatalog());

    network.runFor(23 * Micros.HOUR);
    pages.forEach(page -> callFiles(outsider, files -> files.getImporter().importPage(page)));
    assertThat(listUnopened(outsider)).extracting("rung").containsExactly(false);

    network.runFor(2 * Micros.HOUR);
    pages.forEach(page -> callFiles(worker, files -> files.getImporter().importPage(page)));
    worker.boot();
    assertThat(listUnopened(worker)).extracting("rung").containsExactly(true);
  }

  @Test
  void alertCrossesOtherVillagesUnseenAndItsMarksSurviveRestarts() {
    long id = sendAlert(Audience.ofVillages(List.of("Kisian")));
    network.runSessions(publisher, outsider);
    outsider.boot();
    network.runSessions(outsider, worker);

    assertThat(listAlerts(outsider)).isEmpty();
    assertThat(fixture.payloadBytes).isZero();
    assertThat(listUnopened(worker)).extracting("text", "rung").containsExactly(tuple(TEXT, false));

    callFiles(worker, files -> files.getAlerts().markRung(id));
    worker.boot();
    assertThat(listUnopened(worker)).extracting("rung").containsExactly(true);

    callFiles(worker, files -> files.getAlerts().markOpened(id));
    worker.boot();
    long repeatedId = sendAlert(Audience.EVERYONE);
    network.runSessions(publisher, worker);
    assertThat(listUnopened(worker)).extracting("id").containsExactly(repeatedId);
  }

  @Test
  void expiredAlertDoesNotRingOnALateDevice() {
    sendAlert(Audience.EVERYONE);
    network.runSessions(publisher, outsider);
    network.runFor(25 * Micros.HOUR);

    network.runSessions(outsider, worker);

    assertThat(listAlerts(outsider)).extracting("state").containsExactly(Alert.State.EXPIRED);
    assertThat(listUnopened(outsider)).isEmpty();
    assertThat(listAlerts(worker)).isEmpty();
  }

  @Test
  void withdrawalOfAnAlertRingsOnlyWhereTheAlertHadArrived() {
    long id = sendAlert(Audience.EVERYONE);
    network.runSessions(publisher, worker, otherPublisher);
    callFiles(worker, files -> files.getAlerts().markOpened(id));

    callFiles(otherPublisher, files -> files.getAlerts().withdrawAlert(id, "Wrong ward"));
    network.runSessions(otherPublisher, worker, outsider);

    assertThat(listUnopened(worker))
        .extracting("state", "reason", "rung")
        .containsExactly(tuple(Alert.State.WITHDRAWN, "Wrong ward", false));
    assertThat(listUnopened(outsider)).isEmpty();
  }

  @Test
  void withdrawalOfATitleTellsOnlyThoseWhoHeldItUntilItIsReinstated() {
    TestFile chart = fixture.publishFile(publisher, 100, "chart.pdf");
    network.runSessions(publisher, worker, otherPublisher);

    callFiles(otherPublisher, files -> files.withdrawFile(chart.id(), null, "Wrong dose"));
    network.runSessions(otherPublisher, worker, outsider, publisher);

    for (TestDevice holder : List.of(worker, publisher)) {
      holder.boot();
      assertThat(listUnopened(holder))
          .extracting("fileId", "text", "reason", "publisher.deviceId")
          .containsExactly(tuple(chart.id(), "chart.pdf", "Wrong dose", "trainer"));
    }
    assertThat(listUnopened(otherPublisher)).isEmpty();
    assertThat(listAlerts(outsider)).isEmpty();

    fixture.reinstateFile(otherPublisher, chart, "chart.pdf", null);
    network.runSessions(otherPublisher, worker);
    assertThat(listAlerts(worker)).isEmpty();
  }

  @Test
  void holderOfAnOutdatedVersionIsToldOfItsSuccessorsWithdrawal() {
    TestFile first = fixture.publishFile(publisher, 100, "chart.pdf");
    network.runSessions(publisher, worker);
    TestFile second = fixture.publishFile(publisher, 20 * CHUNK_BYTES, "chart.pdf");
    fixture.exchangeCatalogs(publisher, worker);

    callFiles(publisher, files -> files.withdrawFile(second.id(), null, "Recalled"));
    network.runSessions(publisher, worker);

    assertThat(listUnopened(worker))
        .extracting("fileId", "reason")
        .containsExactly(tuple(first.id(), "Recalled"));
  }

  @Test
  void withdrawalTellsADeviceThatHasRemovedAnUnrequestedCopy() {
    TestFile chart = fixture.publishFile(publisher, 100, "chart.pdf");
    network.runSessions(publisher, worker);
    callFiles(worker, files -> files.removeFile(chart.id()));
    network.runSessions(publisher, worker);
    assertThat(FileFixture.getInfo(worker, chart).receivedBytes()).isZero();
    worker.boot();

    callFiles(publisher, files -> files.withdrawFile(chart.id(), null, "Wrong dose"));
    network.runSessions(publisher, worker);

    assertThat(listUnopened(worker)).extracting("reason").containsExactly("Wrong dose");
  }

  @Test
  void eachWithdrawalGivesOneNoticeToAHolderOfSeveralVersions() {
    FileFixture.requestFile(worker, fixture.publishFile(publisher, 100, "chart.pdf"));
    network.runSessions(publisher, worker);
    TestFile second = fixture.createFile(100);
    for (String reason : List.of("Wrong dose", "Still wrong")) {
      FileFixture.requestFile(worker, fixture.reinstateFile(publisher, second, "chart.pdf", null));
      network.runSessions(publisher, worker);

      callFiles(publisher, files -> files.withdrawFile(second.id(), null, reason));
      network.runSessions(publisher, worker);
      worker.boot();

      assertThat(listUnopened(worker)).extracting("reason").containsExactly(reason);
      long id = listUnopened(worker).get(0).id();
      callFiles(worker, files -> files.getAlerts().markOpened(id));
    }
  }

  @Test
  void alertOvertakesABacklogOfNotesInEitherDirection() {
    fixture.limitLinkRate(20_000);
    for (int index = 0; index < 20; index++) {
      publisher.call(services -> services.messages().send(createNote("amina")));
      worker.call(services -> services.messages().send(createNote("clinic")));
    }

    sendAlert(Audience.EVERYONE);
    fixture.runContact(publisher, worker, 10 * Micros.SECOND);
    assertThat(listUnopened(worker)).hasSize(1);

    sendAlert(Audience.EVERYONE);
    fixture.runContact(worker, publisher, 10 * Micros.SECOND);
    assertThat(listUnopened(worker)).hasSize(2);
  }

  @Test
  void noticeOfAWithdrawnVersionOutlastsAReturnToThePreviousOne() {
    TestFile previous = fixture.publishFile(publisher, 100, "chart.pdf");
    network.runSessions(publisher, worker);
    TestFile wrong = fixture.publishFile(publisher, 100, "chart.pdf");
    network.runSessions(publisher, worker);
    callFiles(publisher, files -> files.withdrawFile(wrong.id(), null, "Wrong dose"));
    network.runSessions(publisher, worker);
    long id = listUnopened(worker).get(0).id();
    callFiles(worker, files -> files.getAlerts().markRung(id));

    fixture.publishFile(publisher, previous, "chart.pdf");
    network.runSessions(publisher, worker);

    assertThat(listUnopened(worker)).extracting("id", "rung").containsExactly(tuple(id, true));
    worker.boot();
    assertThat(listUnopened(worker)).extracting("id", "rung").containsExactly(tuple(id, true));
  }

  @Test
  void alertThatExpiredOnACardIsSilentDatedAndEndsWithinItsLifetime() {
    long sentWallMillis = publisher.getWallMillis();
    sendAlert(Audience.EVERYONE);
    List<byte[]> pages = FileFixture.exportCatalog(publisher);
    network.runFor(2 * Micros.DAY);

    pages.forEach(page -> FileFixture.importPage(worker, page));

    Alert imported = listAlerts(worker).get(0);
    assertThat(imported.state()).isEqualTo(Alert.State.ACTIVE);
    assertThat(imported.rung()).isTrue();
    assertThat(imported.sentWallMillis()).isBetween(sentWallMillis - 1_000, sentWallMillis + 1_000);
    network.runFor(Micros.DAY + Micros.HOUR);
    assertThat(listAlerts(worker)).noneMatch(alert -> alert.state() == Alert.State.ACTIVE);
  }

  private static NoteRequest createNote(String destination) {
    byte[] body = new byte[10_000];
    new SplittableRandom(1).nextBytes(body);
    return NoteRequest.of(destination, body, Priority.ROUTINE);
  }

  @Test
  void alertThatWasOpenedOnAFullDiskStaysOpenedAfterARefusedCommit() {
    long id = sendAlert(Audience.EVERYONE);
    network.runSessions(publisher, worker);
    worker.getStore().setFull(true, true);
    callFiles(worker, files -> files.getAlerts().markOpened(id));

    assertThatThrownBy(() -> TestApp.sendNote(worker, publisher, "report"))
        .isInstanceOf(StoreFullException.class);
    assertThat(listUnopened(worker)).isEmpty();

    worker.getStore().setFull(false, false);
    TestApp.sendNote(worker, publisher, "first");
    TestApp.sendNote(worker, publisher, "second");
    worker.crash();
    worker.boot();
    assertThat(listUnopened(worker)).isEmpty();
  }

  private long sendAlert(Audience audience) {
    return publisher
        .call(services -> services.files().getAlerts().sendAlert(TEXT, audience, Micros.DAY))
        .id();
  }

  private static List<Alert> listAlerts(TestDevice device) {
    return device.read(services -> services.files().getAlerts().listAlerts());
  }

  private static List<Alert> listUnopened(TestDevice device) {
    return device.read(services -> services.files().getAlerts().listUnopenedAlerts());
  }
}
