package org.vikela.scenario.generate;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * A mobility model without habits or routes. Devices move between random sites with heavy-tailed
 * stays and distances, and a contact is a co-location. Facilities stay at their own sites.
 */
final class WaypointContacts {
  private static final int WORKERS_PER_SITE = 3;
  private static final double MEAN_GAP_S = 2 * Sampler.HOUR_S;
  private static final double COURIER_MEAN_GAP_S = 0.6 * Sampler.HOUR_S;
  private static final double NIGHT_TRIP_PROBABILITY = 0.05;
  private static final double OTHER_VILLAGE_PROBABILITY = 0.03;
  private static final double POST_PROBABILITY = 0.06;
  private static final double CLINIC_PROBABILITY = 0.008;
  private static final double HOSPITAL_PROBABILITY = 0.15;
  private static final double MIN_STAY_S = 300;
  private static final double MAX_STAY_S = 2 * Sampler.HOUR_S;
  private static final double MIN_CONTACT_S = 20;
  private static final double PARETO_SHAPE = 1.2;

  /** A site is named by the index of the facility or worker that owns it. */
  private record Visit(int site, double startSeconds, double endSeconds, int device) {}

  private final Sampler sampler;
  private final ContactEmitter emitter;
  private final List<Visit> visits = new ArrayList<>();

  WaypointContacts(Sampler sampler, ContactEmitter emitter) {
    this.sampler = sampler;
    this.emitter = emitter;
  }

  /** Emits one day of contacts among the villages of one hospital. */
  void emitDistrictDay(List<Village> district, int day) {
    Set<Integer> facilities = new HashSet<>();
    for (int index = 0; index < district.size(); index++) {
      Village village = district.get(index);
      facilities.addAll(List.of(village.post(), village.clinic(), village.hospital()));
      addVillageVisits(district, index, day);
    }
    visits.sort(Comparator.comparingInt(Visit::site).thenComparingDouble(Visit::startSeconds));
    List<Visit> present = new ArrayList<>();
    for (Visit visit : visits) {
      present.removeIf(other -> other.site != visit.site || other.endSeconds <= visit.startSeconds);
      present.forEach(other -> emitColocation(visit, other.device, other.endSeconds));
      if (facilities.contains(visit.site)) {
        emitColocation(visit, visit.site, visit.endSeconds);
      }
      present.add(visit);
    }
    visits.clear();
  }

  private void addVillageVisits(List<Village> district, int villageIndex, int day) {
    Village village = district.get(villageIndex);
    Supplier<Integer> sites = () -> sampleSite(district, villageIndex);
    village.workers().forEach(worker -> addVisits(worker, day, MEAN_GAP_S, sites));
    addVisits(village.supervisor(), day, COURIER_MEAN_GAP_S, sites);
    if (villageIndex % Population.VILLAGES_PER_CLINIC == 0) {
      addVisits(
          village.courier(),
          day,
          COURIER_MEAN_GAP_S,
          () -> sampleCourierSite(district, villageIndex));
    }
  }

  private void addVisits(int device, int day, double meanGapSeconds, Supplier<Integer> sites) {
    double daySeconds = day * Sampler.DAY_S;
    double offsetSeconds = sampler.nextExponential(meanGapSeconds);
    while (offsetSeconds < Sampler.DAY_S) {
      double staySeconds = Math.min(MAX_STAY_S, MIN_STAY_S * sampler.nextPareto(PARETO_SHAPE));
      double startSeconds = daySeconds + offsetSeconds;
      boolean isNight = offsetSeconds < Sampler.DAWN_S || offsetSeconds > Sampler.DUSK_S;
      if (sampler.nextBoolean(isNight ? NIGHT_TRIP_PROBABILITY : Sampler.getActivity(day))
          && !emitter.absences().isAbsent(device, startSeconds, startSeconds + staySeconds)) {
        visits.add(new Visit(sites.get(), startSeconds, startSeconds + staySeconds, device));
      }
      offsetSeconds += staySeconds + sampler.nextExponential(meanGapSeconds);
    }
  }

  private int sampleSite(List<Village> district, int homeIndex) {
    Village village =
        sampler.nextBoolean(OTHER_VILLAGE_PROBABILITY)
            ? sampleNearbyVillage(district, homeIndex)
            : district.get(homeIndex);
    if (sampler.nextBoolean(CLINIC_PROBABILITY)) {
      return village.clinic();
    }
    if (sampler.nextBoolean(POST_PROBABILITY)) {
      return village.post();
    }
    return village.workers().get(sampler.nextInt(0, village.workers().size() / WORKERS_PER_SITE));
  }

  private int sampleCourierSite(List<Village> district, int homeIndex) {
    Village village = sampleNearbyVillage(district, homeIndex);
    return sampler.nextBoolean(HOSPITAL_PROBABILITY)
        ? village.hospital()
        : sampler.nextElement(List.of(village.post(), village.clinic()));
  }

  private Village sampleNearbyVillage(List<Village> district, int homeIndex) {
    long distance = sampler.nextSign() * (long) sampler.nextPareto(PARETO_SHAPE);
    return district.get(Math.floorMod(homeIndex + distance, district.size()));
  }

  private void emitColocation(Visit visit, int peer, double peerEndSeconds) {
    double endSeconds = visit.startSeconds + MIN_CONTACT_S * sampler.nextPareto(PARETO_SHAPE);
    double overlapEndSeconds = Math.min(visit.endSeconds, peerEndSeconds);
    emitter.emitInterval(
        visit.startSeconds, Math.min(endSeconds, overlapEndSeconds), visit.device, peer);
  }
}
