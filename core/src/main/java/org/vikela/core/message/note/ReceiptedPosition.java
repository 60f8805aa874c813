package org.vikela.core.message.note;

import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * The last personal note whose receipt the sender had when she sealed a header. A receipt follows
 * its commit, so a destination that has not passed this position runs on an old disk.
 */
public record ReceiptedPosition(EpochStream source, long sequence) {
  private static final int POSITION_TAG = 21;

  /** Returns null if {@code header} states no position, or a carrier has altered it. */
  public static @Nullable ReceiptedPosition findIn(NoteHeader header) {
    try {
      return readFrom(header);
    } catch (MalformedDataException e) {
      return null;
    }
  }

  private static @Nullable ReceiptedPosition readFrom(NoteHeader header) {
    FieldReader fields = new FieldReader(header.extension().fields());
    if (!fields.hasField(POSITION_TAG)) {
      return null;
    }
    ByteReader reader = fields.getSection(POSITION_TAG);
    long sequence = reader.readVarint();
    if (!reader.hasRemaining()) {
      return new ReceiptedPosition(header.getSource(), sequence);
    }
    StreamId stream = header.stream();
    StreamId earlier =
        new StreamId(
            stream.sender(),
            reader.readVarint(),
            stream.destination(),
            stream.destinationIncarnation());
    return new ReceiptedPosition(new EpochStream(earlier, reader.readVarint()), sequence);
  }

  /**
   * Returns {@code header} with this position, if both have one sender and one destination disk.
   */
  public NoteHeader addToHeader(NoteHeader header) {
    if (source.stream().sender() != header.stream().sender()
        || source.stream().destinationIncarnation() != header.stream().destinationIncarnation()) {
      return header;
    }
    ByteWriter position = new ByteWriter().writeVarint(sequence);
    if (!source.equals(header.getSource())) {
      position.writeVarint(source.stream().senderIncarnation()).writeVarint(source.epoch());
    }
    return FacilityFields.addFields(
        header, new FieldWriter().writeBytes(POSITION_TAG, position.toByteArray()));
  }
}
