package org.vikela.core.identity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.vikela.core.Services;
import org.vikela.core.message.api.InboxChanges;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

class StandingTest {
  private final TestNetwork network = new TestNetwork(4);
  private final TestAuthority authority = new TestAuthority(network);
  private final ProgramAuthority signer = authority.getAuthority();
  private final TestDevice worker = network.getDevice(0);
  private final TestDevice clinic = network.getDevice(1);
  private final String workerId = worker.getDeviceId();

  @Test
  void revocationNamesReplacedHandsetsButNoRetiredOne() {
    authority.enrollReplacement(worker);
    signer.retireReplacedHandsets(workerId);
    authority.enrollReplacement(worker);
    assertThat(pushAndListStandings())
        .containsExactly(Standing.RETIRED, Standing.REPLACED, Standing.ENROLLED);

    signer.revoke(workerId);

    assertThat(pushAndListStandings())
        .containsExactly(Standing.RETIRED, Standing.REVOKED, Standing.REVOKED);
  }

  @Test
  void replacedHandsetIsRevokedWithoutItsSuccessor() {
    authority.enrollReplacement(worker);
    signer.revokeReplacedHandsets(workerId);

    assertThat(pushAndListStandings())
        .containsExactly(Standing.REVOKED, Standing.ENROLLED, Standing.UNVERIFIED);
  }

  @Test
  void revocationOverridesRetirementInEitherOrder() {
    signer.retire(workerId);
    assertThat(pushAndListStandings()).startsWith(Standing.RETIRED);

    signer.revoke(workerId);
    signer.retire(workerId);

    assertThat(pushAndListStandings()).startsWith(Standing.REVOKED);
  }

  @Test
  void changeFeedListsANoteWhoseReplacedHandsetIsRetired() {
    TestApp.sendNote(worker, clinic, "referral");
    network.runSessions(worker, clinic);
    authority.enrollReplacement(worker);
    authority.pushRoster(clinic);
    String cursor = listChanges(InboxChanges.START_CURSOR).nextCursor();

    signer.retireReplacedHandsets(workerId);
    authority.pushRoster(clinic);

    assertThat(listChanges(cursor).entries()).hasSize(1);
  }

  @Test
  void listenerGetsTheIndexOfAnEntryThatAPeerRelays() {
    List<Integer> indexes = new ArrayList<>();
    clinic.read(Services::membership).addStandingListener(indexes::add);
    authority.revokeDevice(worker, network.getDevice(2));

    network.runSessions(network.getDevice(2), clinic);

    assertThat(indexes).containsOnly(worker.getIndex());
  }

  @Test
  void entryOfAnEarlierVersionKeepsItsName() {
    Member original = signer.getMember(workerId);
    Member edited = signer.editMember(new Enrolment(workerId, "Edited", "village-1", false));
    authority.pushRoster(clinic);

    Membership membership = clinic.read(Services::membership);
    assertThat(membership.findMemberAt(0, 0)).isEqualTo(original);
    assertThat(membership.findMemberAt(0, edited.version() - 1)).isEqualTo(original);
    assertThat(membership.findMemberAt(0, edited.version() + 1)).isEqualTo(edited);
  }

  private InboxChanges listChanges(String cursor) {
    return clinic.call(services -> services.messages().getInbox().listChanges(cursor, 10));
  }

  /** Returns the standings of the worker's first three handsets on the clinic. */
  private List<Standing> pushAndListStandings() {
    authority.pushRoster(clinic);
    Membership membership = clinic.read(Services::membership);
    return IntStream.range(0, 3)
        .mapToObj(
            generation ->
                membership.getStanding(worker.getIndex(), Member.getFirstIncarnationOf(generation)))
        .toList();
  }
}
