package org.vikela.core.file.local;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.vikela.core.file.catalog.VillageSet;
import org.vikela.core.file.model.Audience;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.Names;
import org.vikela.core.identity.Scope;
import org.vikela.core.identity.VillageIndexChanges;
import org.vikela.core.kernel.RequestRejectedException;

/** Translates between the village names of an app and the village indexes of the catalog. */
final class Audiences {
  private final Membership membership;
  private final Map<Integer, String> namesByIndex = new HashMap<>();
  private int rosterEntryCount;

  Audiences(Membership membership) {
    this.membership = membership;
  }

  /** Uses the roster's latest entry, since a worker may have moved. */
  boolean includesSelf(VillageSet villages) {
    Member self = Objects.requireNonNull(membership.findMember(membership.getSelf().index()));
    return villages.all() || resolveIndexes(villages).get(self.villageIndex());
  }

  /** Returns the narrowest scope that all devices of the listed {@code villages} replicate. */
  Scope computeScope(VillageSet villages) {
    BitSet indexes = resolveIndexes(villages);
    return membership.listMembers().stream()
        .filter(member -> member.isActiveDevice() && indexes.get(member.villageIndex()))
        .map(member -> member.enrolment().district())
        .filter(district -> !district.isEmpty())
        .distinct()
        .map(Scope::fromDistrict)
        .reduce(Scope::computeJoin)
        .orElse(Scope.NATION);
  }

  /**
   * Refuses a listed village with working devices, of which none replicates any of {@code scopes}.
   */
  void requireReachable(VillageSet villages, List<Scope> scopes) {
    if (villages.indexes().isEmpty() || scopes.contains(Scope.NATION)) {
      return;
    }
    Map<String, Boolean> isReachedByVillage = new TreeMap<>();
    BitSet indexes = resolveIndexes(villages);
    for (Member member : membership.listMembers()) {
      if (member.isActiveDevice() && indexes.get(member.villageIndex())) {
        Scope scope = Scope.fromDistrict(member.enrolment().district());
        isReachedByVillage.merge(
            member.enrolment().village(), scopes.contains(scope), Boolean::logicalOr);
      }
    }
    isReachedByVillage.forEach(
        (village, isReached) -> {
          if (!isReached) {
            throw new RequestRejectedException(
                RequestRejectedException.Reason.INVALID,
                "village '"
                    + village
                    + "' is outside the title's district; publish the title on a device"
                    + " with no district, or on one in that village's district");
          }
        });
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
    Map<Integer, Integer> nameHashes = new HashMap<>();
    for (String village : audience.villages()) {
      BitSet matches = indexesByKey.get(Names.getComparisonKey(village));
      if (matches == null) {
        throw new RequestRejectedException(
            RequestRejectedException.Reason.INVALID,
            "village '" + village + "' is not in the roster");
      }
      indexes.or(matches);
      matches.stream()
          .forEach(index -> nameHashes.put(index, VillageIndexChanges.hashName(village)));
    }
    return audience.everyone() ? VillageSet.ALL : new VillageSet(false, indexes, nameHashes);
  }

  /** Omits the villages that this device's roster does not have yet. */
  Audience toAudience(VillageSet villages) {
    return new Audience(
        villages.all(),
        resolveIndexes(villages).stream()
            .mapToObj(index -> getNamesByIndex().get(index))
            .filter(Objects::nonNull)
            .collect(Collectors.toList()));
  }

  private BitSet resolveIndexes(VillageSet villages) {
    return villages.resolveIndexes(membership.getRoster().getVillageIndexChanges());
  }

  private Map<Integer, String> getNamesByIndex() {
    if (rosterEntryCount != membership.getRoster().getLog().getEntryCount()) {
      rosterEntryCount = membership.getRoster().getLog().getEntryCount();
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
