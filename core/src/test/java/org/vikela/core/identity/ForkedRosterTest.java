package org.vikela.core.identity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.Services;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;
import org.vikela.core.testing.TestNetwork;

/** Two copies of a programme directory that sign different entries under the same versions. */
class ForkedRosterTest {
  private final TestNetwork network = new TestNetwork(5);
  private final TestAuthority original = new TestAuthority(network);
  private final TestAuthority restored = new TestAuthority(network);
  private final TestDevice clinic = network.getDevice(0);
  private final TestDevice stolen = network.getDevice(1);
  private final TestDevice worker = network.getDevice(2);
  private final TestDevice carrier = network.getDevice(3);
  private final TestDevice lost = network.getDevice(4);

  @Test
  void revocationsOfBothBranchesAreRelayedAndSurviveARestart() {
    original.revokeDevice(lost, clinic);
    renameDevice(worker, clinic, carrier);
    restored.revokeDevice(stolen, worker);

    network.runSessions(worker, clinic, carrier);

    for (TestDevice device : List.of(worker, clinic, carrier)) {
      device.boot();
      assertThat(listRevokedIds(device)).containsExactly(stolen.getDeviceId(), lost.getDeviceId());
      assertThat(getMembership(device).getRevocationDigest())
          .isEqualTo(getMembership(clinic).getRevocationDigest());
    }
  }

  @Test
  void otherBranchQuarantinesTheHandsetsNotesAndTellsIt() {
    renameDevice(worker, clinic, carrier, stolen);
    restored.revokeDevice(stolen, worker);
    network.runFor(Micros.MINUTE);
    TestApp.sendNote(stolen, clinic, "direct");
    network.runSessions(stolen, clinic);

    network.runSessions(worker, clinic, stolen);

    assertThat(new TestInbox(clinic).listKinds()).containsExactly(InboxEntry.Kind.QUARANTINED);
    assertThat(getMembership(stolen).isWithdrawn()).isTrue();
  }

  @Test
  void laterEditOnTheOtherBranchDoesNotUndoARevocation() {
    restored.revokeDevice(stolen, worker);
    renameDevice(worker, clinic);
    renameDevice(stolen, clinic);

    network.runSessions(clinic, worker);

    assertThat(listRevokedIds(worker)).containsExactly(stolen.getDeviceId());
    assertThat(listRevokedIds(clinic)).containsExactly(stolen.getDeviceId());
  }

  @Test
  void revocationSparesAnotherHandsetAtTheSameIndex() {
    TestDevice newcomer = original.enrollDevice(DeviceSettings.DEFAULT);
    renameDevice(worker, clinic);
    restored
        .getAuthority()
        .enroll(TestNetwork.createEnrolment(5), new PrivateKeys(new byte[32]).getPublicKeys());
    restored.revokeDevice(newcomer, worker);

    network.runSessions(worker, clinic);

    assertThat(listRevokedIds(clinic)).isEmpty();
    assertThat(getMembership(clinic).getRevocationDigest())
        .isEqualTo(getMembership(worker).getRevocationDigest());
  }

  @Test
  void wipedDeviceLearnsBothBranchesAgain() {
    original.revokeDevice(lost, clinic);
    restored.revokeDevice(stolen, worker);
    network.runSessions(worker, clinic, carrier);
    clinic.restoreDisk(new MemoryStore());
    clinic.boot();

    network.runSessions(carrier, clinic);

    assertThat(listRevokedIds(clinic)).containsExactly(stolen.getDeviceId(), lost.getDeviceId());
    assertThat(getMembership(clinic).isStandingKnown(worker.getIndex())).isTrue();
  }

  @Test
  void otherBranchRefusesAReplacedHandsetAndTellsIt() {
    renameDevice(worker, clinic, carrier, lost);
    signReplacement();
    restored.pushRoster(worker);
    long messageId = TestApp.sendNote(clinic, lost, "referral");
    TestApp.sendNote(lost, clinic, "forged");

    network.runSessions(worker, carrier, clinic);
    clinic.boot();
    network.runSessions(clinic, lost, clinic);

    assertThat(new TestInbox(clinic).listKinds()).isEmpty();
    assertThat(new TestInbox(lost).listKinds()).isEmpty();
    assertThat(getMembership(lost).isWithdrawn()).isTrue();
    assertThat(TestApp.getState(clinic, messageId)).isEqualTo(OutboxState.UNDELIVERABLE);
    assertThat(getMembership(clinic).getRevocationDigest())
        .isEqualTo(getMembership(worker).getRevocationDigest());
  }

  @Test
  void otherBranchShowsACarriedNoteOfAReplacedHandset() {
    renameDevice(worker, clinic, carrier, lost);
    TestApp.sendNote(lost, clinic, "referral", Priority.URGENT);
    network.runSessions(clinic, carrier, lost);
    signReplacement();
    restored.pushRoster(worker);

    network.runSessions(worker, clinic, carrier);

    assertThat(new TestInbox(clinic).listKinds()).containsExactly(InboxEntry.Kind.MESSAGE);
    assertThat(TestApp.readInbox(clinic).get(0).senderStatus()).isEqualTo(Standing.REPLACED);
  }

  @Test
  void restoredDeviceRefusesAHandsetThatAnotherBranchReplaced() {
    renameDevice(worker, clinic, lost);
    MemoryStore snapshot = clinic.getStore().takeSnapshot();
    signReplacement();
    restored.pushRoster(worker);
    network.runSessions(worker, clinic);
    clinic.restoreDisk(snapshot);
    clinic.boot();
    TestApp.sendNote(lost, clinic, "forged");

    network.runSessions(lost, clinic, lost, clinic);

    assertThat(new TestInbox(clinic).listKinds()).isEmpty();
  }

  @Test
  void replacementCanBeRepeatedOnTheOtherBranch() {
    renameDevice(worker, clinic);
    signReplacement();
    restored.pushRoster(worker);
    network.runSessions(worker, clinic);
    original.replaceHandset(lost);
    TestApp.sendNote(lost, clinic, "referral");

    network.runSessions(lost, clinic, lost);

    assertThat(new TestInbox(clinic).listKinds()).containsExactly(InboxEntry.Kind.MESSAGE);
    assertThat(listRevokedIds(clinic)).isEmpty();
    assertThat(getMembership(lost).isWithdrawn()).isFalse();
    assertThat(getMembership(lost).getRevocationDigest())
        .isEqualTo(getMembership(clinic).getRevocationDigest());
  }

  @Test
  void repeatedReplacementOnTheOtherBranchGetsItsNotes() {
    renameDevice(worker, clinic);
    restored.replaceHandset(lost);
    restored.pushRoster(worker);
    network.runSessions(worker, clinic, lost);
    if (!getMembership(clinic).findMember(lost.getIndex()).revoked()) {
      TestApp.sendNote(clinic, lost, "first");
      network.runSessions(clinic, lost, clinic);
    }
    original.replaceHandset(lost);
    original.pushRoster(clinic);

    TestApp.sendNote(clinic, lost, "second", Priority.URGENT);
    network.runSessions(clinic, lost, clinic, lost);

    assertThat(TestApp.readTexts(lost)).containsExactly("second");
  }

  @Test
  void replacementSparesAnotherDeviceAtTheSameIndex() {
    original.enrollDevice(DeviceSettings.DEFAULT);
    renameDevice(worker, clinic);
    Enrolment other = new Enrolment("other", "Other", "village-0", false);
    restored.getAuthority().enroll(other, createKeys(1));
    restored.getAuthority().replace(other, createKeys(2));
    restored.pushRoster(worker);

    network.runSessions(worker, clinic);

    assertThat(listRevokedIds(clinic)).isEmpty();
  }

  @Test
  @ExpectedToFail(message = "the handset on the other branch")
  void replacementSpreads() {
    renameDevice(worker, clinic);
    restored.replaceHandset(lost);
    restored.pushRoster(worker);

    network.runSessions(worker, clinic);

    assertThat(getMembership(clinic).findMember(lost.getIndex()).generation())
        .as("the handset on the other branch")
        .isOne();
  }

  private void renameDevice(TestDevice device, TestDevice... informed) {
    original
        .getAuthority()
        .editMember(new Enrolment(device.getDeviceId(), "Renamed", "village-0", true));
    original.pushRoster(informed);
  }

  /** Replaces {@link #lost} in the restored roster, and leaves its old handset running. */
  private void signReplacement() {
    restored.getAuthority().replace(lost.getIdentity().getMember().enrolment(), createKeys(1));
  }

  private static PublicKeys createKeys(int seed) {
    return new PrivateKeys(Hashes.computeSha256(new byte[] {(byte) seed})).getPublicKeys();
  }

  private static Membership getMembership(TestDevice device) {
    return device.read(Services::membership);
  }

  private static List<String> listRevokedIds(TestDevice device) {
    return getMembership(device).listMembers().stream()
        .filter(Member::revoked)
        .map(member -> member.enrolment().deviceId())
        .toList();
  }
}
