package org.vikela.core.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.Services;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;
import org.vikela.core.testing.TestNetwork;

/** Two copies of a programme directory that sign different entries under the same versions. */
class ForkedRosterTest {
  private final TestNetwork network = new TestNetwork(5);
  private final TestAuthority original = new TestAuthority(network);
  private final TestAuthority restored = original.copyLaptop("restored");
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
      assertThat(getMembership(device).getRoster().getEntrySet().getDigest())
          .isEqualTo(getMembership(clinic).getRoster().getEntrySet().getDigest());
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
    assertThat(getMembership(clinic).getRoster().getEntrySet().getDigest())
        .isEqualTo(getMembership(worker).getRoster().getEntrySet().getDigest());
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
  void replacementSpreadsAndSurvivesAnEditOfTheOldHandset() {
    renameDevice(worker, clinic);
    renameDevice(lost, clinic);
    restored.replaceHandset(lost);

    network.runSessions(lost, worker, clinic, lost);
    TestApp.sendNote(clinic, lost, "result");
    network.runSessions(clinic, lost);

    assertThat(TestApp.readTexts(lost)).containsExactly("result");
    assertThat(getMembership(lost).getSelf().enrolment().name()).isEqualTo("Renamed");
    assertThat(listConflicts(clinic)).isEmpty();
  }

  @Test
  void workersOfBothLaptopsExchangeNotesInOneSession() {
    TestDevice amina = enrollDevice(original.copyLaptop("first"), "amina", "Amina");
    TestDevice juma = enrollDevice(restored, "juma", "Juma");
    network.runSessions(amina, clinic);
    TestApp.sendNote(juma, clinic, "referral", Priority.URGENT);

    network.runSessions(juma, clinic);
    TestApp.sendNote(juma, amina, "greeting");
    network.runSessions(juma, amina);

    assertThat(TestApp.readTexts(clinic)).containsExactly("referral");
    assertThat(TestApp.readTexts(amina)).containsExactly("greeting");
  }

  @ParameterizedTest
  @EnumSource
  void noteThatIsRefusedBeforeItsSendersEntryIsOfferedAgain(Priority priority) {
    renameDevice(worker, clinic);
    TestDevice juma = enrollDevice(restored, "juma", "Juma");
    TestApp.sendNote(juma, clinic, "referral", priority);
    network.runSessions(juma, carrier);

    network.getRadio().startContact(carrier, clinic);
    network.runSessions(carrier, clinic);
    network.runFor(Micros.MINUTE);

    assertThat(TestApp.readTexts(clinic)).containsExactly("referral");
  }

  @Test
  void laterOfTwoReplacementsGetsItsNotesAndTheOtherReportsItsOwn() {
    original.replaceHandset(lost);
    TestApp.sendNote(lost, clinic, "first referral");
    network.runSessions(lost, clinic);
    TestApp.sendNote(clinic, lost, "first result");
    network.runSessions(clinic, lost);
    long pendingId = TestApp.sendNote(lost, clinic, "pending");
    restored.getAuthority().setSettings(new ProgramSettings(1_000_000));
    PrivateKeys keys = restored.enrollReplacement(lost);
    Identity identity = new Identity(restored.getAuthority().getRoster(), lost.getIndex(), keys);
    TestDevice successor = network.addDevice(identity, DeviceSettings.DEFAULT, 99);
    TestApp.sendNote(successor, clinic, "second referral");

    network.runSessions(successor, clinic, successor, clinic, successor);
    TestApp.sendNote(clinic, successor, "second result");
    network.runSessions(clinic, successor, clinic, lost);

    assertThat(TestApp.readTexts(clinic)).contains("first referral", "second referral");
    assertThat(TestApp.readTexts(successor)).containsExactly("second result");
    assertThat(getMembership(lost).isWithdrawn()).isTrue();
    assertThat(TestApp.getState(lost, pendingId)).isEqualTo(OutboxState.UNDELIVERABLE);
    assertConflictUntilKept(RosterConflict.Kind.CONCURRENT_REPLACEMENT, lost.getDeviceId());
  }

  @Test
  void revocationThatMissesAReplacementIsAConflict() {
    restored.revokeDevice(lost, clinic);
    original.replaceHandset(lost);
    TestApp.sendNote(lost, clinic, "referral");

    network.runSessions(lost, clinic);

    assertThat(new TestInbox(clinic).listKinds()).containsExactly(InboxEntry.Kind.MESSAGE);
    assertThat(getMembership(clinic).getStanding(lost.getIndex(), 1)).isEqualTo(Standing.REVOKED);
    assertConflictUntilKept(RosterConflict.Kind.CONCURRENT_WITHDRAWAL, lost.getDeviceId());
  }

  @Test
  void idOfTwoWorkersGetsNoNoteUntilOneIsKept() {
    TestDevice amina = enrollDevice(original, "chw-7", "Amina");
    TestDevice juma = enrollDevice(restored, "chw-7", "Juma");
    TestApp.sendNote(amina, clinic, "from Amina");
    TestApp.sendNote(juma, clinic, "from Juma");

    network.runSessions(amina, clinic, juma);

    assertThat(TestApp.readInbox(clinic))
        .map(entry -> entry.sender().enrolment().name())
        .containsExactly("Amina", "Juma");
    assertThatThrownBy(() -> TestApp.sendNote(clinic, amina, "result"))
        .hasMessageContaining("enrolled for two workers");
    assertConflictUntilKept(RosterConflict.Kind.AMBIGUOUS_ID, "chw-7");
    TestApp.sendNote(clinic, amina, "result");
    network.runSessions(amina, clinic, juma);
    assertThat(TestApp.readTexts(amina)).containsExactly("result");
    assertThat(getMembership(juma).isWithdrawn()).isTrue();
  }

  @Test
  void noteThatRefersToOneOfANamesakeIsRefused() {
    TestDevice juma = enrollDevice(restored, "chw-7", "Juma");
    long referralId = TestApp.sendNote(juma, clinic, "referral");
    network.runSessions(juma, clinic);
    long orderId = TestApp.sendNote(clinic, juma, "order");
    network.runSessions(clinic, juma);
    enrollDevice(original, "chw-7", "Amina");
    original.mergeWith(clinic);
    assertConflictUntilKept(RosterConflict.Kind.AMBIGUOUS_ID, "chw-7");
    NoteRequest reply =
        NoteRequest.of("chw-7", new byte[1], Priority.URGENT).withReferences(referralId, null);

    assertThatThrownBy(() -> clinic.call(services -> services.messages().send(reply)))
        .hasMessageContaining("now belongs to 'Amina'");
    assertThatThrownBy(() -> TestApp.retractNote(clinic, orderId, "wrong dose"))
        .hasMessageContaining("now belongs to 'Amina'");
  }

  @Test
  void facilitiesWithOneIdInTwoVillagesStayApart() {
    TestAuthority other = original.copyLaptop("other");
    other
        .getAuthority()
        .createFacility(new Enrolment("post", "post", "Kisian", false), List.of("device-1"));
    restored
        .getAuthority()
        .createFacility(new Enrolment("post", "post", "Maseno", false), List.of("device-2"));

    other.pushRoster(clinic);
    restored.pushRoster(clinic);

    assertThat(listConflicts(clinic))
        .containsExactly(new RosterConflict(RosterConflict.Kind.AMBIGUOUS_ID, "post"));
  }

  @Test
  void hubAloneEndsARecoveryExceptForItself() {
    original
        .getAuthority()
        .setSettings(ProgramSettings.DEFAULT.withHubs(List.of(new Hub(3, "hub"))));
    original.pushRoster(carrier);
    network.runSessions(clinic, worker);
    clinic.restoreDisk(new MemoryStore());
    clinic.boot();
    assertThat(getMembership(clinic).isRecovering()).isTrue();

    network.runSessions(clinic, carrier);

    assertThat(getMembership(clinic).isRecovering()).isFalse();
    assertThat(getMembership(clinic).isStandingKnown(carrier.getIndex())).isFalse();
  }

  /** Only laptops of release 0.5.0 are likely to choose one index. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sharedIndexMisdirectsNoNoteBeforeItsRepair(boolean reboots) {
    TestDevice amina = enrollDevice(original, "amina", "Amina");
    TestApp.sendNote(amina, clinic, "referral");
    network.runSessions(amina, clinic);
    long resultId = TestApp.sendNote(clinic, amina, "result");
    restored.getAuthority().useConsecutiveIndexes();
    TestDevice juma = enrollDevice(restored, "juma", "Juma");

    network.runSessions(juma, clinic, juma);
    if (reboots) {
      clinic.boot();
    }

    assertThat(TestApp.readTexts(juma)).isEmpty();
    assertThat(getMembership(juma).isWithdrawn()).isTrue();
    assertThat(TestApp.getState(clinic, resultId)).isEqualTo(OutboxState.UNDELIVERABLE);
    assertThat(TestApp.readInbox(clinic))
        .map(entry -> entry.sender().enrolment().deviceId())
        .containsExactly("amina");
    assertThat(listConflicts(clinic))
        .containsExactly(
            new RosterConflict(RosterConflict.Kind.SHARED_INDEX, "amina"),
            new RosterConflict(RosterConflict.Kind.SHARED_INDEX, "juma"));
  }

  @Test
  void concurrentChangesOfDifferentFieldsAllApply() {
    String id = worker.getDeviceId();
    original.getAuthority().editMember(new Enrolment(id, "Device 2", "village-0", false));
    original.getAuthority().setSettings(ProgramSettings.DEFAULT.withHubs(List.of(new Hub(0, "a"))));
    restored.getAuthority().editMember(new Enrolment(id, "Device 2", "Kisian", true));
    restored.getAuthority().setSettings(new ProgramSettings(60));
    restored
        .getAuthority()
        .setSettings(
            new ProgramSettings(60).withHeadquartersIndex(1).withHubs(List.of(new Hub(3, "b"))));

    original.pushRoster(clinic);
    restored.pushRoster(clinic);

    assertThat(getMembership(clinic).findMember(id).enrolment())
        .isEqualTo(new Enrolment(id, "Device 2", "Kisian", false));
    assertThat(getMembership(clinic).getSettings())
        .isEqualTo(
            new ProgramSettings(60)
                .withHeadquartersIndex(1)
                .withHubs(List.of(new Hub(3, "b"), new Hub(0, "a"))));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void concurrentEditRenamesNoStoredNote(int otherChangeCount) {
    renameDevice(carrier);
    renameDevice(worker, worker);
    TestApp.sendNote(worker, clinic, "referral");
    network.runSessions(worker, clinic);
    for (int change = 1; change <= otherChangeCount; change++) {
      restored.getAuthority().setSettings(new ProgramSettings(change * 1_000_000L));
    }
    restored.getAuthority().editMember(new Enrolment("device-2", "Device 2", "Kisian", true));

    restored.pushRoster(clinic);

    assertThat(getMembership(clinic).findMember("device-2").enrolment().village())
        .isEqualTo("Kisian");
    assertThat(TestApp.readInbox(clinic).get(0).sender().enrolment())
        .isEqualTo(new Enrolment("device-2", "Renamed", "village-0", true));
    restored.mergeWith(clinic);
    network.runSessions(clinic, worker);
    TestApp.sendNote(worker, clinic, "later");
    network.runSessions(worker, clinic);
    assertThat(TestApp.readInbox(clinic).get(1).sender().enrolment())
        .isEqualTo(new Enrolment("device-2", "Renamed", "Kisian", true));
  }

  @Test
  void membersThatGotConcurrentEditsInEitherOrderShowTheSendersOwnName() {
    original.createFacility("ward", clinic, carrier);
    TestAuthority other = original.copyLaptop("other");
    renameDevice(worker, worker, clinic);
    other.getAuthority().editMember(new Enrolment("device-2", "Device 2", "Kisian", true));
    other.pushRoster(carrier);
    TestAttachments.sendReferral(worker, "ward");
    other.pushRoster(worker);
    TestAttachments.sendReferral(worker, "ward");

    network.runSessions(worker, clinic, carrier);

    for (TestDevice member : List.of(clinic, carrier)) {
      assertThat(TestApp.readInbox(member))
          .map(entry -> entry.sender().enrolment())
          .containsExactly(
              new Enrolment("device-2", "Renamed", "village-0", true),
              new Enrolment("device-2", "Renamed", "Kisian", true));
    }
  }

  @Test
  void facilityThatTwoLaptopsCreateWithOtherMembersIsAConflict() {
    Enrolment post = new Enrolment("post", "post", "Kisian", false);
    TestAuthority other = original.copyLaptop("other");
    other.getAuthority().createFacility(post, List.of("device-1"));
    restored.getAuthority().createFacility(post, List.of("device-2"));

    other.pushRoster(clinic);
    restored.mergeWith(clinic);

    assertConflictUntilKept(RosterConflict.Kind.MERGED_FACILITY, "post");
    assertThat(getMembership(clinic).findMember("post").facility().memberIndexes()).hasSize(2);
  }

  @Test
  void idsThatDifferOnlyInCaseAreAConflict() {
    TestAuthority other = original.copyLaptop("other");
    enrollDevice(other, "Juma", "Juma Otieno");
    enrollDevice(restored, "juma", "Juma Ochieng");

    other.pushRoster(clinic);
    restored.pushRoster(clinic);

    assertConflictUntilKept(RosterConflict.Kind.SIMILAR_ID, "Juma");
    assertThat(getMembership(clinic).findMember("juma").isActiveDevice()).isTrue();
  }

  @Test
  void cutSurvivesAConcurrentEditOfItsPublisher() {
    CatalogCut cut = new CatalogCut(CatalogCut.State.SIGNED, Set.of(7L));
    restored.revokeDevice(lost);
    restored.getAuthority().signCut(lost.getIdentity().getMember(), cut);
    renameDevice(worker);
    renameDevice(carrier);
    renameDevice(lost, clinic);

    restored.pushRoster(clinic);

    assertThat(getMembership(clinic).getCatalogCut(lost.getIndex(), 0)).isEqualTo(cut);
  }

  private void assertConflictUntilKept(RosterConflict.Kind kind, String deviceId) {
    assertThat(listConflicts(clinic)).containsExactly(new RosterConflict(kind, deviceId));
    original.mergeWith(clinic);
    assertThat(listConflicts(clinic)).hasSize(1);
    ProgramAuthority authority = original.getAuthority();
    authority.keepEnrolment(authority.listEnrolments(deviceId).get(0));
    original.pushRoster(clinic);
    assertThat(listConflicts(clinic)).isEmpty();
  }

  private static TestDevice enrollDevice(TestAuthority laptop, String deviceId, String name) {
    return laptop.enrollDevice(
        new Enrolment(deviceId, name, "village-0", false), DeviceSettings.DEFAULT);
  }

  private static List<RosterConflict> listConflicts(TestDevice device) {
    return getMembership(device).getRoster().listConflicts();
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
