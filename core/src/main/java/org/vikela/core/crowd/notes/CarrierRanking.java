package org.vikela.core.crowd.notes;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.beacon.Field;

/**
 * The attendees that reach each advertised destination best, and one attendee of each village.
 * Every member of a crowd keeps a ranking, so it is stored in primitive arrays.
 */
final class CarrierRanking {
  private static final int MAX_CARRIERS = 12;
  private static final int POSITION_BITS = Short.SIZE;
  private static final int DESTINATION_SHIFT = POSITION_BITS + Byte.SIZE;

  record Carrier(int index, int village, int cost) {}

  /** Sorted {@link Field#REACH} entries, each followed by the position of its attendee. */
  private final long[] entries;

  private final int[] indexes;
  private final int[] villages;
  private final Map<Integer, Integer> residentsByVillage = new HashMap<>();

  /** Ranks {@code attendees}; the first wins a tie, and represents its village. */
  CarrierRanking(List<Attendee> attendees) {
    indexes = new int[attendees.size()];
    villages = new int[attendees.size()];
    LongStream.Builder listed = LongStream.builder();
    for (int position = 0; position < indexes.length; position++) {
      Attendee attendee = attendees.get(position);
      if (!attendee.status().lowEnergy()) {
        indexes[position] = attendee.getIndex();
        villages[position] = attendee.getVillage();
        residentsByVillage.putIfAbsent(villages[position], indexes[position]);
        for (long entry : attendee.listEntries(Field.REACH)) {
          listed.add((entry << POSITION_BITS) | position);
        }
      }
    }
    entries = listed.build().toArray();
    Arrays.sort(entries);
  }

  /** Returns the best carriers for {@code destination}, the best first. */
  List<Carrier> getCarriers(int destination) {
    int found = Arrays.binarySearch(entries, (long) destination << DESTINATION_SHIFT);
    int start = found < 0 ? -found - 1 : found;
    int end = Math.min(entries.length, start + MAX_CARRIERS);
    List<Carrier> carriers = new ArrayList<>();
    for (int rank = start;
        rank < end && entries[rank] >>> DESTINATION_SHIFT == destination;
        rank++) {
      int position = Short.toUnsignedInt((short) entries[rank]);
      carriers.add(
          new Carrier(
              indexes[position],
              villages[position],
              NoteAdvertiser.decodeCost(entries[rank] >>> POSITION_BITS)));
    }
    return carriers;
  }

  @Nullable Integer findResident(int village) {
    return residentsByVillage.get(village);
  }
}
