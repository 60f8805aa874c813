package org.vikela.core.crowd.notes;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.beacon.Field;

/** The attendees that reach each advertised destination best, and one attendee of each village. */
final class CarrierRanking {
  record Carrier(int index, int village, int cost) {}

  private final Map<Integer, List<Carrier>> carriersByDestination = new HashMap<>();
  private final Map<Integer, Integer> residentsByVillage = new HashMap<>();
  private final int carrierCount;

  /** Ranks {@code attendees} in linear time; ties and residents are chosen at random. */
  CarrierRanking(Collection<Attendee> attendees, int carrierCount, SplittableRandom random) {
    this.carrierCount = carrierCount;
    List<Attendee> rotated = new ArrayList<>(attendees);
    Collections.rotate(rotated, random.nextInt(rotated.size() + 1));
    for (Attendee attendee : rotated) {
      if (!attendee.status().lowEnergy()) {
        residentsByVillage.putIfAbsent(attendee.getVillage(), attendee.getIndex());
        for (long entry : attendee.listEntries(Field.REACH)) {
          addCarrier((int) (entry >>> Byte.SIZE), attendee, NoteAdvertiser.decodeCost(entry));
        }
      }
    }
  }

  /** Returns the best carriers for {@code destination}, the best first. */
  List<Carrier> getCarriers(int destination) {
    return carriersByDestination.getOrDefault(destination, Collections.emptyList());
  }

  @Nullable Integer findResident(int village) {
    return residentsByVillage.get(village);
  }

  private void addCarrier(int destination, Attendee attendee, int cost) {
    List<Carrier> carriers =
        carriersByDestination.computeIfAbsent(destination, key -> new ArrayList<>());
    int position = carriers.size();
    while (position > 0 && carriers.get(position - 1).cost() > cost) {
      position--;
    }
    if (position < carrierCount) {
      carriers.add(position, new Carrier(attendee.getIndex(), attendee.getVillage(), cost));
      carriers.subList(Math.min(carrierCount, carriers.size()), carriers.size()).clear();
    }
  }
}
