package org.vikela.core.identity;

import java.nio.charset.StandardCharsets;
import org.vikela.core.wire.ByteReader;

/**
 * The nation or one district, as the unit of replication (journal/districts.md).
 *
 * @param tag 0 for the nation, or else {@link #TAG_BITS} bits of the hash of the district's name
 */
public record Scope(int tag) implements Comparable<Scope> {
  public static final Scope NATION = new Scope(0);
  public static final int TAG_BITS = 27;
  public static final int MAX_TAG = (1 << TAG_BITS) - 1;

  /** Returns the scope of any spelling of {@code district}, or the nation if it is empty. */
  public static Scope fromDistrict(String district) {
    if (district.isEmpty()) {
      return NATION;
    }
    byte[] key = Names.getComparisonKey(district).getBytes(StandardCharsets.UTF_8);
    return new Scope(Math.max(1, new ByteReader(Hashes.computeSha256(key)).readInt() & MAX_TAG));
  }

  public boolean isNational() {
    return tag == 0;
  }

  /** Returns whether every device that replicates {@code other} replicates this scope too. */
  public boolean coversScope(Scope other) {
    return tag == 0 || tag == other.tag;
  }

  /** Returns the narrowest scope that covers both. */
  public Scope computeJoin(Scope other) {
    return tag == other.tag ? this : NATION;
  }

  @Override
  public int compareTo(Scope other) {
    return Integer.compare(tag, other.tag);
  }
}
