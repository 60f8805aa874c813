package org.vikela.core.message.outbox;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Facility;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.FacilityEvent;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Replication;
import org.vikela.core.message.attachment.SentAttachments;
import org.vikela.core.message.attachment.SentFragment;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.facility.AttachmentReceipt;
import org.vikela.core.message.incarnation.Incarnations;
import org.vikela.core.message.note.Coverage;
import org.vikela.core.message.note.FacilityFields;
import org.vikela.core.message.note.Holder;
import org.vikela.core.message.note.Holding;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.note.SendOrder;
import org.vikela.core.message.note.TieredTable;
import org.vikela.core.message.outbox.ReplicationRow.Claim;
import org.vikela.core.message.outbox.ReplicationRow.Level;
import org.vikela.core.message.outbox.ReplicationRow.Part;

/**
 * A sender's state about its notes to facilities: their receipts' holders, their second receipts,
 * and the copies that wait for those.
 */
public final class FacilityOutbox {

  /** Bounds a row, whatever holders a peer names. */
  private static final int MAX_CLAIM_COUNT =
      4 * Facility.MAX_MEMBERS + 2 * Attachment.MAX_COUNT_PER_NOTE;

  private final Transaction transaction;
  private final Membership membership;
  private final Incarnations incarnations;
  private final CopyBuffer buffer;
  private final OutboxLog log;
  private final PendingNotes pending;
  private final SentAttachments sentAttachments;
  private final TieredTable replications;
  private final HolderLog holders;
  private final LossWarnings warnings;
  private final WarnedNotes warnedNotes;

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
    holders = new HolderLog(transaction);
    warnings = new LossWarnings(membership, incarnations, holders, log, sentAttachments);
    warnedNotes = new WarnedNotes(log, this);
    membership.addListener(member -> warnedNotes.markAllUnsettled());
    pending.setRetentionFilter(this::isRetainable);
    pending.setNoteExpiryListener(getProofs()::recordExpiry);
    sentAttachments.setFacilityNoteFilter(this::isFacilityNote);
  }

  public WarnedNotes getWarnedNotes() {
    return warnedNotes;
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
    return hasSeveralMembers(destinationIndex)
        || isSealedForEarlierKey(destinationIndex, headerReader);
  }

  /** Calls {@code headerReader} only if {@code destinationIndex} has rotated a facility key. */
  public boolean isSealedForEarlierKey(int destinationIndex, Supplier<NoteHeader> headerReader) {
    Member destination = membership.findFacility(destinationIndex);
    Facility facility = destination == null ? null : destination.facility();
    return facility != null
        && facility.keyGeneration() > 0
        && FacilityFields.isSealedBefore(headerReader.get(), facility.keyGeneration());
  }

  private boolean hasSeveralMembers(int destination) {
    return membership.listRecipients(destination).size() > 1;
  }

  /** Returns null unless {@code entry} is delivered to a facility. */
  public @Nullable Replication findReplication(OutboxEntry entry) {
    if (entry.state() != OutboxState.DELIVERED || !entry.destination().isFacility()) {
      return null;
    }
    Level level = readRow(entry.index()).level();
    if (level == Level.SINGLE_MEMBER) {
      return Replication.SINGLE_MEMBER;
    } else if (level == Level.CONFIRMED
        && !sentAttachments.lacksSecondReceipt(entry.messageId(), entry.isRecalled())) {
      return Replication.CONFIRMED;
    } else if (level == Level.CONFIRMED) {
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

  /** Returns whether the destination that received the note of {@code entry} may have lost it. */
  public boolean isLossSuspected(OutboxEntry entry) {
    return entry.retractionId() == null
        && (mayBeLost(entry)
            || (findReplication(entry) == Replication.UNCONFIRMED
                && warnings.isSecondReceiptMissing(getNote(entry), entry, readRow(entry.index()))));
  }

  /** Returns whether no surviving disk is known to have all of the delivered {@code entry}. */
  public boolean mayBeLost(OutboxEntry entry) {
    return entry.state() == OutboxState.DELIVERED
        && (entry.destination().isFacility()
            ? warnings.mayBeLost(getNote(entry), entry, readRow(entry.index()))
            : warnings.mayBeLostByDevice(getNote(entry)));
  }

  private SentNote getNote(OutboxEntry entry) {
    return Objects.requireNonNull(log.findByIndex(entry.index()));
  }

  /** Returns whether retention has erased the note of {@code entry}, and its loss is suspected. */
  boolean isWarnedTombstone(OutboxEntry entry) {
    return readRow(entry.index()).erasedByRetention() && isLossSuspected(entry);
  }

  /**
   * Returns the indexes of the destination of {@code entry}, and of the aliases that it had when
   * the note was saved. A row of release 0.4.0 gets the present aliases.
   */
  public List<Integer> listAddressIndexes(OutboxEntry entry) {
    int version = getNote(entry).submission().destinationVersion();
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
    discardUnretainable(buffer.getCopies(destination));
  }

  private void discardUnretainable(Collection<Copy> copies) {
    for (Copy copy : new ArrayList<>(copies)) {
      if (copy.isRetained() && !isRetainable(copy)) {
        pending.discardCopy(copy.getHash());
      }
    }
  }

  /**
   * A retracted note must not arrive after its retraction has expired, and a confirmed one takes no
   * more receipts.
   */
  private boolean isRetainable(Copy copy) {
    if (membership.findFacility(copy.getDestination()) == null
        || !copy.mayHaveLeft()
        || copy.isPlaceholder()) {
      return false;
    }
    SentFragment form = copy.isFragment() ? sentAttachments.findSealedForm(copy.getHash()) : null;
    SentNote note = form == null ? log.findByHash(copy.getHash()) : log.findById(form.messageId());
    return note != null
        && note.marks().retractionId() == null
        && findReplication(log.toEntry(note)) != Replication.CONFIRMED;
  }

  /** Records whether retention, and no person, has deleted the note with {@code index}. */
  public void setErasedByRetention(long index, boolean erased) {
    ReplicationRow row = readRow(index);
    if (row.erasedByRetention() != erased) {
      replications.putPacked(
          MessageTables.encodeKey(index),
          new ReplicationRow(row.level(), row.claims(), erased).encode());
    }
  }

  /** Packs the row of the erased note with {@code index}. */
  public void packNote(long index) {
    replications.packRow(MessageTables.encodeKey(index));
  }

  /** Returns the last note to {@code facility} that has a receipt. */
  public SendOrder findReceipted(int facility) {
    return getProofs().findReceipted(facility);
  }

  FacilityProofs getProofs() {
    return new FacilityProofs(transaction, membership);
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

  /** Applies a verified second receipt, or the sole receipt of {@code soleHolder}. */
  public void reportReplicated(ReceiptHash hash, int facility, @Nullable Holder soleHolder) {
    SentNote note = log.findByHash(hash);
    if (note != null && note.header().stream().destination() == facility) {
      updateReplication(note, soleHolder != null);
      if (soleHolder != null) {
        addClaim(note, new Claim(Part.WHOLE, soleHolder));
      }
    }
    // A copy outlives the deletion of its outbox entry.
    Copy copy = buffer.findCopy(hash.messageId());
    if (copy != null && copy.getDestination() == facility) {
      pending.discardCopy(hash);
    }
    discardUnretainable(buffer.getOwnFragments(facility));
  }

  /**
   * The text's second receipt outranks {@code single_member} only together with those of the
   * attachments, which an only member cannot issue and a later one may not.
   */
  private void updateReplication(SentNote note, boolean sole) {
    ReplicationRow row = readRow(note.index());
    boolean textConfirmed = row.level() == Level.CONFIRMED;
    boolean attachmentUnconfirmed =
        row.level() != Level.AWAITED
            && sentAttachments.lacksSecondReceipt(
                note.getMessageId(), log.toEntry(note).isRecalled());
    if (textConfirmed && !(sole && attachmentUnconfirmed)) {
      return;
    }
    if (attachmentUnconfirmed && (textConfirmed || !sole)) {
      sentAttachments.markTextReplicated(note.getMessageId());
    }
    if (sole) {
      writeRow(note, row.withLevel(Level.SINGLE_MEMBER));
    } else if (!attachmentUnconfirmed) {
      writeRow(note, row.withLevel(Level.CONFIRMED));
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
  public void reportReplicated(AttachmentReceipt receipt, int facility, @Nullable Holding holding) {
    SentNote sent = log.findById(receipt.messageId());
    if (sent != null && sent.header().stream().destination() == facility) {
      sentAttachments.reportReplicated(receipt.messageId(), receipt.position());
      if (holding != null) {
        addClaims(sent, Part.ATTACHMENT, receipt.position(), holding);
      }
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
    discardUnretainable(buffer.getOwnFragments(facility));
  }

  /** The first receipt of such a fragment would make its note unconfirmed again. */
  boolean isFragmentOfConfirmedNote(ReceiptHash hash) {
    Long messageId = sentAttachments.findMessageId(hash);
    OutboxEntry entry = messageId == null ? null : log.findEntry(messageId);
    return entry != null && findReplication(entry) == Replication.CONFIRMED;
  }

  /** Key tags collide. A confirmed fragment that release 0.4.0 stored has no sealed form's row. */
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

  /**
   * The key that {@code note} was sealed for went with its copy, so any loss of a member counts.
   */
  private boolean needsLateSecondReceipt(SentNote note) {
    int destination = note.header().stream().destination();
    return membership.findFacility(destination) != null
        && (hasSeveralMembers(destination) || warnings.mayHaveLostMemberSince(note));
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
    getProofs().recordReceipt(note.header());
    if (finished) {
      writeRow(note, readRow(note.index()).withLevel(Level.SINGLE_MEMBER));
      if (readRow(note.index()).listHolders(Part.TEXT).isEmpty()) {
        presumeHolders(note);
      }
      if (copy != null) {
        discardConfirmedFragments(copy);
      }
    }
  }

  /** Records the {@code holding} of a receipt with {@code hash}, of a note or a fragment. */
  void recordHolding(ReceiptHash hash, @Nullable Holding holding) {
    if (holding == null) {
      return;
    }
    SentFragment fragment = sentAttachments.findSealedForm(hash);
    SentNote note = fragment == null ? log.findByHash(hash) : log.findById(fragment.messageId());
    if (note == null) {
      return;
    }
    int destination = note.header().stream().destination();
    if (membership.findFacility(destination) != null) {
      addClaims(note, fragment == null ? Part.TEXT : Part.FRAGMENT, 0, holding);
      if (hash.equals(note.hash())) {
        boolean wasCovered =
            holders.isCovered(note.header(), other -> !other.equals(holding.holder()));
        getProofs().recordHolding(note, holding, buffer, wasCovered);
      }
    }
    for (Coverage coverage : Coverage.decodeAll(holding.coverage())) {
      NoteHeader anchor = findAnchor(coverage, hash.equals(note.hash()) ? note : null);
      if (anchor != null && anchor.stream().destination() == destination) {
        holders.recordCoverage(
            holding.holder(), coverage, anchor, warnings.createLossFilter(destination));
      }
    }
  }

  /** Returns null if this outbox lacks the anchor of {@code coverage}, or has readdressed it. */
  private @Nullable NoteHeader findAnchor(Coverage coverage, @Nullable SentNote receipted) {
    Coverage.Anchor anchor = coverage.anchor();
    SentNote note = anchor == null ? receipted : log.findById(anchor.messageId());
    return note != null
            && (anchor == null
                || anchor.destinationIncarnation()
                    == note.header().stream().destinationIncarnation())
        ? note.header()
        : null;
  }

  private void addClaims(SentNote note, Part part, int position, Holding holding) {
    addClaim(note, new Claim(part, holding.holder(), position));
    if (holding.colleague() != null) {
      addClaim(note, new Claim(part, holding.colleague(), position));
    }
  }

  /** No loss is known since {@code note} was saved, so a present disk issued its receipt. */
  private void presumeHolders(SentNote note) {
    int facility = note.header().stream().destination();
    for (int index : membership.listRecipients(facility)) {
      Member member = membership.findMember(index);
      if (member != null) {
        Holder known = incarnations.getHolder(member, facility);
        long incarnation = Math.max(known.incarnation(), holders.getIncarnation(index));
        addClaim(
            note,
            new Claim(
                Part.PRESUMED_TEXT, new Holder(index, incarnation, known.joinedGeneration())));
      }
    }
  }

  private void addClaim(SentNote note, Claim claim) {
    ReplicationRow row = readRow(note.index());
    if (row.claims().contains(claim) || row.claims().size() >= MAX_CLAIM_COUNT) {
      return;
    }
    if (holders.recordHolder(claim.holder())) {
      warnedNotes.markAllUnsettled();
    }
    warnedNotes.markUnsettled(note.index());
    writeRow(note, row.withClaim(claim));
  }

  private ReplicationRow readRow(long index) {
    byte[] row = replications.findRow(MessageTables.encodeKey(index));
    return row == null ? ReplicationRow.EMPTY : ReplicationRow.decode(row);
  }

  private void writeRow(SentNote note, ReplicationRow row) {
    transaction.put(MessageTables.REPLICATION, note.encodeKey(), row.encode());
  }
}
