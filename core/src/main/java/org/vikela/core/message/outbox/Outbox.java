package org.vikela.core.message.outbox;

import java.util.Comparator;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.Timers;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.NoteEvent.CopyHeld;
import org.vikela.core.message.api.NoteEvent.CopyHeld.Cause;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.UndeliverableReason;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.incarnation.Incarnations;
import org.vikela.core.message.note.NoteCipher;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.StreamId;

/**
 * Saves notes and changes their states. A note is {@code SAVED} exactly while the buffer holds the
 * sender's copy: the commit that deletes the copy reports the outcome, so that happens once.
 */
public final class Outbox {
  private final Kernel kernel;
  private final Membership membership;
  private final CopyBuffer buffer;
  private final Incarnations incarnations;
  private final NoteCipher cipher;
  private final OutboxLog log;
  private final Timers.Timer expiryTimer;
  private final TreeSet<Copy> pendingByExpiry =
      new TreeSet<>(
          Comparator.comparingLong(Copy::getExpiryMicros).thenComparingLong(Copy::getMessageId));

  public Outbox(
      Kernel kernel,
      Membership membership,
      CopyBuffer buffer,
      Incarnations incarnations,
      NoteCipher cipher) {
    this.kernel = kernel;
    this.membership = membership;
    this.buffer = buffer;
    this.incarnations = incarnations;
    this.cipher = cipher;
    log = new OutboxLog(kernel, membership);
    expiryTimer = kernel.getTimers().createTimer(this::reportExpiredNotes);
    pendingByExpiry.addAll(buffer.listCopies(buffer::isOwn));
    scheduleExpiry();
  }

  public OutboxLog getLog() {
    return log;
  }

  /** Saves a note, unless {@code request} is a repeat. */
  public OutboxEntry send(NoteRequest request, long extensionMicros) {
    RequestValidator.requireWithinLimits(request);
    byte[] content = new NoteContent(request.contentType(), request.body()).encode();
    String key = request.idempotencyKey();
    SentNote earlier = key == null ? null : log.findByIdempotencyKey(key);
    if (earlier != null) {
      return repeatAnswer(request, content, earlier);
    }
    Member destination = RequestValidator.resolveDestination(request.destination(), membership);
    if (buffer.getOwnCount() >= CopyBuffer.MAX_COPIES) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.NO_SPACE,
          "the outbox has reached its limit of " + CopyBuffer.MAX_COPIES + " unconfirmed notes");
    }
    long nowMicros = kernel.getClock().getAgeMicros();
    OutboundStream stream = loadStream(destination);

    NoteRequest extended = request.extendTtl(extensionMicros);
    SealedNote note = cipher.seal(stream.createHeader(extended, nowMicros), destination, content);
    OutboxEntry entry = log.toEntry(log.append(request, note, content));
    Copy copy = new Copy(note, nowMicros);
    int tokenCount = request.priority().getCopyLimit(kernel.getSettings());
    buffer.addCopy(copy, note, tokenCount, Cause.CREATED, CopyHeld.NO_PEER);
    stream.advance(kernel.getTransaction(), copy.getExpiryMicros());
    pendingByExpiry.add(copy);
    scheduleExpiry();
    return entry;
  }

  /** Returns the answer that the first request with {@code idempotencyKey} got. */
  public @Nullable OutboxEntry findFirstAnswer(String idempotencyKey) {
    SentNote note = log.findByIdempotencyKey(idempotencyKey);
    return note == null ? null : toFirstAnswer(note);
  }

  /** Reports delivery if {@code hash} is that of the receipt for a note of this outbox. */
  public void reportDelivered(ReceiptHash hash) {
    SentNote note = log.findById(hash.messageId());
    if (note != null && note.hash().equals(hash) && note.state() != OutboxState.DELIVERED) {
      reportOutcome(note, OutboxState.DELIVERED, null);
    }
  }

  public void reportUndeliverable(Copy ownCopy, UndeliverableReason reason) {
    reportOutcome(readNote(ownCopy), OutboxState.UNDELIVERABLE, reason);
  }

  private OutboxEntry toFirstAnswer(SentNote note) {
    return log.toEntry(note.withState(OutboxState.SAVED, null));
  }

  private OutboxEntry repeatAnswer(NoteRequest request, byte[] content, SentNote earlier) {
    OutboxEntry entry = toFirstAnswer(earlier);
    if (!entry.destination().enrolment().deviceId().equals(request.destination())
        || entry.priority() != request.priority()
        || log.readRequestedTtlSeconds(request)
            != OutboundStream.roundUpToSeconds(request.ttlMicros())
        || earlier.contentDigest() != NoteEvent.computeBodyDigest(content)) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.CONFLICT,
          "Idempotency-Key was used for message "
              + MessageIds.format(entry.messageId())
              + ", which has another destination, body, priority, ttl_s or content_type");
    }
    return entry;
  }

  private OutboundStream loadStream(Member destination) {
    StreamId id =
        new StreamId(
            membership.getSelf().index(),
            kernel.getIncarnation(),
            destination.index(),
            incarnations.getIncarnation(destination));
    OutboundStream stream = OutboundStream.load(kernel.getTransaction(), id);
    return buffer.getCopies(stream.id()).isEmpty() ? stream.clearExpiries() : stream;
  }

  private void reportExpiredNotes() {
    while (getNextExpiryMicros() <= kernel.getClock().getAgeMicros()) {
      reportOutcome(readNote(pendingByExpiry.first()), OutboxState.EXPIRED_UNCONFIRMED, null);
    }
    scheduleExpiry();
  }

  private SentNote readNote(Copy ownCopy) {
    return Objects.requireNonNull(log.findById(ownCopy.getMessageId()));
  }

  private void reportOutcome(
      SentNote note, OutboxState state, @Nullable UndeliverableReason reason) {
    log.setState(note, state, reason);
    Copy copy = buffer.findCopy(note.hash().messageId());
    if (copy != null) {
      pendingByExpiry.remove(copy);
      buffer.discardCopy(copy);
      scheduleExpiry();
    }
  }

  private long getNextExpiryMicros() {
    return pendingByExpiry.isEmpty() ? Long.MAX_VALUE : pendingByExpiry.first().getExpiryMicros();
  }

  private void scheduleExpiry() {
    expiryTimer.scheduleAtAge(getNextExpiryMicros());
  }
}
