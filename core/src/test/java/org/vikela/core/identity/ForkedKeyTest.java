package org.vikela.core.identity;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/** The keys that two copies of a programme sign while they are apart. */
class ForkedKeyTest {
  private final TestNetwork network = new TestNetwork(5);
  private final TestAuthority first = new TestAuthority(network);
  private final TestAuthority second = new TestAuthority(network);
  private final TestDevice grace = network.getDevice(0);
  private final TestDevice joy = network.getDevice(1);
  private final TestDevice mercy = network.getDevice(2);
  private final TestDevice ruth = network.getDevice(3);
  private final TestDevice worker = network.getDevice(4);

  static IntStream listSeeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void equalKeysWereIssuedToEqualHandsetsOfOneFacility(int seed) {
    Random random = new Random(seed);
    Map<String, List<String>> recipientsByKey = new HashMap<>();
    for (ProgramAuthority authority : List.of(first.getAuthority(), second.getAuthority())) {
      String facilityId = "clinic-" + random.nextInt(2);
      List<String> ids = new ArrayList<>(List.of("device-0", "device-1", "device-2", "device-3"));
      Member facility =
          authority.createFacility(new Enrolment(facilityId, "Name", "village-0", false), ids);
      while (ids.size() > 1) {
        String id = ids.remove(random.nextInt(ids.size()));
        switch (random.nextInt(3)) {
          case 0 -> authority.removeFacilityMembers(facilityId, List.of(id));
          case 1 -> authority.revoke(id);
          default -> authority.replace(authority.getDevice(id).enrolment(), generateKeys(random));
        }
      }
      Roster roster = authority.getRoster();
      for (RosterEntry entry : roster.listEntries(facility.index())) {
        List<String> recipients = new ArrayList<>(List.of(facilityId));
        for (int index : entry.getMember().facility().memberIndexes()) {
          Member handset = roster.findMemberAt(index, entry.getMember().version());
          recipients.add(formatKey(roster.getKeys(handset)));
        }
        assertThat(recipientsByKey.computeIfAbsent(formatKey(entry.getKeys()), key -> recipients))
            .isEqualTo(recipients);
      }
    }
  }

  @Test
  void removedMemberOpensNoNoteOfTheBranchThatRemovedHer() {
    removeDifferentMembers();
    first.pushRoster(worker, grace);
    second.pushRoster(joy);

    sendToClinic("referral");
    assertThat(FacilityKeys.unwrapKeys(getLatestEntry(second), joy.getIdentity().keys()))
        .extracting(keys -> formatKey(keys.getPublicKeys()))
        .isNotEqualTo(formatKey(getLatestEntry(first).getKeys()));
    network.runSessions(worker, joy);
    network.runSessions(worker, grace);

    assertThat(TestApp.readTexts(joy)).isEmpty();
    assertThat(TestApp.readTexts(grace)).containsExactly("referral");
  }

  @Test
  void memberOfTheOtherBranchLeavesANoteForItsColleague() {
    removeDifferentMembers();
    first.pushRoster(worker, grace);
    second.pushRoster(ruth);

    sendToClinic("referral");
    network.runSessions(worker, ruth);
    network.runSessions(worker, grace);

    assertThat(TestApp.readTexts(grace)).containsExactly("referral");
  }

  @Test
  void memberWithEntriesOfBothBranchesOpensNotesForEitherKey() {
    removeDifferentMembers();
    first.pushRoster(worker, grace);
    sendToClinic("first key");
    second.getAuthority().editMember(new Enrolment("clinic", "Maseno", "village-0", false));
    second.pushRoster(ruth);
    network.runSessions(ruth, grace);
    network.runSessions(grace, worker);

    sendToClinic("second key");
    network.runSessions(grace, worker);

    assertThat(TestApp.readTexts(grace)).containsExactly("first key", "second key");
  }

  @Test
  void pushAfterTwoRotationsLetsEveryMemberAndNoOtherOpenLaterNotes() {
    first.createFacility("clinic", grace, joy, mercy);
    second.createFacility("clinic", grace, joy, mercy);
    first.getAuthority().removeFacilityMembers("clinic", List.of(joy.getDeviceId()));
    second.getAuthority().removeFacilityMembers("clinic", List.of(mercy.getDeviceId()));
    second.getAuthority().addFacilityMembers("clinic", List.of(ruth.getDeviceId()));
    first.pushRoster(worker);
    sendToClinic("for a key that Ruth never had");
    second.pushRoster(ruth);

    first.mergeWith(ruth);
    network.runSessions(ruth, worker);
    sendToClinic("for the new key");
    network.runSessions(ruth, worker, grace, worker, joy, mercy);

    for (TestDevice member : List.of(grace, ruth)) {
      network.runSessions(grace, ruth);
      assertThat(TestApp.readTexts(member))
          .containsExactly("for a key that Ruth never had", "for the new key");
    }
    for (TestDevice removed : List.of(joy, mercy)) {
      assertThat(FacilityKeys.unwrapKeys(getLatestEntry(first), removed.getIdentity().keys()))
          .isNull();
    }
  }

  @Test
  void removalOfAnotherMemberEndsNoConcurrentMembership() {
    Member clinic = first.createFacility("clinic", grace, joy);
    second.createFacility("clinic", grace, joy);
    first.getAuthority().addFacilityMembers("clinic", List.of(ruth.getDeviceId()));
    second.getAuthority().removeFacilityMembers("clinic", List.of(joy.getDeviceId()));
    first.pushRoster(worker, ruth);
    sendToClinic("referral");
    network.runSessions(worker, ruth);

    second.mergeWith(worker);

    OutboxEntry note = worker.read(services -> services.messages().listOutbox(0, 1)).get(0);
    assertThat(note.state()).isEqualTo(OutboxState.DELIVERED);
    assertThat(worker.<Boolean>read(services -> services.messages().isLossSuspected(note)))
        .isFalse();
    assertThat(second.getAuthority().getRoster().listRemovals(clinic.index(), joy.getIndex()))
        .isNotEmpty();
  }

  @Test
  void rotationThatIsRepeatedAtAnotherTimeIsTheSameChange() {
    createClinic();
    second.setWallOffset(1_000_000_000);
    first.getAuthority().revoke(joy.getDeviceId());
    second.getAuthority().revoke(joy.getDeviceId());

    assertThat(getLatestEntry(first).getEncoded()).isEqualTo(getLatestEntry(second).getEncoded());
  }

  @Test
  void repeatingTheOtherBranchsRevocationGivesAGroupKeyThatNeitherHad() {
    first.getAuthority().revoke(joy.getDeviceId());
    second.getAuthority().revoke(mercy.getDeviceId());
    second.getAuthority().revoke(ruth.getDeviceId());
    int highestGeneration = Math.max(getGroupKeyGeneration(first), getGroupKeyGeneration(second));

    first.getAuthority().revoke(mercy.getDeviceId());
    first.getAuthority().revoke(ruth.getDeviceId());

    assertThat(getGroupKeyGeneration(first)).isGreaterThan(highestGeneration);
  }

  private void sendToClinic(String text) {
    NoteRequest request = NoteRequest.of("clinic", text.getBytes(UTF_8), Priority.URGENT);
    worker.call(services -> services.messages().send(request));
  }

  private void createClinic() {
    first.createFacility("clinic", grace, joy, mercy, ruth);
    second.createFacility("clinic", grace, joy, mercy, ruth);
  }

  private void removeDifferentMembers() {
    createClinic();
    first.getAuthority().removeFacilityMembers("clinic", List.of(joy.getDeviceId()));
    second.getAuthority().removeFacilityMembers("clinic", List.of(mercy.getDeviceId()));
  }

  private static RosterEntry getLatestEntry(TestAuthority program) {
    ProgramAuthority authority = program.getAuthority();
    return authority.getRoster().listEntries(authority.getFacility("clinic").index()).get(0);
  }

  private static int getGroupKeyGeneration(TestAuthority program) {
    return program.getAuthority().getRoster().getLog().findGroupKey().getGeneration();
  }

  private static PublicKeys generateKeys(Random random) {
    byte[] seed = new byte[PrivateKeys.SEED_BYTES];
    random.nextBytes(seed);
    return new PrivateKeys(seed).getPublicKeys();
  }

  private static String formatKey(PublicKeys keys) {
    return HexFormat.of().formatHex(keys.agreementKey());
  }
}
