package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The names of a roster's villages, which its entries state. */
final class Villages {
  record Village(int index, String name) {
    static Village of(Member member) {
      return new Village(member.villageIndex(), member.enrolment().village());
    }
  }

  /** By {@link Names#getComparisonKey}; the first spelling stands for all. */
  private final Map<String, Village> villages = new HashMap<>();

  private final Map<Integer, String> names = new HashMap<>();

  /** Reads the names of working members, and then those that only earlier entries have. */
  static Villages read(Roster roster) {
    Villages read = new Villages();
    Set<Village> current = new LinkedHashSet<>();
    List<RosterEntry> earlier = new ArrayList<>();
    for (Member member : roster.getMembers()) {
      if (!member.revoked()) {
        current.add(Village.of(member));
      }
      if (!roster.hasOneEntry(member)) {
        earlier.addAll(roster.getHistory(member.index()).listAllEntries());
      }
    }
    current.forEach(read::addVillage);
    earlier.sort(RosterEntry.ORDER.reversed());
    for (RosterEntry entry : earlier) {
      if (!read.hasIndex(entry.getMember().villageIndex())) {
        read.addVillage(Village.of(entry.getMember()));
      }
    }
    return read;
  }

  /** Returns the village with any spelling of {@code name}. */
  @Nullable Village findVillage(String name) {
    return villages.get(Names.getComparisonKey(name));
  }

  /** Returns a village with {@code name} and an index that none has. */
  Village createVillage(String name, IndexAllocator allocator) {
    String key = Names.getComparisonKey(name);
    return new Village(
        allocator.allocateVillageIndex(key, names.size(), index -> !hasIndex(index)), name);
  }

  boolean hasIndex(int villageIndex) {
    return names.containsKey(villageIndex);
  }

  String getName(int villageIndex) {
    return Objects.requireNonNull(names.get(villageIndex));
  }

  /** A name keeps its first index, and an index its first name. */
  void addVillage(Village village) {
    names.putIfAbsent(village.index(), village.name());
    villages.putIfAbsent(Names.getComparisonKey(village.name()), village);
  }

  void renameVillage(int villageIndex, String name) {
    villages.values().removeIf(village -> village.index() == villageIndex);
    names.remove(villageIndex);
    addVillage(new Village(villageIndex, name));
  }
}
