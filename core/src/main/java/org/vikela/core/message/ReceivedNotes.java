package org.vikela.core.message;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.api.InboxChanges;
import org.vikela.core.message.api.InboxCounts;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxFilter;
import org.vikela.core.message.api.InboxMarks;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.StatusRequest;
import org.vikela.core.message.api.TermPage;
import org.vikela.core.message.inbox.DeletionGuard;
import org.vikela.core.message.inbox.InboxLog;

/**
 * The app's interface for working through the inbox. A method that takes an {@code index} throws a
 * {@link org.vikela.core.kernel.RequestRejectedException} if there is no such entry.
 */
public final class ReceivedNotes {
  private final InboxLog log;
  private final DeletionGuard deletionGuard;
  private final OnwardReferrals onward;

  ReceivedNotes(InboxLog log, DeletionGuard deletionGuard, OnwardReferrals onward) {
    this.onward = onward;
    this.log = log;
    this.deletionGuard = deletionGuard;
  }

  public InboxEntry getEntry(long index) {
    return log.getView().getEntry(index);
  }

  /** Returns the latest entry of the note with {@code messageId}, unless it is deleted. */
  public @Nullable InboxEntry findEntry(long messageId) {
    return log.findEntryById(messageId);
  }

  /** As {@link #findEntry}, but returns a tombstone too. */
  public @Nullable InboxEntry findEntryOrTombstone(long messageId) {
    return log.findEntryOrTombstone(messageId);
  }

  /**
   * Returns an entry for a client whose cursor passes it. Call this for each damaged or quarantined
   * entry: its repair or acceptance then appends the note again. A note that the client may instead
   * have taken as a message keeps its position, so that the client gets it once.
   */
  public InboxEntry recordWithheldListing(long index) {
    return log.getEditor().recordWithheldListing(index);
  }

  /**
   * Returns the notes and gaps whose status, marks or attachments changed after {@code cursor}. A
   * call reads at most {@code limit} of them.
   *
   * @param cursor {@link InboxChanges#START_CURSOR}, or the {@code nextCursor} of an earlier batch
   */
  public InboxChanges listChanges(String cursor, int limit) {
    return log.listChanges(cursor, limit);
  }

  /** Returns, in constant time, a number that grows with each change of {@link #listChanges}. */
  public long getChangeCount() {
    return log.getChangeCount();
  }

  /** Returns the counts in constant time. */
  public InboxCounts getCounts() {
    return log.getCounts();
  }

  /**
   * Returns up to {@code limit} of the newest matching entries below {@code beforeIndex}. A call
   * reads a bounded number of rows, so a search takes several.
   */
  public InboxFilter.Batch searchEntries(InboxFilter filter, long beforeIndex, int limit) {
    return searchEntries(filter, null, beforeIndex, limit);
  }

  /** Also leaves out the entries whose terms fail {@code termTest}, unless that is null. */
  public InboxFilter.Batch searchEntries(
      InboxFilter filter, InboxFilter.@Nullable TermTest termTest, long beforeIndex, int limit) {
    return log.createQuery(filter, termTest).readBatch(beforeIndex, limit);
  }

  /** Returns whether the page has all its entries, and the flash has space to spare. */
  public boolean canSaveTerms(long pageIndex) {
    return log.canIndexPage(pageIndex);
  }

  public boolean hasTerms(long pageIndex) {
    return log.getSearchIndex().hasPage(pageIndex);
  }

  /**
   * Stores the terms of a page of {@link TermPage.ENTRY_COUNT} entries. Pages are numbered from 0.
   * An entry's terms are erased with it.
   */
  public void saveTerms(long pageIndex, TermPage page) {
    log.getSearchIndex().savePage(pageIndex, page);
  }

  /** Passes each note that deletion or retention erases to {@code listener}, in the same commit. */
  public void addDeletionListener(Consumer<InboxEntry> listener) {
    log.addDeletionListener(listener);
  }

  /** Changes the marks of an entry, unless it is deleted, and returns the entry. */
  public InboxEntry markEntry(long index, InboxMarks.Update update) {
    return log.getEditor().markEntry(index, update);
  }

  /**
   * Marks an entry that the client saw as a gap. If a copy has repaired it since, the note stays
   * unread, unanswered and unforwarded.
   */
  public InboxEntry markGap(long index, InboxMarks.Update update) {
    return markEntry(index, getEntry(index).message() == null ? update : update.omitSetMarks());
  }

  /** Also requires that the entry has {@code expectedMessageId}, unless that is null. */
  public InboxEntry markEntry(
      long index, InboxMarks.Update update, @Nullable Long expectedMessageId) {
    requireMessageId(index, expectedMessageId);
    return markEntry(index, update);
  }

  /**
   * Adds a statement about the note at {@code index}, for its sender and the other members. Any
   * state but {@code HANDLED} also marks it read. A repeat sends an unconfirmed outcome again.
   *
   * @throws RequestRejectedException if the entry is no readable note, lacks {@code
   *     expectedMessageId}, or has a valid outcome that subsumes the request and that the request
   *     does not replace
   */
  public InboxEntry setStatus(long index, StatusRequest request, @Nullable Long expectedMessageId) {
    requireMessageId(index, expectedMessageId);
    return log.getStatuses().setStatus(index, request);
  }

  /** Returns the indexes of the urgent notes that wait for a person, oldest first. */
  public List<Long> listUnseenIndexes() {
    return log.getUnseenNotes().listIndexes(Long.MAX_VALUE);
  }

  /**
   * Returns those of them that a client has taken if it reads on after {@code afterIndex}, for
   * which the caller states {@code HANDLED}.
   */
  public List<Long> listPassedIndexes(long afterIndex) {
    return log.getUnseenNotes().listPassedIndexes(afterIndex);
  }

  /**
   * See {@link OnwardReferrals#sendOnward}. The entry must have {@code expectedMessageId}, unless
   * that is null.
   */
  public OutboxEntry sendOnward(
      long index, NoteRequest request, long extensionMicros, @Nullable Long expectedMessageId) {
    requireMessageId(index, expectedMessageId);
    return onward.sendOnward(getEntry(index), request, extensionMicros);
  }

  /**
   * Ends the quarantine of an entry, or retries a set-aside one, and returns its latest entry; see
   * {@link #recordWithheldListing}. A retraction then applies, even a deleted one.
   */
  public InboxEntry acceptEntry(long index) {
    return log.getEditor().acceptEntry(index);
  }

  /**
   * Rejects a quarantined note, so that it retracts or corrects nothing, and returns its entry. It
   * stays quarantined, and can still be accepted.
   */
  public InboxEntry rejectEntry(long index) {
    return log.getEditor().rejectEntry(index);
  }

  /**
   * Accepts or rejects the disputed retractions of the note at {@code index}, which may be deleted.
   * Returns that note's entry.
   */
  public InboxEntry decideDispute(long index, boolean accepted) {
    return log.getEditor().decideDispute(index, accepted);
  }

  /**
   * Returns the notes about which a colleague has reversed the decision that this device showed.
   */
  public List<Long> listOverturnedIndexes() {
    return log.getEditor().getOverturned().listIndexes();
  }

  /** Removes {@code index} from {@link #listOverturnedIndexes}, and returns its entry. */
  public InboxEntry dismissOverturned(long index) {
    log.getEditor().getOverturned().dismissNote(index);
    return getEntry(index);
  }

  /** Returns the {@code instanceID} of the deleted submission at {@code index}, or "". */
  public String getErasedInstanceId(long index) {
    return log.getView().getErasedInstanceId(index);
  }

  /** As {@link #acceptEntry}, but rejects a quarantined entry. */
  public InboxEntry retryEntry(long index) {
    return log.getEditor().retryEntry(index);
  }

  /** Erases a note, on every member if it is a facility's, and returns its tombstone. */
  public InboxEntry deleteEntry(long index) {
    return deleteEntry(index, null);
  }

  /**
   * Also requires that the entry has {@code expectedMessageId}, unless that is null. An entry that
   * was repaired in place needs the id, since the client may have read it as a gap.
   */
  public InboxEntry deleteEntry(long index, @Nullable Long expectedMessageId) {
    requireMessageId(index, expectedMessageId);
    deletionGuard.requireDeletable(index, expectedMessageId);
    onward.requireDeletable(getEntry(index));
    log.getEditor().deleteEntry(index);
    return getEntry(index);
  }

  /** Makes retention spare the entries after {@code afterIndex} for the forwarder {@code name}. */
  public void registerForwarder(String name, long afterIndex) {
    registerForwarder(name, afterIndex, false);
  }

  /** With {@code onlySubmissions}, the other members of a facility spare only ODK submissions. */
  public void registerForwarder(String name, long afterIndex, boolean onlySubmissions) {
    log.getForwarders()
        .registerForwarder(name, Math.min(afterIndex, log.getEntryCount()), onlySubmissions);
  }

  /** Undoes every {@link #registerForwarder}. */
  public void removeForwarders() {
    log.getForwarders().removeForwarders(log.getAgeMicros());
  }

  private void requireMessageId(long index, @Nullable Long expectedMessageId) {
    if (expectedMessageId != null && !expectedMessageId.equals(getEntry(index).messageId())) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.NOT_FOUND,
          "the inbox has no entry with index "
              + index
              + " and message_id "
              + MessageIds.format(expectedMessageId));
    }
  }
}
