package org.vikela.core.message.inbox;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.OtherOwners;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.message.note.NoteCipher;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.NoteSignature;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.note.SendOrder;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * A note or tombstone on its way from one member's inbox to another's.
 *
 * @param content the receipt, then the signed envelope unless {@code record} is a tombstone
 * @param gaps the gaps that the note's arrival released, oldest first
 */
record CopiedNote(InboxRecord record, NoteHeader header, byte[] content, List<InboxRecord> gaps) {
  private static final int ENTRY_TAG = 1;
  private static final int HEADER_TAG = 2;
  private static final int CONTENT_TAG = 3;
  private static final int GAP_TAG = 4;

  /** For release 0.5.0, which has no {@link Fact#RETRACTED_BY}. */
  private static final int RETRACTION_ID_TAG = 5;

  static CopiedNote decode(byte[] encoded) {
    FieldReader fields = new FieldReader(encoded);
    InboxRecord record = InboxRecord.decode(fields.getBytes(ENTRY_TAG));
    Long retractionId = fields.findLong(RETRACTION_ID_TAG);
    long incarnation = record.stream().senderIncarnation();
    return new CopiedNote(
        retractionId == null
            ? record
            : record.withFacts(
                record.facts().withVersion(Fact.RETRACTED_BY, retractionId, incarnation)),
        NoteHeader.read(fields.getSection(HEADER_TAG)),
        fields.getBytes(CONTENT_TAG),
        fields.listBytes(GAP_TAG).stream().map(InboxRecord::decode).collect(Collectors.toList()));
  }

  /** {@code retractionId} names a retraction that applies to the note. */
  byte[] encode(Function<InboxRecord, byte[]> recordEncoder, @Nullable Long retractionId) {
    FieldWriter fields =
        new FieldWriter()
            .writeBytes(ENTRY_TAG, recordEncoder.apply(record))
            .writeBytes(HEADER_TAG, header.write(new ByteWriter()).toByteArray())
            .writeOptionalLong(RETRACTION_ID_TAG, retractionId);
    gaps.forEach(gap -> fields.writeBytes(GAP_TAG, recordEncoder.apply(gap)));
    return fields.writeBytes(CONTENT_TAG, content).toByteArray();
  }

  byte[] getReceipt() {
    return new ByteReader(content).readRaw(ReceiptHash.RECEIPT_BYTES);
  }

  NoteCipher.Plaintext getPlaintext() {
    byte[] receipt = getReceipt();
    byte[] envelope = Arrays.copyOfRange(content, receipt.length, content.length);
    return new NoteCipher.Plaintext(
        receipt, envelope, NoteEnvelope.decode(new ByteReader(envelope)));
  }

  SendOrder getLastShownPredecessor() {
    InboxRecord first = gaps.isEmpty() ? record : gaps.get(0);
    return SendOrder.of(first.source().stream(), first.sequence() - 1);
  }

  /** Returns whether the roster has a handset that the header can mean. */
  boolean isSenderKnown(Membership membership) {
    StreamId stream = header.stream();
    return membership.findHandset(stream.sender(), stream.senderIncarnation()) != null
        || new OtherOwners(membership.getRoster())
            .hasHandset(stream.sender(), stream.senderIncarnation());
  }

  /**
   * Returns null unless this is authentic. The result names its signer if that is one of the {@link
   * OtherOwners} of its sender's index.
   */
  @Nullable CopiedNote verifySender(Membership membership, int facility) {
    StreamId stream = header.stream();
    Predicate<PublicKeys> verifier = keys -> isAuthentic(facility, keys);
    Member sender = membership.findHandset(stream.sender(), stream.senderIncarnation());
    if (sender != null && membership.verifyHandset(sender, verifier)) {
      return this;
    }
    Member owner =
        new OtherOwners(membership.getRoster())
            .findSigner(stream.sender(), stream.senderIncarnation(), verifier);
    if (owner == null) {
      return null;
    }
    Facts facts =
        record
            .facts()
            .withVersion(Fact.SENDER_OWNER, Facts.NO_SUBJECT, OtherOwners.computeCode(owner));
    return new CopiedNote(record.withFacts(facts), header, content, gaps);
  }

  /**
   * Returns whether all parts describe one note to {@code facility}, signed unless it is deleted.
   */
  private boolean isAuthentic(int facility, PublicKeys senderKeys) {
    long sealedId = ReceiptHash.compute(getReceipt()).messageId();
    // Parsing the extension here lets the appender rely on it.
    if (header.listStatedRanges().isEmpty()
        || header.stream().destination() != facility
        || !record.source().equals(header.getSource())
        || record.sequence() != header.sequence()
        || record.lastSequence() != header.sequence()
        || !gaps.stream()
            .allMatch(gap -> gap.isGap() && gap.source().stream().destination() == facility)) {
      return false;
    } else if (!record.isNote()) {
      return record.isTombstone();
    }
    NoteCipher.Plaintext plaintext = getPlaintext();
    return record.messageId()
            == Objects.requireNonNullElse(plaintext.envelope().messageId(), sealedId)
        && NoteSignature.isSignedBy(senderKeys, header, plaintext.receipt(), plaintext.encoded());
  }
}
