package org.vikela.core.message.note;

import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * A note whose receipt the sender had when she sealed a header. A receipt follows its commit, so a
 * destination that has not passed the last one runs on an old disk.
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
    return read(fields.getSection(POSITION_TAG), header);
  }

  /** Reads the rest of {@code reader} as a position before the note with {@code header}. */
  static ReceiptedPosition read(ByteReader reader, NoteHeader header) {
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
    if (!hasEndsOf(header)) {
      return header;
    }
    byte[] encoded = write(new ByteWriter(), header).toByteArray();
    return FacilityFields.addFields(header, new FieldWriter().writeBytes(POSITION_TAG, encoded));
  }

  public SendOrder getOrder() {
    return SendOrder.of(source.stream(), sequence);
  }

  boolean hasEndsOf(NoteHeader header) {
    return source.stream().sender() == header.stream().sender()
        && source.stream().destinationIncarnation() == header.stream().destinationIncarnation();
  }

  ByteWriter write(ByteWriter writer, NoteHeader header) {
    writer.writeVarint(sequence);
    return source.equals(header.getSource())
        ? writer
        : writer.writeVarint(source.stream().senderIncarnation()).writeVarint(source.epoch());
  }
}
