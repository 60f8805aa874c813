package org.vikela.core.message.outbox;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.Replication;

/** Lists the sent notes that are overdue, or whose loss is suspected. */
public final class WarnedNotes {
  private final OutboxLog log;
  private final FacilityOutbox facilities;

  /** The indexes of notes that get no urgent warning unless a holder is lost. */
  private final BitSet settledIndexes = new BitSet(0);

  WarnedNotes(OutboxLog log, FacilityOutbox facilities) {
    this.log = log;
    this.facilities = facilities;
  }

  /**
   * As {@link OutboxLog#listEntries}, with the notes that retention has erased and whose loss is
   * suspected.
   */
  public List<OutboxEntry> listWithTombstones(long afterIndex, int limit) {
    List<OutboxEntry> entries = log.listRange(afterIndex, limit, index -> true);
    entries.removeIf(this::isUnlisted);
    return entries;
  }

  /**
   * Returns the urgent ones of the same range that have a warning. Until {@link #markAllUnsettled},
   * a repeated call reads only unconfirmed urgent notes.
   */
  public List<OutboxEntry> listOverdue(long afterIndex, int limit) {
    List<OutboxEntry> overdueEntries = new ArrayList<>();
    for (OutboxEntry entry :
        log.listRange(afterIndex, limit, index -> !settledIndexes.get((int) index))) {
      if (entry.priority() != Priority.URGENT || entry.isRecalled() || isUnlisted(entry)) {
        settledIndexes.set((int) entry.index());
      } else if (entry.overdue() || facilities.isLossSuspected(entry)) {
        overdueEntries.add(entry);
      } else if (isFinal(entry)) {
        settledIndexes.set((int) entry.index());
      }
    }
    return overdueEntries;
  }

  /** Makes {@link #listOverdue} examine every note again, as a holder may have been lost. */
  public void markAllUnsettled() {
    settledIndexes.clear();
  }

  public void markUnsettled(long index) {
    settledIndexes.clear((int) index);
  }

  private boolean isUnlisted(OutboxEntry entry) {
    return entry.deleted() && !facilities.isWarnedTombstone(entry);
  }

  private boolean isFinal(OutboxEntry entry) {
    Replication replication = facilities.findReplication(entry);
    return entry.state() == OutboxState.DELIVERED
        && !log.getOverdueRule().isUnfinished(entry.index(), entry.messageId())
        && replication != Replication.PENDING
        && replication != Replication.UNCONFIRMED;
  }
}
