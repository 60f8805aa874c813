package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

/** A member has a photo's fragments, but not their note, when a colleague deletes it. */
class OrphanErasureTest extends FacilityFixture {
  @Test
  void colleaguesDeletionErasesTheFragmentsOfAMissingNote() {
    TestAttachments.sendReferral(worker, CLINIC, TestAttachments.createPhoto("wound.jpg", 20_000));
    discardSpareTokens(copy -> true);
    network.runSessions(worker, carrier, nightNurse);
    assertThat(readEntries(nightNurse)).isEmpty();
    network.runSessions(worker, dayNurse);
    new TestInbox(dayNurse).deleteEntry(1);
    List<WriteBatch> deletions = new ArrayList<>();
    network.addObserver(
        new NetworkObserver() {
          @Override
          public void onCommit(TestDevice device, WriteBatch batch) {
            if (device == nightNurse && deletesFragment(batch)) {
              deletions.add(batch);
            }
          }
        });

    network.runSessions(dayNurse, nightNurse);

    assertThat(deletions).isNotEmpty();
    assertThat(deletions).map(WriteBatch::requiresErasure).as("erasures").containsOnly(true);
  }

  private static boolean deletesFragment(WriteBatch batch) {
    return batch.writes().stream()
        .anyMatch(
            write ->
                write.table().equals(MessageTables.ATTACHMENT_FRAGMENT) && write.value() == null);
  }
}
