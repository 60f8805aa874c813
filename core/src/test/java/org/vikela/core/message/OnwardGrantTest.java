package org.vikela.core.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.Services;
import org.vikela.core.identity.Membership;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.NoteStatus;
import org.vikela.core.message.api.Onward;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.ReferralState;
import org.vikela.core.message.status.OnwardGrant;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestInbox;

/** A member learns of an onward note from its destination, without meeting its sender. */
class OnwardGrantTest extends OnwardFixture {
  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void colleagueWhoNeverMetTheNursePassesOnARetraction(boolean revoked, boolean deleted) {
    deliverOnward();
    network.runSessions(worker, colleague);
    if (deleted) {
      new TestInbox(colleague).deleteEntry(1);
    }
    if (revoked) {
      authority.revokeDevice(nurse);
      authority.pushRoster(worker, colleague, doctor);
    }
    TestApp.retractNote(worker, referralId, "Wrong child");

    network.runSessions(worker, colleague, doctor, colleague, doctor);

    assertThat(findWarning(doctor)).contains(Onward.Kind.RETRACTED);
  }

  @Test
  void colleagueWhoNeverMetTheNursePassesOnAnOutcomeAndRepeatsNoPhoto() {
    deliverOnward();
    setStatus(doctor, onwardId, COMPLETED);
    // The outcome precedes the colleague's copy of the referral.
    network.runSessions(doctor, colleague, worker);

    network.runSessions(doctor, colleague, doctor, colleague, worker);

    assertThat(readWorkersStatus().findOpenFollowUp()).isEqualTo(COMPLETED.followUpDay());
    assertThat(readWorkersStatus().listValid())
        .filteredOn(statement -> statement.state() == ReferralState.SENT_ONWARD)
        .extracting(NoteStatus.Statement::authorIndex, NoteStatus.Statement::sentToIndex)
        .containsExactly(Tuple.tuple(nurse.getIndex(), hospital.index()));
    assertThat(TestApp.readTexts(doctor)).containsExactly(TEXT);
  }

  @Test
  void wipedNursePassesOnAnOutcome() {
    deliverOnward();
    FacilityFixture.wipeDevice(nurse);
    network.runSessions(worker, nurse, doctor);
    setStatus(doctor, onwardId, COMPLETED);

    network.runSessions(doctor, nurse, worker);

    assertThat(readWorkersStatus().findOpenFollowUp()).isEqualTo(COMPLETED.followUpDay());
  }

  @ParameterizedTest
  @CsvSource({
    "member,true",
    "removed later,true",
    "replaced later,true",
    "removed earlier,false",
    "replaced earlier,false",
    "never a member,false",
    "another destination,false"
  })
  void colleagueAcceptsOnlyTheGrantOfAHandsetThatCouldReadTheReferral(
      String signer, boolean accepted) {
    Membership signerMembership =
        (signer.equals("never a member") ? doctor : nurse).read(Services::membership);
    if (signer.endsWith("earlier")) {
      withdrawNurse(signer);
    }
    referralId = send(worker, NoteRequest.of(CLINIC, TEXT.getBytes(UTF_8), Priority.URGENT));
    network.runSessions(worker, colleague);
    if (signer.endsWith("later")) {
      withdrawNurse(signer);
    }
    int destination = signer.startsWith("another") ? hospital.index() : specialist.getIndex();
    byte[] grant =
        OnwardGrant.signGrant(
            signerMembership, referralId, destination, Onward.Round.decode(0), List.of());
    NoteRequest claim =
        NoteRequest.of(specialist.getDeviceId(), new byte[1], Priority.URGENT)
            .withReferences(TestApp.sendNote(intern, specialist, "root"), null)
            .withOnward(
                new Onward(
                    Onward.Kind.REFERRAL,
                    referralId,
                    clinic.index(),
                    new byte[0],
                    grant,
                    Onward.Version.NONE));
    // The destination returns any grant that comes from a member.
    authority.getAuthority().addFacilityMembers(CLINIC, List.of(intern.getDeviceId()));
    send(intern, claim);
    authority.pushRoster(specialist);

    network.runSessions(intern, specialist, colleague);

    assertThat(TestApp.readInbox(colleague).get(0).status().listOnwardAddresses())
        .hasSize(accepted ? 1 : 0);
  }

  private void withdrawNurse(String manner) {
    if (manner.startsWith("removed")) {
      authority.getAuthority().removeFacilityMembers(CLINIC, List.of(nurse.getDeviceId()));
    } else {
      authority.replaceHandset(nurse);
    }
    authority.pushRoster(worker, colleague);
  }

  @Test
  void colleagueWarnsTheDestinationOfAResend() {
    deliverOnward();
    TestApp.retractNote(nurse, onwardId, "Wrong hospital");
    onwardId =
        send(
            nurse,
            NoteRequest.of(specialist.getDeviceId(), TEXT.getBytes(UTF_8), Priority.URGENT)
                .withReferences(null, onwardId));
    network.runSessions(nurse, specialist);
    TestApp.retractNote(worker, referralId, "Wrong child");

    network.runSessions(worker, colleague, specialist, colleague, specialist);

    assertThat(findWarning(specialist)).contains(Onward.Kind.RETRACTED);
  }
}
