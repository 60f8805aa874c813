package org.vikela.core.message.note;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * An earlier note to a facility, whose receipt named the member's {@code disk}. A receipt follows
 * its commit, so that member runs on an old disk if she lacks the note.
 */
public record HeldPosition(Holder disk, ReceiptedPosition position) {
  private static final int HELD_TAG = 23;

  /** Returns no position if {@code header} states none, or a carrier has altered it. */
  public static List<HeldPosition> listIn(NoteHeader header) {
    List<HeldPosition> positions = new ArrayList<>();
    try {
      for (byte[] encoded : new FieldReader(header.extension().fields()).listBytes(HELD_TAG)) {
        ByteReader reader = new ByteReader(encoded);
        positions.add(
            new HeldPosition(Holder.readDisk(reader), ReceiptedPosition.read(reader, header)));
      }
      return positions;
    } catch (MalformedDataException e) {
      return List.of();
    }
  }

  /** Returns {@code header} with this position, if both have one sender and one destination. */
  public NoteHeader addToHeader(NoteHeader header) {
    if (!position.hasEndsOf(header)) {
      return header;
    }
    byte[] encoded = position.write(disk.writeDisk(new ByteWriter()), header).toByteArray();
    return FacilityFields.addFields(header, new FieldWriter().writeBytes(HELD_TAG, encoded));
  }
}
