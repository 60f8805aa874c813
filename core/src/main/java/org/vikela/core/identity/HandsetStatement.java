package org.vikela.core.identity;

import java.util.Collections;
import java.util.SortedSet;
import java.util.TreeSet;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * The handsets that a device's entry revokes or retires, by generation. Release 0.5.0 skips it, and
 * takes either for a revocation if the entry's own handset is among them.
 */
record HandsetStatement(
    SortedSet<Integer> revokedGenerations, SortedSet<Integer> retiredGenerations) {
  static final HandsetStatement EMPTY =
      new HandsetStatement(Collections.emptySortedSet(), Collections.emptySortedSet());

  private static final int REVOKED_TAG = 1;
  private static final int RETIRED_TAG = 2;

  static HandsetStatement decode(FieldReader fields) {
    return new HandsetStatement(
        decodeGenerations(fields.getSection(REVOKED_TAG)),
        decodeGenerations(fields.getSection(RETIRED_TAG)));
  }

  FieldWriter encode() {
    return new FieldWriter()
        .writeBytes(REVOKED_TAG, encodeGenerations(revokedGenerations))
        .writeBytes(RETIRED_TAG, encodeGenerations(retiredGenerations));
  }

  private static SortedSet<Integer> decodeGenerations(ByteReader list) {
    SortedSet<Integer> generations = new TreeSet<>();
    while (list.hasRemaining()) {
      generations.add(list.readBounded(Member.MAX_GENERATION));
    }
    return generations;
  }

  private static byte[] encodeGenerations(SortedSet<Integer> generations) {
    ByteWriter list = new ByteWriter();
    generations.forEach(list::writeVarint);
    return list.toByteArray();
  }
}
