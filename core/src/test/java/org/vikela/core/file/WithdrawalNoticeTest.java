package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.vikela.core.file.FileFixture.CHUNK_BYTES;
import static org.vikela.core.file.FileFixture.callFiles;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.file.FileFixture.TestFile;
import org.vikela.core.file.model.Alert;
import org.vikela.core.file.model.Audience;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.FileState;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/** Which withdrawals ring after a restore, and for content that had two names. */
class WithdrawalNoticeTest {
  private final FileFixture fixture = FileFixture.createWithVillages(100 * CHUNK_BYTES);
  private final TestNetwork network = fixture.network;
  private final TestDevice publisher = fixture.getDevice(0);
  private final TestDevice worker = fixture.getDevice(2);
  private final TestDevice stalePeer = fixture.getDevice(3);

  @Test
  void restoredDeviceRingsOnceForTheWithdrawalsOfWhatItHasForgotten() {
    network.runSessions(publisher, worker, stalePeer);
    MemoryStore snapshot = worker.getStore().takeSnapshot();
    long alertId = sendOpenedAlert();
    TestFile chart = fixture.publishFile(publisher, 100, "chart.pdf");
    network.runSessions(publisher, worker);
    worker.restoreDisk(snapshot);
    worker.boot();
    network.runSessions(stalePeer, worker);
    worker.boot();

    callFiles(publisher, files -> files.getAlerts().withdrawAlert(alertId, "Overdose"));
    withdrawTitle(chart);

    assertThat(listUnopened())
        .extracting("text", "rung")
        .containsExactlyInAnyOrder(tuple("Two tablets", false), tuple("chart.pdf", false));
    openAlerts();
    worker.boot();
    network.runSessions(publisher, worker);
    assertThat(listUnopened()).isEmpty();
  }

  @Test
  void restoredDeviceRingsForTheWithdrawalOfAForgottenAlertThatHasExpired() {
    MemoryStore snapshot = worker.getStore().takeSnapshot();
    long alertId = sendOpenedAlert();
    worker.restoreDisk(snapshot);
    worker.boot();
    callFiles(publisher, files -> files.getAlerts().withdrawAlert(alertId, "Overdose"));
    network.runFor(2 * Micros.DAY);

    network.runSessions(publisher, worker);

    assertThat(listUnopened()).extracting("reason").containsExactly("Overdose");
  }

  @Test
  void replacementHandsetGetsTheNoticeForATitleOfItsPredecessor() {
    TestFile chart = fixture.publishFile(publisher, 100, "chart.pdf");
    network.runSessions(publisher, worker);
    assertThat(listFileStates()).containsExactly(FileState.COMPLETE);
    TestAuthority authority = new TestAuthority(network);
    authority.replaceHandset(worker);

    withdrawTitle(chart);

    assertThat(listFileStates()).containsExactly(FileState.WITHDRAWN);
    assertThat(listUnopened())
        .as("notices on the replacement handset")
        .extracting("text")
        .containsExactly("chart.pdf");
  }

  @Test
  void replacementHandsetRingsOnceForWithdrawalsThatItsPredecessorMissed() {
    long alertId = sendOpenedAlert();
    TestFile chart = fixture.publishFile(publisher, 100, "chart.pdf");
    network.runSessions(publisher, worker);
    callFiles(publisher, files -> files.getAlerts().withdrawAlert(alertId, "Overdose"));
    callFiles(publisher, files -> files.withdrawFile(chart.id(), null, "Wrong dose"));

    new TestAuthority(network).replaceHandset(worker);
    network.runSessions(publisher, worker);

    assertThat(listUnopened())
        .extracting("text")
        .containsExactlyInAnyOrder("Two tablets", "chart.pdf");
    openAlerts();
    worker.boot();
    network.runSessions(publisher, worker);
    assertThat(listUnopened()).isEmpty();
  }

  @Test
  void withdrawalInTheBackupGetsNoNewNotice() {
    withdrawTitle(fixture.publishFile(publisher, 100, "chart.pdf"));
    MemoryStore snapshot = worker.getStore().takeSnapshot();
    sendOpenedAlert();

    worker.restoreDisk(snapshot);
    worker.boot();

    assertThat(listUnopened()).isEmpty();
  }

  @Test
  void eachNameOfSharedContentGetsTheNoticeOfItsOwnSuccessor() {
    List<String> names = List.of("adult.pdf", "child.pdf", "infant.pdf");
    TestFile shared = fixture.createFile(100);
    names.forEach(name -> fixture.publishFile(publisher, shared, name));
    network.runSessions(publisher, worker);
    List<TestFile> successors =
        names.stream().map(name -> fixture.publishFile(publisher, 20 * CHUNK_BYTES, name)).toList();

    for (int index = 0; index < names.size(); index++) {
      TestFile successor = successors.get(index);
      callFiles(publisher, files -> files.withdrawFile(successor.id(), null, "Wrong dose"));
      FileFixture.exportCatalog(publisher).forEach(page -> FileFixture.importPage(worker, page));
      worker.boot();

      assertThat(listUnopened()).extracting("text").containsExactly(names.get(index));
      openAlerts();
    }
  }

  private long sendOpenedAlert() {
    long id =
        publisher
            .call(
                services ->
                    services
                        .files()
                        .getAlerts()
                        .sendAlert("Two tablets", Audience.EVERYONE, Micros.DAY))
            .id();
    network.runSessions(publisher, worker);
    callFiles(worker, files -> files.getAlerts().markOpened(id));
    return id;
  }

  private void withdrawTitle(TestFile title) {
    callFiles(publisher, files -> files.withdrawFile(title.id(), null, "Wrong dose"));
    network.runSessions(publisher, worker);
  }

  private void openAlerts() {
    listUnopened()
        .forEach(alert -> callFiles(worker, files -> files.getAlerts().markOpened(alert.id())));
  }

  private List<FileState> listFileStates() {
    return worker.read(services -> services.files().listPublications()).stream()
        .map(FileInfo::state)
        .toList();
  }

  private List<Alert> listUnopened() {
    return worker.read(services -> services.files().getAlerts().listUnopenedAlerts());
  }
}
