package org.vikela.core.message.outbox;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.note.CancelledRanges;
import org.vikela.core.message.note.NoteCipher;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.Placeholder;
import org.vikela.core.message.note.PlaceholderFields;
import org.vikela.core.message.note.SealedNote;

/**
 * Cancels notes that provably never left. Later headers state the cancellation. If a later note is
 * already sealed, a placeholder takes the cancelled note's tokens: it has no content, and its
 * header cancels its own position. It also accompanies each of those later notes
 * (journal/cancellation.md).
 */
public final class NoteCanceller {
  private final Kernel kernel;
  private final CopyBuffer buffer;
  private final OutboxLog log;
  private final PendingNotes pending;
  private final AttachmentSender attachments;
  private final FacilityOutbox facilities;
  private final NoteCipher cipher;

  NoteCanceller(
      Kernel kernel,
      CopyBuffer buffer,
      OutboxLog log,
      PendingNotes pending,
      AttachmentSender attachments,
      FacilityOutbox facilities,
      NoteCipher cipher) {
    this.kernel = kernel;
    this.buffer = buffer;
    this.log = log;
    this.pending = pending;
    this.attachments = attachments;
    this.facilities = facilities;
    this.cipher = cipher;
  }

  /**
   * Returns whether the note's first sealed form, and every fragment of it, was added since the
   * start and has not been read. An older note may have left on a branch that a restore has erased.
   */
  public boolean hasNeverLeft(long messageId) {
    Copy copy = buffer.findCopy(messageId);
    return copy != null
        && buffer.isOwn(copy)
        && !copy.mayHaveLeft()
        && !attachments.mayHaveLeft(copy)
        && canStateCancellation(copy);
  }

  /** Each failed commit starts an epoch, and a stream forgets its oldest ones. */
  private boolean canStateCancellation(Copy copy) {
    SentNote note = log.findByHash(copy.getHash());
    return note != null
        && (note.header().epoch() == kernel.getEpoch()
            || OutboundStream.load(kernel.getTransaction(), copy.getDestination())
                .containsEpochOf(note.header()));
  }

  /**
   * Cancels the note of {@code entry}, which {@link #hasNeverLeft} or was cancelled before a
   * restore.
   */
  public void cancelNote(OutboxEntry entry) {
    SentNote note = Objects.requireNonNull(log.findByIndex(entry.index()));
    OutboundStream stream =
        OutboundStream.load(kernel.getTransaction(), entry.destination().index());
    stream.cancelNote(note.header());
    removeCancelledExpiries(note, stream);
    attachments.discardFragments(note);
    if (stream.hasUncancelledNoteFrom(note.header())) {
      note = sealPlaceholder(note, stream, entry.destination());
    } else {
      discardCancelledTail(note, stream);
    }
    stream.save(kernel.getTransaction()::put);
    log.setState(note, OutboxState.CANCELLED, null);
  }

  /** The bounds in a header may hold the expiry of an earlier note that was cancelled since. */
  private void removeCancelledExpiries(SentNote note, OutboundStream stream) {
    for (Copy copy : listCopiesNewestFirst(note)) {
      SentNote cancelled =
          copy.isPlaceholder() || copy.getHash().equals(note.hash())
              ? log.findByHash(copy.getHash())
              : null;
      if (cancelled != null && cancelled.header().getSource().equals(note.header().getSource())) {
        stream.removeExpiry(cancelled.header(), cancelled.getSavedMicros());
      }
    }
  }

  private List<Copy> listCopiesNewestFirst(SentNote note) {
    List<Copy> copies = new ArrayList<>(buffer.getOwnCopies(note.header().stream().destination()));
    Collections.reverse(copies);
    return copies;
  }

  private SentNote sealPlaceholder(SentNote note, OutboundStream stream, Member destination) {
    Copy copy = Objects.requireNonNull(buffer.findCopy(note.getMessageId()));
    int tokenCount = copy.getTokenCount();
    NoteHeader header =
        facilities
            .getProofs()
            .copyProofs(
                buffer.readHeader(copy),
                stream.addEarlierEpochs(
                    extendLifetime(note.header(), copy), note.getSavedMicros(), stampMicros -> 0));
    SealedNote placeholder =
        new PlaceholderFields(note.header().getLifetimeSeconds(), CancelledRanges.NONE)
            .sealPlaceholder(cipher, header, destination);
    pending.discardCopy(note.hash());
    pending.addCopy(placeholder, note.getSavedMicros(), tokenCount);
    buffer.markPlaceholder(Objects.requireNonNull(buffer.findCopy(placeholder.getMessageId())));
    buffer
        .getPlaceholders()
        .addPlaceholder(
            new Placeholder(
                placeholder,
                stream.getNextSequence(note.header().stream().senderIncarnation()) - 1));
    SentNote replaced =
        new SentNote(
            note.index(),
            note.submission(),
            placeholder.hash(),
            note.header(),
            note.state(),
            null,
            note.marks());
    replaced.saveWithIndex(kernel.getTransaction()::put);
    return replaced;
  }

  /** A successor that outlived the placeholder would release a gap for the cancelled note. */
  private NoteHeader extendLifetime(NoteHeader header, Copy copy) {
    long expiryMicros =
        buffer.getOwnCopies(copy.getDestination()).stream()
            .mapToLong(Copy::getExpiryMicros)
            .reduce(copy.getExpiryMicros(), Math::max);
    long ttlMicros = header.ttlSeconds() * Micros.SECOND + expiryMicros - copy.getExpiryMicros();
    return new NoteHeader(
        header.stream(),
        header.epoch(),
        header.sequence(),
        header.firstSequence(),
        header.priority(),
        (int) Micros.roundUpToSeconds(Math.min(NoteRequest.MAX_TTL_MICROS, ttlMicros)),
        header.predecessors(),
        header.extension());
  }

  /**
   * Discards the copy of {@code note} and the placeholders before it that no note follows any
   * longer.
   */
  private void discardCancelledTail(SentNote note, OutboundStream stream) {
    for (Copy copy : listCopiesNewestFirst(note)) {
      SentNote last = log.findByHash(copy.getHash());
      if (last == null
          || !last.header().getSource().equals(note.header().getSource())
          || stream.hasUncancelledNoteFrom(last.header())) {
        break;
      }
      facilities
          .getProofs()
          .restorePredecessor(
              buffer.readHeader(copy),
              stream.getNextSequence(note.header().stream().senderIncarnation()) - 1);
      pending.discardCopy(copy.getHash());
    }
    pending.discardCopy(note.hash());
  }
}
