package org.vikela.core.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestNetwork;

/** What headquarters has once it has merged, or voided, another laptop's entries. */
class LaptopMergeTest {
  private static final String NURSE = "device-0";
  private static final String OUTSIDER = "device-1";

  private final TestNetwork network = new TestNetwork(2);
  private final TestAuthority laptop = new TestAuthority(network);
  private final ProgramAuthority headquarters = laptop.getAuthority();

  LaptopMergeTest() {
    for (String id : List.of(NURSE, OUTSIDER)) {
      headquarters.editMember(new Enrolment(id, id, "Kisian", false));
    }
    headquarters.createFacility(new Enrolment("ward", "ward", "Kisian", false), List.of(NURSE));
  }

  @Test
  void concurrentCutsKeepOnlyWhatBothKeepUntilALaterOne() {
    headquarters.editMember(new Enrolment(NURSE, NURSE, "Kisian", true));
    Member publisher = headquarters.revoke(NURSE);
    ProgramAuthority copy = laptop.copyLaptop("copy").getAuthority();
    headquarters.signCut(publisher, new CatalogCut(CatalogCut.State.FINAL, Set.of(1L, 2L)));
    copy.setSettings(new ProgramSettings(86_400));
    copy.signCut(publisher, new CatalogCut(CatalogCut.State.SIGNED, Set.of(1L, 3L)));

    mergeRoster(headquarters, copy);

    assertThat(headquarters.getCuts().getCut(0, 0))
        .isEqualTo(new CatalogCut(CatalogCut.State.SIGNED, Set.of(1L)));
    CatalogCut later = new CatalogCut(CatalogCut.State.SIGNED, Set.of(1L, 2L, 3L));
    headquarters.signCut(publisher, later);
    assertThat(headquarters.getCuts().getCut(0, 0)).isEqualTo(later);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void voidHandsetAndMembershipEndAlthoughCountersigned(boolean signedByACopy) {
    ProgramAuthority team = laptop.delegateLaptop("team", "").getAuthority();
    team.replace(team.getDevice(NURSE).enrolment(), createKeys(1));
    team.enroll(new Enrolment("thief", "thief", "Kisian", false), createKeys(2));
    team.addFacilityMembers("ward", List.of(OUTSIDER));
    ProgramAuthority signer =
        signedByACopy ? laptop.copyLaptop("copy").getAuthority() : headquarters;
    mergeRoster(signer, team);
    signer.getMerger().countersignEntries();

    headquarters.getDelegationIssuer().revokeDelegation("team", entry -> false);
    if (signedByACopy) {
      mergeRoster(headquarters, signer);
    }

    Roster roster = headquarters.getRoster();
    assertThat(roster.getStanding(0, 1)).isEqualTo(Standing.REVOKED);
    assertThat(roster.findMember("thief").revoked()).isTrue();
    assertThat(roster.findMember("ward").facility().listAssignedIndexes()).containsExactly(0);

    headquarters.replace(team.getDevice(NURSE).enrolment(), createKeys(3));
    headquarters.addFacilityMembers("ward", List.of(OUTSIDER));
    headquarters.getMerger().repairRoster();
    assertThat(headquarters.getFacility("ward").facility().memberIndexes()).containsExactly(0, 1);
  }

  @Test
  void firstChangeOfAFieldAppliesInAnEntryThatJoinsBranches() {
    ProgramAuthority copy = laptop.copyLaptop("copy").getAuthority();
    ProgramAuthority third = laptop.copyLaptop("third").getAuthority();
    copy.setSettings(new ProgramSettings(86_400));
    third.setSettings(new ProgramSettings(2 * 86_400));
    headquarters.setSettings(new ProgramSettings(3 * 86_400));
    mergeRoster(headquarters, copy);
    headquarters.setSettings(headquarters.getRoster().getSettings().withDataBudgetMegabytes(7));

    mergeRoster(headquarters, third);

    assertThat(headquarters.getRoster().getSettings().dataBudgetMegabytes()).isEqualTo(7);
  }

  @Test
  void voidEditRevokesNoHandset() {
    ProgramAuthority team = laptop.delegateLaptop("team", "").getAuthority();
    team.editMember(new Enrolment(NURSE, "False", "Kisian", false));
    mergeRoster(headquarters, team);
    headquarters.getMerger().countersignEntries();

    headquarters.getDelegationIssuer().revokeDelegation("team", entry -> false);

    assertThat(headquarters.getRoster().getStanding(0, 0)).isEqualTo(Standing.ENROLLED);
  }

  @Test
  void voidRevocationIsAConflictUntilTheHandsetIsKept() {
    ProgramAuthority team = laptop.delegateLaptop("team", "").getAuthority();
    team.revoke(OUTSIDER);
    headquarters.renameVillage(headquarters.getVillageIndex("Kisian"), "Kisiani");
    headquarters.getDelegationIssuer().revokeDelegation("team", entry -> true);

    mergeRoster(headquarters, team);

    assertThat(headquarters.listConflicts())
        .containsExactly(new RosterConflict(RosterConflict.Kind.VOID_WITHDRAWAL, OUTSIDER));
    headquarters.keepEnrolment(headquarters.getDevice(OUTSIDER));
    assertThat(headquarters.listConflicts()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"REVOKED,REVOKED", "REVOKED,RETIRED", "RETIRED,RETIRED"})
  void withdrawalThatRepeatsATeamsOutlastsItsCut(Standing byTeam, Standing expected) {
    ProgramAuthority team = laptop.delegateLaptop("team", "").getAuthority();
    ProgramAuthority copy = laptop.copyLaptop("copy").getAuthority();
    withdrawHandset(team, byTeam);
    mergeRoster(headquarters, team);
    withdrawHandset(headquarters, expected);
    copy.getDelegationIssuer().revokeDelegation("team", entry -> true);

    mergeRoster(headquarters, copy);

    assertThat(headquarters.getRoster().getStanding(1, 0)).isEqualTo(expected);
  }

  @Test
  void namesakeInAnotherVillageGetsNoReplyAndNoFacility() {
    ProgramAuthority copy = laptop.copyLaptop("copy").getAuthority();
    Member nurse = copy.enroll(new Enrolment("mary", "Mary", "Kisian", false), createKeys(1));
    copy.addFacilityMembers("ward", List.of("mary"));
    Member namesake =
        headquarters.enroll(new Enrolment("mary", "Mary", "Butula", false), createKeys(2));
    mergeRoster(headquarters, copy);
    assertThatThrownBy(() -> new IdClaims(headquarters.getRoster()).requireUnambiguousId("mary"))
        .hasMessageContaining("two workers");

    headquarters.keepEnrolment(namesake);

    assertThat(headquarters.getFacility("ward").facility().memberIndexes()).containsExactly(0);
    assertThatThrownBy(() -> new IdClaims(headquarters.getRoster()).requireSameOwner(nurse))
        .hasMessageContaining("now belongs to 'Mary' in Butula");
  }

  private static void withdrawHandset(ProgramAuthority signer, Standing standing) {
    if (standing == Standing.REVOKED) {
      signer.revoke(OUTSIDER);
    } else {
      signer.retire(OUTSIDER);
    }
  }

  private static void mergeRoster(ProgramAuthority target, ProgramAuthority source) {
    target.getMerger().mergeRoster(source.getRoster().getLog());
    target.getMerger().repairRoster();
  }

  private static PublicKeys createKeys(int seed) {
    return new PrivateKeys(Hashes.computeSha256(new byte[] {(byte) seed})).getPublicKeys();
  }
}
