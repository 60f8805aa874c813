package org.vikela.scenario.generate;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.vikela.scenario.DeviceSpec;

/** The devices and villages of a scenario. Filled once, then only read. */
final class Population {
  static final int VILLAGES_PER_CLINIC = 5;
  static final int VILLAGES_PER_MARKET = 10;
  static final int VILLAGES_PER_HOSPITAL = 40;
  private static final String HAMLET = "hamlet";
  private static final int FACILITY_MEMBER_COUNT = 3;
  private static final int MIN_WORKERS_PER_VILLAGE = 5;
  private static final double VILLAGE_SIZE_SIGMA = 0.3;
  private static final double DRIFT_DEVIATION_PPM = 15;
  private static final double MAX_DRIFT_PPM = 50;
  private static final double OFFSET_DEVIATION_S = 60;

  final List<DeviceSpec> devices = new ArrayList<>();
  final List<Village> villages = new ArrayList<>();

  /** Element i links the hospital of district i + 1 to the national hospital. */
  final List<Integer> ambulances = new ArrayList<>();

  /** Workers who use the first village's facilities but live out of its range. */
  final List<Integer> hamletWorkers = new ArrayList<>();

  /** The phones of each clinic, the one that notes are addressed to first. */
  final List<List<Integer>> clinicPhones = new ArrayList<>();

  private final Sampler sampler;

  Population(long seed) {
    sampler = new Sampler(seed, "devices");
  }

  static Population fromRecipe(Recipe recipe) {
    Population population = new Population(recipe.getSeed());
    population.addVillages(recipe.getVillageCount());
    population.addWorkers(recipe.getDeviceCount());
    for (int index = 0; index < recipe.getInt(Parameter.HAMLET_SIZE, 0); index++) {
      population.hamletWorkers.add(population.addDevice(HAMLET, "worker"));
    }
    population.addClinicPhones(
        recipe.getInt(Parameter.CLINIC_PHONES, recipe.hasFacilities() ? FACILITY_MEMBER_COUNT : 1));
    population.assignDistricts();
    return population;
  }

  int getNationalHospital() {
    return villages.get(0).hospital();
  }

  boolean hasDistricts() {
    return villages.size() > VILLAGES_PER_HOSPITAL;
  }

  /** Partitions the villages into consecutive groups of at most {@code groupSize}. */
  List<List<Village>> groupVillages(int groupSize) {
    return IntStream.iterate(0, index -> index < villages.size(), index -> index + groupSize)
        .mapToObj(index -> villages.subList(index, Math.min(villages.size(), index + groupSize)))
        .toList();
  }

  /** Adds a device with a random clock and returns its index. */
  int addDevice(String id, String village, String role) {
    devices.add(sampleDevice(sampler, id, village, role));
    return devices.size() - 1;
  }

  static DeviceSpec sampleDevice(Sampler sampler, String id, String village, String role) {
    double driftPpm = Math.round(sampler.nextGaussian(0, DRIFT_DEVIATION_PPM) * 10) / 10.0;
    double clampedPpm = Math.max(-MAX_DRIFT_PPM, Math.min(MAX_DRIFT_PPM, driftPpm));
    long offsetMicros = Sampler.roundToMicros(sampler.nextGaussian(0, OFFSET_DEVIATION_S));
    return new DeviceSpec(id, village, role, clampedPpm, offsetMicros, OptionalLong.empty());
  }

  private int addDevice(String village, String role) {
    return addDevice(role + "-" + devices.size(), village, role);
  }

  private void addVillages(int villageCount) {
    int hospital = 0;
    int clinic = 0;
    int courier = 0;
    for (int index = 0; index < villageCount; index++) {
      String name = "village-" + index;
      if (index % VILLAGES_PER_HOSPITAL == 0) {
        String town = "town-" + index / VILLAGES_PER_HOSPITAL;
        hospital = addDevice(town, "hospital");
        if (index > 0) {
          ambulances.add(addDevice(town, "ambulance"));
        }
      }
      if (index % VILLAGES_PER_CLINIC == 0) {
        clinic = addDevice(name, "clinic");
        courier = addDevice(name, "courier");
      }
      int post = addDevice(name, "post");
      int supervisor = addDevice(name, "supervisor");
      villages.add(
          new Village(name, post, supervisor, clinic, courier, hospital, new ArrayList<>()));
    }
  }

  /** Each hospital has a district, if there are several. The national hospital is in none. */
  private void assignDistricts() {
    Map<String, String> districtsByVillage = new HashMap<>();
    for (int index = 0; hasDistricts() && index < villages.size(); index++) {
      Village village = villages.get(index);
      String district = "district-" + index / VILLAGES_PER_HOSPITAL;
      districtsByVillage.put(village.name(), district);
      if (village.hospital() != getNationalHospital()) {
        districtsByVillage.put(devices.get(village.hospital()).village(), district);
      }
    }
    districtsByVillage.put(HAMLET, districtsByVillage.getOrDefault(villages.get(0).name(), ""));
    devices.replaceAll(
        device -> device.withDistrict(districtsByVillage.getOrDefault(device.village(), "")));
  }

  private void addClinicPhones(int phoneCount) {
    for (List<Village> catchment : groupVillages(VILLAGES_PER_CLINIC)) {
      List<Integer> phones = new ArrayList<>(List.of(catchment.get(0).clinic()));
      while (phones.size() < phoneCount) {
        phones.add(addDevice(catchment.get(0).name(), "nurse"));
      }
      clinicPhones.add(phones);
    }
  }

  private void addWorkers(int deviceCount) {
    int minimumCount = devices.size() + MIN_WORKERS_PER_VILLAGE * villages.size();
    if (deviceCount < minimumCount) {
      throw new IllegalArgumentException(
          "devices %d is too few: %d villages need %d"
              .formatted(deviceCount, villages.size(), minimumCount));
    }
    double[] weights =
        Sampler.accumulateWeights(
            villages.size(), index -> sampler.nextLogNormal(0, VILLAGE_SIZE_SIGMA));
    for (int index = 0; devices.size() < deviceCount; index++) {
      Village village =
          villages.get(
              devices.size() < minimumCount
                  ? index % villages.size()
                  : sampler.nextWeightedIndex(weights));
      village.workers().add(addDevice(village.name(), "worker"));
    }
  }
}
