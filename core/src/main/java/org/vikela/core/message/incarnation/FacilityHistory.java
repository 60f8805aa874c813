package org.vikela.core.message.incarnation;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.vikela.core.identity.Facility;
import org.vikela.core.identity.Membership;
import org.vikela.core.message.note.Holder;

/**
 * Tells a device's memberships of a facility apart by the key generations of the facility's roster
 * entries, in any order: each removal has a higher generation than the membership that it ends.
 */
public final class FacilityHistory {
  private final Membership membership;
  private final Map<Integer, List<Facility>> entriesByFacility = new HashMap<>();

  /** By facility and device: the key generation of its last removal. */
  private final Map<Integer, Map<Integer, Integer>> removalsByFacility = new HashMap<>();

  public FacilityHistory(Membership membership) {
    this.membership = membership;
    membership.addListener(
        member -> {
          entriesByFacility.remove(member.index());
          removalsByFacility.remove(member.index());
        });
  }

  /** Returns the holder that is a disk in its device's latest membership of {@code facility}. */
  public Holder getHolder(int facility, int deviceIndex, long incarnation) {
    int removalGeneration = getLastRemoval(facility, deviceIndex);
    int joinedGeneration =
        listGenerations(facility, deviceIndex)
            .filter(generation -> generation >= removalGeneration)
            .min()
            .orElse(0);
    return new Holder(deviceIndex, incarnation, joinedGeneration);
  }

  /** Returns whether the membership of {@code holder} has ended, even if another has begun. */
  boolean wasRemoved(Holder holder, int facility) {
    return getLastRemoval(facility, holder.deviceIndex()) > holder.joinedGeneration();
  }

  private int getLastRemoval(int facility, int deviceIndex) {
    return removalsByFacility
        .computeIfAbsent(facility, key -> new HashMap<>())
        .computeIfAbsent(
            deviceIndex,
            key ->
                membership.getRoster().listRemovals(facility, deviceIndex).stream()
                    .mapToInt(entry -> Objects.requireNonNull(entry.facility()).keyGeneration())
                    .max()
                    .orElse(0));
  }

  /** Returns the key generations of the entries that list the device. */
  private IntStream listGenerations(int facility, int deviceIndex) {
    return entriesByFacility.computeIfAbsent(facility, this::readEntries).stream()
        .filter(entry -> entry.memberIndexes().contains(deviceIndex))
        .mapToInt(Facility::keyGeneration);
  }

  private List<Facility> readEntries(int facility) {
    return membership.getRoster().listEntries(facility).stream()
        .map(entry -> entry.getMember().facility())
        .filter(Objects::nonNull)
        .collect(Collectors.toList());
  }
}
