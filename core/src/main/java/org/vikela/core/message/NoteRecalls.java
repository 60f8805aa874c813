package org.vikela.core.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.RequestRejectedException.Reason;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.note.GracePeriod;
import org.vikela.core.message.outbox.FacilityOutbox;
import org.vikela.core.message.outbox.NoteCanceller;
import org.vikela.core.message.outbox.Outbox;
import org.vikela.core.message.outbox.OutboxLog;
import org.vikela.core.message.outbox.RevisedNotes;
import org.vikela.core.message.relay.SharedReplies;

/**
 * The app's interface for cancelling and retracting sent notes. A repeated call changes nothing.
 */
public final class NoteRecalls {

  private final OutboxLog log;
  private final FacilityOutbox facilities;
  private final RevisedNotes revisedNotes;
  private final NoteCanceller canceller;
  private final SharedReplies sharedReplies;
  private final CancellationRecord cancellations;
  private final SentCorrections corrections;
  private final LongConsumer recallListener;
  private final Function<NoteRequest, OutboxEntry> noteSender;

  NoteRecalls(
      Outbox outbox,
      SharedReplies sharedReplies,
      LongConsumer recallListener,
      CancellationRecord cancellations,
      SentCorrections corrections,
      Function<NoteRequest, OutboxEntry> noteSender) {
    log = outbox.getLog();
    facilities = outbox.getFacilities();
    revisedNotes = outbox.getRevisedNotes();
    canceller = outbox.getCanceller();
    this.sharedReplies = sharedReplies;
    this.cancellations = cancellations;
    this.corrections = corrections;
    this.recallListener = recallListener;
    this.noteSender = noteSender;
  }

  public boolean isCancellable(OutboxEntry entry) {
    return entry.state() == OutboxState.SAVED
        && !entry.isRecalled()
        && canceller.hasNeverLeft(entry.messageId())
        && !sharedReplies.isShared(entry.messageId())
        && !isRetraction(entry);
  }

  /**
   * Cancels a note, and returns its entry.
   *
   * @throws RequestRejectedException unless it {@link #isCancellable} or is cancelled
   */
  public OutboxEntry cancelNote(long messageId) {
    OutboxEntry entry = requireOrdinaryNote(messageId);
    if (isCancellable(entry)) {
      canceller.cancelNote(entry);
      recallListener.accept(messageId);
    } else if (entry.retractionId() != null) {
      throw createConflict(entry, "is already retracted");
    } else if (entry.state() != OutboxState.CANCELLED) {
      throw createConflict(
          entry,
          "may have left this device, or was saved before its last start; retract it instead");
    }
    cancellations.addCancellation(entry.messageId());
    return requireOrdinaryNote(messageId);
  }

  /**
   * Saves a retraction of a note, and of each copy that a resend gave the same destination, and of
   * each version that only this note would replace there, and returns that note's entry. A
   * retraction has the note's priority, and outlives it. {@code reason} and {@code author} may be
   * empty.
   */
  public OutboxEntry retractNote(long messageId, String reason, String author) {
    // An undelivered correction may expire, and its retraction marks no other note.
    for (OutboxEntry version : corrections.listDependentVersions(requireRetractable(messageId))) {
      if (log.hasPresentSenderIndex(version.messageId())
          && !requireOrdinaryNote(version.messageId()).isRecalled()) {
        saveRetraction(version, reason, author);
      }
    }
    return retractVersion(messageId, reason, author);
  }

  /** As {@link #retractNote}, for a caller that handles each earlier version itself. */
  OutboxEntry retractVersion(long messageId, String reason, String author) {
    OutboxEntry entry = requireRetractable(messageId);
    if (needsRetraction(entry)) {
      retractCopies(entry, reason, author);
    }
    return requireOrdinaryNote(messageId);
  }

  /** Returns whether {@link #retractNote} would save another retraction of {@code entry}. */
  public boolean isRetractionRepeatable(OutboxEntry entry) {
    return entry.retractionId() != null && needsRetraction(entry);
  }

  /** See {@link RevisedNotes#findRetractionState}. */
  public @Nullable OutboxState findRetractionState(OutboxEntry entry) {
    return revisedNotes.findRetractionState(entry);
  }

  /** Returns the resend of {@code entry}; a cancelled one only if no other has followed it. */
  public @Nullable OutboxEntry findResend(OutboxEntry entry) {
    List<OutboxEntry> resends = log.listResends(entry);
    return resends.isEmpty() ? null : resends.get(resends.size() - 1);
  }

  /** A new retraction replaces one that may be lost, or that failed and was deleted. */
  private boolean needsRetraction(OutboxEntry entry) {
    for (Long nextId = entry.retractionId(); nextId != null; ) {
      OutboxEntry retraction = log.findEntry(nextId);
      nextId = retraction == null ? null : retraction.resentAs();
      if (retraction != null
          && !facilities.mayBeLost(retraction)
          && (retraction.state() == OutboxState.DELIVERED
              || (nextId == null && !retraction.deleted()))) {
        return false;
      }
    }
    return entry.state() != OutboxState.CANCELLED;
  }

  /**
   * Skips the copies whose destination is revoked. If {@code entry} is one, it gets the retraction
   * id of the last other copy; without such a copy, the outbox rejects the request.
   */
  private void retractCopies(OutboxEntry entry, String reason, String author) {
    Long retractionId = null;
    for (OutboxEntry copy : listResendChain(entry)) {
      if (!copy.destination().revoked() && isSameNote(copy, entry)) {
        if (needsRetraction(copy)) {
          retractionId = saveRetraction(copy, reason, author);
        } else if (copy.retractionId() != null && copy.index() > entry.index()) {
          retractionId = copy.retractionId();
        }
      }
    }
    if (entry.destination().revoked()) {
      if (retractionId == null) {
        saveRetraction(entry, reason, author);
      } else {
        markRetracted(entry, retractionId);
      }
    }
  }

  /** Returns the message id of the retraction. */
  private long saveRetraction(OutboxEntry entry, String reason, String author) {
    NoteRequest request =
        new NoteRequest(
            entry.destination().enrolment().deviceId(),
            reason.getBytes(UTF_8),
            entry.priority(),
            computeRetractionTtlMicros(entry),
            "text/plain; charset=utf-8",
            null);
    long retractionId =
        noteSender.apply(request.withAuthor(author).toRetraction(entry.messageId())).messageId();
    markRetracted(entry, retractionId);
    facilities.discardRetractedCopies(entry.destination().index());
    return retractionId;
  }

  private void markRetracted(OutboxEntry entry, long retractionId) {
    revisedNotes.markRetracted(entry, retractionId);
    recallListener.accept(entry.messageId());
  }

  /** Carriers deliver a facility's note until its grace period ends. */
  private static long computeRetractionTtlMicros(OutboxEntry entry) {
    long graceMicros =
        entry.destination().isFacility() ? GracePeriod.computeMicros(entry.ttlMicros()) : 0;
    return Math.min(
        NoteRequest.MAX_TTL_MICROS,
        Math.max(entry.ttlMicros() + graceMicros, entry.priority().getDefaultTtlMicros()));
  }

  /** Returns {@code entry} with the notes that it resends and that resend it, oldest first. */
  private Deque<OutboxEntry> listResendChain(OutboxEntry entry) {
    Deque<OutboxEntry> chain = new ArrayDeque<>();
    OutboxEntry next = entry;
    while (next != null) {
      chain.addLast(next);
      next = next.resentAs() == null ? null : log.findEntry(next.resentAs());
    }
    for (OutboxEntry earlier = log.findResentEntry(entry);
        earlier != null;
        earlier = log.findResentEntry(earlier)) {
      chain.addFirst(earlier);
    }
    return chain;
  }

  /** Returns whether two notes of a resend chain have one address and one content. */
  private boolean isSameNote(OutboxEntry first, OutboxEntry second) {
    return !Collections.disjoint(
            facilities.listAddressIndexes(first), facilities.listAddressIndexes(second))
        && log.isRepeat(
            Math.min(first.index(), second.index()), Math.max(first.index(), second.index()));
  }

  private OutboxEntry requireRetractable(long messageId) {
    OutboxEntry entry = requireOrdinaryNote(messageId);
    if (entry.state() == OutboxState.CANCELLED) {
      throw createConflict(entry, "was cancelled before it left this device");
    }
    return entry;
  }

  private OutboxEntry requireOrdinaryNote(long messageId) {
    OutboxEntry entry = log.findEntry(messageId);
    if (entry == null) {
      throw new RequestRejectedException(
          Reason.NOT_FOUND, "this device has sent no note with that message_id");
    } else if (isRetraction(entry)) {
      throw createConflict(entry, "is a retraction; send the retracted note again instead");
    }
    return entry;
  }

  private boolean isRetraction(OutboxEntry entry) {
    return log.isRetraction(entry.messageId());
  }

  private static RequestRejectedException createConflict(OutboxEntry entry, String problem) {
    return new RequestRejectedException(
        Reason.CONFLICT, "message " + MessageIds.format(entry.messageId()) + " " + problem);
  }
}
