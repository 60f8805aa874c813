package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.TestInbox;

/** A referral that the day nurse has before its sender's revocation. */
class QuarantineExemptionTest extends FacilityFixture {
  @BeforeEach
  void deliverReferral() {
    sendNote("referral");
    network.runSessions(worker, carrier);
    network.runSessions(worker, dayNurse);
    network.runFor(Micros.HOUR);
  }

  @Test
  @ExpectedToFail(message = "kinds without an acceptance")
  void colleagueEndsTheQuarantineOfACarriersCopy() {
    authority.revokeDevice(worker, nightNurse);
    network.runFor(Micros.HOUR);
    network.runSessions(carrier, nightNurse);
    assertThat(new TestInbox(nightNurse).listKinds()).containsExactly(InboxEntry.Kind.QUARANTINED);

    network.runSessions(dayNurse, nightNurse, dayNurse, nightNurse);

    assertThat(new TestInbox(nightNurse).listKinds())
        .as("kinds without an acceptance")
        .containsOnlyOnce(InboxEntry.Kind.MESSAGE);
  }

  @Test
  void entryThatWasAMessageGetsASuccessorOnlyByAcceptance() {
    authority.revokeDevice(worker);
    network.runFor(Micros.HOUR);
    network.runSessions(dayNurse, nightNurse, dayNurse);
    assertThat(new TestInbox(nightNurse).listKinds()).containsExactly(InboxEntry.Kind.MESSAGE);
    authority.pushRoster(nightNurse);
    nightNurse.boot();

    network.runSessions(nightNurse, dayNurse, nightNurse);

    assertThat(new TestInbox(nightNurse).listKinds()).containsExactly(InboxEntry.Kind.QUARANTINED);
    nightNurse.call(services -> services.messages().getInbox().acceptEntry(1));
    assertThat(new TestInbox(nightNurse).listKinds())
        .containsExactly(InboxEntry.Kind.QUARANTINED, InboxEntry.Kind.MESSAGE);
  }
}
