package org.vikela.core.identity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.Services;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;
import org.vikela.core.testing.TestNetwork;

/**
 * A team enrols Mercy in a ward, and a copy of the programme countersigns that. Headquarters
 * revokes the team's laptop without knowing either.
 */
class VoidEnrolmentTest {
  private final TestNetwork network = new TestNetwork(2);
  private final TestAuthority laptop = new TestAuthority(network);
  private final ProgramAuthority headquarters = laptop.getAuthority();
  private final TestDevice nurse = network.getDevice(0);
  private final TestDevice worker = network.getDevice(1);
  private final TestAuthority copy;
  private final TestDevice mercy;

  VoidEnrolmentTest() {
    laptop.createFacility("ward", nurse);
    TestAuthority team = laptop.delegateLaptop("team", "");
    copy = laptop.copyLaptop("copy");
    mercy =
        team.enrollDevice(new Enrolment("mercy", "mercy", "Kisian", false), DeviceSettings.DEFAULT);
    team.getAuthority().addFacilityMembers("ward", List.of("mercy"));
    mergeLaptop(copy, team);
    copy.getAuthority().getMerger().countersignEntries();
    copy.pushRoster(mercy, nurse, worker);
    headquarters.getDelegationIssuer().revokeDelegation("team", entry -> true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void handsetReadsNothingUntilItIsKeptAndThenWorks(boolean reboots) {
    TestApp.sendNote(mercy, nurse, "earlier");
    network.runSessions(mercy, nurse);
    laptop.mergeWith(nurse);
    headquarters.getMerger().countersignEntries();
    laptop.pushRoster(nurse, worker);
    TestAttachments.sendReferral(worker, "ward");
    network.runSessions(mercy, worker, nurse, mercy);
    assertThat(getStanding(mercy)).isEqualTo(Standing.REVOKED);
    assertThat(TestApp.readInbox(mercy)).isEmpty();

    keepChanges(laptop);
    laptop.pushRoster(nurse);
    if (reboots) {
      network.getDevices().forEach(TestDevice::boot);
    }
    network.getRadio().startContact(nurse, mercy);
    network.runFor(Micros.HOUR);
    TestApp.sendNote(mercy, nurse, "later");
    network.runFor(Micros.HOUR);

    assertThat(TestApp.readTexts(mercy)).containsExactly("referral");
    assertThat(TestApp.readTexts(nurse)).containsExactly("earlier", "referral", "later");
    assertThat(new TestInbox(nurse).listKinds()).containsOnly(InboxEntry.Kind.MESSAGE);
    assertThat(headquarters.listConflicts()).isEmpty();
  }

  @Test
  void handsetThatOnlyDialsAHubGetsNothingUntilItIsKept() {
    laptop.setHubs(nurse);
    laptop.mergeWith(nurse);
    laptop.pushRoster(mercy);
    network.getInternet().connect(mercy);
    TestAttachments.sendReferral(worker, "ward");
    network.runSessions(worker, nurse);
    network.runFor(Micros.DAY);
    assertThat(TestApp.readInbox(mercy)).isEmpty();

    keepChanges(laptop);
    laptop.pushRoster(nurse);
    network.runFor(7 * Micros.HOUR);
    TestApp.sendNote(mercy, nurse, "later", Priority.URGENT);
    network.runFor(Micros.HOUR);

    assertThat(TestApp.readTexts(nurse)).containsExactly("referral", "later");
  }

  @Test
  void revocationByACopyThatMissedTheKeepLapsesOnArrival() {
    mergeLaptop(copy, laptop);
    laptop.mergeWith(nurse);
    keepChanges(laptop);
    laptop.pushRoster(nurse);

    copy.pushRoster(nurse);

    assertThat(getStanding(nurse)).isEqualTo(Standing.ENROLLED);
    laptop.mergeWith(nurse);
    assertThat(headquarters.getFacility("ward").facility().memberIndexes())
        .contains(mercy.getIndex());
    assertThat(headquarters.listConflicts()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"REVOKED", "RETIRED"})
  void coordinatorsWithdrawalOutlastsAConcurrentKeep(Standing expected) {
    laptop.mergeWith(nurse);
    mergeLaptop(copy, laptop);
    if (expected == Standing.REVOKED) {
      copy.getAuthority().revoke("mercy");
    } else {
      copy.getAuthority().retire("mercy");
    }
    keepChanges(laptop);
    laptop.pushRoster(nurse);

    copy.mergeWith(nurse);

    assertThat(getStanding(nurse)).isEqualTo(expected);
  }

  @Test
  @ExpectedToFail(message = "standing after the keep")
  void revocationByRelease050OutlastsALaterKeep() {
    laptop.mergeWith(nurse);
    // 0.5.0 and 0.6.0-SNAPSHOT sign a revocation only under this condition.
    if (headquarters.getRoster().getStanding(mercy.getIndex(), 0) != Standing.REVOKED) {
      headquarters.revoke("mercy");
    }

    keepChanges(laptop);
    laptop.pushRoster(nurse);

    assertThat(getStanding(nurse)).as("standing after the keep").isEqualTo(Standing.REVOKED);
  }

  @Test
  void revocationAfterTheKeepSurvivesAWipeAndGetsANewGroupKey() {
    laptop.mergeWith(nurse);
    keepChanges(laptop);
    Roster kept = headquarters.getRoster();
    laptop.revokeDevice(mercy, nurse);

    nurse.restoreDisk(new MemoryStore());
    nurse.boot();
    nurse.call(services -> TestAuthority.importRoster(services, kept));
    nurse.boot();

    assertThat(getStanding(nurse)).isEqualTo(Standing.REVOKED);
    assertThat(headquarters.getRoster().getState().getWithdrawalCount())
        .isGreaterThan(kept.getLog().findGroupKey().getGeneration());
  }

  @Test
  void keepingOnlyTheHandsetGivesNoMembershipAndARemovalStays() {
    laptop.mergeWith(nurse);
    headquarters
        .getDelegationIssuer()
        .revokeDelegation("team", entry -> !entry.getMember().isFacility());
    assertThat(listMemberIndexes()).containsExactly(nurse.getIndex());

    keepChanges(laptop);
    assertThat(listMemberIndexes()).containsExactly(nurse.getIndex(), mercy.getIndex());

    headquarters.removeFacilityMembers("ward", List.of("mercy"));
    laptop.mergeWith(nurse);
    assertThat(listMemberIndexes()).containsExactly(nurse.getIndex());
  }

  private List<Integer> listMemberIndexes() {
    return headquarters.getFacility("ward").facility().memberIndexes();
  }

  private Standing getStanding(TestDevice observer) {
    return observer.read(Services::membership).getStanding(mercy.getIndex(), 1);
  }

  private static void keepChanges(TestAuthority signer) {
    signer.getAuthority().getDelegationIssuer().revokeDelegation("team", entry -> true);
  }

  private static void mergeLaptop(TestAuthority target, TestAuthority source) {
    target.getAuthority().getMerger().mergeRoster(source.getAuthority().getRoster().getLog());
    target.getAuthority().getMerger().repairRoster();
  }
}
