package org.vikela.core.identity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.Services;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/** A device gets the entries of a restored roster that lie beyond its own version. */
class LongerBranchTest {
  private final TestNetwork network = new TestNetwork(3);
  private final TestAuthority original = new TestAuthority(network);
  private final TestAuthority restored = new TestAuthority(network);
  private final ProgramAuthority signer = restored.getAuthority();
  private final TestDevice clinic = network.getDevice(0);
  private final TestDevice office = network.getDevice(1);
  private final TestDevice worker = network.getDevice(2);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @ExpectedToFail(message = "recipients of the ward")
  void otherDeviceAtTheSameIndexTakesOverNothing(boolean reboots) {
    TestDevice newcomer = original.enrollDevice(DeviceSettings.DEFAULT);
    TestApp.sendNote(newcomer, clinic, "first");
    network.runSessions(newcomer, clinic);
    signer.setSettings(new ProgramSettings(1_000_000));
    signer.enroll(createEnrolment("other"), new PrivateKeys(new byte[32]).getPublicKeys());
    Member ward =
        signer.createFacility(createEnrolment("ward"), List.of("other", clinic.getDeviceId()));
    signer.addFacilityAliases("ward", List.of("other"));
    spreadRestoredRoster(reboots);

    Membership membership = clinic.read(Services::membership);
    assertThat(membership.listRecipients(ward.index()))
        .as("recipients of the ward")
        .containsExactly(clinic.getIndex());
    assertThat(membership.listFacilityKeys(ward.index(), 0)).hasSize(1);
    assertThat(membership.findDestination(newcomer.getDeviceId()).isFacility()).isFalse();

    signer.revoke("other");
    spreadRestoredRoster(reboots);
    network.runSessions(clinic, newcomer);
    TestApp.sendNote(newcomer, clinic, "second");
    network.runSessions(newcomer, clinic);

    assertThat(TestApp.readTexts(clinic)).containsExactly("first", "second");
    assertThat(TestApp.readInbox(clinic))
        .map(entry -> entry.sender().enrolment().deviceId())
        .containsOnly(newcomer.getDeviceId());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @ExpectedToFail(message = "inbox of the new handset")
  void editOfTheOldHandsetUndoesNoReplacement(boolean reboots) {
    original.replaceHandset(worker);
    network.runSessions(worker, clinic);
    signer.setSettings(new ProgramSettings(1_000_000));
    signer.editMember(createEnrolment(worker.getDeviceId()));
    spreadRestoredRoster(reboots);

    TestApp.sendNote(clinic, worker, "result");
    network.runSessions(clinic, worker);

    assertThat(TestApp.readTexts(worker)).as("inbox of the new handset").containsExactly("result");
    assertThat(worker.read(Services::membership).isWithdrawn()).isFalse();
    assertThat(office.read(Services::membership).findMember(worker.getIndex()).revoked()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revocationOfTheOldHandsetAppliesToItsReplacement(boolean reboots) {
    original.replaceHandset(worker);
    network.runSessions(worker, clinic);
    signer.setSettings(new ProgramSettings(1_000_000));
    signer.revoke(worker.getDeviceId());

    spreadRestoredRoster(reboots);

    assertThat(clinic.read(Services::membership).findMember(worker.getIndex()).revoked()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void highestVersionOfAnIndexIsInForce(boolean reboots) {
    original
        .getAuthority()
        .enroll(createEnrolment("mercy"), new PrivateKeys(new byte[32]).getPublicKeys());
    original.pushRoster(clinic);
    signer.setSettings(new ProgramSettings(1_000_000));
    TestDevice newcomer = restored.enrollDevice(DeviceSettings.DEFAULT);

    spreadRestoredRoster(reboots);

    assertThat(clinic.read(Services::membership).findMember(newcomer.getIndex()))
        .isEqualTo(newcomer.getIdentity().getMember());
  }

  @Test
  void earlierReplacementsOfAnotherBranchWithdrawNoNewHandset() {
    replaceTwiceOnTheOriginalBranch();
    changeRestoredSettings(2);
    restored.replaceHandset(worker);
    exchangeWithdrawals();

    network.runSessions(office, worker, clinic);
    clinic.boot();
    TestApp.sendNote(worker, clinic, "referral");
    network.runSessions(worker, clinic);

    assertNewHandsetIsEnrolled();
    assertThat(TestApp.readTexts(clinic)).containsExactly("referral");
  }

  /** Compare {@link #replacementOfAnotherBranchWithdrawsASharedReplacement}. */
  @Test
  @ExpectedToFail(message = "new handset is revoked")
  void earlierReplacementAtAHigherVersionWithdrawsNoNewHandset() {
    replaceTwiceOnTheOriginalBranch();
    restored.replaceHandset(worker);
    changeRestoredSettings(1);

    exchangeWithdrawals();

    assertNewHandsetIsEnrolled();
  }

  @Test
  void replacementOfAnotherBranchWithdrawsASharedReplacement() {
    original.enrollReplacement(worker);
    restored.enrollReplacement(worker);
    original.enrollReplacement(worker);
    changeRestoredSettings(1);
    signer.editMember(createEnrolment(worker.getDeviceId()));
    original.getAuthority().setSettings(new ProgramSettings(5_000_000));

    exchangeWithdrawals();

    assertThat(isWorkerRevoked()).isTrue();
  }

  @Test
  @ExpectedToFail(message = "inbox of the second replacement")
  void repeatedReplacementGetsItsNotes() {
    original.replaceHandset(worker);
    network.runSessions(worker, clinic);
    TestApp.sendNote(clinic, worker, "first");
    network.runSessions(clinic, worker);
    signer.setSettings(new ProgramSettings(1_000_000));
    PrivateKeys keys = new PrivateKeys(new byte[32]);
    signer.replace(worker.getIdentity().getMember().enrolment(), keys.getPublicKeys());
    worker.replaceHandset(new Identity(signer.getRoster(), worker.getIndex(), keys));
    worker.boot();
    spreadRestoredRoster(false);

    TestApp.sendNote(clinic, worker, "second");
    network.runSessions(clinic, worker);

    assertThat(TestApp.readTexts(worker)).as("inbox of the second replacement").contains("second");
  }

  private void replaceTwiceOnTheOriginalBranch() {
    Enrolment enrolment = worker.getIdentity().getMember().enrolment();
    for (byte generation = 1; generation <= 2; generation++) {
      byte[] seed = new byte[32];
      seed[0] = generation;
      original.getAuthority().replace(enrolment, new PrivateKeys(seed).getPublicKeys());
    }
  }

  private void changeRestoredSettings(int changeCount) {
    for (int change = 1; change <= changeCount; change++) {
      signer.setSettings(new ProgramSettings(change * 1_000_000L));
    }
  }

  private void exchangeWithdrawals() {
    original.pushRoster(office);
    restored.pushRoster(clinic);
    network.runSessions(office, clinic, office, clinic);
  }

  private void assertNewHandsetIsEnrolled() {
    assertThat(isWorkerRevoked()).as("new handset is revoked").isFalse();
  }

  private boolean isWorkerRevoked() {
    return clinic.read(Services::membership).findMember(worker.getIndex()).revoked();
  }

  private void spreadRestoredRoster(boolean reboots) {
    restored.pushRoster(office);
    network.runSessions(office, clinic);
    if (reboots) {
      clinic.boot();
    }
  }

  private static Enrolment createEnrolment(String id) {
    return new Enrolment(id, "Name", "village-0", false);
  }
}
