package org.vikela.core.uplink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.vikela.core.testing.TestApp.sendNote;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileState;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;

class DataBudgetTest extends UplinkFixture {
  private static final long LIMIT_BYTES = DataBudget.BYTES_PER_MEGABYTE;
  private static final String REPORT = "r".repeat(20_000);

  @BeforeEach
  void connectWorker() {
    authority.setHubs(hub);
    connectSite(clinic);
    connectSite(courier);
    setLimit(1L);
    internet.startCoverage(worker, 100_000, true);
  }

  @Test
  void routineTrafficInEitherDirectionLeavesTheUrgentShare() {
    for (int index = 0; index < 60; index++) {
      sendNote(worker, courier, REPORT);
      sendNote(courier, worker, REPORT);
    }
    network.runFor(10 * Micros.DAY);
    assertThat(getStatus(worker).allowance()).isEqualTo(UplinkStatus.Allowance.URGENT_ONLY);

    for (int index = 0; index < 15; index++) {
      waitUntilDelivered(
          worker, sendNote(worker, clinic, REFERRAL, Priority.URGENT), 15 * Micros.SECOND);
      network.runFor(Micros.HOUR);
    }
  }

  @Test
  void urgentNotesStopAtTheLimitAndResumeWhenTheWindowHasPassed() {
    useWholeBudget();
    assertThat(getStatus(worker).usedBytes()).isGreaterThanOrEqualTo(internet.getByteCount(worker));
    assertThat(internet.getByteCount(worker)).isLessThan(LIMIT_BYTES + 2 * REPORT.length());

    network.runFor(28 * Micros.DAY);
    assertThat(getStatus(worker).allowance()).isEqualTo(UplinkStatus.Allowance.EMPTY);
    network.runFor(3 * Micros.DAY);

    waitUntilDelivered(
        worker, sendNote(worker, courier, "referral", Priority.URGENT), Micros.MINUTE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"crash", "restore", "wipe", "date"})
  void noFaultFreesBytesOrUndoesTheUsersLimit(String fault) {
    MemoryStore snapshot = worker.getStore().takeSnapshot();
    useWholeBudget();
    long usedBytes = getStatus(worker).usedBytes();
    long byteCount = internet.getByteCount(worker);

    switch (fault) {
      case "restore" -> worker.restoreDisk(snapshot);
      case "wipe" -> worker.restoreDisk(new MemoryStore());
      case "date" ->
          worker.setWallMillis(worker.getWallMillis() + 40 * Micros.DAY / Micros.MILLISECOND);
      default -> worker.crash();
    }
    for (int bootCount = 0; bootCount < 5; bootCount++) {
      worker.boot();
      sendNote(worker, clinic, "referral", Priority.URGENT);
      network.runFor(Micros.HOUR);
    }

    assertThat(getStatus(worker).usedBytes()).isBetween(usedBytes, usedBytes + 40_000);
    assertThat(internet.getByteCount(worker)).isEqualTo(byteCount);
  }

  @Test
  void aLimitOfZeroUsesNoBilledNetworkButAFreeOne() {
    setLimit(0L);
    long messageId = sendNote(worker, clinic, "referral", Priority.URGENT);
    network.runFor(Micros.DAY);
    assertThat(internet.getDialCount(worker)).isZero();

    internet.connect(worker);

    waitUntilDelivered(worker, messageId, 10 * Micros.SECOND);
    assertThat(getStatus(worker).usedBytes()).isZero();
  }

  @Test
  void theProgrammesLimitAppliesUnlessTheUserHasOne() {
    authority
        .getAuthority()
        .setSettings(authority.getAuthority().getRoster().getSettings().withDataBudgetMegabytes(7));
    authority.pushRoster(hub);
    network.runFor(Micros.HOUR);
    assertThat(getStatus(worker).limitBytes()).isEqualTo(LIMIT_BYTES);

    setLimit(null);

    assertThat(getStatus(worker).limitBytes()).isEqualTo(7 * LIMIT_BYTES);
    assertThatThrownBy(() -> setLimit(-1L)).isInstanceOf(RequestRejectedException.class);
  }

  @Test
  void aTitleCrossesOnlyIfAllOfItFits() {
    List<FileId> ids = new ArrayList<>();
    for (int sizeBytes : new int[] {400_000, 50_000}) {
      ids.add(
          clinic.call(
              services -> TestApp.publishFile(services, new byte[sizeBytes], 7 * Micros.DAY)));
    }
    network.runFor(Micros.HOUR);

    ids.forEach(id -> worker.call(services -> services.files().requestFile(id, Micros.DAY)));
    network.runFor(3 * Micros.HOUR);

    assertThat(ids)
        .map(id -> worker.read(services -> services.files().findFile(id).state()))
        .containsExactly(FileState.AVAILABLE, FileState.COMPLETE);
    assertThat(internet.getByteCount(worker)).isLessThan(70_000);
  }

  @Test
  void aBacklogOnAFastNetworkExceedsTheLimitByOneNoteAtMost() {
    internet.endCoverage(worker);
    for (int index = 0; index < 100; index++) {
      sendNote(worker, clinic, REPORT, Priority.URGENT);
    }

    internet.startCoverage(worker, 10_000_000, true);
    network.runFor(Micros.HOUR);

    assertThat(getStatus(worker).usedBytes())
        .isBetween(LIMIT_BYTES, LIMIT_BYTES + 2 * REPORT.length());
  }

  @Test
  void aPhoneWithNoBudgetLeftIsNotOnline() {
    network.runFor(Micros.MINUTE);
    setLimit(0L);

    boolean online = worker.read(services -> services.uplinks().isOnline());

    assertThat(online).isFalse();
  }

  @Test
  void aRestoredPhoneSendsAnAttachmentThroughANeighborOnceItsShareIsSpent() {
    sendReports(28);
    long messageId =
        TestAttachments.sendReferral(
            worker, clinic.getDeviceId(), TestAttachments.createPhoto("photo", 20_000));
    MemoryStore image = worker.getStore().takeSnapshot();
    sendNote(worker, courier, "later");
    worker.restoreDisk(image);
    worker.boot();
    network.runFor(Micros.MINUTE);

    connectNeighbor();

    network.runUntil(
        () -> !TestAttachments.listSent(worker, messageId).pending(), 2 * Micros.MINUTE);
    assertThat(TestAttachments.listReceived(clinic))
        .extracting(AttachmentList.Item::readable)
        .containsExactly(true);
  }

  @Test
  void aRoutineNoteThatThePhoneRefusesReachesItThroughANeighbor() {
    sendReports(35);
    assertThat(getStatus(worker).allowance()).isEqualTo(UplinkStatus.Allowance.URGENT_ONLY);
    connectNeighbor();
    network.runFor(Micros.MINUTE);
    sendNote(worker, courier, "keeps the uplink awake", Priority.URGENT);
    network.runFor(5 * Micros.SECOND);

    waitUntilDelivered(clinic, sendNote(clinic, worker, "reply"), Micros.MINUTE);
  }

  private void connectNeighbor() {
    connectSite(neighbor);
    network.getRadio().startContact(worker, neighbor);
  }

  private void sendReports(int count) {
    for (int index = 0; index < count; index++) {
      sendNote(worker, courier, REPORT, Priority.URGENT);
      network.runFor(5 * Micros.SECOND);
    }
    network.runFor(Micros.MINUTE);
  }

  private void useWholeBudget() {
    for (int index = 0; index < 60; index++) {
      sendNote(worker, clinic, REPORT, Priority.URGENT);
      network.runFor(5 * Micros.SECOND);
    }
    network.runFor(Micros.HOUR);
    assertThat(getStatus(worker).allowance()).isEqualTo(UplinkStatus.Allowance.EMPTY);
  }

  private void setLimit(@Nullable Long megabytes) {
    worker.call(
        services -> {
          services.uplinks().setDataBudget(megabytes);
          return true;
        });
  }
}
