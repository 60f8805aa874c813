package org.vikela.core.message.outbox;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.Timers;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.UndeliverableReason;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.incarnation.Incarnations;
import org.vikela.core.message.note.EpochStream;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteCipher;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.StreamId;

/** Seals own notes again: for a destination that was reset, and after flash damage. */
final class NoteResealer {
  /** Bounds the heap of one commit that readdresses notes. */
  private static final int MAX_READDRESSED_BYTES = 4 << 20;

  private final Kernel kernel;
  private final Membership membership;
  private final CopyBuffer buffer;
  private final Incarnations incarnations;
  private final NoteCipher cipher;
  private final OutboxLog log;
  private final PendingNotes pending;
  private final FacilityOutbox facilities;
  private final AttachmentReaddresser attachments;
  private final Transaction transaction;
  private final Timers.Timer backlogTimer;

  /**
   * By destination, the ids of the notes that later commits readdress, in send order. After a
   * restart they are of an earlier epoch, and are reported.
   */
  private final NavigableMap<Integer, Set<Long>> backlogs = new TreeMap<>();

  NoteResealer(
      Kernel kernel,
      Membership membership,
      CopyBuffer buffer,
      Incarnations incarnations,
      NoteCipher cipher,
      OutboxLog log,
      PendingNotes pending,
      FacilityOutbox facilities,
      AttachmentReaddresser attachments) {
    this.kernel = kernel;
    this.membership = membership;
    this.buffer = buffer;
    this.incarnations = incarnations;
    this.cipher = cipher;
    this.log = log;
    this.pending = pending;
    this.facilities = facilities;
    this.attachments = attachments;
    transaction = kernel.getTransaction();
    backlogTimer = kernel.getTimers().createTimer(this::continueBacklog);
  }

  /** Starts to readdress the notes that a reset {@code destination} cannot have shown. */
  void readdressNotes(Member destination) {
    OutboundStream stream = OutboundStream.load(transaction, destination.index());
    if (stream.getDestinationIncarnation() < incarnations.getIncarnation(destination)) {
      backlogs.put(destination.index(), listUnshownIds(destination));
      readdressNextBatch(destination);
    }
  }

  /** Returns whether {@code copy} is an own one that a later commit replaces. */
  boolean isScheduled(Copy copy) {
    if (attachments.isScheduled(copy)) {
      return true;
    }
    Set<Long> backlog = backlogs.get(copy.getDestination());
    if (backlog == null || !isForResetDestination(copy)) {
      return false;
    }
    SentNote note = log.findByHash(copy.getHash());
    return backlog.contains(
        note == null ? attachments.findMessageId(copy) : Long.valueOf(note.getMessageId()));
  }

  /** A new note would overtake the backlog, which lasts for a few consecutive commits. */
  void requireNoBacklog(int destination) {
    if (backlogs.containsKey(destination)) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.UNAVAILABLE,
          "the destination was reset, and its earlier notes are being readdressed; retry in a few seconds");
    }
  }

  /** The stream remembers an incarnation whose announcement has been forgotten. */
  EpochStream getSource(OutboundStream stream, Member destination) {
    long remembered = stream.getDestinationIncarnation();
    long destinationIncarnation =
        Math.max(
            incarnations.isVoid(destination, remembered) ? 0 : remembered,
            incarnations.getIncarnation(destination));
    return new EpochStream(
        new StreamId(
            membership.getSelf().index(),
            kernel.getIncarnation(),
            destination.index(),
            destinationIncarnation),
        kernel.getEpoch());
  }

  private void continueBacklog() {
    if (!backlogs.isEmpty()) {
      readdressNextBatch(Objects.requireNonNull(membership.findMember(backlogs.firstKey())));
    }
  }

  private void readdressNextBatch(Member destination) {
    Iterator<Long> backlog = Objects.requireNonNull(backlogs.get(destination.index())).iterator();
    List<SentNote> notes = new ArrayList<>();
    long byteCount = 0;
    while (backlog.hasNext()
        && notes.size() < MessageTables.MAX_NOTES_PER_COMMIT
        && byteCount < MAX_READDRESSED_BYTES) {
      SentNote note = log.findById(backlog.next());
      backlog.remove();
      Copy copy = note == null ? null : buffer.findCopy(note.hash().messageId());
      if (note != null && copy != null && isReaddressable(note)) {
        notes.add(note);
        byteCount += copy.getSizeBytes();
      }
    }
    if (!backlog.hasNext()) {
      backlogs.remove(destination.index());
    }
    if (!backlogs.isEmpty()) {
      backlogTimer.scheduleAfter(Micros.MILLISECOND);
    }
    if (!notes.isEmpty()) {
      attachments.readdressAttachments(notes);
      sealForNewIncarnation(destination, notes);
    }
  }

  /**
   * Each note keeps the tokens that are still here, so both forms together stay within the limit.
   */
  private void sealForNewIncarnation(Member destination, List<SentNote> notes) {
    OutboundStream stream = OutboundStream.load(transaction, destination.index());
    EpochStream source = getSource(stream, destination);
    long sequence = stream.getNextSequence(kernel.getIncarnation());
    // The notes keep their sequences if they are all that follow the first, in a single batch.
    if (stream.getDestinationIncarnation() < source.stream().destinationIncarnation()
        && notes.get(0).header().sequence() + notes.size() == sequence) {
      sequence -= notes.size();
    }
    for (SentNote note : notes) {
      NoteHeader header =
          stream.createHeader(
              source,
              sequence++,
              note.header().priority(),
              note.header().ttlSeconds(),
              note.getSavedMicros());
      stream.appendNote(header, note.getSavedMicros());
      SealedNote sealed =
          cipher.seal(header, destination, createEnvelope(note, log.readContent(note)));
      note.withSealedForm(sealed).saveWithIndex(transaction::put);
      Copy previous = Objects.requireNonNull(buffer.findCopy(note.hash().messageId()));
      replaceCopy(note, sealed, previous.getTokenCount());
      // If the fence was a copy's, the original may show the previous form before its own fence.
      if (previous.mayHaveLeft()) {
        buffer.markRead(Objects.requireNonNull(buffer.findCopy(sealed.getMessageId())));
      }
    }
    stream.save(transaction::put);
  }

  /**
   * Returns, in send order, the notes since the start that never left this device or were saved
   * after the reset. An older note may have left on a branch that a restore has erased. Omits a
   * retracted note unless one commit readdresses both it and its retraction.
   */
  private Set<Long> listUnshownIds(Member destination) {
    Map<Long, SentNote> notesByIndex = new TreeMap<>();
    long byteCount = 0;
    for (Copy copy : buffer.getOwnCopies(destination.index())) {
      SentNote note = isForResetDestination(copy) ? log.findByHash(copy.getHash()) : null;
      if (note != null
          && isReaddressable(note)
          && (note.header().epoch() == kernel.getEpoch()
              || kernel.getHistory().containsEpoch(note.header().epoch()))
          && (!copy.mayHaveLeft()
              || incarnations.wasFencedBefore(
                  destination.index(),
                  note.getSavedMicros(),
                  note.submission().savedWallMillis()))) {
        notesByIndex.put(note.index(), note);
        byteCount += copy.getSizeBytes();
      }
    }
    Set<Long> ids = new LinkedHashSet<>();
    notesByIndex.values().forEach(note -> ids.add(note.getMessageId()));
    // A restart between two batches would deliver a note and fail its retraction.
    boolean singleBatch =
        ids.size() <= MessageTables.MAX_NOTES_PER_COMMIT && byteCount < MAX_READDRESSED_BYTES;
    for (SentNote note : notesByIndex.values()) {
      Long retractionId = note.marks().retractionId();
      if (retractionId != null && !(singleBatch && ids.contains(retractionId))) {
        ids.remove(note.getMessageId());
      }
    }
    return ids;
  }

  /** A note that an earlier form's receipt made delivered can have a copy that never left. */
  private static boolean isReaddressable(SentNote note) {
    return note.state() != OutboxState.CANCELLED && note.state() != OutboxState.DELIVERED;
  }

  private boolean isForResetDestination(Copy copy) {
    return incarnations.findUndeliverableReason(copy.getStream())
        == UndeliverableReason.DESTINATION_RESET;
  }

  /**
   * Replaces a lost sealed form by one in the same position, so that only one of them is shown.
   * Without {@code content}, it only tells the destination not to wait. Returns false if the note
   * is from a previous handset, whose key this one lacks.
   */
  boolean resealInPlace(SentNote note, @Nullable NoteContent content, int tokenCount) {
    StreamId stream = note.header().stream();
    Member destination =
        membership.findHandset(stream.destination(), stream.destinationIncarnation());
    if (destination == null
        || Member.getGenerationOf(stream.senderIncarnation())
            != membership.getSelf().generation()) {
      return false;
    }
    NoteHeader header =
        OutboundStream.load(transaction, stream.destination())
            .addEarlierEpochs(note.header(), note.getSavedMicros(), stampMicros -> 0);
    SealedNote sealed =
        cipher.sealAlone(
            facilities.getProofs().addProofs(header), destination, createEnvelope(note, content));
    if (content != null) {
      note.withSealedForm(sealed).saveWithIndex(transaction::put);
    }
    replaceCopy(note, sealed, tokenCount);
    // The lost form may have left, so the note must be neither readdressed nor cancelled.
    buffer.markRead(Objects.requireNonNull(buffer.findCopy(sealed.getMessageId())));
    return true;
  }

  private void replaceCopy(SentNote note, SealedNote sealed, int tokenCount) {
    transaction.audit(
        new NoteEvent.NoteResealed(
            note.getMessageId(),
            sealed.getMessageId(),
            sealed.header().stream().destinationIncarnation(),
            sealed.header().sequence()));
    pending.discardCopy(note.hash());
    pending.addCopy(sealed, note.getSavedMicros(), tokenCount);
  }

  private byte[] createEnvelope(SentNote note, @Nullable NoteContent content) {
    NoteEnvelope first = log.readEnvelope(note);
    return new NoteEnvelope(
            content,
            note.submission().savedWallMillis(),
            note.getMessageId(),
            first == null ? null : first.requestDigest(),
            first == null ? 0 : first.senderStamp())
        .encode();
  }
}
