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
 * generation has several keys if the roster has entries from two copies of the programme.
 */
final class FacilityKeyring {
  private record KeyId(int facilityIndex, int keyGeneration) {}

  private final Roster roster;
  private final PrivateKeys handsetKeys;
  private final int ownIndex;
  private final Map<KeyId, List<PrivateKeys>> unwrapped = new HashMap<>();

  /** The versions of the entries whose key and previous key are in {@link #unwrapped}. */
  private final Set<Integer> unwrappedVersions = new HashSet<>();

  FacilityKeyring(Roster roster, PrivateKeys handsetKeys, int ownIndex) {
    this.roster = roster;
    this.handsetKeys = handsetKeys;
    this.ownIndex = ownIndex;
  }

  List<PrivateKeys> listKeys(int facilityIndex, int keyGeneration) {
    if (roster.findFacility(facilityIndex) != null) {
      for (int version : roster.listVersions(facilityIndex)) {
        if (!unwrappedVersions.contains(version)) {
          unwrapEntry(roster.getLog().getEntry(version));
        }
      }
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
      unwrappedVersions.add(member.version());
      addKeys(id, keys);
      byte[] previousSeed = FacilityKeys.unwrapPreviousSeed(entry, keys);
      if (previousSeed != null) {
        addKeys(
            new KeyId(member.index(), id.keyGeneration() - 1),
            new PrivateKeys(previousSeed, keys.getCurves()));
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
