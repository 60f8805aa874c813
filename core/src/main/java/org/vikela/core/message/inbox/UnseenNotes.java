package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.vikela.core.identity.Membership;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.Priority;

/**
 * Finds the urgent notes that wait for a person: unread ones about which no member has stated
 * anything, and that are not retracted or replaced. A repeated search reads only such notes.
 */
public final class UnseenNotes {
  /** An inbox of release 0.5.0 may have old notes that nobody ever marked. */
  private static final long MAX_WAIT_MICROS = Priority.ROUTINE.getDefaultTtlMicros();

  private static final int MASK = InboxSummaries.UNREAD | InboxSummaries.URGENT;

  private final Membership membership;
  private final InboxLog log;

  /** The indexes that can never be unseen again. */
  private final BitSet settledIndexes = new BitSet(0);

  UnseenNotes(Membership membership, InboxLog log) {
    this.membership = membership;
    this.log = log;
  }

  /** Returns the indexes of the unseen notes up to {@code lastIndex}, oldest first. */
  public List<Long> listIndexes(long lastIndex) {
    List<Long> indexes = new ArrayList<>();
    long endIndex =
        log.getCounts().unreadUrgentCount() == 0 ? 0 : Math.min(lastIndex, log.getEntryCount());
    for (int index = settledIndexes.nextClearBit(1);
        index <= endIndex;
        index = settledIndexes.nextClearBit(index + 1)) {
      int summary = log.getSummaries().getSummary(index);
      StoredRecord stored = (summary & MASK) == MASK ? log.getRecords().findAt(index) : null;
      if (stored == null || isSettled(stored)) {
        settledIndexes.set(index);
      } else if (isValid(stored.record)) {
        indexes.add((long) index);
      }
    }
    return indexes;
  }

  /**
   * Returns the unseen notes that a client has taken if its cursor is at {@code afterIndex}. A
   * registered forwarder skips some notes, and marks the others itself.
   */
  public List<Long> listPassedIndexes(long afterIndex) {
    List<Long> indexes =
        log.getForwarders().isEmpty() ? listIndexes(afterIndex) : new ArrayList<>();
    indexes.removeIf(
        index -> {
          InboxEntry entry = log.getView().getEntry(index);
          return entry.kind() != InboxEntry.Kind.MESSAGE
              || entry.message() == null
              || entry.message().content().retraction();
        });
    return indexes;
  }

  private boolean isSettled(StoredRecord stored) {
    Facts facts = stored.record.facts();
    return facts.isSet(Fact.HANDLED)
        || !facts.listSubjects(Fact.STATUS).isEmpty()
        || membership.getOwnIndexes().contains(stored.record.stream().sender())
        || log.getAgeMicros() - stored.arrivedMicros > MAX_WAIT_MICROS
        || stored.record.requireNote().delay().minimumMicros() > 2 * MAX_WAIT_MICROS;
  }

  private boolean isValid(InboxRecord note) {
    NoteResolver.Status status = log.getResolver().resolveNote(note);
    return status.findRetractionId(NoteResolver.Verdict.APPLIED) == null
        && status.correctionId() == null
        && status.ownVerdict() != NoteResolver.Verdict.REJECTED;
  }
}
