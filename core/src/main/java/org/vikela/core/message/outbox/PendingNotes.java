package org.vikela.core.message.outbox;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.UndeliverableReason;
import org.vikela.core.message.attachment.SentAttachments;
import org.vikela.core.message.attachment.SentFragment;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.SendOrder;

/**
 * The sender's own copies. A note is {@code SAVED} exactly while the buffer holds its copy: the
 * commit that deletes or {@link Copy#isRetained retains} the copy reports the outcome, so that
 * happens once. A placeholder is no copy of its note.
 */
final class PendingNotes {
  private final Kernel kernel;
  private final CopyBuffer buffer;
  private final OutboxLog log;
  private final Timers.Timer expiryTimer;
  private final NavigableSet<Copy> copiesByExpiry =
      new TreeSet<>(
          Comparator.comparingLong(PendingNotes::getDeadlineMicros)
              .thenComparingLong(Copy::getMessageId));
  private Consumer<ReceiptHash> discardListener = hash -> {};

  private Consumer<List<Copy>> expiryListener = copies -> {};
  private Consumer<NoteHeader> noteExpiryListener = header -> {};
  private Predicate<Copy> retentionFilter = copy -> false;

  PendingNotes(Kernel kernel, CopyBuffer buffer, OutboxLog log) {
    this.kernel = kernel;
    this.buffer = buffer;
    this.log = log;
    expiryTimer = kernel.getTimers().createTimer(this::reportExpiredNotes);
    kernel.addAgeListener(this::indexCopies);
    indexCopies();
    if (!copiesByExpiry.isEmpty()) {
      kernel.requestAnchors();
    }
  }

  /** Passes the copies that expire in one commit to {@code listener}, once they are reported. */
  void setExpiryListener(Consumer<List<Copy>> listener) {
    expiryListener = listener;
  }

  /** Passes the header of each note that expires with no receipt to {@code listener}. */
  void setNoteExpiryListener(Consumer<NoteHeader> listener) {
    noteExpiryListener = listener;
  }

  /** Sets the test for the copies that may be retained at their expiry. */
  void setRetentionFilter(Predicate<Copy> filter) {
    retentionFilter = filter;
  }

  /** Holds a sealed form of a note that was saved when the age clock read {@code savedMicros}. */
  void addCopy(SealedNote sealed, long savedMicros, int tokenCount) {
    Copy copy = new Copy(sealed, Age.ZERO, savedMicros);
    buffer.addCopy(
        copy, sealed, tokenCount, NoteEvent.CopyHeld.Cause.CREATED, NoteEvent.CopyHeld.NO_PEER);
    copiesByExpiry.add(copy);
    scheduleExpiry();
    kernel.requestAnchors();
  }

  /** Passes the {@code hash} of each call of {@link #discardCopy} to {@code listener}. */
  void setDiscardListener(Consumer<ReceiptHash> listener) {
    discardListener = listener;
  }

  /**
   * Returns the copies of the fragments of {@code note}, with their sealed forms in {@code sent}.
   */
  Map<Copy, SentFragment> listFragments(SentNote note, SentAttachments sent) {
    Map<Copy, SentFragment> fragments = new LinkedHashMap<>();
    for (Copy copy : buffer.getOwnFragments(note.header().stream().destination())) {
      // The stamp rules out most other notes' fragments without reading their rows.
      SentFragment form =
          copy.getStampMicros() == note.getSavedMicros()
              ? sent.findSealedForm(copy.getHash())
              : null;
      if (form != null && form.messageId() == note.getMessageId()) {
        fragments.put(copy, form);
      }
    }
    return fragments;
  }

  /** Discards the copy of the sealed form with {@code hash}, if it is held. */
  void discardCopy(ReceiptHash hash) {
    discardListener.accept(hash);
    Copy copy = buffer.findCopy(hash.messageId());
    if (copy != null && copy.getHash().equals(hash)) {
      copiesByExpiry.remove(copy);
      buffer.discardCopy(copy);
      scheduleExpiry();
    }
  }

  /**
   * Discards the oldest own copies while they are placeholders that {@code finished} has passed.
   */
  void discardPlaceholdersBefore(NoteHeader finished) {
    int destination = finished.stream().destination();
    while (!buffer.getOwnCopies(destination).isEmpty()) {
      Copy oldest = buffer.getOwnCopies(destination).get(0);
      if (!SendOrder.of(finished).isAfter(SendOrder.of(oldest.getStream(), oldest.getSequence()))
          || !oldest.isPlaceholder()) {
        return;
      }
      discardCopy(oldest.getHash());
    }
  }

  /**
   * Discards {@code copy}, and reports its note unless damage has destroyed that. A withdrawn
   * handset gets no more receipts, but a note that {@code mayHaveLeft} it may still arrive.
   */
  void reportFailure(Copy copy, UndeliverableReason reason, boolean mayHaveLeft) {
    boolean mayArrive = mayHaveLeft && reason == UndeliverableReason.SENDER_REVOKED;
    reportOutcome(
        copy, mayArrive ? OutboxState.EXPIRED_UNCONFIRMED : OutboxState.UNDELIVERABLE, reason);
    discardCopy(copy.getHash());
  }

  private void reportOutcome(Copy copy, OutboxState state, @Nullable UndeliverableReason reason) {
    SentNote note = log.findByHash(copy.getHash());
    if (note != null && note.state() == OutboxState.SAVED && note.hash().equals(copy.getHash())) {
      log.setState(note, state, reason);
      if (state == OutboxState.EXPIRED_UNCONFIRMED && reason == null) {
        noteExpiryListener.accept(note.header());
      }
    }
    // An absent or retained copy also reports that a second receipt did not arrive.
    kernel.getTransaction().requireCommit();
  }

  /** A copy with no receipt is also retained, as its first receipt may still be on its way. */
  private void expireCopy(Copy copy) {
    reportOutcome(copy, OutboxState.EXPIRED_UNCONFIRMED, null);
    if (retentionFilter.test(copy)
        && copy.getGraceEndMicros() > kernel.getClock().getAgeMicros()
        && kernel.hasSpareSpace()) {
      copiesByExpiry.remove(copy);
      buffer.retainCopy(copy);
      copiesByExpiry.add(copy);
      scheduleExpiry();
    } else {
      discardCopy(copy.getHash());
    }
  }

  private static long getDeadlineMicros(Copy copy) {
    return copy.isRetained() ? copy.getGraceEndMicros() : copy.getExpiryMicros();
  }

  private void indexCopies() {
    copiesByExpiry.clear();
    copiesByExpiry.addAll(buffer.listCopies(buffer::isOwn));
    scheduleExpiry();
  }

  private void reportExpiredNotes() {
    List<Copy> expired = new ArrayList<>();
    scheduleExpiry();
    while (getNextExpiryMicros() <= kernel.getClock().getAgeMicros()) {
      if (expired.size() == MessageTables.MAX_NOTES_PER_COMMIT) {
        expiryTimer.scheduleAfter(Micros.MILLISECOND);
        break;
      }
      expired.add(copiesByExpiry.first());
      expireCopy(copiesByExpiry.first());
    }
    expiryListener.accept(expired);
  }

  private long getNextExpiryMicros() {
    return copiesByExpiry.isEmpty() ? Long.MAX_VALUE : getDeadlineMicros(copiesByExpiry.first());
  }

  private void scheduleExpiry() {
    expiryTimer.scheduleAtAge(getNextExpiryMicros());
  }
}
