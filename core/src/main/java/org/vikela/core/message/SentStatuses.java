package org.vikela.core.message;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.message.api.NoteStatus;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.inbox.Facts;
import org.vikela.core.message.inbox.StatusFacts;
import org.vikela.core.message.note.Correspondents;
import org.vikela.core.message.outbox.OutboxLog;
import org.vikela.core.message.status.StatusReceiver;

/** The app's interface to what the destinations have stated about sent notes. */
public final class SentStatuses {
  private final Membership membership;
  private final OutboxLog log;
  private final StatusReceiver receiver;

  /** The outbox indexes that had no open follow-up when they were last read. */
  private final BitSet settledIndexes = new BitSet(0);

  private long changeCount;

  SentStatuses(Membership membership, OutboxLog log, StatusReceiver receiver) {
    this.membership = membership;
    this.log = log;
    this.receiver = receiver;
    receiver.addChangeListener(
        entry -> {
          settledIndexes.clear((int) entry.index());
          changeCount++;
        });
  }

  /** Returns the number of changes since this device loaded its state. */
  public long getChangeCount() {
    return changeCount;
  }

  /** A revoked handset shows the states, and no instructions. */
  public NoteStatus getStatus(OutboxEntry entry) {
    Facts facts = receiver.readFacts(entry.index());
    return StatusFacts.resolveStatus(
        new NoteLock(membership).isLocked() ? facts.withoutDetails() : facts);
  }

  /** Has the instructions on a revoked handset too, so the caller must have passed its lock. */
  public NoteStatus getStatusForExport(OutboxEntry entry) {
    return StatusFacts.resolveStatus(receiver.readFacts(entry.index()));
  }

  /**
   * Returns whether the urgent note has arrived on a device that reports statuses, and none has
   * come. It is false for a destination on release 0.5.0.
   */
  public boolean isUnseen(OutboxEntry entry) {
    return receiver.isUnseen(entry);
  }

  /** Returns the device that made {@code statement}, about a sent or a received note. */
  public Member describeAuthor(NoteStatus.Statement statement) {
    return Correspondents.describeMember(membership, statement.authorIndex());
  }

  /** Returns the device or facility with an {@code index} that a statement names. */
  public Member describeAddress(int index) {
    return Correspondents.describeMember(membership, index);
  }

  /** Returns the day of the earliest follow-up that is not done, unless the note is deleted. */
  public @Nullable Long findOpenFollowUp(OutboxEntry entry) {
    return entry.deleted() ? null : getStatus(entry).findOpenFollowUp();
  }

  /**
   * Returns the notes with an open follow-up among the {@code limit} indexes after {@code
   * afterIndex}. A repeated call reads only those.
   */
  public List<OutboxEntry> listFollowUps(long afterIndex, int limit) {
    List<OutboxEntry> entries = new ArrayList<>();
    long lastIndex = Math.min(log.getEntryCount(), afterIndex + limit);
    for (long index = afterIndex + 1; index <= lastIndex; index++) {
      OutboxEntry entry = settledIndexes.get((int) index) ? null : log.findEntryByIndex(index);
      if (entry != null && findOpenFollowUp(entry) != null) {
        entries.add(entry);
      } else {
        settledIndexes.set((int) index);
      }
    }
    return entries;
  }

  /** Marks the follow-ups that {@code entry} has now as done, or undoes that. */
  public void setFollowedUp(OutboxEntry entry, boolean done) {
    receiver.setFollowedUp(entry, done);
  }
}
