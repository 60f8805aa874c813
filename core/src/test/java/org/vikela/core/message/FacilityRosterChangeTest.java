package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.Replication;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestInbox;

/** A facility closes or loses a member while a second receipt is pending. */
class FacilityRosterChangeTest extends FacilityFixture {
  @Test
  void closureLeavesNoteUnconfirmedIfOneMemberHasItsAttachment() {
    long messageId = deliverAttachmentToOneMember();

    authority.getAuthority().revoke(CLINIC);
    authority.pushRoster(worker);
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.UNCONFIRMED);

    worker.boot();
    assertThat(TestApp.getStatistics(worker).storedBytes()).isZero();
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.UNCONFIRMED);
  }

  @Test
  void lastMemberSettlesNoteWhoseAttachmentSheHas() {
    long messageId = deliverAttachmentToOneMember();

    removeMember(nightNurse, worker, dayNurse);
    network.runSessions(worker, dayNurse, worker);

    assertThat(findReplication(worker, messageId))
        .as("a note whose attachment the only member has")
        .isEqualTo(Replication.SINGLE_MEMBER);
  }

  @Test
  void lastMemberSettlesNoteWhoseAttachmentACarrierBrings() {
    long messageId = deliverAttachmentToOneMember();
    removeMember(dayNurse, worker, carrier, nightNurse);

    network.runSessions(worker, carrier, nightNurse, carrier, worker);
    worker.boot();

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.SINGLE_MEMBER);
  }

  @Test
  void lastMemberDoesNotSettleNoteWhoseAttachmentSheLacks() {
    long messageId = deliverAttachmentToOneMember();
    nightNurse.getStore().setMaxFreeBytes(8 << 20);
    removeMember(dayNurse, worker, nightNurse);

    network.runSessions(worker, nightNurse, worker);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.PENDING);
  }

  @Test
  void lastMemberDoesNotSettleNoteWhoseTextSheLacks() {
    long messageId = deliverAttachmentToOneMember();
    removeMember(nightNurse, worker, dayNurse);
    wipeDevice(dayNurse);

    network.runSessions(worker, dayNurse, worker, dayNurse);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.PENDING);
  }

  @Test
  void lastMemberConfirmsNoteThatTwoMembersHad() {
    long messageId = deliverAttachmentToOneMember();
    network.runSessions(dayNurse, nightNurse);
    removeMember(nightNurse, worker, dayNurse);

    network.runSessions(worker, dayNurse, worker);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
  }

  @Test
  void removedMemberKeepsTheSealedCopyOfADeletedNoteOnlyUntilItEnds() {
    rerouteNoteThroughRemovedMember();

    dayNurse.call(services -> services.messages().getInbox().deleteEntry(1));

    assertThat(TestApp.getStatistics(dayNurse).storedBytes()).isPositive();
    network.runFor(11 * Micros.DAY);
    assertThat(TestApp.getStatistics(dayNurse).storedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noteReachesFacilityIfRemovedMemberIsItsOnlyCarrier(boolean deleted) {
    rerouteNoteThroughRemovedMember();
    if (deleted) {
      new TestInbox(dayNurse).deleteEntry(1);
    }

    network.runSessions(dayNurse, nightNurse);

    assertThat(readEntries(nightNurse)).containsExactly("referral");
  }

  private void rerouteNoteThroughRemovedMember() {
    sendNote("referral");
    network.runSessions(worker, dayNurse);
    removeMember(dayNurse, worker, dayNurse, nightNurse);
    network.runSessions(worker, dayNurse);
  }

  /** Returns the id of a note whose text has its second receipt. */
  private long deliverAttachmentToOneMember() {
    Attachment photo = TestAttachments.createPhoto("wound.jpg", 20_000);
    long messageId = TestAttachments.sendReferral(worker, CLINIC);
    network.runSessions(worker, dayNurse, nightNurse, worker);
    worker.call(
        services -> {
          services.messages().getAttachments().addAttachments(messageId, List.of(photo));
          return messageId;
        });
    network.runSessions(worker, dayNurse);
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.PENDING);
    return messageId;
  }
}
