package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.SenderStatus;
import org.vikela.core.message.facility.ChangeLog;
import org.vikela.core.message.facility.Feed;
import org.vikela.core.message.facility.SharedItems;
import org.vikela.core.message.note.StreamId;

/**
 * Tells members who already have a note that a colleague had it before its handset's revocation,
 * which ends its quarantine.
 */
final class QuarantineExemptions {
  /** A member's checkpoint in her own feed, once the notes of release 0.4.0 are offered again. */
  private static final byte[] SCANNED_CHECKPOINT = {1};

  private final InboxLog log;
  private final ChangeLog changeLog;

  QuarantineExemptions(Kernel kernel, Membership membership, InboxLog log, ChangeLog changeLog) {
    this.log = log;
    this.changeLog = changeLog;
    int ownIndex = membership.getSelf().index();
    for (Member facility : membership.listFacilities(ownIndex)) {
      Feed feed = new Feed(facility.index(), SharedItems.ENTRY_CODE);
      if (changeLog.readCheckpoint(feed, ownIndex).length == 0 && kernel.hasSpareSpace()) {
        offerStoredExemptions(facility.index());
        changeLog.saveCheckpoint(feed, ownIndex, SCANNED_CHECKPOINT);
      }
    }
  }

  /** Takes the exemption of a colleague's entry, or offers this member's if that entry needs it. */
  void mergeEntry(InboxReplica received) {
    InboxEntry latest =
        received.isNote() && (received.isQuarantined() || received.isBeforeRevocation())
            ? log.findEntryById(received.messageId())
            : null;
    InboxReplica own = latest == null ? null : log.exportEntry(latest.index());
    if (latest == null || own == null || !own.source().equals(received.source())) {
      return;
    }
    if (!received.isBeforeRevocation()) {
      offerExemption(latest.index());
    } else if (isExempt(received) && !isExempt(own)) {
      log.getEditor().exemptFromQuarantine(latest.index());
    }
  }

  private void offerStoredExemptions(int facility) {
    List<Long> indexes = new ArrayList<>();
    log.scanRows(
        row -> {
          StreamId stream = row.source().stream();
          if (row.entry().isNote()
              && stream.destination() == facility
              && log.getView().getSenderStatus(stream) == SenderStatus.REVOKED) {
            indexes.add(row.index());
          }
        });
    indexes.forEach(this::offerExemption);
  }

  private void offerExemption(long index) {
    InboxReplica entry = log.exportEntry(index);
    if (entry != null && isExempt(entry)) {
      changeLog.appendChange(
          new Feed(entry.source().stream().destination(), SharedItems.ENTRY_CODE),
          SharedEntries.encodeKey(index));
    }
  }

  private static boolean isExempt(InboxReplica entry) {
    return entry.isBeforeRevocation() && !entry.isQuarantined();
  }
}
