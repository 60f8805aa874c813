package org.vikela.core.identity;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.Services;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentId;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteOrigin;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;
import org.vikela.core.testing.TestNetwork;

/** Two laptops give Amina and Juma one index, as those of release 0.5.0 always did. */
class SharedIndexTest {
  private final TestNetwork network = new TestNetwork(3);
  private final TestAuthority first = new TestAuthority(network);
  private final TestAuthority second =
      new TestAuthority(network, "second", network.getProgram().createAuthority());
  private final TestDevice hospital = network.getDevice(0);
  private final TestDevice clinic = network.getDevice(1);
  private final TestDevice carrier = network.getDevice(2);
  private final TestDevice amina = enrollDevice(first, "amina");
  private final TestDevice juma = enrollDevice(second, "juma");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bothHandsetsWorkAfterAPushAndNoNoteChangesItsWorker(boolean reboots) {
    exchangeNotes(amina, hospital, "earlier");
    exchangeNotes(juma, clinic, "earlier");
    long resultId = TestApp.sendNote(hospital, amina, "waiting result");
    long referralId = TestApp.sendNote(juma, hospital, "waiting referral");

    repairRoster();
    if (reboots) {
      network.getDevices().forEach(TestDevice::boot);
    }

    assertThat(TestApp.getState(hospital, resultId)).isEqualTo(OutboxState.UNDELIVERABLE);
    assertThat(TestApp.getState(juma, referralId)).isEqualTo(OutboxState.UNDELIVERABLE);
    for (TestDevice worker : List.of(amina, juma)) {
      exchangeNotes(worker, hospital, "later");
      exchangeNotes(worker, clinic, "later");
      assertThat(TestApp.readTexts(worker))
          .containsExactly("earlier to " + worker, "later to " + worker, "later to " + worker);
    }
    assertThat(listSenders(hospital)).containsExactly("amina", "amina", "juma");
    assertThat(listSenders(clinic)).containsExactly("juma", "amina", "juma");
    assertThat(getMembership(hospital).getRoster().listConflicts()).isEmpty();
  }

  @Test
  void stoppedHandsetLearnsItsIndexFromANeighborThatHearsIt() {
    second.pushRoster(amina);
    assertThat(getMembership(amina).isWithdrawn()).isTrue();
    second.pushRoster(hospital);
    first.mergeWith(hospital);

    network.getRadio().startContact(amina, hospital);
    network.runUntil(() -> !getMembership(amina).isWithdrawn(), Micros.DAY);
    TestApp.sendNote(amina, hospital, "referral", Priority.URGENT);
    network.runFor(Micros.HOUR);

    assertThat(listSenders(hospital)).containsExactly("amina");
  }

  @Test
  void storedNotesKeepTheirAttachmentsAndCanBeSentAgainOrDeleted() {
    Attachment photo = TestAttachments.createPhoto("wound.jpg", 5_000);
    first.pushRoster(hospital);
    TestAttachments.sendReferral(hospital, "amina", photo);
    long deliveredId = TestApp.sendNote(amina, hospital, "delivered");
    network.runSessions(amina, hospital);
    long waitingId = TestAttachments.sendReferral(amina, hospital.getDeviceId(), photo);

    repairRoster();
    NoteRequest resend =
        NoteRequest.of(hospital.getDeviceId(), "referral".getBytes(UTF_8), Priority.URGENT)
            .withReferences(null, waitingId);
    amina.call(services -> services.messages().send(resend));
    network.runSessions(amina, hospital);

    assertThat(TestApp.readTexts(hospital)).containsExactly("delivered", "referral");
    for (TestDevice reader : List.of(hospital, amina)) {
      AttachmentId id = TestAttachments.listReceived(reader).get(0).id();
      assertThat(TestAttachments.readContent(reader, id)).hasSize(5_000);
    }
    assertThatThrownBy(() -> TestApp.retractNote(amina, deliveredId, "wrong patient"))
        .hasMessageContaining("send a new note");
    new TestInbox(amina).markEntries(TestInbox.READ, 1);
    new TestInbox(amina).deleteEntry(1);
    assertThat(TestAttachments.listReceived(amina)).isEmpty();
  }

  @Test
  @ExpectedToFail(message = "cannot retract or correct it")
  void noteFromBeforeTheRepairCanBeRetracted() {
    long messageId = TestApp.sendNote(amina, hospital, "referral");
    network.runSessions(amina, hospital);
    assertThat(TestApp.getState(amina, messageId)).isEqualTo(OutboxState.DELIVERED);

    repairRoster();

    assertThatNoException()
        .isThrownBy(() -> TestApp.retractNote(amina, messageId, "wrong patient"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void membersCopyEachOthersReferralsFromBeforeTheRepair(boolean reboots) {
    long referralId = deliverReferrals();

    repairRoster();
    network.runSessions(hospital, clinic, hospital);
    if (reboots) {
      network.getDevices().forEach(TestDevice::boot);
    }

    assertThat(listSenders(hospital)).containsExactly("amina", "juma");
    assertThat(listSenders(clinic)).containsExactly("juma", "amina");
    for (TestDevice member : List.of(hospital, clinic)) {
      assertThat(new TestInbox(member).listKinds()).containsOnly(InboxEntry.Kind.MESSAGE);
      assertThat(TestAttachments.listReceived(member))
          .map(received -> TestAttachments.readContent(member, received.id()).length)
          .containsExactlyInAnyOrder(5_000, 6_000);
    }
    NoteRequest reply =
        NoteRequest.of("juma", "result".getBytes(UTF_8), Priority.URGENT)
            .withReferences(referralId, null);
    hospital.call(services -> services.messages().send(reply));
    network.runSessions(amina, hospital, juma, hospital, amina);
    assertThat(TestApp.readTexts(juma)).containsExactly("result");
    assertThat(TestApp.readTexts(amina)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revocationQuarantinesOnlyThatWorkersEarlierReferralOnBothMembers(boolean knowsTheMove) {
    deliverReferrals();
    repairRoster();
    network.runSessions(hospital, clinic, hospital);

    (knowsTheMove ? first : second).revokeDevice(juma, hospital);
    network.runSessions(hospital, clinic);

    assertThat(new TestInbox(hospital).listKinds())
        .containsExactly(InboxEntry.Kind.MESSAGE, InboxEntry.Kind.QUARANTINED);
    assertThat(new TestInbox(clinic).listKinds())
        .containsExactly(InboxEntry.Kind.QUARANTINED, InboxEntry.Kind.MESSAGE);
  }

  @Test
  void onwardReferralNamesItsAuthorOnADeviceThatKnewTheOtherWorkerFirst() {
    first.pushRoster(carrier);
    long referralId = deliverReferrals();
    repairRoster();
    NoteRequest request = NoteRequest.of(carrier.getDeviceId(), new byte[0], Priority.URGENT);

    clinic.call(services -> services.messages().getInbox().sendOnward(1, request, 0, referralId));
    network.runSessions(clinic, carrier);

    NoteContent content = TestApp.readInbox(carrier).get(0).message().content();
    NoteOrigin origin = carrier.read(services -> services.messages().findOrigin(content));
    assertThat(origin.sender().enrolment().deviceId()).isEqualTo("juma");
    assertThat(origin.verified()).isTrue();
  }

  @Test
  void onlyTheHandsetThatHadAFacilitysKeyStaysItsMember() {
    first
        .getAuthority()
        .createFacility(createEnrolment("ward"), List.of("amina", clinic.getDeviceId()));
    first.pushRoster(amina, clinic, hospital);
    TestAttachments.sendReferral(hospital, "ward");
    network.runSessions(hospital, amina, clinic);

    repairRoster();
    TestAttachments.sendReferral(hospital, "ward");
    network.runSessions(juma, hospital, amina, juma, clinic, amina);

    assertThat(TestApp.readTexts(amina)).hasSize(2);
    assertThat(TestApp.readTexts(clinic)).hasSize(2);
    assertThat(TestApp.readTexts(juma)).isEmpty();
  }

  @Test
  void facilitiesWithOneIndexEachGetTheirOwnNotes() {
    first.getAuthority().createFacility(createEnrolment("ward"), List.of("amina"));
    second.getAuthority().createFacility(createEnrolment("post"), List.of("juma"));

    repairRoster();
    TestAttachments.sendReferral(hospital, "post");
    network.runSessions(amina, hospital, juma);

    assertThat(TestApp.readTexts(juma)).hasSize(1);
    assertThat(TestApp.readTexts(amina)).isEmpty();
    assertThat(getMembership(hospital).getRoster().listConflicts()).isEmpty();
  }

  @Test
  void revocationAtTheFormerIndexFollowsTheHandset() {
    repairRoster();

    second.revokeDevice(juma, hospital);
    network.runSessions(hospital, juma);

    assertThat(getMembership(juma).isWithdrawn()).isTrue();
    Member moved = getMembership(hospital).findMember("juma");
    assertThat(getMembership(hospital).getStanding(moved.index(), 1)).isEqualTo(Standing.REVOKED);
    assertThat(getMembership(hospital).getRoster().listConflicts()).isEmpty();
  }

  @Test
  void wipedHandsetKeepsItsNewIndex() {
    repairRoster();
    exchangeNotes(amina, hospital, "earlier");

    amina.restoreDisk(new MemoryStore());
    amina.boot();
    network.runSessions(carrier, amina, hospital);
    exchangeNotes(amina, hospital, "later");

    assertThat(TestApp.readTexts(hospital)).contains("earlier from amina", "later from amina");
    assertThat(TestApp.readTexts(amina)).contains("later to amina");
  }

  /** One member of a ward gets each worker's referral. Returns the id of Juma's. */
  private long deliverReferrals() {
    List<String> memberIds = List.of(hospital.getDeviceId(), clinic.getDeviceId());
    first.getAuthority().createFacility(createEnrolment("ward"), memberIds);
    second.getAuthority().createFacility(createEnrolment("ward"), memberIds);
    first.pushRoster(amina, hospital);
    second.pushRoster(juma, clinic);
    TestAttachments.sendReferral(amina, "ward", TestAttachments.createPhoto("a.jpg", 5_000));
    long referralId =
        TestAttachments.sendReferral(juma, "ward", TestAttachments.createPhoto("j.jpg", 6_000));
    network.runSessions(amina, hospital);
    network.runSessions(juma, clinic);
    assertThat(listSenders(hospital)).containsExactly("amina");
    assertThat(listSenders(clinic)).containsExactly("juma");
    return referralId;
  }

  /** The first laptop's push reveals the collision, and contacts spread its repair. */
  private void repairRoster() {
    second.pushRoster(carrier);
    first.mergeWith(carrier);
    network.runSessions(hospital, carrier, clinic);
    network.runSessions(amina, carrier, juma, carrier, amina);
  }

  private void exchangeNotes(TestDevice worker, TestDevice site, String label) {
    TestApp.sendNote(worker, site, label + " from " + worker);
    network.runSessions(worker, site);
    TestApp.sendNote(site, worker, label + " to " + worker);
    network.runSessions(site, worker);
  }

  private static List<String> listSenders(TestDevice device) {
    return TestApp.readInbox(device).stream()
        .map(entry -> entry.sender().enrolment().deviceId())
        .toList();
  }

  /** The seed depends on the id, since one from the index would give both handsets one epoch. */
  private TestDevice enrollDevice(TestAuthority laptop, String deviceId) {
    PrivateKeys keys = new PrivateKeys(Hashes.computeSha256(deviceId.getBytes(UTF_8)));
    ProgramAuthority authority = laptop.getAuthority();
    int index = authority.enroll(createEnrolment(deviceId), keys.getPublicKeys()).index();
    return network.addDevice(
        new Identity(authority.getRoster(), index, keys),
        DeviceSettings.DEFAULT,
        deviceId.hashCode());
  }

  private static Enrolment createEnrolment(String id) {
    return new Enrolment(id, id, "village-0", false);
  }

  private static Membership getMembership(TestDevice device) {
    return device.read(Services::membership);
  }
}
