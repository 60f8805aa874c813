package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.file.FileFixture.TestFile;
import org.vikela.core.file.model.FileState;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/** Which peers confirm the catalog of a device whose restore undid a replacement. */
class ConfirmationTest {
  private final FileFixture fixture = new FileFixture(3);
  private final TestNetwork network = fixture.network;
  private final TestDevice publisher = fixture.getDevice(0);
  private final TestDevice restored = fixture.getDevice(1);
  private final TestDevice lagging = fixture.getDevice(2);
  private final TestFile replaced = fixture.publishFile(publisher, 100, "form.xml");

  @BeforeEach
  void restoreOldDisk() {
    network.runSessions(publisher, restored);
    MemoryStore snapshot = restored.getStore().takeSnapshot();
    fixture.publishFile(publisher, 100, "form.xml");
    network.runSessions(publisher, restored);
    restored.restoreDisk(snapshot);
    restored.boot();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptyPeerConfirmsOnlyOnceItHasNewerEntries(boolean peerDials) {
    network.runSessions(peerDials ? lagging : restored, peerDials ? restored : lagging);
    assertThat(isConfirmed()).isFalse();

    restored.boot();
    network.runSessions(restored, lagging, restored);
    assertThat(isConfirmed()).isFalse();

    network.runSessions(publisher, lagging, restored);
    assertThat(isConfirmed()).isTrue();
    assertThat(FileFixture.getState(restored, replaced)).isEqualTo(FileState.REPLACED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void peerWithOnlyUnrelatedEntriesDoesNotConfirm(boolean peerDials) {
    fixture.publishFile(lagging, 100);

    network.runSessions(peerDials ? lagging : restored, peerDials ? restored : lagging);

    assertThat(isConfirmed()).isFalse();
  }

  @Test
  void publicationAfterTheRestoreDoesNotPreventConfirmation() {
    fixture.publishFile(restored, 100);

    network.runSessions(restored, publisher);

    assertThat(isConfirmed()).isTrue();
  }

  @Test
  void timeoutStartsAtTheFirstLaggingPeer() {
    network.runFor(2 * Micros.DAY);
    network.runSessions(restored, lagging, restored);
    assertThat(isConfirmed()).isFalse();

    network.runFor(25 * Micros.HOUR);
    network.runSessions(restored, lagging);
    assertThat(isConfirmed()).isTrue();
  }

  @Test
  void pageThatOvertakesItsPublishersRosterEntryPreventsConfirmation() {
    TestAuthority authority = new TestAuthority(network);
    for (int index = 0; index < 1_000; index++) {
      authority
          .getAuthority()
          .editMember(new Enrolment(lagging.getDeviceId(), "Name " + index, "Kisian", false));
    }
    TestDevice office = authority.enrollDevice(FileFixture.createSettings(1_000));
    network.runSessions(office, publisher);
    FileFixture.callFiles(office, files -> files.withdrawFile(replaced.id()));
    network.runSessions(office, publisher);
    fixture.limitLinkRate(20_000);

    network.getRadio().startContact(publisher, restored);
    network.getRadio().openLink(publisher, restored);
    network.runUntil(this::isConfirmed, Micros.HOUR);

    assertThat(FileFixture.getState(restored, replaced)).isEqualTo(FileState.WITHDRAWN);
  }

  @Test
  void peerAsOldAsTheBackupDoesNotConfirmWhileAWithdrawalIsForgotten() {
    forgetWithdrawal();

    network.runSessions(restored, lagging, restored);
    assertThat(isConfirmed()).isFalse();

    network.runSessions(publisher, lagging, restored);
    assertThat(isConfirmed()).isTrue();
  }

  @Test
  void timeoutDoesNotConfirmATitleWhoseWithdrawalIsForgotten() {
    TestFile other = fixture.publishFile(publisher, 100);
    TestFile form = forgetWithdrawal();

    waitForTimeout();
    assertThat(FileFixture.getInfo(restored, form).unconfirmed()).as("before a reboot").isTrue();
    restored.boot();

    assertThat(FileFixture.getInfo(restored, form).unconfirmed()).as("the withdrawn form").isTrue();
    assertThat(FileFixture.getInfo(restored, other).unconfirmed()).isFalse();

    fixture.reinstateFile(publisher, form, form.id() + ".mp4", null);
    network.runSessions(publisher, restored);
    assertThat(FileFixture.getInfo(restored, form).unconfirmed()).isFalse();
  }

  @Test
  void fullCounterRecordKeepsTheLatestWithdrawal() {
    for (int index = 0; index < 100; index++) {
      TestFile old = fixture.publishFile(publisher, 100);
      FileFixture.callFiles(publisher, files -> files.withdrawFile(old.id()));
    }
    TestFile form = forgetWithdrawal();

    waitForTimeout();
    restored.boot();

    assertThat(FileFixture.getInfo(restored, form).unconfirmed()).isTrue();
  }

  @Test
  void forgottenWithdrawalFromBeforeItsPublishersRevocationStillCounts() {
    TestFile form = forgetWithdrawal();
    TestAuthority authority = new TestAuthority(network);
    authority.revokeDevice(publisher);
    authority.signCut(publisher, publisher);
    authority.pushRoster(lagging);

    waitForTimeout();

    assertThat(FileFixture.getInfo(restored, form).unconfirmed()).isTrue();
  }

  @Test
  void timeoutDoesNotConfirmATitleWhoseReplacementIsForgotten() {
    waitForTimeout();
    assertThat(FileFixture.getInfo(restored, replaced).unconfirmed()).isTrue();
    restored.boot();
    assertThat(FileFixture.getInfo(restored, replaced).unconfirmed()).isTrue();

    network.runSessions(publisher, restored);
    assertThat(FileFixture.getInfo(restored, replaced).unconfirmed()).isFalse();
  }

  @Test
  void replacementsEvictNoWithdrawalFromTheCounterRecord() {
    TestFile form = forgetWithdrawal();
    for (int index = 0; index < 100; index++) {
      fixture.publishFile(lagging, 100, "chart.pdf");
    }

    waitForTimeout();
    restored.boot();

    assertThat(isConfirmed()).isTrue();
    assertThat(FileFixture.getInfo(restored, form).unconfirmed()).isTrue();
  }

  @Test
  void ownReinstatementConfirmsATitleWhoseWithdrawalIsForgotten() {
    TestFile form = forgetWithdrawal();
    waitForTimeout();

    fixture.reinstateFile(restored, form, form.id() + ".mp4", null);
    restored.boot();

    assertThat(FileFixture.getInfo(restored, form).unconfirmed()).isFalse();
  }

  private void waitForTimeout() {
    network.runSessions(restored, lagging, restored);
    network.runFor(25 * Micros.HOUR);
    network.runSessions(restored, lagging);
  }

  private TestFile forgetWithdrawal() {
    TestFile form = fixture.publishFile(publisher, 100);
    network.runSessions(restored, publisher, lagging);
    MemoryStore snapshot = restored.getStore().takeSnapshot();
    FileFixture.callFiles(publisher, files -> files.withdrawFile(form.id()));
    network.runSessions(publisher, restored);
    restored.restoreDisk(snapshot);
    restored.boot();
    return form;
  }

  private boolean isConfirmed() {
    return restored.read(services -> services.files().isCatalogConfirmed());
  }
}
