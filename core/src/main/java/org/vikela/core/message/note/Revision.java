package org.vikela.core.message.note;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** States that the note {@code revisingId} retracts or corrects its sender's {@code noteId}. */
public record Revision(long noteId, long revisingId, boolean isRetraction) {
  /** Reads the rest of {@code reader}. */
  public static List<Revision> readAll(ByteReader reader) {
    List<Revision> revisions = new ArrayList<>();
    while (reader.hasRemaining()) {
      revisions.add(new Revision(reader.readLong(), reader.readLong(), reader.readBoolean()));
    }
    return revisions;
  }

  public static byte[] encodeAll(List<Revision> revisions) {
    ByteWriter writer = new ByteWriter();
    for (Revision revision : revisions) {
      writer.writeLong(revision.noteId).writeLong(revision.revisingId);
      writer.writeBoolean(revision.isRetraction);
    }
    return writer.toByteArray();
  }
}
