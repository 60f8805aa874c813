package org.vikela.core.message.outbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Facility;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.FacilityEvent;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.Replication;
import org.vikela.core.message.attachment.SentAttachments;
import org.vikela.core.message.attachment.SentFragment;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.facility.AttachmentReceipt;
import org.vikela.core.message.facility.SecondReceipt;
import org.vikela.core.message.incarnation.Incarnations;
import org.vikela.core.message.note.FacilityFields;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.Predecessors;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.SendOrder;
import org.vikela.core.message.note.TieredTable;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * A sender's state about its notes to facilities: the proofs in their headers, and second receipts.
 */
public final class FacilityOutbox {
  private static final int RECEIPTED_ROW = 0;
  private static final int LAST_NOTE_ROW = 1;
  private static final byte[] CONFIRMED = {1};
  private static final byte[] SINGLE_MEMBER = {2};
  private static final byte[] SINGLE_MEMBER_LOST = {3};
  private static final byte[] SINGLE_MEMBER_EXPIRED = {4};

  private final Transaction transaction;
  private final Membership membership;
  private final Incarnations incarnations;
  private final CopyBuffer buffer;
  private final OutboxLog log;
  private final PendingNotes pending;
  private final SentAttachments sentAttachments;
  private final TieredTable replications;

  FacilityOutbox(
      Transaction transaction,
      Membership membership,
      Incarnations incarnations,
      CopyBuffer buffer,
      OutboxLog log,
      PendingNotes pending,
      SentAttachments sentAttachments) {
    this.transaction = transaction;
    this.membership = membership;
    this.buffer = buffer;
    this.log = log;
    this.pending = pending;
    this.incarnations = incarnations;
    this.sentAttachments = sentAttachments;
    replications =
        TieredTable.forLog(
            transaction, MessageTables.REPLICATION, MessageTables.PACKED_REPLICATION);
    pending.setRetentionFilter(this::isRetainable);
    sentAttachments.setFacilityNoteFilter(this::isFacilityNote);
  }

  private boolean isFacilityNote(long messageId) {
    SentNote note = log.findById(messageId);
    return note != null && membership.findFacility(note.header().stream().destination()) != null;
  }

  /**
   * Returns whether {@code copy} outlives its first receipt. If it is sealed for an earlier key,
   * that receipt may be from a removed member, and the only remaining one may lack the note. So may
   * a member that was fenced since.
   */
  public boolean needsSecondReceipt(Copy copy) {
    return needsSecondReceipt(copy, () -> buffer.readHeader(copy));
  }

  /** The same for a {@code copy} that the buffer need not hold. */
  public boolean needsSecondReceipt(Copy copy, Supplier<NoteHeader> headerReader) {
    return needsSecondReceipt(copy.getDestination(), headerReader)
        || (membership.findFacility(copy.getDestination()) != null
            && incarnations.mayHaveFencedMemberSince(
                copy.getDestination(), copy.getCreatedMicros()));
  }

  /** Calls {@code headerReader} only if {@code destinationIndex} is a facility with one member. */
  public boolean needsSecondReceipt(int destinationIndex, Supplier<NoteHeader> headerReader) {
    Member destination = membership.findFacility(destinationIndex);
    Facility facility = destination == null ? null : destination.facility();
    return facility != null
        && (hasSeveralMembers(destinationIndex)
            || FacilityFields.isSealedBefore(headerReader.get(), facility.keyGeneration()));
  }

  private boolean hasSeveralMembers(int destination) {
    return membership.listRecipients(destination).size() > 1;
  }

  /** Returns null unless {@code entry} is delivered to a facility. */
  public @Nullable Replication findReplication(OutboxEntry entry) {
    if (entry.state() != OutboxState.DELIVERED || !entry.destination().isFacility()) {
      return null;
    }
    byte[] row = replications.findRow(MessageTables.encodeKey(entry.index()));
    if (Arrays.equals(row, SINGLE_MEMBER)
        || Arrays.equals(row, SINGLE_MEMBER_LOST)
        || Arrays.equals(row, SINGLE_MEMBER_EXPIRED)) {
      return Replication.SINGLE_MEMBER;
    } else if (row != null
        && !sentAttachments.lacksSecondReceipt(entry.messageId(), entry.isRecalled())) {
      return Replication.CONFIRMED;
    } else if (row != null) {
      return entry.age().minimumMicros() <= entry.ttlMicros()
              && !membership.isWithdrawn()
              && !entry.destination().revoked()
          ? Replication.PENDING
          : Replication.UNCONFIRMED;
    }
    SentNote note = log.findByIndex(entry.index());
    Copy copy = note == null ? null : buffer.findCopy(note.hash().messageId());
    return copy != null && !copy.isRetained() ? Replication.PENDING : Replication.UNCONFIRMED;
  }

  /**
   * Returns whether a missing second receipt is more than late: the facility has lost a disk since
   * the note was saved, no second member is left, or the receipt has had the note's lifetime once
   * more (journal/facility-receipts.md). It is also true after {@link #recordMemberLoss}.
   */
  public boolean isLossSuspected(OutboxEntry entry) {
    if (entry.destination().isFacility()
        && Arrays.equals(
            replications.findRow(MessageTables.encodeKey(entry.index())), SINGLE_MEMBER_LOST)) {
      return entry.retractionId() == null;
    }
    SentNote note =
        findReplication(entry) == Replication.UNCONFIRMED ? log.findByIndex(entry.index()) : null;
    long timeoutMicros = entry.ttlMicros() + SecondReceipt.computeGraceMicros(entry.ttlMicros());
    return note != null
        && entry.retractionId() == null
        && (entry.age().estimateMicros() >= timeoutMicros
            || entry.destination().revoked()
            || !hasSeveralMembers(entry.destination().index())
            || incarnations.mayHaveLostMemberSince(
                entry.destination().index(), note.getSavedMicros()));
  }

  /**
   * Warns of the {@code single_member} notes for {@code facility} that were within their lifetime
   * or grace period when it lost a disk at {@code lossMicros}.
   *
   * @param latestStampMicros the latest value of the age clock that can precede the loss
   */
  public void recordMemberLoss(int facility, long lossMicros, long latestStampMicros) {
    long maxAgeMicros = computeLossWindowMicros(Priority.ROUTINE.getDefaultTtlMicros());
    for (long index = log.getEntryCount(); index > 0; index--) {
      SentNote note = log.findByIndex(index);
      if (note == null) {
        continue;
      }
      long ageMicros = lossMicros - note.getSavedMicros();
      long ttlMicros = note.header().ttlSeconds() * Micros.SECOND;
      if (ageMicros > maxAgeMicros) {
        return;
      } else if (note.header().stream().destination() == facility
          && note.getSavedMicros() <= latestStampMicros
          && ageMicros <= computeLossWindowMicros(ttlMicros)
          && Arrays.equals(
              replications.findRow(note.encodeKey()),
              note.submission().erased() ? SINGLE_MEMBER_EXPIRED : SINGLE_MEMBER)) {
        transaction.put(MessageTables.REPLICATION, note.encodeKey(), SINGLE_MEMBER_LOST);
        log.markUnsettled(index);
      }
    }
  }

  /** Raises {@code lossMicros} to the stamp of the last note that {@code facility} confirmed. */
  public long clampLossMicros(int facility, long lossMicros) {
    for (long index = log.getEntryCount(); index > 0; index--) {
      SentNote note = log.findByIndex(index);
      if (note != null
          && (note.getSavedMicros() <= lossMicros
              || (note.header().stream().destination() == facility
                  && replications.findRow(note.encodeKey()) != null))) {
        return Math.max(lossMicros, note.getSavedMicros());
      }
    }
    return lossMicros;
  }

  /** Returns the age up to which {@link #recordMemberLoss} warns of a note. */
  public static long computeLossWindowMicros(long ttlMicros) {
    long cappedMicros = Math.min(ttlMicros, Priority.ROUTINE.getDefaultTtlMicros());
    return cappedMicros + SecondReceipt.computeGraceMicros(cappedMicros);
  }

  /**
   * Returns the indexes of the destination of {@code entry}, and of the aliases that it had when
   * the note was saved. A row of release 0.4.0 gets the present aliases.
   */
  public List<Integer> listAddressIndexes(OutboxEntry entry) {
    int version =
        Objects.requireNonNull(log.findByIndex(entry.index())).submission().destinationVersion();
    List<Integer> indexes = new ArrayList<>(List.of(entry.destination().index()));
    membership.getRoster().listEntries(entry.destination().index()).stream()
        .filter(signed -> version == 0 || signed.getMember().version() <= version)
        .findFirst()
        .map(signed -> signed.getMember().facility())
        .ifPresent(facility -> indexes.addAll(facility.aliasIndexes()));
    return indexes;
  }

  /** Discards the retained copies for {@code destination} whose notes are retracted. */
  public void discardRetractedCopies(int destination) {
    for (Copy copy : new ArrayList<>(buffer.getCopies(destination))) {
      if (copy.isRetained() && !isRetainable(copy)) {
        pending.discardCopy(copy.getHash());
      }
    }
  }

  /** A retracted note must not arrive after its retraction has expired. */
  private boolean isRetainable(Copy copy) {
    if (membership.findFacility(copy.getDestination()) == null
        || !copy.mayHaveLeft()
        || copy.isPlaceholder()) {
      return false;
    }
    SentFragment form = copy.isFragment() ? sentAttachments.findSealedForm(copy.getHash()) : null;
    SentNote note = form == null ? log.findByHash(copy.getHash()) : log.findById(form.messageId());
    return note != null && note.marks().retractionId() == null;
  }

  /**
   * Records whether retention, and not the user, deleted the {@code single_member} note with {@code
   * index}. {@link #recordMemberLoss} warns of an erased note only if it is {@code expired}.
   */
  public void setExpired(long index, boolean expired) {
    byte[] key = MessageTables.encodeKey(index);
    if (Arrays.equals(replications.findRow(key), expired ? SINGLE_MEMBER : SINGLE_MEMBER_EXPIRED)) {
      replications.putPacked(key, expired ? SINGLE_MEMBER_EXPIRED : SINGLE_MEMBER);
    }
  }

  /** Packs the row of the erased note with {@code index}. */
  public void packNote(long index) {
    replications.packRow(MessageTables.encodeKey(index));
  }

  /** Returns the last note to {@code facility} that has a receipt. */
  public SendOrder findReceipted(int facility) {
    byte[] row =
        transaction.get(MessageTables.FACILITY_OUTBOUND, encodeKey(facility, RECEIPTED_ROW));
    return row == null ? SendOrder.NONE : SendOrder.read(new ByteReader(row));
  }

  /** Returns the first unexpired own copy for any {@code destination} that no receipt covers. */
  public @Nullable Copy findOldestPending(int destination) {
    SendOrder receipted = findReceipted(destination);
    return buffer.getOwnCopies(destination).stream()
        .filter(copy -> !copy.isRetained())
        .filter(copy -> SendOrder.of(copy.getStream(), copy.getSequence()).isAfter(receipted))
        .findFirst()
        .orElse(null);
  }

  /** Applies a verified second or {@code sole} receipt, which follows the first. */
  public void reportReplicated(ReceiptHash hash, int facility, boolean sole) {
    SentNote note = log.findByHash(hash);
    if (note != null && note.header().stream().destination() == facility) {
      updateReplication(note, sole);
    }
    // A copy outlives the deletion of its outbox entry.
    Copy copy = buffer.findCopy(hash.messageId());
    if (copy != null && copy.getDestination() == facility) {
      pending.discardCopy(hash);
    }
  }

  /**
   * The text's second receipt outranks {@code single_member} only together with those of the
   * attachments, which an only member cannot issue and a later one may not.
   */
  private void updateReplication(SentNote note, boolean sole) {
    byte[] row = replications.findRow(note.encodeKey());
    boolean textConfirmed = Arrays.equals(row, CONFIRMED);
    boolean attachmentUnconfirmed =
        row != null
            && sentAttachments.lacksSecondReceipt(
                note.getMessageId(), log.toEntry(note).isRecalled());
    if (textConfirmed && !(sole && attachmentUnconfirmed)) {
      return;
    }
    if (attachmentUnconfirmed && (textConfirmed || !sole)) {
      sentAttachments.markTextReplicated(note.getMessageId());
    }
    if (sole) {
      transaction.put(MessageTables.REPLICATION, note.encodeKey(), SINGLE_MEMBER);
    } else if (!attachmentUnconfirmed) {
      transaction.put(MessageTables.REPLICATION, note.encodeKey(), CONFIRMED);
      transaction.audit(new FacilityEvent.Replicated(note.getMessageId()));
    }
    pending.discardPlaceholdersBefore(note.header());
  }

  /** Applies a verified completion receipt, unless it would make its note unconfirmed again. */
  public void reportComplete(AttachmentReceipt receipt, int facility) {
    OutboxEntry entry = log.findEntry(receipt.messageId());
    if (entry != null
        && entry.destination().index() == facility
        && findReplication(entry) != Replication.CONFIRMED) {
      sentAttachments.reportComplete(receipt.messageId(), receipt.position());
    }
  }

  /** Applies the verified second receipt of an attachment. */
  public void reportReplicated(AttachmentReceipt receipt, int facility) {
    SentNote sent = log.findById(receipt.messageId());
    if (sent != null && sent.header().stream().destination() == facility) {
      sentAttachments.reportReplicated(receipt.messageId(), receipt.position());
      if (sentAttachments.isTextReplicated(receipt.messageId())) {
        updateReplication(sent, false);
      }
    }
    for (Copy fragment : new ArrayList<>(buffer.getOwnFragments(facility))) {
      if (receipt.coversCopy(fragment) && !isOfAnotherAttachment(fragment, receipt)) {
        sentAttachments.reportDelivered(fragment.getHash(), false);
        pending.discardCopy(fragment.getHash());
      }
    }
  }

  /** The first receipt of such a fragment would make its note unconfirmed again. */
  boolean isFragmentOfConfirmedNote(ReceiptHash hash) {
    Long messageId = sentAttachments.findMessageId(hash);
    OutboxEntry entry = messageId == null ? null : log.findEntry(messageId);
    return entry != null && findReplication(entry) == Replication.CONFIRMED;
  }

  /** Key tags collide. Release 0.4.0 deleted a sealed form's row at its first receipt. */
  private boolean isOfAnotherAttachment(Copy fragment, AttachmentReceipt receipt) {
    SentFragment sent = sentAttachments.findSealedForm(fragment.getHash());
    return sent != null
        && (sent.messageId() != receipt.messageId() || sent.position() != receipt.position());
  }

  /** Returns whether the own note or fragment with {@code hash} stays after its first receipt. */
  boolean isCopyKept(ReceiptHash hash) {
    Copy copy = buffer.findCopy(hash.messageId());
    return copy != null
        && membership.findFacility(copy.getDestination()) != null
        && (!copy.isFragment() || isFragmentKept(copy));
  }

  /**
   * A fragment stays as long as its note's copy, which has the same expiry. If a member joins
   * before the note's receipt, both need a second one.
   */
  private boolean isFragmentKept(Copy fragment) {
    return needsSecondReceipt(fragment)
        || buffer.getOwnCopies(fragment.getDestination()).stream()
            .anyMatch(note -> note.getExpiryMicros() == fragment.getExpiryMicros());
  }

  private void discardConfirmedFragments(Copy discardedNote) {
    for (Copy fragment : new ArrayList<>(buffer.getOwnFragments(discardedNote.getDestination()))) {
      if (fragment.getExpiryMicros() == discardedNote.getExpiryMicros()
          && sentAttachments.findMessageId(fragment.getHash()) == null
          && !isFragmentKept(fragment)) {
        pending.discardCopy(fragment.getHash());
      }
    }
  }

  /** The key that {@code note} was sealed for went with its copy, so the time of a loss decides. */
  private boolean needsLateSecondReceipt(SentNote note) {
    int destination = note.header().stream().destination();
    return membership.findFacility(destination) != null
        && (hasSeveralMembers(destination)
            || incarnations.mayHaveLostMemberSince(destination, note.getSavedMicros()));
  }

  /** Records the first receipt of any note, and discards its copy unless a second is due. */
  void recordDelivery(SentNote note) {
    int destination = note.header().stream().destination();
    Copy copy = buffer.findCopy(note.hash().messageId());
    boolean finished = copy == null ? !needsLateSecondReceipt(note) : !needsSecondReceipt(copy);
    if (finished) {
      pending.discardCopy(note.hash());
      pending.discardPlaceholdersBefore(note.header());
    }
    if (membership.findFacility(destination) == null) {
      return;
    }
    SendOrder order = SendOrder.of(note.header());
    if (order.isAfter(findReceipted(destination))) {
      saveRow(destination, RECEIPTED_ROW, order.write(new ByteWriter()));
    }
    if (finished) {
      transaction.put(MessageTables.REPLICATION, note.encodeKey(), SINGLE_MEMBER);
      if (copy != null) {
        discardConfirmedFragments(copy);
      }
    }
  }

  /** Records any new note, whose receipt the next one may name. */
  void recordNote(SealedNote sealed) {
    int destination = sealed.header().stream().destination();
    if (membership.findFacility(destination) != null) {
      saveRow(
          destination,
          LAST_NOTE_ROW,
          SendOrder.of(sealed.header()).write(new ByteWriter()).writeLong(sealed.getMessageId()));
    }
  }

  /**
   * Adds to a complete {@code header}, if it is for a facility, what lets a member skip
   * predecessors.
   */
  NoteHeader addProofs(NoteHeader header) {
    int destination = header.stream().destination();
    if (membership.findFacility(destination) == null) {
      return header;
    }
    SendOrder previous = SendOrder.NONE;
    for (Predecessors range : header.listPredecessors()) {
      if (range.firstSequence() <= range.lastSequence()) {
        previous = SendOrder.of(range.source().stream(), range.lastSequence());
      }
    }
    SendOrder receipted = findReceipted(destination);
    return FacilityFields.addProofs(
        OutboundStream.load(transaction, destination).addOmittedEpochs(header),
        receipted,
        previous.isAfter(receipted) ? findSealedId(destination, previous) : null);
  }

  /** Adds the proofs of the {@code cancelled} note to the header of its {@code placeholder}. */
  NoteHeader copyProofs(NoteHeader cancelled, NoteHeader placeholder) {
    int destination = cancelled.stream().destination();
    return membership.findFacility(destination) == null
        ? placeholder
        : FacilityFields.addProofs(
            placeholder,
            findReceipted(destination),
            FacilityFields.readFrom(cancelled).predecessorId());
  }

  /**
   * Makes the note after {@code lastSequence} name the predecessor of the {@code cancelled} note.
   */
  void restorePredecessor(NoteHeader cancelled, long lastSequence) {
    Long predecessorId = FacilityFields.readFrom(cancelled).predecessorId();
    if (predecessorId != null) {
      saveRow(
          cancelled.stream().destination(),
          LAST_NOTE_ROW,
          SendOrder.of(cancelled.stream(), lastSequence)
              .write(new ByteWriter())
              .writeLong(predecessorId));
    }
  }

  private @Nullable Long findSealedId(int facility, SendOrder order) {
    byte[] row =
        transaction.get(MessageTables.FACILITY_OUTBOUND, encodeKey(facility, LAST_NOTE_ROW));
    ByteReader reader = row == null ? null : new ByteReader(row);
    return reader != null && SendOrder.read(reader).equals(order) ? reader.readLong() : null;
  }

  private void saveRow(int facility, int rowCode, ByteWriter row) {
    transaction.put(
        MessageTables.FACILITY_OUTBOUND, encodeKey(facility, rowCode), row.toByteArray());
  }

  private static byte[] encodeKey(int facility, int rowCode) {
    return new ByteWriter().writeVarint(facility).writeByte(rowCode).toByteArray();
  }
}
