package org.vikela.core.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.Internals;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

/** A member has a photo's fragments or a reply, but not their note, when a colleague deletes it. */
class OrphanErasureTest extends FacilityFixture {
  @Test
  void colleaguesDeletionErasesTheFragmentsOfAMissingNote() {
    TestAttachments.sendReferral(worker, CLINIC, TestAttachments.createPhoto("wound.jpg", 20_000));
    discardSpareTokens(copy -> true);
    network.runSessions(worker, carrier, nightNurse);
    assertThat(readEntries(nightNurse)).isEmpty();
    network.runSessions(worker, dayNurse);
    new TestInbox(dayNurse).deleteEntry(1);

    assertSessionErasesRows(MessageTables.ATTACHMENT_FRAGMENT);
  }

  @Test
  void colleaguesDeletionErasesTheReplyToAMissingNote() {
    long referralId = sendNote("referral");
    network.runSessions(worker, dayNurse);
    NoteRequest reply =
        NoteRequest.of(worker.getDeviceId(), "Give diazepam".getBytes(UTF_8), Priority.URGENT)
            .withReferences(referralId, null);
    dayNurse.call(services -> services.messages().send(reply));
    copyReplyRows();
    new TestInbox(dayNurse).deleteEntry(1);

    assertSessionErasesRows(MessageTables.MEMBER_REPLY);
  }

  /** Leaves the state of a first synchronization that was cut between the replies and the notes. */
  private void copyReplyRows() {
    nightNurse.call(
        services -> {
          Transaction transaction = Internals.getKernel(services).getTransaction();
          Table table = MessageTables.MEMBER_REPLY;
          dayNurse.getStore().scan(table, (key, row) -> transaction.put(table, key, row));
          return true;
        });
  }

  private void assertSessionErasesRows(Table table) {
    List<WriteBatch> deletions = new ArrayList<>();
    network.addObserver(
        new NetworkObserver() {
          @Override
          public void onCommit(TestDevice device, WriteBatch batch) {
            if (device == nightNurse && deletesRow(batch, table)) {
              deletions.add(batch);
            }
          }
        });

    network.runSessions(dayNurse, nightNurse);

    assertThat(deletions).isNotEmpty();
    assertThat(deletions).map(WriteBatch::requiresErasure).as("erasures").containsOnly(true);
  }

  private static boolean deletesRow(WriteBatch batch, Table table) {
    return batch.writes().stream()
        .anyMatch(write -> write.table().equals(table) && write.value() == null);
  }
}
