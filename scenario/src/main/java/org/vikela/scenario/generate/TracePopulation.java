package org.vikela.scenario.generate;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.vikela.scenario.Contact;

/**
 * Assigns roles and villages to the devices of a contact trace. The devices with the most contacts
 * become the facilities, and every other device joins the village it meets most.
 */
final class TracePopulation {
  private static final int DEVICES_PER_VILLAGE = 75;

  private final List<List<Integer>> peersByDevice;
  private final List<Integer> devicesByDegree;
  private final Map<Integer, String> roles = new HashMap<>();
  private final Map<Integer, Integer> villageIndexes = new HashMap<>();
  private final Population population;

  private TracePopulation(int deviceCount, List<Contact> contacts, long seed) {
    population = new Population(seed);
    peersByDevice = Stream.<List<Integer>>generate(ArrayList::new).limit(deviceCount).toList();
    for (Contact contact : contacts) {
      peersByDevice.get(contact.deviceA()).add(contact.deviceB());
      peersByDevice.get(contact.deviceB()).add(contact.deviceA());
    }
    devicesByDegree =
        IntStream.range(0, deviceCount)
            .boxed()
            .sorted(Comparator.comparingInt(device -> -peersByDevice.get(device).size()))
            .toList();
  }

  static Population buildPopulation(List<String> deviceIds, List<Contact> contacts, long seed) {
    TracePopulation builder = new TracePopulation(deviceIds.size(), contacts, seed);
    builder.addVillages(Math.max(1, Math.round((float) deviceIds.size() / DEVICES_PER_VILLAGE)));
    builder.addWorkers();
    Population population = builder.population;
    for (int device = 0; device < deviceIds.size(); device++) {
      Village village = population.villages.get(builder.villageIndexes.getOrDefault(device, 0));
      population.addDevice(
          deviceIds.get(device), village.name(), builder.roles.getOrDefault(device, "worker"));
    }
    return population;
  }

  private void addVillages(int villageCount) {
    int hospital = 0;
    int clinic = 0;
    for (int index = 0; index < villageCount; index++) {
      clinic = index % Population.VILLAGES_PER_CLINIC == 0 ? assignRole("clinic", index) : clinic;
      hospital =
          index % Population.VILLAGES_PER_HOSPITAL == 0 ? assignRole("hospital", index) : hospital;
      // A trace has no courier routes, so the clinic stands in for the courier.
      population.villages.add(
          new Village(
              "village-" + index,
              assignRole("post", index),
              assignRole("supervisor", index),
              clinic,
              clinic,
              hospital,
              new ArrayList<>()));
    }
  }

  /**
   * At least half the devices stay workers: in a very small trace, one device has several roles.
   */
  private int assignRole(String role, int villageIndex) {
    int device = devicesByDegree.get(roles.size() < devicesByDegree.size() / 2 ? roles.size() : 0);
    roles.putIfAbsent(device, role);
    villageIndexes.put(device, villageIndex);
    return device;
  }

  /** Fills the villages evenly, the best-connected devices first. */
  private void addWorkers() {
    List<Village> villages = population.villages;
    List<Integer> workers = devicesByDegree.subList(roles.size(), devicesByDegree.size());
    int capacity = workers.size() / villages.size() + 1;
    for (int worker : workers) {
      int[] contactCounts = new int[villages.size()];
      peersByDevice.get(worker).stream()
          .map(villageIndexes::get)
          .filter(Objects::nonNull)
          .forEach(index -> contactCounts[index]++);
      int bestIndex =
          IntStream.range(0, villages.size())
              .boxed()
              .filter(index -> villages.get(index).workers().size() < capacity)
              .max(Comparator.comparingInt(index -> contactCounts[index]))
              .orElseThrow();
      villageIndexes.put(worker, bestIndex);
      villages.get(bestIndex).workers().add(worker);
    }
  }
}
