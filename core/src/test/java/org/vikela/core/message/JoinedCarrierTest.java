package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.Replication;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

/** A carrier joins the facility for which she has sealed copies, and can then open them. */
class JoinedCarrierTest extends FacilityFixture {
  private static final Attachment PHOTO = TestAttachments.createPhoto("rash.jpg", 20_000);

  private final List<Long> firstCopyIds = new ArrayList<>();
  private final List<Long> secondCopyIds = new ArrayList<>();
  private long firstId;

  @BeforeEach
  void carryTwoReferralsAndJoin() {
    firstId = TestAttachments.sendReferral(worker, CLINIC, PHOTO);
    network.runSessions(worker, carrier);
    firstCopyIds.addAll(listCopyIds());
    TestAttachments.sendReferral(worker, CLINIC, PHOTO);
    network.runSessions(worker, carrier);
    secondCopyIds.addAll(listCopyIds());
    secondCopyIds.removeAll(firstCopyIds);
    addMember(carrier);
    authority.pushRoster(worker, dayNurse);
    assertThat(firstCopyIds).hasSizeGreaterThan(1).hasSameSizeAs(secondCopyIds);
  }

  @Test
  void deletionErasesTheCopiesOfThatNoteAndItsPhotoInItsOwnCommit() {
    List<Boolean> erasures = new ArrayList<>();
    network.addObserver(
        new NetworkObserver() {
          @Override
          public void onCommit(TestDevice device, WriteBatch batch) {
            erasures.add(batch.requiresErasure());
          }
        });

    new TestInbox(carrier).deleteEntry(1);

    assertThat(listCopyIds()).containsExactlyInAnyOrderElementsOf(secondCopyIds);
    assertThat(erasures).containsExactly(true);
  }

  @Test
  void colleaguesGetTheTombstoneAndTheOtherNote() {
    new TestInbox(carrier).deleteEntry(1);

    network.runSessions(carrier, dayNurse, carrier, worker);

    assertThat(readEntries(dayNurse)).containsOnlyOnce("DELETED 1-1", "referral");
    assertThat(TestAttachments.listReceived(dayNurse)).hasSize(1);
    assertThat(findReplication(worker, firstId)).isEqualTo(Replication.CONFIRMED);
  }

  @Test
  void deletionThatColleaguesDoNotLearnKeepsTheCopiesForThem() {
    removeMember(carrier, carrier);
    new TestInbox(carrier).deleteEntry(1);

    network.runSessions(carrier, dayNurse);

    assertThat(readEntries(dayNurse)).hasSize(2).doesNotContain("DELETED 1-1");
    assertThat(TestAttachments.listReceived(dayNurse)).hasSize(2).allMatch(item -> item.readable());
  }

  private List<Long> listCopyIds() {
    return CopyBuffer.readCopies(carrier.getStore()).stream()
        .filter(copy -> copy.getSender() == worker.getIndex())
        .map(Copy::getMessageId)
        .toList();
  }
}
