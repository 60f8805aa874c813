package org.vikela.core.message.note;

import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * The part of a {@link HeaderExtension} that only a facility's notes have.
 *
 * @param keyGeneration the facility key that the note is sealed for
 * @param receipted the last earlier note whose receipt the sender had
 * @param predecessorId the sealed id of the previous note; null if the sender had its receipt
 */
public record FacilityFields(int keyGeneration, SendOrder receipted, @Nullable Long predecessorId) {
  private static final int KEY_GENERATION_TAG = 8;
  private static final int RECEIPTED_TAG = 9;
  private static final int PREDECESSOR_TAG = 10;
  private static final int EXPIRED_TAG = 22;

  public static FacilityFields readFrom(NoteHeader header) {
    FieldReader fields = new FieldReader(header.extension().fields());
    return new FacilityFields(
        fields.hasField(KEY_GENERATION_TAG)
            ? fields.getBounded(KEY_GENERATION_TAG, Member.MAX_VERSION)
            : 0,
        fields.hasField(RECEIPTED_TAG)
            ? SendOrder.read(fields.getSection(RECEIPTED_TAG))
            : SendOrder.NONE,
        fields.findLong(PREDECESSOR_TAG));
  }

  /** Returns whether {@code header} names a key older than {@code keyGeneration}. */
  public static boolean isSealedBefore(NoteHeader header, int keyGeneration) {
    try {
      return readFrom(header).keyGeneration() < keyGeneration;
    } catch (MalformedDataException e) {
      // A carrier stores an extension without validating it.
      return false;
    }
  }

  static NoteHeader addKeyGeneration(NoteHeader header, int keyGeneration) {
    return keyGeneration == 0
        ? header
        : addFields(header, new FieldWriter().writeVarint(KEY_GENERATION_TAG, keyGeneration));
  }

  public static NoteHeader addProofs(
      NoteHeader header, SendOrder receipted, @Nullable Long predecessorId) {
    FieldWriter fields =
        new FieldWriter()
            .writeBytes(RECEIPTED_TAG, receipted.write(new ByteWriter()).toByteArray());
    fields.writeOptionalLong(PREDECESSOR_TAG, predecessorId);
    return addFields(header, fields);
  }

  /** States earlier notes that have {@code expired} with no receipt. */
  public static NoteHeader addExpired(NoteHeader header, CancelledRanges expired) {
    return expired.ranges().isEmpty()
        ? header
        : addFields(
            header, new FieldWriter().writeBytes(EXPIRED_TAG, expired.appendFields(new byte[0])));
  }

  public static CancelledRanges readExpired(NoteHeader header) {
    FieldReader fields = new FieldReader(header.extension().fields());
    return fields.hasField(EXPIRED_TAG)
        ? CancelledRanges.readFields(fields.getBytes(EXPIRED_TAG), header.stream())
        : CancelledRanges.NONE;
  }

  static NoteHeader addFields(NoteHeader header, FieldWriter fields) {
    ByteWriter joined =
        new ByteWriter().writeRaw(header.extension().fields()).writeRaw(fields.toByteArray());
    return header.withExtension(new HeaderExtension(joined.toByteArray()));
  }
}
