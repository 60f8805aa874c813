package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.vikela.core.message.NoteFixture.restoreAndBoot;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

/** A device whose restored store lacks a withdrawal that its counter has. */
class ForgottenRevocationTest extends FacilityFixture {
  @BeforeEach
  void pushFacility() {
    authority.pushRoster(worker, carrier, secondCarrier, dayNurse, nightNurse, newNurse);
  }

  @ParameterizedTest
  @ValueSource(strings = {"revoke", "replace", "remove", "upgrade", "overflow", "oldest"})
  void memberTakesNoDeletionFromAWithdrawnMember(String variant) {
    sendNote("referral");
    network.runSessions(worker, dayNurse, nightNurse);
    MemoryStore snapshot = dayNurse.getStore().takeSnapshot();
    for (int count = 0; variant.equals("overflow") && count < 100; count++) {
      authority.replaceHandset(secondCarrier);
    }
    if (variant.equals("replace")) {
      authority
          .getAuthority()
          .replace(
              nightNurse.getIdentity().getMember().enrolment(),
              new PrivateKeys(new byte[32]).getPublicKeys());
    } else if (variant.equals("remove")) {
      authority.getAuthority().removeFacilityMembers(CLINIC, List.of(nightNurse.getDeviceId()));
    } else {
      authority.revokeDevice(nightNurse);
    }
    for (int count = 0; variant.equals("oldest") && count < 100; count++) {
      authority.replaceHandset(secondCarrier);
    }
    authority.pushRoster(dayNurse);
    if (variant.equals("upgrade")) {
      dayNurse.getCounter().getRosterRecords().clear();
      dayNurse.boot();
    }
    restoreAndBoot(dayNurse, snapshot);
    dayNurse.boot();
    new TestInbox(nightNurse).deleteEntry(1);

    network.runSessions(nightNurse, dayNurse, nightNurse);

    assertThat(readEntries(dayNurse)).as("the restored inbox").containsExactly("referral");
  }

  @Test
  void restoredHandsetThatWasRevokedRefusesNewNotes() {
    forgetRevocation(worker, worker);

    assertThatThrownBy(() -> sendNote("referral")).hasMessageContaining("revoked");
  }

  @Test
  void urgentNoteGoesToACarrierAndNotToTheRevokedMember() {
    forgetRevocation(worker, nightNurse);
    long messageId = sendNote(worker, "referral", Priority.URGENT, Micros.DAY);

    network.runSessions(worker, nightNurse, worker);
    assertThat(readEntries(nightNurse)).isEmpty();
    assertThat(TestApp.getOutboxEntry(worker, messageId).state()).isEqualTo(OutboxState.SAVED);

    network.runSessions(worker, carrier);
    authority.pushRoster(dayNurse);
    network.runSessions(carrier, dayNurse);
    assertThat(readEntries(dayNurse)).containsExactly("referral");
  }

  @Test
  void revokedMemberCannotReadANoteFromAnUninformedCarrier() {
    forgetRevocation(worker, nightNurse);
    sendNote("referral");

    network.runSessions(worker, carrier, nightNurse);

    assertThat(readEntries(nightNurse)).as("the revoked member's inbox").isEmpty();
  }

  @Test
  void noteToTheRevokedHandsetIsRefusedUntilItsReplacementIsKnown() {
    forgetRevocation(worker, carrier);
    assertThatThrownBy(() -> TestApp.sendNote(worker, carrier, "referral"))
        .hasMessageContaining("has been revoked");

    authority.replaceHandset(carrier);
    network.runSessions(carrier, worker);
    TestApp.sendNote(worker, carrier, "referral");
    network.runSessions(worker, carrier);

    assertThat(readEntries(carrier)).containsExactly("referral");
  }

  @Test
  void restoreKeepsALateQuarantine() {
    TestApp.sendNote(worker, carrier, "referral");
    network.runSessions(worker, carrier);
    new TestInbox(carrier).markEntries(TestInbox.READ, 1);
    authority.revokeDevice(worker);
    network.runFor(Micros.MINUTE);
    TestApp.sendNote(worker, carrier, "forged");
    network.runSessions(worker, carrier);
    MemoryStore snapshot = carrier.getStore().takeSnapshot();
    authority.pushRoster(carrier);

    restoreAndBoot(carrier, snapshot);
    carrier.boot();

    assertThat(new TestInbox(carrier).listKinds())
        .containsExactly(InboxEntry.Kind.MESSAGE, InboxEntry.Kind.QUARANTINED);
  }

  @Test
  void revocationThatIsFirstRecordedAtBootKeepsItsCutoff() {
    long messageId = TestApp.sendNote(worker, carrier, "referral");
    network.runSessions(worker, carrier);
    authority.revokeDevice(worker, secondCarrier);
    network.runFor(Micros.HOUR);
    TestApp.retractNote(worker, messageId, "");
    network.runSessions(worker, carrier);
    MemoryStore snapshot = carrier.getStore().takeSnapshot();
    network.runSessions(secondCarrier, carrier);
    List<InboxEntry.Kind> expectedKinds = new TestInbox(carrier).listKinds();
    carrier.getCounter().getRosterRecords().clear();
    carrier.getCounter().writeRecords(new byte[0]);
    carrier.boot();

    restoreAndBoot(carrier, snapshot);

    assertThat(new TestInbox(carrier).listKinds())
        .contains(InboxEntry.Kind.QUARANTINED)
        .isEqualTo(expectedKinds);
  }

  @Test
  void restoreOnAFullDiskKeepsTheRevocationAndStoresItOnceThereIsSpace() {
    MemoryStore snapshot = worker.getStore().takeSnapshot();
    authority.revokeDevice(carrier, worker);
    worker.getStore().setLowOnSpace(true);
    restoreAndBoot(worker, snapshot);
    worker.boot();
    assertThat(isRevoked(worker, carrier)).isTrue();

    worker.getStore().setLowOnSpace(false);
    worker.boot();
    sendNote("referral");
    worker.getCounter().getRosterRecords().clear();
    worker.boot();

    assertThat(isRevoked(worker, carrier)).isTrue();
  }

  @Test
  void wipedDevicePassesOnARevocationThatNoOtherDeviceHas() {
    authority.revokeDevice(carrier, worker);
    restoreAndBoot(worker, new MemoryStore());

    network.runSessions(worker, secondCarrier);

    assertThat(isRevoked(secondCarrier, carrier)).isTrue();
  }

  @Test
  void restoreKeepsTheWarningOfAReplacedSoleMember() {
    authority.getAuthority().removeFacilityMembers(CLINIC, List.of(nightNurse.getDeviceId()));
    authority.pushRoster(worker, dayNurse);
    network.runFor(Micros.HOUR);
    long messageId = sendNote("referral");
    network.runSessions(worker, dayNurse);
    MemoryStore snapshot = worker.getStore().takeSnapshot();
    authority.replaceHandset(dayNurse);
    authority.pushRoster(worker);

    restoreAndBoot(worker, snapshot);

    OutboxEntry entry = TestApp.getOutboxEntry(worker, messageId);
    boolean warned = worker.read(services -> services.messages().isLossSuspected(entry));
    assertThat(warned).isTrue();
  }

  @Test
  void restoreRaisesNoWarningOfAnEarlierRemoval() {
    authority.getAuthority().removeFacilityMembers(CLINIC, List.of(nightNurse.getDeviceId()));
    authority.pushRoster(worker, dayNurse);
    network.runFor(Micros.HOUR);
    long messageId = sendNote("referral");
    network.runSessions(worker, dayNurse);
    MemoryStore snapshot = worker.getStore().takeSnapshot();
    sendNote("after the backup");

    restoreAndBoot(worker, snapshot);

    OutboxEntry entry = TestApp.getOutboxEntry(worker, messageId);
    boolean warned = worker.read(services -> services.messages().isLossSuspected(entry));
    assertThat(warned).isFalse();
  }

  private static boolean isRevoked(TestDevice observer, TestDevice device) {
    return observer.read(services -> services.membership().findMember(device.getIndex()).revoked());
  }

  private void forgetRevocation(TestDevice restored, TestDevice revoked) {
    MemoryStore snapshot = restored.getStore().takeSnapshot();
    authority.revokeDevice(revoked, restored);
    restoreAndBoot(restored, snapshot);
  }
}
