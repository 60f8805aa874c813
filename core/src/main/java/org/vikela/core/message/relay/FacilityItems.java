package org.vikela.core.message.relay;

import java.util.List;
import org.vikela.core.message.facility.ChangeLog;
import org.vikela.core.message.facility.SharedItems;
import org.vikela.core.message.inbox.InboxFeeds;
import org.vikela.core.message.inbox.SharedEntries;

/** What the members of a facility copy from each other, and the log of its changes. */
public record FacilityItems(
    ChangeLog changeLog,
    SharedEntries entries,
    SharedReplies replies,
    SharedFragments fragments,
    InboxFeeds feeds) {
  /** Returns the most important kind first. */
  public List<SharedItems> listKinds() {
    return List.of(
        entries, feeds.heldRecords(), entries.getForwarders(), replies, feeds.forms(), fragments);
  }
}
