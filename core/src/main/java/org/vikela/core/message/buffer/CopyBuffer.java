package org.vikela.core.message.buffer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.OwnIndexes;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.NoteEvent.CopyHeld;
import org.vikela.core.message.api.NoteEvent.CopyHeld.Cause;
import org.vikela.core.message.note.IdIndex;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.platform.StoreReader;

/**
 * The device's own and relayed copies. Each has at least one token. A sealed note is written once
 * and stays on flash; a change of tokens or priority rewrites a row of about 40 bytes.
 *
 * <p>The lists of one stream or destination are views, which are valid until a copy is added or
 * deleted.
 */
public final class CopyBuffer {
  /** The limit on relayed copies, and separately on own copies. */
  public static final int MAX_COPIES = 131_072;

  /**
   * Flash that other senders' fragments leave free for notes. Below half of it, they are evicted.
   */
  public static final long FRAGMENT_RESERVE_BYTES = 4 * RelaySpace.FLASH_RESERVE_BYTES;

  /** The notes that keep a spare token at a fence, whose own commit must have their rows. */
  private static final int MAX_KEPT_SPARES = 1_024;

  private final Transaction transaction;
  private final DeviceClock clock;
  private final OwnIndexes ownIndexes;
  private final IdIndex<Copy> copiesById = new IdIndex<>(Copy::getMessageId);
  private final SortedCopies sorted = new SortedCopies();
  private final RelaySpace space;
  private final ChangeQueue changes;
  private final PriorityInheritance inheritance;
  private final TakerLog takers;
  private final SpareTokenRecord spareTokens;
  private final long incarnation;
  private final PlaceholderStore placeholders;
  private final Deque<Copy> fencedCopies = new ArrayDeque<>();
  private final Timers.Timer rewriteTimer;
  private final Set<Long> unreadIds;

  /** The unread copies whose deletion a failed commit would undo. */
  private final List<Long> deletedUnreadIds = new ArrayList<>();

  private int ownCount;
  private int placeholderCount;
  private int ownFragmentCount;
  private int ownStatusCount;
  private int relayedFragmentCount;
  private int retainedCount;
  private int urgentCount;
  private long storedBytes;

  /**
   * Loads the copies. After fencing, each own copy keeps one token, and a note also a spare one if
   * {@link SpareTokenRecord} proves that it has not left.
   *
   * @param priorityInherited whether an urgent note makes its predecessors urgent
   */
  public CopyBuffer(
      Kernel kernel, OwnIndexes ownIndexes, boolean priorityInherited, ChangeQueue changes) {
    transaction = kernel.getTransaction();
    space =
        new RelaySpace(
            transaction,
            RelayQuota.createForNotes(),
            RelayQuota.createForFragments(),
            this::discardCopy);
    this.ownIndexes = ownIndexes;
    this.changes = changes;
    inheritance = new PriorityInheritance(this, priorityInherited);
    incarnation = kernel.getIncarnation();
    takers = new TakerLog(kernel);
    spareTokens = new SpareTokenRecord(kernel);
    List<Copy> stored = readCopies(transaction.getCommitted());
    CopyRepair.dropIncompleteCopies(transaction, stored, this::isOwn);
    clock = kernel.getClock();
    stored.forEach(copy -> copy.applyProvenOutages(clock));
    kernel.addAgeListener(() -> sorted.getAll().forEach(copy -> copy.applyProvenOutages(clock)));
    stored.sort(SortedCopies::compareCopies);
    inheritance.restoreUrgency(stored);
    stored.forEach(this::index);
    unreadIds = kernel.getHistory().getUnreadCopyIds();
    unreadIds.removeIf(messageId -> copiesById.find(messageId) == null);
    unreadIds.forEach(messageId -> Objects.requireNonNull(findCopy(messageId)).markUnread());
    kernel.addCommitListener(this::forgetDeletedCopies);
    placeholders = new PlaceholderStore(transaction, sorted);
    rewriteTimer = kernel.getTimers().createTimer(this::rewriteFencedRows);
    Collections.reverse(stored);
    boolean fenced = kernel.isFencedAtBoot();
    int keptCount = 0;
    for (Copy copy : stored) {
      if (!isOwn(copy)) {
        if (fenced) {
          deleteCopy(copy);
        }
      } else if (fenced) {
        fenceOwnCopy(copy, keptCount < MAX_KEPT_SPARES);
        keptCount += copy.getTokenCount() - 1;
      } else if (copy.getTokenCount() > 1
          && !copy.isSpareKept()
          && copy.getStream().senderIncarnation() < kernel.getIncarnation()) {
        copy.setTokenCount(1);
        auditTokens(copy, 1, Cause.DROPPED, CopyHeld.NO_PEER);
        fencedCopies.add(copy);
      }
    }
    rewriteFencedRows();
  }

  private void fenceOwnCopy(Copy copy, boolean mayKeepSpare) {
    boolean wasKept = copy.isSpareKept();
    copy.setSpareKept(
        mayKeepSpare
            && !copy.isFragment()
            && copy.getTokenCount() > 1
            && spareTokens.isUnspent(copy));
    copy.setTokenCount(copy.isSpareKept() ? 2 : 1);
    auditTokens(copy, copy.getTokenCount(), Cause.KEPT, CopyHeld.NO_PEER);
    if (wasKept || copy.isSpareKept()) {
      transaction.put(MessageTables.COPY, encodeKey(copy), copy.encodeRow());
    } else {
      fencedCopies.add(copy);
    }
  }

  /** Spreads a large outbox over several commits. A load repeats what a crash left undone. */
  private void rewriteFencedRows() {
    for (int count = 0;
        count < MessageTables.MAX_NOTES_PER_COMMIT && !fencedCopies.isEmpty();
        count++) {
      Copy copy = fencedCopies.remove();
      if (copy.getTokenCount() > 0) {
        transaction.put(MessageTables.COPY, encodeKey(copy), copy.encodeRow());
      }
    }
    if (!fencedCopies.isEmpty()) {
      rewriteTimer.scheduleAfter(Micros.MILLISECOND);
    }
  }

  public static List<Copy> readCopies(StoreReader store) {
    List<Copy> copies = new ArrayList<>();
    store.scan(MessageTables.COPY, (key, row) -> copies.add(new Copy(key, row)));
    return copies;
  }

  /** Returns whether this device sent the note, and so keeps a token until the outcome is known. */
  public boolean isOwn(Copy copy) {
    return ownIndexes.contains(copy.getSender());
  }

  public TakerLog getTakers() {
    return takers;
  }

  public PlaceholderStore getPlaceholders() {
    return placeholders;
  }

  public @Nullable Copy findCopy(long messageId) {
    return copiesById.find(messageId);
  }

  public @Nullable Copy findCopyByPrefix(int idPrefix) {
    return copiesById.findByPrefix(idPrefix);
  }

  /** Returns the copies of {@code stream} in send order. */
  List<Copy> getCopies(StreamId stream) {
    return sorted.getRange(stream);
  }

  /** Returns this device's notes for {@code destination} in send order, across its fences. */
  public List<Copy> getOwnCopies(int destination) {
    return sorted.getRange(destination, ownIndexes.current(), false);
  }

  public List<Copy> getOwnFragments(int destination) {
    return getFragments(destination, ownIndexes.current());
  }

  public List<Copy> getFragments(int destination, int sender) {
    return sorted.getRange(destination, sender, true);
  }

  public List<Copy> getCopies(int destination) {
    return sorted.getRange(destination);
  }

  /** Returns a new list of the copies that satisfy {@code filter}; visits every copy. */
  public List<Copy> listCopies(Predicate<Copy> filter) {
    List<Copy> matches = new ArrayList<>();
    for (Copy copy : sorted.getAll()) {
      if (filter.test(copy)) {
        matches.add(copy);
      }
    }
    return matches;
  }

  /**
   * Returns a new list of the copies whose grace period, if they have one, ends after {@code
   * nowMicros}. The loop is short, so its cache misses overlap; a caller's longer loop over the
   * result then has none.
   */
  public List<Copy> listUnexpiredCopies(long nowMicros) {
    return sorted.listUnexpired(nowMicros);
  }

  public SealedNote readNote(Copy copy) {
    markRead(copy);
    return decodeNote(copy);
  }

  /** Records that the body of {@code copy}, or an earlier sealed form of its note, was read. */
  public void markRead(Copy copy) {
    if (!copy.mayHaveLeft()) {
      copy.markRead();
      unreadIds.remove(copy.getMessageId());
    }
  }

  private void forgetDeletedCopies() {
    deletedUnreadIds.forEach(unreadIds::remove);
    deletedUnreadIds.clear();
  }

  /** Unlike {@link #readNote}, this leaves {@link Copy#mayHaveLeft} unchanged. */
  public NoteHeader readHeader(Copy copy) {
    return decodeNote(copy).header();
  }

  private SealedNote decodeNote(Copy copy) {
    return SealedNote.decode(
        Objects.requireNonNull(transaction.get(MessageTables.SEALED_NOTE, encodeKey(copy))));
  }

  /** Stores {@code copy}, whose id must be absent, with a positive {@code tokenCount}. */
  public void addCopy(Copy copy, SealedNote note, int tokenCount, Cause cause, int peerIndex) {
    if (cause == Cause.CREATED && copy.getStream().senderIncarnation() < incarnation) {
      // It takes over the tokens that the latest fence left to another sealed form.
      copy.setSpareKept(tokenCount > 1);
    }
    copy.applyProvenOutages(clock);
    index(copy);
    if (isOwn(copy) && !copy.mayHaveLeft()) {
      unreadIds.add(copy.getMessageId());
    }
    placeholders.onCopyAddedOrDeleted(copy);
    transaction.put(MessageTables.SEALED_NOTE, encodeKey(copy), note.bytes());
    setTokenCount(copy, tokenCount, cause, peerIndex);
    inheritance.onCopyAdded(copy, peerIndex);
    space.evictExcess(copy);
  }

  public RelaySpace getSpace() {
    return space;
  }

  /**
   * Discards some delivered copies or relayed fragments if notes are short of flash, and returns
   * whether it did.
   */
  public boolean releaseFlash() {
    return space.releaseFlash() || evictFragments();
  }

  private boolean evictFragments() {
    if (relayedFragmentCount == 0 || transaction.getFreeBytes() >= FRAGMENT_RESERVE_BYTES / 2) {
      return false;
    }
    listCopies(copy -> copy.isFragment() && !isOwn(copy)).stream()
        .limit(RelaySpace.MAX_EVICTIONS_PER_COMMIT)
        .forEach(this::discardCopy);
    transaction.requireCommit();
    return true;
  }

  /** Commits a debit or credit in this step. A {@code tokenCount} of 0 deletes the copy. */
  public void setTokenCount(Copy copy, int tokenCount, Cause cause, int peerIndex) {
    transaction.requireCommit();
    auditTokens(copy, tokenCount, cause, peerIndex);
    if (tokenCount == 0) {
      deleteCopy(copy);
      return;
    }
    if (tokenCount > copy.getTokenCount()) {
      changes.addCopy(copy, peerIndex);
    } else if (tokenCount == 1 && copy.getTokenCount() > 1 && isOwn(copy) && !copy.isFragment()) {
      spareTokens.recordDebit(copy);
    }
    copy.setTokenCount(tokenCount);
    transaction.put(MessageTables.COPY, encodeKey(copy), copy.encodeRow());
  }

  /** Destroys {@code copy} and its tokens with the next commit; a crash may safely revive both. */
  public void discardCopy(Copy copy) {
    deleteCopy(copy);
    auditTokens(copy, 0, Cause.DROPPED, CopyHeld.NO_PEER);
  }

  /** Discards a relayed {@code copy}, or all but one token of an own one, with the next commit. */
  public void discardSpareTokens(Copy copy) {
    if (!isOwn(copy)) {
      discardCopy(copy);
    } else if (copy.getTokenCount() > 1) {
      if (copy.getTokenCount() == 2 && !copy.isFragment()) {
        // The audit event equals that of an export, whose token must not be revived.
        spareTokens.recordDebit(copy);
      }
      copy.setTokenCount(1);
      saveDeferred(copy);
      auditTokens(copy, 1, Cause.DROPPED, CopyHeld.NO_PEER);
    }
  }

  /** Offers {@code copy} again to the peers in range. */
  public void requeueCopy(Copy copy) {
    changes.addCopy(copy, CopyHeld.NO_PEER);
  }

  /** Marks a relayed {@code copy} as {@link Copy#isPinned pinned}, with the next commit. */
  public void pinCopy(Copy copy) {
    if (!copy.isPinned()) {
      copy.markPinned();
      saveDeferred(copy);
    }
  }

  /** Destroys one spare token of {@code ownCopy}, if it has any, for its copy in a note file. */
  public void spendExportToken(Copy ownCopy) {
    ownCopy.markExported();
    markRead(ownCopy);
    setTokenCount(
        ownCopy, Math.max(1, ownCopy.getTokenCount() - 1), Cause.DROPPED, CopyHeld.NO_PEER);
    if (!ownCopy.isFragment()) {
      takers.recordExport(ownCopy);
    }
  }

  /** Marks the newly added {@code ownCopy} as a {@link Copy#isPlaceholder placeholder}. */
  public void markPlaceholder(Copy ownCopy) {
    ownCopy.markPlaceholder();
    placeholderCount++;
    saveDeferred(ownCopy);
  }

  /** Marks {@code ownCopy} as {@link Copy#isRetained retained} in this step. */
  public void retainCopy(Copy ownCopy) {
    updateTotals(ownCopy, -1);
    ownCopy.markRetained();
    updateTotals(ownCopy, 1);
    transaction.put(MessageTables.COPY, encodeKey(ownCopy), ownCopy.encodeRow());
  }

  public int getPlaceholderCount() {
    return placeholderCount;
  }

  private void deleteCopy(Copy copy) {
    sorted.remove(copy);
    placeholders.onCopyAddedOrDeleted(copy);
    copiesById.remove(copy.getMessageId());
    if (isOwn(copy) && !copy.mayHaveLeft()) {
      deletedUnreadIds.add(copy.getMessageId());
    }
    updateTotals(copy, -1);
    copy.setTokenCount(0);
    byte[] key = encodeKey(copy);
    transaction.writeDeferred(MessageTables.COPY, key, null);
    transaction.writeDeferred(MessageTables.SEALED_NOTE, key, null);
    if (isOwn(copy) && !copy.isFragment()) {
      takers.deleteRow(copy);
    }
    if (copy.isUrgent()) {
      // The deleted row may have been the only record of its predecessors' urgency.
      List<Copy> copies = getCopies(copy.getStream());
      int previousIndex = PriorityInheritance.findSuccessorIndex(copies, copy.getSequence()) - 1;
      if (previousIndex >= 0 && copies.get(previousIndex).hasInheritedUrgency()) {
        saveDeferred(copies.get(previousIndex));
      }
    }
  }

  /**
   * Makes the copies of {@code stream} up to {@code lastSequence} urgent as of {@code startMicros}.
   */
  public void promoteCopies(StreamId stream, long lastSequence, long startMicros, int sourceIndex) {
    inheritance.promoteCopies(stream, lastSequence, startMicros, sourceIndex);
  }

  /**
   * Makes consecutive {@code copies} of one stream urgent. Only the last row is rewritten, with the
   * next commit, as loading derives the others from it.
   */
  void markUrgent(List<Copy> copies, long startMicros, int sourceIndex) {
    for (Copy copy : copies) {
      urgentCount += copy.isUrgent() || copy.isRetained() ? 0 : 1;
      copy.markUrgent(startMicros);
      changes.addCopy(copy, sourceIndex);
    }
    saveDeferred(copies.get(copies.size() - 1));
  }

  private void auditTokens(Copy copy, int tokenCount, Cause cause, int peerIndex) {
    transaction.audit(
        new CopyHeld(copy.getMessageId(), tokenCount, cause, peerIndex, copy.isFragment()));
  }

  private void saveDeferred(Copy copy) {
    transaction.writeDeferred(MessageTables.COPY, encodeKey(copy), copy.encodeRow());
  }

  /** Counts the parts of attachments, and no status. */
  public int getOwnFragmentCount() {
    return ownFragmentCount - ownStatusCount;
  }

  /** Counts notes, not fragments or retained copies, as does {@link #getRelayedCount}. */
  public int getOwnCount() {
    return ownCount;
  }

  public int getRelayedCount() {
    return copiesById.size() - ownCount - ownFragmentCount - relayedFragmentCount - retainedCount;
  }

  public int getUrgentCount() {
    return urgentCount;
  }

  public long getStoredBytes() {
    return storedBytes;
  }

  private void index(Copy copy) {
    sorted.add(copy);
    copiesById.add(copy);
    updateTotals(copy, 1);
  }

  private void updateTotals(Copy copy, int sign) {
    storedBytes += (long) sign * copy.getSizeBytes();
    if (copy.isRetained()) {
      retainedCount += sign;
      return;
    }
    urgentCount += copy.isUrgent() ? sign : 0;
    if (copy.isFragment() && isOwn(copy)) {
      ownFragmentCount += sign;
      ownStatusCount += copy.isStatus() ? sign : 0;
    } else if (isOwn(copy)) {
      ownCount += sign;
      placeholderCount += copy.isPlaceholder() ? sign : 0;
    } else {
      relayedFragmentCount += copy.isFragment() ? sign : 0;
      if (sign > 0) {
        space.addCopy(copy);
      } else {
        space.removeCopy(copy);
      }
    }
  }

  private static byte[] encodeKey(Copy copy) {
    return MessageTables.encodeKey(copy.getMessageId());
  }
}
