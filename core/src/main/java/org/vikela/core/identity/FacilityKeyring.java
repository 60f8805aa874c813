package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The facility keys that one handset can unwrap from its roster. They are never stored. A
 * generation has several keys if two laptops have rotated the key.
 */
final class FacilityKeyring {
  private record KeyId(int facilityIndex, int keyGeneration) {}

  private final Roster roster;
  private final PrivateKeys handsetKeys;
  private final int ownIndex;
  private final Map<KeyId, List<PrivateKeys>> unwrapped = new HashMap<>();

  /** The ids of the entries whose key and replaced keys are in {@link #unwrapped}. */
  private final Set<Long> unwrappedIds = new HashSet<>();

  FacilityKeyring(Roster roster, PrivateKeys handsetKeys, int ownIndex) {
    this.roster = roster;
    this.handsetKeys = handsetKeys;
    this.ownIndex = ownIndex;
  }

  List<PrivateKeys> listKeys(int facilityIndex, int keyGeneration) {
    if (roster.findFacility(facilityIndex) != null) {
      List<RosterEntry> entries = roster.listEntries(facilityIndex);
      entries.addAll(roster.getHistory(facilityIndex).listCutEntries());
      // A key that one entry yields can open a concurrent entry with a higher version.
      int previousCount;
      do {
        previousCount = unwrappedIds.size();
        entries.stream()
            .filter(entry -> !unwrappedIds.contains(entry.getId()))
            .forEach(this::unwrapEntry);
      } while (unwrappedIds.size() > previousCount);
    }
    return List.copyOf(unwrapped.getOrDefault(new KeyId(facilityIndex, keyGeneration), List.of()));
  }

  private void unwrapEntry(RosterEntry entry) {
    Member member = entry.getMember();
    Facility facility = member.facility();
    if (facility == null) {
      return;
    }
    KeyId id = new KeyId(member.index(), facility.keyGeneration());
    PrivateKeys keys = findKeys(id, entry.getKeys());
    if (keys == null && facility.memberIndexes().contains(ownIndex)) {
      keys = FacilityKeys.unwrapKeys(entry, handsetKeys);
    }
    if (keys != null) {
      unwrappedIds.add(entry.getId());
      addKeys(id, keys);
      for (FacilityKeys.Seed seed : FacilityKeys.unwrapReplacedSeeds(entry, keys)) {
        addKeys(
            new KeyId(member.index(), seed.keyGeneration()),
            new PrivateKeys(seed.bytes(), keys.getCurves()));
      }
    }
  }

  private void addKeys(KeyId id, PrivateKeys keys) {
    if (findKeys(id, keys.getPublicKeys()) == null) {
      unwrapped.computeIfAbsent(id, key -> new ArrayList<>()).add(keys);
    }
  }

  private @Nullable PrivateKeys findKeys(KeyId id, PublicKeys publicKeys) {
    return unwrapped.getOrDefault(id, List.of()).stream()
        .filter(
            keys -> Arrays.equals(keys.getPublicKeys().agreementKey(), publicKeys.agreementKey()))
        .findFirst()
        .orElse(null);
  }
}
