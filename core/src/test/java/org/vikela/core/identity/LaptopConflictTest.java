package org.vikela.core.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/** What devices and headquarters do after two laptops have withdrawn or replaced one thing. */
class LaptopConflictTest {
  private final TestNetwork network = new TestNetwork(3);
  private final TestAuthority laptop = new TestAuthority(network);
  private final ProgramAuthority headquarters = laptop.getAuthority();
  private final TestDevice nurse = network.getDevice(0);
  private final TestDevice colleague = network.getDevice(1);
  private final TestDevice worker = network.getDevice(2);

  LaptopConflictTest() {
    Enrolment enrolled = worker.getIdentity().getMember().enrolment();
    headquarters.editMember(
        new Enrolment(enrolled.deviceId(), enrolled.name(), enrolled.village(), false));
    laptop.createFacility("ward", nurse, colleague);
  }

  @Test
  void colleagueCopiesTheReferralOfAHandsetThatLosesAConcurrentReplacement() {
    TestAuthority copy = laptop.copyLaptop("copy");
    copy.replaceHandset(worker);
    long messageId = TestAttachments.sendReferral(worker, "ward");
    network.runSessions(worker, nurse);
    headquarters.setSettings(new ProgramSettings(1_000_000));
    laptop.enrollReplacement(worker);
    laptop.mergeWith(nurse);
    laptop.pushRoster(colleague);

    network.runSessions(nurse, colleague, nurse);

    assertThat(TestApp.readInbox(colleague)).map(InboxEntry::messageId).containsExactly(messageId);
  }

  @Test
  void membersCopyTheReferralsOfBothHandsetsOfAConcurrentReplacement() {
    laptop.copyLaptop("copy").replaceHandset(worker);
    long firstId = TestAttachments.sendReferral(worker, "ward");
    network.runSessions(worker, nurse);
    headquarters.setSettings(new ProgramSettings(1_000_000));
    laptop.replaceHandset(worker);
    long secondId = TestAttachments.sendReferral(worker, "ward");
    network.runSessions(worker, colleague);

    network.runSessions(nurse, colleague, nurse, colleague);

    for (TestDevice member : List.of(nurse, colleague)) {
      assertThat(TestApp.readInbox(member))
          .map(InboxEntry::messageId)
          .containsExactlyInAnyOrder(firstId, secondId);
    }
  }

  @Test
  void withdrawalThatStopsAnotherLaptopsHandsetIsAConflictUntilRepeated() {
    TestAuthority copy = laptop.copyLaptop("copy");
    copy.enrollReplacement(worker);
    laptop.enrollReplacement(worker);
    headquarters.revoke(worker.getDeviceId());

    mergeLaptop(copy);

    assertThat(headquarters.listConflicts())
        .map(RosterConflict::deviceId)
        .containsExactly(worker.getDeviceId());
    headquarters.revoke(worker.getDeviceId());
    assertThat(headquarters.listConflicts()).isEmpty();
  }

  @Test
  void concurrentRevocationsOfALaptopKeepOnlyWhatBothKeep() {
    TestAuthority team = laptop.delegateLaptop("team", "");
    team.enrollDevice(new Enrolment("honest", "honest", "Kisian", false), DeviceSettings.DEFAULT);
    team.enrollDevice(new Enrolment("thief", "thief", "Kisian", false), DeviceSettings.DEFAULT);
    team.getAuthority().addFacilityMembers("ward", List.of("thief"));
    mergeLaptop(team);
    TestAuthority copy = laptop.copyLaptop("copy");
    copy.getAuthority().getDelegationIssuer().revokeDelegation("team", entry -> true);
    headquarters
        .getDelegationIssuer()
        .revokeDelegation(
            "team", entry -> entry.getMember().enrolment().deviceId().equals("honest"));

    mergeLaptop(copy);

    assertThat(headquarters.getMember("honest").revoked()).isFalse();
    assertThat(headquarters.getMember("thief").revoked()).isTrue();
    assertThat(headquarters.getFacility("ward").facility().memberIndexes()).containsExactly(0, 1);
  }

  @Test
  void voidRemovalIsAConflictUntilItIsRepeatedOrTheMembersAreKept() {
    TestAuthority team = laptop.delegateLaptop("team", "");
    team.getAuthority().removeFacilityMembers("ward", List.of(colleague.getDeviceId()));
    headquarters.getDelegationIssuer().revokeDelegation("team", entry -> true);

    mergeLaptop(team);

    assertThat(headquarters.listConflicts()).map(RosterConflict::deviceId).containsExactly("ward");
    ProgramAuthority copy = laptop.copyLaptop("copy").getAuthority();
    copy.removeFacilityMembers("ward", List.of(colleague.getDeviceId()));
    assertThat(copy.listConflicts()).isEmpty();
    headquarters.keepEnrolment(headquarters.getFacility("ward"));
    assertThat(headquarters.listConflicts()).isEmpty();
  }

  @Test
  void handsetsThatHeadquartersKeepsWorkOnceTheyMeetAnInformedDevice() {
    TestAuthority team = laptop.delegateLaptop("team", "");
    TestDevice mercy =
        team.enrollDevice(new Enrolment("mercy", "mercy", "Kisian", false), DeviceSettings.DEFAULT);
    team.revokeDevice(worker, nurse);
    network.runSessions(nurse, worker);
    headquarters.getDelegationIssuer().revokeDelegation("team", entry -> true);
    laptop.mergeWith(nurse);
    network.runSessions(nurse, mercy);
    assertThat(List.of(worker, mercy)).allMatch(LaptopConflictTest::isWithdrawn);

    headquarters
        .getDelegationIssuer()
        .revokeDelegation(
            "team", entry -> entry.getMember().enrolment().deviceId().equals("mercy"));
    laptop.pushRoster(nurse);
    network.getRadio().startContact(nurse, worker);
    network.getRadio().startContact(nurse, mercy);
    network.runFor(Micros.HOUR);

    assertThat(List.of(worker, mercy)).noneMatch(LaptopConflictTest::isWithdrawn);
    TestAttachments.sendReferral(worker, "ward");
    TestAttachments.sendReferral(mercy, "ward");
    network.runFor(Micros.HOUR);
    assertThat(TestApp.readInbox(nurse)).hasSize(2);
  }

  @Test
  void handsetThatHeadquartersKeepsLearnsItFromAHub() {
    laptop.setHubs(nurse);
    laptop.delegateLaptop("team", "").revokeDevice(worker, nurse);
    network.runSessions(nurse, worker);
    headquarters.getDelegationIssuer().revokeDelegation("team", entry -> true);
    laptop.mergeWith(nurse);

    network.getInternet().connect(worker);
    network.runFor(2 * Micros.DAY);

    assertThat(isWithdrawn(worker)).as("handset is stopped").isFalse();
  }

  @Test
  void keptWorkerWithoutADistrictHasHerFacilityAndHerNotesAfterAMove() {
    TestAuthority copy = laptop.copyLaptop("copy");
    Enrolment grace = new Enrolment("grace", "Grace", "Kisian", false);
    int formerIndex =
        copy.enrollDevice(grace.withDistrict("Siaya"), DeviceSettings.DEFAULT).getIndex();
    copy.getAuthority().addFacilityMembers("ward", List.of("grace"));
    int keptIndex = laptop.enrollDevice(grace, DeviceSettings.DEFAULT).getIndex();
    mergeLaptop(copy);

    headquarters.keepEnrolment(headquarters.findMember(keptIndex));
    headquarters.editMember(grace.withVillage("Maseno"));

    assertThat(headquarters.getFacility("ward").facility().memberIndexes()).contains(keptIndex);
    assertThatNoException()
        .isThrownBy(
            () ->
                new IdClaims(headquarters.getRoster())
                    .requireSameOwner(headquarters.findMember(formerIndex)));
  }

  @Test
  void repairOfAVillageUndoesNoLaterMove() {
    Enrolment amina = headquarters.getMember(worker.getDeviceId()).enrolment();
    headquarters.editMember(
        headquarters.getMember(nurse.getDeviceId()).enrolment().withVillage("Maseno"));
    TestAuthority copy = laptop.copyLaptop("copy");
    ProgramAuthority other = copy.getAuthority();
    other.editMember(amina.withVillage("Butula"));
    other.renameVillage(other.getVillageIndex("Maseno"), "Maseno Town");
    headquarters.setSettings(new ProgramSettings(1_000_000));
    headquarters.editMember(amina.withVillage("Maseno"));
    Roster pushed = headquarters.getRoster();
    headquarters.editMember(amina.withVillage("Butula"));
    other.setSettings(new ProgramSettings(2_000_000));
    other.getMerger().mergeRoster(pushed.getLog());
    other.getMerger().repairRoster();

    mergeLaptop(copy);

    assertThat(headquarters.getMember(worker.getDeviceId()).enrolment().village())
        .as("village of both laptops")
        .isEqualTo("Butula");
  }

  private static boolean isWithdrawn(TestDevice device) {
    return device.read(services -> services.membership().isWithdrawn());
  }

  private void mergeLaptop(TestAuthority source) {
    headquarters.getMerger().mergeRoster(source.getAuthority().getRoster().getLog());
    headquarters.getMerger().repairRoster();
  }
}
