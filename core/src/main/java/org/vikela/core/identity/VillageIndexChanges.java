package org.vikela.core.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.vikela.core.identity.Villages.Village;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * The villages to which a merge has given another index. A signed audience has the former one, and
 * the hash of a name, which tells apart two villages that shared it. Immutable.
 */
public final class VillageIndexChanges {
  /** The hash in an audience that an earlier release has signed. No name has it. */
  public static final int UNKNOWN_NAME_HASH = 0;

  private static final int MAX_NAME_HASH = 0xffff;
  private static final int FORMER_INDEX_TAG = 1;
  private static final int NAME_HASH_TAG = 2;
  private static final int INDEX_TAG = 3;

  private record Key(int index, int nameHash) {}

  private final Map<Key, Integer> indexes = new HashMap<>();

  VillageIndexChanges(EntryGraph programGraph) {
    for (RosterEntry entry : programGraph.listEntries()) {
      FieldReader fields = entry.findVillageIndexChange();
      if (fields != null) {
        indexes.put(
            new Key(
                fields.getBounded(FORMER_INDEX_TAG, Member.MAX_VERSION),
                fields.getBounded(NAME_HASH_TAG, MAX_NAME_HASH)),
            fields.getBounded(INDEX_TAG, Member.MAX_VERSION));
      }
    }
  }

  /** Returns a value of two bytes, which is equal for all spellings of {@code name}. */
  public static int hashName(String name) {
    long hash = Hashes.computeId(Names.getComparisonKey(name).getBytes(UTF_8));
    return 1 + (int) ((hash >>> 1) % MAX_NAME_HASH);
  }

  public boolean isEmpty() {
    return indexes.isEmpty();
  }

  /** Returns the present index of a village, or all that it has had if it has returned to one. */
  public Set<Integer> resolveIndex(int formerIndex, int nameHash) {
    Set<Integer> visited = new HashSet<>();
    for (int index = formerIndex; visited.add(index); ) {
      Integer next = indexes.get(new Key(index, nameHash));
      if (next == null) {
        return Set.of(index);
      }
      index = next;
    }
    return visited;
  }

  /** States that {@code former} has {@code index} from now on, unless the roster does so. */
  static void signChange(EntrySigner signer, Village former, int index) {
    Key key = new Key(former.index(), hashName(former.name()));
    Integer stated = signer.getRoster().getVillageIndexChanges().indexes.get(key);
    if (stated == null || stated != index) {
      signer.signProgramEntry(
          RosterEntry.VILLAGE_INDEX_CHANGE_TAG,
          new FieldWriter()
              .writeVarint(FORMER_INDEX_TAG, key.index())
              .writeVarint(NAME_HASH_TAG, key.nameHash())
              .writeVarint(INDEX_TAG, index));
    }
  }
}
