package org.vikela.core.message.inbox;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Age;
import org.vikela.core.message.note.EpochStream;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * The part of an inbox entry that the members of a facility copy, without the payload. It holds no
 * conclusion; {@link NoteResolver} draws those.
 *
 * @param note null for a gap or an {@code elsewhere} entry
 * @param erased whether deletion or retention has removed the payload, or a note or a cancellation
 *     has replaced a gap
 */
public record InboxRecord(
    EpochStream source,
    long sequence,
    long lastSequence,
    @Nullable NoteMetadata note,
    boolean isElsewhere,
    boolean erased,
    Facts facts) {
  // StoredRecord, Release050Fields and CancelledRanges add their fields to the same record.
  private static final int STREAM_TAG = 1;
  private static final int EPOCH_TAG = 2;
  private static final int SEQUENCE_TAG = 3;
  private static final int LAST_SEQUENCE_TAG = 4;
  private static final int MESSAGE_ID_TAG = 8;
  private static final int URGENT_TAG = 9;
  private static final int TTL_TAG = 10;
  private static final int DELAY_TAG = 11;
  private static final int ELSEWHERE_TAG = 14;
  private static final int ERASED_TAG = 15;
  private static final int FACTS_TAG = 21;
  private static final int RETRACTED_ID_TAG = 22;
  private static final int CORRECTED_ID_TAG = 23;
  private static final int REQUEST_DIGEST_TAG = 24;
  private static final int INSTANCE_DIGEST_TAG = 44;
  private static final int DEPRECATED_DIGEST_TAG = 45;
  private static final int ERASED_INSTANCE_ID_TAG = 46;

  public InboxRecord {
    facts = erased ? facts.withoutDetails() : facts;
  }

  static InboxRecord ofGap(EpochStream source, long sequence, long lastSequence) {
    return new InboxRecord(source, sequence, lastSequence, null, false, false, Facts.NONE);
  }

  /** Such an entry has nothing to read, so it starts as read. */
  static InboxRecord ofElsewhere(EpochStream source, long sequence, long lastSequence) {
    return new InboxRecord(
        source, sequence, lastSequence, null, true, false, Facts.NONE.with(Fact.READ));
  }

  static InboxRecord decode(byte[] encoded) {
    return readFields(new FieldReader(encoded));
  }

  /** Also reads what release 0.5.0 sends and stores, which has no facts. */
  public static InboxRecord readFields(FieldReader fields) {
    long sequence = fields.getVarint(SEQUENCE_TAG);
    boolean hasFacts = fields.hasField(FACTS_TAG);
    return new InboxRecord(
        new EpochStream(StreamId.read(fields.getSection(STREAM_TAG)), fields.getVarint(EPOCH_TAG)),
        sequence,
        fields.getVarint(LAST_SEQUENCE_TAG, sequence),
        fields.hasField(MESSAGE_ID_TAG)
            ? new NoteMetadata(
                fields.getLong(MESSAGE_ID_TAG),
                fields.getBoolean(URGENT_TAG),
                fields.getVarint(TTL_TAG),
                Age.read(fields.getSection(DELAY_TAG)),
                fields.findLong(hasFacts ? RETRACTED_ID_TAG : Release050Fields.RETRACTED_ID_TAG),
                fields.listLongs(CORRECTED_ID_TAG),
                fields.findLong(REQUEST_DIGEST_TAG),
                new FormIds(
                    fields.findLong(INSTANCE_DIGEST_TAG),
                    fields.findLong(DEPRECATED_DIGEST_TAG),
                    fields.getString(ERASED_INSTANCE_ID_TAG, "")))
            : null,
        fields.getBoolean(ELSEWHERE_TAG),
        fields.getBoolean(ERASED_TAG),
        hasFacts
            ? Facts.read(fields.getSection(FACTS_TAG))
            : Release050Fields.readFacts(fields, fields.hasField(MESSAGE_ID_TAG)));
  }

  FieldWriter writeFields() {
    FieldWriter fields =
        new FieldWriter()
            .writeBytes(STREAM_TAG, source.stream().write(new ByteWriter()).toByteArray())
            .writeVarint(EPOCH_TAG, source.epoch())
            .writeVarint(SEQUENCE_TAG, sequence)
            .writeBytes(FACTS_TAG, facts.encode())
            .writeNonZero(LAST_SEQUENCE_TAG, lastSequence == sequence ? 0 : lastSequence);
    if (note != null) {
      fields
          .writeLong(MESSAGE_ID_TAG, note.messageId())
          .writeBoolean(URGENT_TAG, note.urgent())
          .writeVarint(TTL_TAG, note.ttlSeconds())
          .writeBytes(DELAY_TAG, note.delay().write(new ByteWriter()).toByteArray())
          .writeOptionalLong(RETRACTED_ID_TAG, note.retractedId())
          .writeOptionalLong(REQUEST_DIGEST_TAG, note.requestDigest())
          .writeOptionalLong(INSTANCE_DIGEST_TAG, note.formIds().instanceDigest())
          .writeOptionalLong(DEPRECATED_DIGEST_TAG, note.formIds().deprecatedDigest());
      note.correctedIds().forEach(id -> fields.writeLong(CORRECTED_ID_TAG, id));
      if (!note.formIds().erasedInstanceId().isEmpty()) {
        fields.writeString(ERASED_INSTANCE_ID_TAG, note.formIds().erasedInstanceId());
      }
    }
    return fields.writeBoolean(ELSEWHERE_TAG, isElsewhere).writeBoolean(ERASED_TAG, erased);
  }

  /** Returns whether this is a note that is not erased. Damage may have destroyed its payload. */
  public boolean isNote() {
    return note != null && !erased;
  }

  boolean isTombstone() {
    return note != null && erased;
  }

  boolean isGap() {
    return note == null && !isElsewhere;
  }

  public StreamId stream() {
    return source.stream();
  }

  public NoteMetadata requireNote() {
    return Objects.requireNonNull(note);
  }

  /** Returns the id of a note or tombstone. */
  long messageId() {
    return requireNote().messageId();
  }

  /** Returns the note that this one retracts, if it is a retraction or its tombstone. */
  public @Nullable Long findRetractedId() {
    return note == null ? null : note.retractedId();
  }

  /** Returns the {@code instanceID} that the tombstone of a submission has kept, or "". */
  public String getErasedInstanceId() {
    return note == null ? "" : note.formIds().erasedInstanceId();
  }

  /** Returns the message ids by which this note names earlier versions, its direct one first. */
  List<Long> listCorrectedIds() {
    List<Long> ids = facts.listSubjects(Fact.CORRECTS);
    ids.sort(Comparator.comparingLong(id -> -facts.getVersion(Fact.CORRECTS, id)));
    return note == null || note.correctedIds().isEmpty() ? ids : note.correctedIds();
  }

  public byte[] encodePayloadKey() {
    return source.encodeNoteKey(sequence);
  }

  /** Returns the key that identifies the record on every member. That of a gap is longer. */
  byte[] encodeIdentityKey() {
    return note == null
        ? new ByteWriter().writeRaw(encodePayloadKey()).writeVarint(lastSequence).toByteArray()
        : MessageTables.encodeKey(note.messageId());
  }

  public InboxRecord withFacts(Facts nextFacts) {
    return new InboxRecord(source, sequence, lastSequence, note, isElsewhere, erased, nextFacts);
  }

  public InboxRecord withNote(NoteMetadata nextNote) {
    return new InboxRecord(source, sequence, lastSequence, nextNote, isElsewhere, erased, facts);
  }

  InboxRecord toTombstone() {
    return new InboxRecord(source, sequence, lastSequence, note, isElsewhere, true, facts);
  }
}
