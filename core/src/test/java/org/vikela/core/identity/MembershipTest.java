package org.vikela.core.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.vikela.core.Services;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldWriter;

class MembershipTest {
  private final TestNetwork network = new TestNetwork(4);
  private final TestAuthority authority = new TestAuthority(network);
  private final TestDevice clinic = network.getDevice(0);
  private final TestDevice revoked = network.getDevice(1);
  private final TestDevice worker = network.getDevice(2);
  private final TestDevice other = network.getDevice(3);

  @Test
  void wipedDeviceTakesNoWordOfAHandsetOrOfAnotherWipedDeviceForItsStanding() {
    authority.revokeDevice(revoked, clinic);
    network.runSessions(other, clinic, worker);
    wipeDevice(clinic);
    wipeDevice(other);

    network.runSessions(other, clinic, revoked, clinic);
    clinic.boot();
    assertThat(getMembership(clinic).isStandingKnown(revoked.getIndex())).isFalse();

    network.runSessions(worker, clinic, revoked);
    assertThat(getMembership(clinic).findMember(revoked.getIndex()).revoked()).isTrue();
    assertThat(getMembership(revoked).isWithdrawn()).isTrue();
    assertThat(getMembership(clinic).isRecovering()).isTrue();

    network.runSessions(worker, other, clinic);
    assertThat(getMembership(clinic).isRecovering()).isFalse();
  }

  @Test
  void oneHonestPeerEndsARecoveryWhoseFirstWitnessIsRevoked() {
    authority.revokeDevice(revoked, clinic);
    network.runSessions(other, clinic, worker);
    for (TestDevice device : List.of(clinic, other)) {
      // A counter of release 0.4.0 names no handset, so the revoked one gets a session.
      device.getCounter().getRosterRecords().clear();
      wipeDevice(device);
    }

    network.runSessions(other, clinic, revoked, clinic);
    clinic.boot();
    assertThat(getMembership(clinic).isStandingKnown(revoked.getIndex())).isFalse();

    network.runSessions(worker, clinic, revoked);
    assertThat(getMembership(clinic).isRecovering()).isFalse();
    assertThat(getMembership(clinic).findMember(revoked.getIndex()).revoked()).isTrue();
    assertThat(getMembership(revoked).isWithdrawn()).isTrue();
  }

  @Test
  void unknownDestinationIsRetryableOnlyDuringARecovery() {
    authority.revokeDevice(revoked, clinic);
    assertThat(sendToUnknownDevice().getReason())
        .isEqualTo(RequestRejectedException.Reason.INVALID);

    wipeDevice(clinic);

    assertThat(sendToUnknownDevice().getReason())
        .isEqualTo(RequestRejectedException.Reason.UNAVAILABLE);
  }

  @Test
  void revocationInAForkedRosterSpreads() {
    TestAuthority restored = new TestAuthority(network);
    authority.revokeDevice(other, clinic);
    restored.revokeDevice(revoked, worker);

    network.runSessions(worker, clinic);

    assertThat(getMembership(clinic).findMember(revoked.getIndex()).revoked())
        .as("revoked at the device on the other branch")
        .isTrue();
  }

  @Test
  void importedRosterEndsTheRecovery() {
    authority.revokeDevice(revoked, clinic);
    wipeDevice(clinic);
    assertThat(getMembership(clinic).isRecovering()).isTrue();

    authority.revokeDevice(revoked, clinic);

    assertThat(getMembership(clinic).isRecovering()).isFalse();
  }

  @Test
  void lostEntryIsFetchedAgain() {
    authority.revokeDevice(revoked, clinic);
    authority.revokeDevice(other, clinic);
    network.runSessions(clinic, worker);
    clinic.getStore().loseRow(StoredRosterLog.ENTRIES, new byte[] {0, 0, 0, 5});
    clinic.boot();
    assertThat(getMembership(clinic).isStandingKnown(revoked.getIndex())).isFalse();

    network.runSessions(revoked, clinic, worker);

    assertThat(getMembership(clinic).getVersion()).isEqualTo(6);
    assertThat(getMembership(revoked).getGroupCipher().getGeneration()).isZero();
  }

  @Test
  void entryOfALaterReleaseIsRelayedUnchanged() {
    Member member = new Member(5, 4, 0, 0, false, new Enrolment("new", "New", "village-0", false));
    PrivateKeys programKeys = network.getProgram().getProgramKeys();
    byte[] known = RosterEntry.sign(member, programKeys.getPublicKeys(), programKeys).getEncoded();
    ByteWriter content =
        new ByteWriter().writeRaw(known, 0, known.length - PublicKeys.SIGNATURE_BYTES);
    new FieldWriter(content).writeString(31, "unknown");
    byte[] extended = programKeys.appendSignature("vikela roster entry", content);
    acceptEntry(clinic, RosterEntry.decode(extended));

    network.runSessions(clinic, worker, other);

    assertThat(getMembership(other).getRoster().getLog().readEntry(4).getEncoded())
        .isEqualTo(extended);
    assertThat(getMembership(other).findMember("new")).isEqualTo(member);
  }

  @Test
  void entriesInAnyOrderGiveTheRosterOfTheFile() {
    ProgramAuthority program = network.getProgram().createAuthority();
    PublicKeys keys = worker.getIdentity().keys().getPublicKeys();
    Random random = new Random(1);
    for (int index = 4; index < 40; index++) {
      program.enroll(TestNetwork.createEnrolment(index), keys);
      String deviceId = "device-" + random.nextInt(1, index);
      program.replace(new Enrolment(deviceId, "Moved", "village-" + index % 7, false), keys);
      program.revoke("device-" + random.nextInt(1, index));
    }
    Roster expected = program.getRoster();
    List<Integer> versions =
        new ArrayList<>(IntStream.rangeClosed(1, expected.getVersion()).boxed().toList());
    Collections.shuffle(versions, random);

    versions.forEach(version -> acceptEntry(clinic, expected.getLog().readEntry(version - 1)));

    Roster actual = getMembership(clinic).getRoster();
    assertThat(actual.getMembers()).hasSize(40).isEqualTo(expected.getMembers());
    assertThat(actual.getEntrySet().getDigest()).isEqualTo(expected.getEntrySet().getDigest());
    for (int version : versions) {
      Member member = expected.getLog().readMember(version - 1);
      assertThat(actual.getVillageSize(member.villageIndex()))
          .isEqualTo(
              expected.getMembers().stream()
                  .filter(resident -> resident.villageIndex() == member.villageIndex())
                  .filter(Member::isActiveDevice)
                  .count());
      assertThat(actual.findHandset(member.index(), member.generation(), entry -> true).version())
          .isGreaterThanOrEqualTo(version);
    }
  }

  private static void acceptEntry(TestDevice device, RosterEntry entry) {
    device.call(
        services -> {
          services.membership().acceptEntry(entry);
          return services;
        });
  }

  private static void wipeDevice(TestDevice device) {
    device.restoreDisk(new MemoryStore());
    device.boot();
  }

  private static Membership getMembership(TestDevice device) {
    return device.read(Services::membership);
  }

  private RequestRejectedException sendToUnknownDevice() {
    NoteRequest note = NoteRequest.of("late-enrolee", new byte[1], Priority.URGENT);
    return assertThrows(
        RequestRejectedException.class,
        () -> clinic.call(services -> services.messages().send(note)));
  }
}
