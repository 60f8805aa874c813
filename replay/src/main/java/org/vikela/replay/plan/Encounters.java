package org.vikela.replay.plan;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.vikela.scenario.Contact;
import org.vikela.scenario.ContactGraph;
import org.vikela.scenario.Gathering;
import org.vikela.scenario.Scenario;

/** Divides a trace into encounters. A slice gives the same ones as the whole scenario. */
public final class Encounters {
  private static final Comparator<Stay> STAY_ORDER =
      Comparator.comparingLong(Stay::startMicros).thenComparingInt(Stay::device);

  private Encounters() {}

  /** Returns the encounters by start time. Their stays end within the scenario's duration. */
  public static List<Encounter> listEncounters(Scenario scenario) {
    ContactGraph graph =
        new ContactGraph(scenario.devices().size(), scenario.contacts(), scenario.gatherings());
    List<Contact> edges = graph.buildEdges();
    edges.removeIf(edge -> edge.startMicros() >= scenario.durationMicros());
    int[] labels = graph.labelEncounters(edges);
    Map<Integer, List<Contact>> edgesByLabel = new LinkedHashMap<>();
    for (int index = 0; index < labels.length; index++) {
      edgesByLabel
          .computeIfAbsent(labels[index], label -> new ArrayList<>(1))
          .add(edges.get(index));
    }
    return edgesByLabel.values().stream().map(group -> buildEncounter(scenario, group)).toList();
  }

  /**
   * Returns, for each of {@code encounters}, the cost of the longest chain of encounters that
   * starts with it and follows shared devices. An encounter costs the square of its number of
   * stays, so whatever the next large gathering waits for ranks highest. O(stays log stays).
   */
  public static long[] computeRanks(List<Encounter> encounters, int deviceCount) {
    record IndexedStay(long startMicros, int device, int encounterIndex) {}
    List<IndexedStay> stays = new ArrayList<>();
    for (int index = 0; index < encounters.size(); index++) {
      for (Stay stay : encounters.get(index).stays()) {
        stays.add(new IndexedStay(stay.startMicros(), stay.device(), index));
      }
    }
    // The list is nearly in ascending order already.
    stays.sort(Comparator.comparingLong(IndexedStay::startMicros));
    Collections.reverse(stays);
    long[] ranks = new long[encounters.size()];
    long[] nextRankByDevice = new long[deviceCount];
    for (IndexedStay indexed : stays) {
      int index = indexed.encounterIndex();
      // An encounter is ranked at its last arrival, so that every arrival inherits the rank.
      if (ranks[index] == 0) {
        List<Stay> members = encounters.get(index).stays();
        for (Stay member : members) {
          ranks[index] = Math.max(ranks[index], nextRankByDevice[member.device()]);
        }
        ranks[index] += (long) members.size() * members.size();
      }
      nextRankByDevice[indexed.device()] = ranks[index];
    }
    return ranks;
  }

  private static Encounter buildEncounter(Scenario scenario, List<Contact> edges) {
    int deviceCount = scenario.devices().size();
    List<Stay> stays = new ArrayList<>(2);
    Int2IntMap lastStayIndexes = new Int2IntOpenHashMap(2);
    List<Contact> contacts = new ArrayList<>(1);
    Set<Integer> gatheringIndexes = new TreeSet<>();
    for (Contact edge : edges) {
      long endMicros = Math.min(edge.endMicros(), scenario.durationMicros());
      mergeStay(new Stay(edge.deviceA(), edge.startMicros(), endMicros), stays, lastStayIndexes);
      if (edge.deviceB() < deviceCount) {
        mergeStay(new Stay(edge.deviceB(), edge.startMicros(), endMicros), stays, lastStayIndexes);
        contacts.add(edge);
      } else {
        gatheringIndexes.add(edge.deviceB() - deviceCount);
      }
    }
    stays.sort(STAY_ORDER);
    List<Gathering> gatherings = new ArrayList<>(0);
    for (int index : gatheringIndexes) {
      gatherings.add(dropLateArrivals(scenario.gatherings().get(index), scenario.durationMicros()));
    }
    return new Encounter(stays, contacts, gatherings);
  }

  private static void mergeStay(Stay next, List<Stay> stays, Int2IntMap lastStayIndexes) {
    int lastIndex = lastStayIndexes.getOrDefault(next.device(), -1);
    Stay last = lastIndex < 0 ? null : stays.get(lastIndex);
    if (last != null && next.startMicros() <= last.endMicros()) {
      long endMicros = Math.max(last.endMicros(), next.endMicros());
      stays.set(lastIndex, new Stay(next.device(), last.startMicros(), endMicros));
    } else {
      lastStayIndexes.put(next.device(), stays.size());
      stays.add(next);
    }
  }

  private static Gathering dropLateArrivals(Gathering gathering, long durationMicros) {
    return new Gathering(
        gathering.place(),
        gathering.startMicros(),
        gathering.endMicros(),
        gathering.attendances().stream()
            .filter(row -> row.startMicros() < durationMicros)
            .toList());
  }
}
