package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** Encodes a list of hashes of 8 bytes each. */
public final class EntryIds {
  private EntryIds() {}

  public static byte[] encode(Collection<Long> ids) {
    ByteWriter writer = new ByteWriter();
    ids.forEach(writer::writeLong);
    return writer.toByteArray();
  }

  /** Consumes the rest of {@code reader}. */
  public static List<Long> read(ByteReader reader) {
    List<Long> ids = new ArrayList<>();
    while (reader.hasRemaining()) {
      ids.add(reader.readLong());
    }
    return ids;
  }
}
