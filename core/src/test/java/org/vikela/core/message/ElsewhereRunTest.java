package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxFilter;
import org.vikela.core.testing.ExpectedToFail;

class ElsewhereRunTest extends FacilityFixture {
  @Test
  void entriesForEightNotesAreUnlistedOnceTheyArrive() {
    assertRunIsUnlisted(8);
  }

  @Test
  @ExpectedToFail(message = "listed entries")
  void entryForNineNotesIsUnlistedOnceTheyArrive() {
    assertRunIsUnlisted(9);
  }

  private void assertRunIsUnlisted(int missedCount) {
    for (int index = 0; index < missedCount; index++) {
      sendNote("missed");
    }
    network.runSessions(worker, dayNurse);
    addMember(newNurse);
    network.runSessions(dayNurse, newNurse, worker, dayNurse);
    sendNote("next");
    network.runSessions(worker, nightNurse);
    assertThat(readEntries(nightNurse)).anyMatch(entry -> entry.startsWith("ELSEWHERE"));

    network.runSessions(dayNurse, nightNurse);

    InboxFilter filter = new InboxFilter(null, null, null, null, null, null, null);
    InboxFilter.Batch batch =
        nightNurse.read(
            services ->
                services
                    .messages()
                    .getInbox()
                    .searchEntries(filter, terms -> (sender, offset) -> true, Long.MAX_VALUE, 100));
    assertThat(batch.entries())
        .as("listed entries")
        .extracting(InboxEntry::kind)
        .containsOnly(InboxEntry.Kind.MESSAGE);
  }
}
