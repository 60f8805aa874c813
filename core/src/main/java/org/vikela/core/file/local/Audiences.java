package org.vikela.core.file.local;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.vikela.core.file.catalog.VillageSet;
import org.vikela.core.file.model.Audience;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.Names;
import org.vikela.core.kernel.RequestRejectedException;

/** Translates between the village names of an app and the village indexes of the catalog. */
final class Audiences {
  private final Membership membership;
  private final Map<Integer, String> namesByIndex = new HashMap<>();
  private int rosterVersion;

  Audiences(Membership membership) {
    this.membership = membership;
  }

  /** Uses the roster's latest entry, since a worker may have moved. */
  boolean includesSelf(VillageSet villages) {
    Member self = Objects.requireNonNull(membership.findMember(membership.getSelf().index()));
    return villages.containsVillage(self.villageIndex());
  }

  /** Refuses a village that is not in the roster. */
  VillageSet toVillageSet(Audience audience) {
    Map<String, BitSet> indexesByKey = new HashMap<>();
    getNamesByIndex()
        .forEach(
            (index, name) ->
                indexesByKey
                    .computeIfAbsent(Names.getComparisonKey(name), key -> new BitSet())
                    .set(index));
    BitSet indexes = new BitSet();
    for (String village : audience.villages()) {
      BitSet matches = indexesByKey.get(Names.getComparisonKey(village));
      if (matches == null) {
        throw new RequestRejectedException(
            RequestRejectedException.Reason.INVALID,
            "village '" + village + "' is not in the roster");
      }
      indexes.or(matches);
    }
    return audience.everyone() ? VillageSet.ALL : new VillageSet(false, indexes);
  }

  /** Omits the villages that this device's roster does not have yet. */
  Audience toAudience(VillageSet villages) {
    return new Audience(
        villages.all(),
        villages.indexes().stream()
            .mapToObj(index -> getNamesByIndex().get(index))
            .filter(Objects::nonNull)
            .collect(Collectors.toList()));
  }

  private Map<Integer, String> getNamesByIndex() {
    if (rosterVersion != membership.getVersion()) {
      rosterVersion = membership.getVersion();
      namesByIndex.clear();
      // After a renaming, only older entries have the former name.
      membership.listMembers().stream()
          .sorted(Comparator.comparingInt(Member::version))
          .forEachOrdered(
              member -> namesByIndex.put(member.villageIndex(), member.enrolment().village()));
    }
    return namesByIndex;
  }
}
