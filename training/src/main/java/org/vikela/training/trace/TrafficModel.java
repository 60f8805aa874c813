package org.vikela.training.trace;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Roster;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Note;

/** Stands in for what a device would learn about destinations from the notes that it carries. */
final class TrafficModel {
  private static final int MIN_FOREIGN_SENDER_COUNT = 60;

  private final List<Member> members;
  private final Map<Integer, List<Member>> destinationsByVillage = new HashMap<>();
  private final BitSet busyDestinations = new BitSet();

  TrafficModel(Roster roster, List<Note> notes) {
    members = List.copyOf(roster.getMembers());
    Map<Integer, BitSet> foreignSenders = new HashMap<>();
    for (Note note : notes) {
      int village = members.get(note.sender()).villageIndex();
      Member destination = members.get(note.destination());
      destinationsByVillage.computeIfAbsent(village, key -> new ArrayList<>()).add(destination);
      if (destination.villageIndex() != village) {
        foreignSenders.computeIfAbsent(destination.index(), key -> new BitSet()).set(note.sender());
      }
    }
    foreignSenders.forEach(
        (destination, senders) ->
            busyDestinations.set(destination, senders.cardinality() >= MIN_FOREIGN_SENDER_COUNT));
  }

  /** Returns the destination of a random note from the village of {@code carrier}. */
  Member sampleDestination(Member carrier, SplittableRandom random) {
    List<Member> destinations = destinationsByVillage.getOrDefault(carrier.villageIndex(), members);
    return destinations.get(random.nextInt(destinations.size()));
  }

  /** A busy destination needs about a day to notice that it is one. */
  boolean isBusyDestination(int device, long timeMicros) {
    return timeMicros >= Micros.PER_DAY && busyDestinations.get(device);
  }
}
