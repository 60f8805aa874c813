package org.vikela.core.message.inbox;

import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Age;
import org.vikela.core.message.note.EpochStream;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * The part of an inbox entry that one member of a facility copies to another, without the content.
 *
 * @param note null for a gap or an {@code elsewhere} entry
 * @param erased whether deletion or retention has removed the entry
 */
record InboxReplica(
    EpochStream source,
    long sequence,
    long lastSequence,
    @Nullable Note note,
    boolean isElsewhere,
    boolean erased,
    MarkState marks) {
  // InboxRow adds its fields to the same record.
  private static final int STREAM_TAG = 1;
  private static final int EPOCH_TAG = 2;
  private static final int SEQUENCE_TAG = 3;
  private static final int LAST_SEQUENCE_TAG = 4;
  private static final int MESSAGE_ID_TAG = 8;
  private static final int URGENT_TAG = 9;
  private static final int TTL_TAG = 10;
  private static final int DELAY_TAG = 11;
  private static final int QUARANTINED_TAG = 12;
  private static final int ELSEWHERE_TAG = 14;
  private static final int ERASED_TAG = 15;
  private static final int MARKS_TAG = 16;
  private static final int RETRACTED_ID_TAG = 18;
  private static final int BEFORE_REVOCATION_TAG = 19;
  private static final int QUARANTINED_BY_RESTORE_TAG = 20;

  /**
   * What an entry states about a note that has arrived.
   *
   * @param retractedId in the tombstone of a retraction that applied, the note that it retracts
   * @param beforeRevocation whether a member had the note before its handset's revocation was
   *     signed
   * @param quarantinedByRestore whether it is quarantined as one of the {@link RestoredNotes}
   */
  record Note(
      long messageId,
      boolean urgent,
      long ttlSeconds,
      Age delay,
      boolean quarantined,
      @Nullable Long retractedId,
      boolean beforeRevocation,
      boolean quarantinedByRestore) {
    Note(long messageId, boolean urgent, long ttlSeconds, Age delay, boolean quarantined) {
      this(messageId, urgent, ttlSeconds, delay, quarantined, null, false, false);
    }
  }

  static InboxReplica ofNote(EpochStream source, long sequence, Note note) {
    return new InboxReplica(source, sequence, sequence, note, false, false, MarkState.NONE);
  }

  static InboxReplica ofGap(EpochStream source, long sequence, long lastSequence) {
    return new InboxReplica(source, sequence, lastSequence, null, false, false, MarkState.NONE);
  }

  /** Such an entry has nothing to read, so it starts as read. */
  static InboxReplica ofElsewhere(EpochStream source, long sequence, long lastSequence) {
    return new InboxReplica(source, sequence, lastSequence, null, true, false, MarkState.READ);
  }

  static InboxReplica decode(byte[] encoded) {
    return readFields(new FieldReader(encoded));
  }

  static InboxReplica readFields(FieldReader fields) {
    long sequence = fields.getVarint(SEQUENCE_TAG);
    return new InboxReplica(
        new EpochStream(StreamId.read(fields.getSection(STREAM_TAG)), fields.getVarint(EPOCH_TAG)),
        sequence,
        fields.getVarint(LAST_SEQUENCE_TAG, sequence),
        fields.hasField(MESSAGE_ID_TAG)
            ? new Note(
                fields.getLong(MESSAGE_ID_TAG),
                fields.getBoolean(URGENT_TAG),
                fields.getVarint(TTL_TAG),
                Age.read(fields.getSection(DELAY_TAG)),
                fields.getBoolean(QUARANTINED_TAG),
                fields.findLong(RETRACTED_ID_TAG),
                fields.getBoolean(BEFORE_REVOCATION_TAG),
                fields.getBoolean(QUARANTINED_BY_RESTORE_TAG))
            : null,
        fields.getBoolean(ELSEWHERE_TAG),
        fields.getBoolean(ERASED_TAG),
        fields.hasField(MARKS_TAG)
            ? MarkState.decode(fields.getFields(MARKS_TAG))
            : MarkState.NONE);
  }

  byte[] encode() {
    return writeFields().toByteArray();
  }

  FieldWriter writeFields() {
    FieldWriter fields =
        new FieldWriter()
            .writeBytes(STREAM_TAG, source.stream().write(new ByteWriter()).toByteArray())
            .writeVarint(EPOCH_TAG, source.epoch())
            .writeVarint(SEQUENCE_TAG, sequence);
    if (lastSequence != sequence) {
      fields.writeVarint(LAST_SEQUENCE_TAG, lastSequence);
    }
    if (note != null) {
      fields
          .writeLong(MESSAGE_ID_TAG, note.messageId)
          .writeBoolean(URGENT_TAG, note.urgent)
          .writeVarint(TTL_TAG, note.ttlSeconds)
          .writeBytes(DELAY_TAG, note.delay.write(new ByteWriter()).toByteArray())
          .writeBoolean(QUARANTINED_TAG, note.quarantined)
          .writeOptionalLong(RETRACTED_ID_TAG, note.retractedId)
          .writeBoolean(BEFORE_REVOCATION_TAG, note.beforeRevocation)
          .writeBoolean(QUARANTINED_BY_RESTORE_TAG, note.quarantinedByRestore);
    }
    return fields
        .writeBoolean(ELSEWHERE_TAG, isElsewhere)
        .writeBoolean(ERASED_TAG, erased)
        .writeFields(MARKS_TAG, marks.encode());
  }

  /** Returns whether this is a note that has content. */
  boolean isNote() {
    return note != null && !erased;
  }

  boolean isTombstone() {
    return note != null && erased;
  }

  boolean isGap() {
    return note == null && !isElsewhere;
  }

  boolean isUrgent() {
    return note != null && note.urgent;
  }

  /** Returns the id of a note or tombstone. */
  long messageId() {
    return Objects.requireNonNull(note).messageId;
  }

  boolean isQuarantined() {
    return note != null && note.quarantined;
  }

  /** Returns whether the entry waits for a person to accept it. */
  boolean needsAcceptance() {
    return !erased && (isQuarantined() || marks.isSetAside());
  }

  byte[] encodeContentKey() {
    return source.encodeNoteKey(sequence);
  }

  /** Returns the key that identifies the entry on every member. */
  byte[] encodeIdentityKey() {
    return note == null ? encodePlaceholderKey() : MessageTables.encodeKey(note.messageId);
  }

  /** Returns the identity of a gap in this position, which is longer than that of a note. */
  byte[] encodePlaceholderKey() {
    return new ByteWriter().writeRaw(encodeContentKey()).writeVarint(lastSequence).toByteArray();
  }

  InboxReplica withMarks(MarkState nextMarks) {
    return new InboxReplica(source, sequence, lastSequence, note, isElsewhere, erased, nextMarks);
  }

  InboxReplica withQuarantine(boolean quarantined) {
    return mapNote(
        old ->
            new Note(
                old.messageId,
                old.urgent,
                old.ttlSeconds,
                old.delay,
                quarantined,
                null,
                old.beforeRevocation,
                quarantined && old.quarantinedByRestore),
        erased);
  }

  boolean isQuarantinedByRestore() {
    return note != null && note.quarantinedByRestore;
  }

  boolean isBeforeRevocation() {
    return note != null && note.beforeRevocation;
  }

  InboxReplica withArrivalBeforeRevocation() {
    return mapNote(
        old ->
            new Note(
                old.messageId,
                old.urgent,
                old.ttlSeconds,
                old.delay,
                old.quarantined,
                old.retractedId,
                true,
                old.quarantinedByRestore),
        erased);
  }

  InboxReplica withAddedDelay(Age added) {
    return mapNote(
        old ->
            new Note(
                old.messageId,
                old.urgent,
                old.ttlSeconds,
                old.delay.add(added),
                old.quarantined,
                old.retractedId,
                old.beforeRevocation,
                old.quarantinedByRestore),
        erased);
  }

  InboxReplica toTombstone() {
    return toTombstone(null);
  }

  /** The tombstone of a retraction keeps the evidence that it preceded a revocation. */
  InboxReplica toTombstone(@Nullable Long retractedId) {
    boolean retraction = retractedId != null;
    return mapNote(
        old ->
            new Note(
                old.messageId,
                false,
                0,
                old.delay,
                false,
                retractedId,
                retraction && old.beforeRevocation,
                false),
        true);
  }

  private InboxReplica mapNote(UnaryOperator<Note> mapper, boolean nextErased) {
    return new InboxReplica(
        source,
        sequence,
        lastSequence,
        note == null ? null : mapper.apply(note),
        isElsewhere,
        nextErased,
        marks);
  }
}
