package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;

/** A wiped store gets its roster from the commit counter while it lacks the space to save it. */
class RestoredRosterOnFullDiskTest extends FacilityFixture {
  @Test
  void laterNoteKeepsItsDestinationAfterTheLossOfTheRosterBackup() {
    worker.restoreDisk(new MemoryStore());
    worker.getStore().setLowOnSpace(true);
    worker.boot();
    worker.getStore().setLowOnSpace(false);
    network.runSessions(worker, carrier);
    long messageId = sendNote("referral");

    worker.getCounter().getRosterRecords().clear();
    worker.boot();

    assertThat(TestApp.getOutboxEntry(worker, messageId).destination()).isEqualTo(clinic);
  }
}
