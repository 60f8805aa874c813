package org.vikela.core.file.catalog;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.vikela.core.file.content.BitSets;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.VillageIndexChanges;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * An audience as it is signed.
 *
 * @param all whether it has every village, later ones included
 * @param indexes the roster's village indexes; never modified
 * @param nameHashes by index, the {@link VillageIndexChanges#hashName} of each village's name when
 *     it was signed. Earlier releases skip them, and sign none.
 */
public record VillageSet(boolean all, BitSet indexes, Map<Integer, Integer> nameHashes) {
  public static final VillageSet EMPTY = new VillageSet(false, new BitSet(), Map.of());
  public static final VillageSet ALL = new VillageSet(true, new BitSet(), Map.of());

  private static final int NAME_HASH_BYTES = 2;

  static VillageSet read(ByteReader reader) {
    boolean all = reader.readBoolean();
    BitSet indexes = BitSets.readSet(reader, Member.MAX_VERSION);
    Map<Integer, Integer> nameHashes = new HashMap<>();
    for (int index = indexes.nextSetBit(0);
        index >= 0 && reader.hasRemaining();
        index = indexes.nextSetBit(index + 1)) {
      nameHashes.put(index, (int) reader.readFixed(NAME_HASH_BYTES));
    }
    return new VillageSet(all, indexes, nameHashes);
  }

  /** Returns the present indexes of the listed villages, which the caller must not modify. */
  public BitSet resolveIndexes(VillageIndexChanges changes) {
    if (changes.isEmpty()) {
      return indexes;
    }
    BitSet resolved = new BitSet();
    indexes.stream()
        .forEach(index -> changes.resolveIndex(index, getNameHash(index)).forEach(resolved::set));
    return resolved;
  }

  /** Of two names for one index, the result has that of this set. */
  public VillageSet computeUnion(VillageSet other) {
    BitSet union = (BitSet) indexes.clone();
    union.or(other.indexes);
    Map<Integer, Integer> hashes = new HashMap<>(other.nameHashes);
    hashes.putAll(nameHashes);
    return all || other.all ? ALL : new VillageSet(false, union, hashes);
  }

  /** Ignores the names, which a renaming changes. */
  public boolean hasSameIndexes(VillageSet other) {
    return all == other.all && indexes.equals(other.indexes);
  }

  byte[] encode() {
    ByteWriter writer = new ByteWriter().writeBoolean(all);
    BitSets.writeSet(writer, indexes);
    if (!nameHashes.isEmpty()) {
      indexes.stream().forEach(index -> writer.writeFixed(getNameHash(index), NAME_HASH_BYTES));
    }
    return writer.toByteArray();
  }

  private int getNameHash(int index) {
    return nameHashes.getOrDefault(index, VillageIndexChanges.UNKNOWN_NAME_HASH);
  }
}
