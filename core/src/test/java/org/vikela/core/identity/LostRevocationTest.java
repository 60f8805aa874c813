package org.vikela.core.identity;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.Services;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.platform.CounterRecord;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;
import org.vikela.core.testing.TestNetwork;

/** A programme and its node lose a revocation together, and the roster continues without it. */
class LostRevocationTest {
  private final TestNetwork network = new TestNetwork(15);
  private final TestAuthority original = new TestAuthority(network);
  private final TestAuthority restored = new TestAuthority(network);
  private final TestDevice clinic = network.getDevice(0);
  private final TestDevice stolen = network.getDevice(1);
  private final TestDevice worker = network.getDevice(2);

  @Test
  void repeatedRevocationAtALowerVersionEndsTheRecovery() {
    renameWorker(original);
    original.revokeDevice(stolen, clinic);
    wipeClinic();

    restored.revokeDevice(stolen, clinic);

    assertThat(clinic.read(Services::membership).isRecovering()).isFalse();
    assertThat(deliverNote(worker)).isEqualTo(InboxEntry.Kind.MESSAGE);
  }

  @Test
  void unrelatedChangeLeavesOnlyTheRevokedHandsetInQuarantine() {
    original.revokeDevice(stolen, clinic);
    wipeClinic();

    renameWorker(restored);
    restored.pushRoster(clinic);
    clinic.boot();

    assertThat(deliverNote(stolen)).isEqualTo(InboxEntry.Kind.QUARANTINED);
    assertThat(deliverNote(worker)).isEqualTo(InboxEntry.Kind.MESSAGE);
  }

  @ParameterizedTest
  @EnumSource(names = {"REVOKED_HANDSETS", "WITHDRAWN_HANDSETS"})
  void retirementDoesNotEndAForgottenRevocation(CounterRecord storedAs) {
    original.revokeDevice(stolen, clinic);
    byte[] record = CounterRecord.REVOKED_HANDSETS.readFrom(clinic.getCounter());
    CounterRecord.REVOKED_HANDSETS.writeTo(clinic.getCounter(), new byte[0]);
    storedAs.writeTo(clinic.getCounter(), record);
    wipeClinic();

    restored.getAuthority().retire(stolen.getDeviceId());
    restored.pushRoster(clinic);
    clinic.boot();

    assertThat(clinic.read(Services::membership).getStanding(stolen.getIndex(), 1))
        .isEqualTo(Standing.REVOKED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noteThatAnUninformedColleagueSharesIsQuarantined(boolean handsetUnidentified) {
    TestDevice colleague = network.getDevice(3);
    original.createFacility("ward", clinic, colleague);
    TestAuthority backup = new TestAuthority(network);
    backup
        .getAuthority()
        .getMerger()
        .mergeEntries(original.getAuthority().getRoster().listEntries(15));
    original.revokeDevice(stolen, clinic);
    if (handsetUnidentified) {
      CounterRecord.REVOKED_HANDSETS.writeTo(clinic.getCounter(), new byte[0]);
    } else {
      renameWorker(backup);
    }
    wipeClinic();
    backup.pushRoster(clinic);
    TestAttachments.sendReferral(stolen, "ward");
    network.runSessions(stolen, colleague);

    network.runSessions(colleague, clinic);

    assertThat(new TestInbox(clinic).listKinds())
        .contains(InboxEntry.Kind.QUARANTINED)
        .doesNotContain(InboxEntry.Kind.MESSAGE);
  }

  @Test
  void laterRevocationsDoNotEvictTheForgottenOne() {
    original.revokeDevice(stolen, clinic);
    wipeClinic();

    revokeOtherDevices(restored);

    assertThat(deliverNote(stolen)).isEqualTo(InboxEntry.Kind.QUARANTINED);
    assertThat(CounterRecord.REVOKED_HANDSETS.readFrom(clinic.getCounter()))
        .hasSizeLessThanOrEqualTo(40);
  }

  @Test
  void evictedRevocationIsRequiredByItsVersion() {
    original.revokeDevice(stolen, clinic);
    revokeOtherDevices(original);
    wipeClinic();

    restored.pushRoster(clinic);

    assertThat(deliverNote(stolen)).isEqualTo(InboxEntry.Kind.QUARANTINED);
  }

  /** The counter no longer says which handset it was, so any sender may be the thief. */
  @Test
  void evictedRevocationQuarantinesEverySenderUntilItIsRepeated() {
    original.revokeDevice(stolen, clinic);
    revokeOtherDevices(original);
    wipeClinic();
    restored.pushRoster(clinic);
    assertThat(deliverNote(worker)).isEqualTo(InboxEntry.Kind.QUARANTINED);

    restored.revokeDevice(stolen, clinic);
    revokeOtherDevices(restored);

    assertThat(new TestInbox(clinic).listKinds()).endsWith(InboxEntry.Kind.MESSAGE);
  }

  @Test
  void revocationInACounterOfAnEarlierReleaseIsRequiredByItsVersion() {
    renameWorker(original);
    original.revokeDevice(stolen, clinic);
    CounterRecord.REVOKED_HANDSETS.writeTo(clinic.getCounter(), new byte[0]);
    wipeClinic();

    restored.revokeDevice(network.getDevice(3), clinic);

    assertThat(deliverNote(stolen)).isEqualTo(InboxEntry.Kind.QUARANTINED);
  }

  @Test
  void anotherHandsetAtTheRevokedIndexIsNotQuarantined() {
    Enrolment enrolment = TestNetwork.createEnrolment(15);
    original.getAuthority().enroll(enrolment, new PrivateKeys(new byte[32]).getPublicKeys());
    original.getAuthority().revoke(enrolment.deviceId());
    original.pushRoster(clinic);
    wipeClinic();

    TestDevice newcomer = restored.enrollDevice(DeviceSettings.DEFAULT);
    newcomer.boot();
    restored.pushRoster(clinic);

    assertThat(deliverNote(newcomer)).isEqualTo(InboxEntry.Kind.MESSAGE);
  }

  @Test
  void lostEnrolmentQuarantinesOnlyItsOwnHandset() {
    TestDevice newcomer = original.enrollDevice(DeviceSettings.DEFAULT);
    newcomer.boot();
    original.revokeDevice(newcomer, clinic);
    wipeClinic();

    restored.pushRoster(clinic);

    assertThat(deliverNote(worker)).as("an enrolled worker").isEqualTo(InboxEntry.Kind.MESSAGE);
    assertThat(deliverNote(newcomer)).isEqualTo(InboxEntry.Kind.QUARANTINED);
  }

  @Test
  void lostEnrolmentThatItsHandsetSuppliesQuarantinesNoOtherSender() {
    TestDevice newcomer = original.enrollDevice(DeviceSettings.DEFAULT);
    newcomer.boot();
    original.pushRoster(newcomer);
    original.revokeDevice(newcomer, clinic);
    wipeClinic();
    restored.pushRoster(clinic);
    assertThat(deliverNote(worker)).isEqualTo(InboxEntry.Kind.MESSAGE);

    network.runSessions(newcomer, clinic);

    assertThat(deliverNote(worker))
        .as("the note after the revoked handset's session")
        .isEqualTo(InboxEntry.Kind.MESSAGE);
  }

  @Test
  void lostReplacementQuarantinesOnlyItsOwnDevice() {
    original.enrollReplacement(stolen);
    original.revokeDevice(stolen, clinic);
    wipeClinic();

    restored.pushRoster(clinic);

    assertThat(deliverNote(worker)).as("an enrolled worker").isEqualTo(InboxEntry.Kind.MESSAGE);
    assertThat(deliverNote(stolen)).isEqualTo(InboxEntry.Kind.QUARANTINED);
  }

  @Test
  void lostRevocationAppliesToTheReplacedHandset() {
    original.enrollReplacement(stolen);
    restored.enrollReplacement(stolen);
    original.revokeDevice(stolen, clinic);
    wipeClinic();

    renameWorker(restored);
    restored.pushRoster(clinic);

    RevokedHandsets handsets = clinic.read(Services::membership).getRevokedHandsets();
    assertThat(handsets.containsHandset(stolen.getIndex(), Member.getFirstIncarnationOf(0)))
        .as("the replaced handset is listed")
        .isTrue();
  }

  @Test
  void unrelatedChangeLeavesAnUnidentifiedHandsetInQuarantine() {
    original.revokeDevice(stolen, clinic);
    CounterRecord.REVOKED_HANDSETS.writeTo(clinic.getCounter(), new byte[0]);
    wipeClinic();

    renameWorker(restored);
    restored.pushRoster(clinic);

    assertThat(deliverNote(stolen))
        .as("the note of the unidentified handset")
        .isEqualTo(InboxEntry.Kind.QUARANTINED);

    restored.revokeDevice(stolen, clinic);

    assertThat(clinic.read(Services::membership).isRecovering()).isFalse();
    assertThat(deliverNote(worker)).isEqualTo(InboxEntry.Kind.MESSAGE);
  }

  private void renameWorker(TestAuthority authority) {
    authority
        .getAuthority()
        .editMember(new Enrolment(worker.getDeviceId(), "Renamed", "village-0", true));
  }

  private void revokeOtherDevices(TestAuthority authority) {
    for (int index = 3; index < 15; index++) {
      authority.revokeDevice(network.getDevice(index), clinic);
    }
  }

  private void wipeClinic() {
    clinic.getCounter().getRosterRecords().clear();
    clinic.restoreDisk(new MemoryStore());
    clinic.boot();
  }

  private InboxEntry.Kind deliverNote(TestDevice sender) {
    int entryCount = new TestInbox(clinic).listKinds().size();
    TestApp.sendNote(sender, clinic, "referral");
    network.runSessions(sender, clinic);
    return new TestInbox(clinic).listKinds().get(entryCount);
  }
}
