package org.vikela.training.mobility;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.generate.Sampler;

/** A town and some villages on a tree of roads, with their devices. Village 0 is the town. */
final class RuralMap {
  static final int NONE = -1;

  private static final int MIN_WORKER_COUNT = 10;

  /** A village. Its special devices are {@link #NONE} where it has none. */
  static final class Village {
    final String name;
    final List<Integer> workers = new ArrayList<>();

    /** The villages on the way to the town, this one first. */
    final List<Village> wayToTown = new ArrayList<>();

    double townDistanceKm;
    int facility = NONE;
    int post = NONE;
    int supervisor = NONE;

    Village(int index) {
      name = "village-" + index;
      wayToTown.add(this);
    }

    /** Returns the villages from this one to {@code target}, both included. */
    List<Village> findWay(Village target) {
      List<Village> way = new ArrayList<>(wayToTown);
      way.removeAll(target.wayToTown);
      for (int index = target.wayToTown.indexOf(wayToTown.get(way.size())); index >= 0; index--) {
        way.add(target.wayToTown.get(index));
      }
      return way;
    }

    double computeDistanceKm(Village target) {
      double junctionKm =
          findWay(target).stream()
              .mapToDouble(village -> village.townDistanceKm)
              .min()
              .orElseThrow();
      return townDistanceKm + target.townDistanceKm - 2 * junctionKm;
    }
  }

  final List<DeviceSpec> devices = new ArrayList<>();
  final List<Village> villages = new ArrayList<>();

  private final List<Village> homes = new ArrayList<>();

  /** Draws a map; if {@code staffed}, each village has a fixed post and a supervisor. */
  RuralMap(Sampler sampler, boolean staffed) {
    Village town = new Village(0);
    villages.add(town);
    town.facility = addDevice(town);
    double roadKm = sampler.nextUniform(3, 8);
    double meanSize = sampler.nextUniform(45, 80);
    for (int count = sampler.nextInt(7, 11); count > 0; count--) {
      Village parent = sampler.nextElement(villages);
      Village village = new Village(villages.size());
      boolean remote = sampler.nextBoolean(0.1);
      village.wayToTown.addAll(parent.wayToTown);
      village.townDistanceKm =
          parent.townDistanceKm
              + roadKm * sampler.nextLogNormal(0, 0.35) * (remote || parent.equals(town) ? 2 : 1);
      village.post = staffed ? addDevice(village) : NONE;
      village.supervisor = staffed ? addDevice(village) : NONE;
      double size = meanSize * sampler.nextLogNormal(0, 0.4) * (remote ? 0.3 : 1);
      while (village.workers.size() < Math.max(MIN_WORKER_COUNT, size)) {
        village.workers.add(addDevice(village));
      }
      villages.add(village);
    }
    for (Village site : sampler.nextSubset(listInhabited(), sampler.nextInt(2, 3))) {
      site.facility = addDevice(site);
    }
  }

  int addDevice(Village home) {
    devices.add(
        new DeviceSpec("device-" + devices.size(), home.name, "", 0, 0, OptionalLong.empty()));
    homes.add(home);
    return devices.size() - 1;
  }

  Village getHome(int device) {
    return homes.get(device);
  }

  Village getTown() {
    return villages.get(0);
  }

  /** Returns the villages that have workers: all but the town. */
  List<Village> listInhabited() {
    return villages.subList(1, villages.size());
  }

  Village findClinicVillage(Village home) {
    return listInhabited().stream()
        .filter(village -> village.facility != NONE)
        .min(Comparator.comparingDouble(home::computeDistanceKm))
        .orElseThrow();
  }
}
