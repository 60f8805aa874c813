package org.vikela.core.crowd.notes;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.beacon.Field;

/** The attendees that reach each advertised destination best, and one attendee of each village. */
final class CarrierRanking {
  private static final int MAX_CARRIERS = 12;

  record Carrier(int index, int village, int cost) {}

  private final Map<Integer, List<Carrier>> carriersByDestination = new HashMap<>();
  private final Map<Integer, Integer> residentsByVillage = new HashMap<>();

  /** Ranks {@code attendees} in linear time; the first wins a tie, and represents its village. */
  CarrierRanking(List<Attendee> attendees) {
    for (Attendee attendee : attendees) {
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
    if (position < MAX_CARRIERS) {
      carriers.add(position, new Carrier(attendee.getIndex(), attendee.getVillage(), cost));
      carriers.subList(Math.min(MAX_CARRIERS, carriers.size()), carriers.size()).clear();
    }
  }
}
