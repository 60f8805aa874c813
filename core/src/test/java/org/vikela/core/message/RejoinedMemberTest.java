package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.vikela.core.message.api.Replication;
import org.vikela.core.testing.TestInbox;

class RejoinedMemberTest extends FacilityFixture {
  @Test
  void noteThatAFormerMemberDeletedStaysDeletedAndIsNoSecondCopy() {
    long messageId = sendNote("referral");
    network.runSessions(worker, dayNurse);
    removeMember(dayNurse, dayNurse);
    new TestInbox(dayNurse).deleteEntry(1);
    addMember(dayNurse);
    authority.pushRoster(worker, nightNurse);

    network.runSessions(worker, nightNurse, dayNurse, worker, nightNurse, dayNurse, worker);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.PENDING);
    assertThat(readEntries(dayNurse)).containsExactly("DELETED 1-1");
    assertThat(readEntries(nightNurse)).containsExactly("referral");

    addMember(newNurse);
    network.runSessions(newNurse, nightNurse, newNurse, worker);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
  }
}
