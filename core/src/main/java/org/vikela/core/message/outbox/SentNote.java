package org.vikela.core.message.outbox;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.message.api.ContentMatch;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.UndeliverableReason;
import org.vikela.core.message.note.HeaderExtension;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.platform.TableMigration;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * A row of the outbox.
 *
 * @param hash that of the latest sealed form of the note
 * @param header that form's header, without its extension
 */
record SentNote(
    long index,
    Submission submission,
    ReceiptHash hash,
    NoteHeader header,
    OutboxState state,
    @Nullable UndeliverableReason reason,
    Marks marks) {
  /** The index in these lists is the stored code. */
  static final List<OutboxState> STATES =
      List.of(
          OutboxState.SAVED,
          OutboxState.DELIVERED,
          OutboxState.EXPIRED_UNCONFIRMED,
          OutboxState.UNDELIVERABLE,
          OutboxState.CANCELLED);

  static final List<UndeliverableReason> REASONS =
      List.of(
          UndeliverableReason.DESTINATION_RESET,
          UndeliverableReason.DESTINATION_REPLACED,
          UndeliverableReason.DESTINATION_REVOKED,
          UndeliverableReason.SENDER_REVOKED,
          UndeliverableReason.DAMAGED);

  private static final int MESSAGE_ID_TAG = 1;
  private static final int SEQUENCE_TAG = 2;
  private static final int SIZE_TAG = 3;
  private static final int DIGEST_TAG = 4;
  private static final int WALL_TAG = 5;
  private static final int SAVED_TAG = 6;
  private static final int HASH_TAG = 7;
  private static final int HEADER_TAG = 8;
  private static final int STATE_TAG = 9;
  private static final int REASON_TAG = 10;
  private static final int DISMISSED_TAG = 11;
  private static final int RESENT_AS_TAG = 12;
  private static final int RETRACTION_ID_TAG = 13;
  private static final int ERASED_TAG = 20;
  private static final int IDEMPOTENCY_KEY_TAG = 21;
  private static final int INCOMPLETE_TAG = 22;
  private static final int ERASED_FIELDS_TAG = 23;
  private static final int COPY_LIMIT_TAG = 24;
  private static final int DESTINATION_VERSION_TAG = 25;
  private static final int PART_DIGESTS_TAG = 26;
  private static final int ERASED_SUMMARY_TAG = 27;
  private static final int ERASED_REQUEST_DIGEST_TAG = 28;

  private static final long TOMBSTONE_DIGEST_MASK = 0xffff_ffffL;

  /**
   * What only erasure changes about a note. {@code savedMicros} is on the age clock, and {@code
   * contentDigest} is set only for a note with an idempotency key. An {@code incomplete} note was
   * erased while an attachment had no receipt. {@code erasedFieldMask} has a bit for each erased
   * {@link InheritedField}. {@code copyLimit} and the roster's {@code destinationVersion} are those
   * at the time of saving, or 0 in a row of release 0.4.0.
   */
  record Submission(
      long messageId,
      long sequence,
      int sizeBytes,
      long contentDigest,
      long savedWallMillis,
      long savedMicros,
      String idempotencyKey,
      boolean erased,
      boolean incomplete,
      int erasedFieldMask,
      int copyLimit,
      int destinationVersion,
      PartDigests partDigests,
      @Nullable ContentSummary erasedSummary,
      @Nullable Long erasedRequestDigest) {}

  /**
   * What the app has recorded about a note. See {@link org.vikela.core.message.api.OutboxEntry}.
   */
  record Marks(boolean dismissed, @Nullable Long resentAs, @Nullable Long retractionId) {}

  /** Creates a note with no mark. */
  SentNote(
      long index,
      Submission submission,
      ReceiptHash hash,
      NoteHeader header,
      OutboxState state,
      @Nullable UndeliverableReason reason) {
    this(index, submission, hash, header, state, reason, new Marks(false, null, null));
  }

  static SentNote decode(long index, byte[] row) {
    FieldReader fields = new FieldReader(row);
    return new SentNote(
        index,
        new Submission(
            fields.getLong(MESSAGE_ID_TAG),
            fields.getVarint(SEQUENCE_TAG),
            fields.getBounded(SIZE_TAG, NoteRequest.MAX_BODY_BYTES),
            fields.getLong(DIGEST_TAG),
            fields.getLong(WALL_TAG),
            fields.getVarint(SAVED_TAG),
            fields.getString(IDEMPOTENCY_KEY_TAG, ""),
            fields.getBoolean(ERASED_TAG),
            fields.getBoolean(INCOMPLETE_TAG),
            (int) fields.getVarint(ERASED_FIELDS_TAG, 0),
            (int) fields.getVarint(COPY_LIMIT_TAG, 0),
            (int) fields.getVarint(DESTINATION_VERSION_TAG, 0),
            PartDigests.readField(fields, PART_DIGESTS_TAG),
            fields.hasField(ERASED_SUMMARY_TAG)
                ? ContentSummary.decode(fields.getSection(ERASED_SUMMARY_TAG))
                : null,
            fields.findLong(ERASED_REQUEST_DIGEST_TAG)),
        ReceiptHash.read(fields.getSection(HASH_TAG)),
        NoteHeader.read(fields.getSection(HEADER_TAG)),
        STATES.get(fields.getBounded(STATE_TAG, STATES.size() - 1)),
        fields.hasField(REASON_TAG)
            ? REASONS.get(fields.getBounded(REASON_TAG, REASONS.size() - 1))
            : null,
        new Marks(
            fields.getBoolean(DISMISSED_TAG),
            fields.findLong(RESENT_AS_TAG),
            fields.findLong(RETRACTION_ID_TAG)));
  }

  byte[] encode() {
    FieldWriter fields =
        new FieldWriter()
            .writeLong(MESSAGE_ID_TAG, submission.messageId)
            .writeVarint(SEQUENCE_TAG, submission.sequence)
            .writeVarint(SIZE_TAG, submission.sizeBytes)
            .writeLong(DIGEST_TAG, submission.contentDigest)
            .writeLong(WALL_TAG, submission.savedWallMillis)
            .writeVarint(SAVED_TAG, submission.savedMicros)
            .writeString(IDEMPOTENCY_KEY_TAG, submission.idempotencyKey)
            .writeBoolean(ERASED_TAG, submission.erased)
            .writeBoolean(INCOMPLETE_TAG, submission.incomplete)
            .writeVarint(ERASED_FIELDS_TAG, submission.erasedFieldMask)
            .writeVarint(COPY_LIMIT_TAG, submission.copyLimit)
            .writeVarint(DESTINATION_VERSION_TAG, submission.destinationVersion)
            .writeBytes(HASH_TAG, hash.write(new ByteWriter()).toByteArray())
            .writeBytes(HEADER_TAG, header.write(new ByteWriter()).toByteArray())
            .writeVarint(STATE_TAG, STATES.indexOf(state))
            .writeBoolean(DISMISSED_TAG, marks.dismissed);
    fields.writeOptionalLong(RESENT_AS_TAG, marks.resentAs);
    fields.writeOptionalLong(RETRACTION_ID_TAG, marks.retractionId);
    fields.writeOptionalLong(ERASED_REQUEST_DIGEST_TAG, submission.erasedRequestDigest);
    submission.partDigests.writeField(fields, PART_DIGESTS_TAG);
    if (submission.erasedSummary != null) {
      fields.writeBytes(ERASED_SUMMARY_TAG, submission.erasedSummary.encode());
    }
    if (reason != null) {
      fields.writeVarint(REASON_TAG, REASONS.indexOf(reason));
    }
    return fields.toByteArray();
  }

  byte[] encodeKey() {
    return MessageTables.encodeKey(index);
  }

  /** Stores the row, and the entry by which a receipt for its sealed form finds it. */
  void saveWithIndex(TableMigration.RowWriter target) {
    target.put(MessageTables.OUTBOX, encodeKey(), encode());
    target.put(
        MessageTables.OUTBOX_INDEX,
        MessageTables.encodeKey(hash.messageId()),
        new ByteWriter(2 * Long.BYTES).writeLong(index).writeLong(hash.suffix()).toByteArray());
  }

  long getMessageId() {
    return submission.messageId;
  }

  long getSavedMicros() {
    return submission.savedMicros;
  }

  SentNote withState(OutboxState nextState, @Nullable UndeliverableReason nextReason) {
    return new SentNote(index, submission, hash, header, nextState, nextReason, marks);
  }

  ContentMatch compareContent(NoteContent content) {
    long mask = submission.erased ? TOMBSTONE_DIGEST_MASK : ~0L;
    if (submission.contentDigest == 0) {
      return ContentMatch.UNKNOWN;
    }
    return submission.contentDigest == (content.computeDigest() & mask)
        ? ContentMatch.EQUAL
        : ContentMatch.DIFFERENT;
  }

  /** Returns whether both notes have the digest of one request, which outlives damaged content. */
  boolean hasSameDigest(SentNote other) {
    return submission.contentDigest != 0
        && ((submission.contentDigest ^ other.submission.contentDigest) & TOMBSTONE_DIGEST_MASK)
            == 0;
  }

  /** Returns whether {@code later} is known to repeat this note. {@code content} may be erased. */
  boolean isRepeatedBy(NoteContent later, @Nullable NoteContent content) {
    if (content != null) {
      return later.isRepeatOf(content);
    }
    ContentSummary summary = submission.erasedSummary;
    return summary != null && ContentSummary.summarizeContent(later).isRepeatOf(summary);
  }

  /** Keeps 32 bits of the content's digest, which tell a retry from a reuse of the note's key. */
  SentNote toTombstone(
      boolean incomplete,
      int erasedFieldMask,
      PartDigests partDigests,
      @Nullable ContentSummary summary,
      @Nullable Long requestDigest) {
    Submission erased =
        new Submission(
            submission.messageId,
            submission.sequence,
            0,
            submission.contentDigest & TOMBSTONE_DIGEST_MASK,
            submission.savedWallMillis,
            submission.savedMicros,
            "",
            true,
            incomplete,
            erasedFieldMask,
            submission.copyLimit,
            submission.destinationVersion,
            partDigests,
            summary,
            requestDigest);
    return new SentNote(index, erased, hash, header, state, reason, marks);
  }

  SentNote withMarks(Marks nextMarks) {
    return new SentNote(index, submission, hash, header, state, reason, nextMarks);
  }

  SentNote withSealedForm(SealedNote sealed) {
    return new SentNote(
        index,
        submission,
        sealed.hash(),
        sealed.header().withExtension(HeaderExtension.NONE),
        state,
        reason,
        marks);
  }
}
