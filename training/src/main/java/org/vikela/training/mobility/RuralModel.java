package org.vikela.training.mobility;

import static org.vikela.training.mobility.RuralMap.NONE;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.vikela.scenario.Attendance;
import org.vikela.scenario.Contact;
import org.vikela.scenario.Coverage;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Note;
import org.vikela.scenario.PlannedTrip;
import org.vikela.scenario.ScenarioHeader;
import org.vikela.scenario.ScenarioSource;
import org.vikela.scenario.generate.Sampler;
import org.vikela.training.mobility.LocationSchedule.Place;
import org.vikela.training.mobility.LocationSchedule.Stop;
import org.vikela.training.mobility.RuralMap.Village;

/**
 * A rural programme whose structure and rates are all drawn. Workers visit neighbors, markets and
 * clinics by chance. A <em>scheduled</em> programme has fewer chance trips, and weekly ones
 * instead: riders, supervisors, clinic duty, calls at the village post and group meetings. Every
 * range is an assumption, kept wide so that the router cannot rely on any.
 */
final class RuralModel implements ScenarioSource {
  private static final int DAY_COUNT = 35;
  private static final int WARMUP_DAY_COUNT = 14;
  private static final double ALL_IN_RANGE = Double.POSITIVE_INFINITY;

  private final Sampler sampler;
  private final RuralMap map;
  private final LocationSchedule locations;
  private final Travel travel;
  private final double[] weekdayActivity = {1, 1, 1, 1, 1, 1, 1};
  private final List<Integer> workdays;
  private final List<Note> notes;
  private final List<Contact> contacts;
  private final List<Coverage> coverage;

  RuralModel(Sampler sampler, boolean scheduled, boolean withSignal) {
    this.sampler = sampler;
    map = new RuralMap(sampler, scheduled);
    locations = new LocationSchedule(sampler, DAY_COUNT);
    travel =
        new Travel(
            sampler,
            map,
            locations,
            scheduled ? sampler.nextLogUniform(0.01, 0.4) : sampler.nextUniform(0.5, 1));
    List<Integer> weekdays = sampler.nextSubset(List.of(0, 1, 2, 3, 4, 5, 6), 7);
    workdays = weekdays.subList(2, 7);
    weekdayActivity[weekdays.get(0)] = sampler.nextUniform(0.2, scheduled ? 0.4 : 0.9);
    weekdayActivity[weekdays.get(1)] = sampler.nextUniform(scheduled ? 0.3 : 0.8, 1);
    if (scheduled) {
      addSchedules();
    }
    sampler.nextSubset(map.listInhabited(), sampler.nextInt(1, 3)).forEach(this::addMarket);
    addChanceTrips(scheduled ? sampler.nextUniform(0.1, 0.35) : 1);
    addVillageLife(scheduled ? sampler.nextUniform(0.1, 0.6) : sampler.nextUniform(0.7, 1.4));
    if (scheduled) {
      map.listInhabited().forEach(this::addNeighborHabits);
    }
    contacts = locations.drawContacts();
    notes = RuralTraffic.generateNotes(sampler, map, DAY_COUNT);
    coverage =
        withSignal ? SignalModel.generateCoverage(sampler, map, locations, DAY_COUNT) : List.of();
  }

  @Override
  public ScenarioHeader getHeader() {
    return new ScenarioHeader(
        DAY_COUNT * Micros.PER_DAY, WARMUP_DAY_COUNT * Micros.PER_DAY, map.devices);
  }

  @Override
  public void forEachContact(Consumer<Contact> consumer) {
    contacts.forEach(consumer);
  }

  @Override
  public void forEachAttendance(Consumer<Attendance> consumer) {
    locations.emitAttendances(consumer);
  }

  @Override
  public void forEachCoverage(Consumer<Coverage> consumer) {
    coverage.forEach(consumer);
  }

  @Override
  public void forEachNote(Consumer<Note> consumer) {
    notes.forEach(consumer);
  }

  @Override
  public void forEachTrip(Consumer<PlannedTrip> consumer) {
    travel.trips.forEach(consumer);
  }

  private void addSchedules() {
    int riderDayCount = sampler.nextInt(1, 5);
    int reportDayCount = sampler.nextInt(1, 3);
    double dutyShare = sampler.nextUniform(0.02, 0.2);
    for (Village village : map.listInhabited()) {
      Village base = map.findClinicVillage(village);
      if (base.equals(village)) {
        addRider(base, riderDayCount);
      }
      addMeetings(village, base);
      for (double hour : sampleWeeklyHours(reportDayCount, sampler.nextUniform(9, 14), 0.7)) {
        travel.addVisit(village.supervisor, base, hour, createCall(base.facility, 1.5));
      }
      for (int worker : village.workers) {
        int dutyDayCount =
            sampler.nextBoolean(dutyShare * computeAttraction(village, base, 25)) ? 1 : 0;
        for (double hour : sampleWeeklyHours(dutyDayCount, sampler.nextUniform(8, 11), 0.5)) {
          travel.addVisit(worker, base, hour, createCall(base.facility, 3.5));
        }
        for (double hour :
            sampleWeeklyHours(sampler.nextInt(1, 2), sampler.nextUniform(8, 16), 1.2)) {
          travel.addVisit(worker, village, hour, createCall(village.post, 0.05));
        }
      }
    }
  }

  /** A rider calls at some posts of a clinic's catchment, then at the clinic and the hospital. */
  private void addRider(Village base, int dayCount) {
    int rider = map.addDevice(base);
    List<Village> catchment =
        map.listInhabited().stream()
            .filter(village -> !village.equals(base) && map.findClinicVillage(village).equals(base))
            .toList();
    double startHour = sampler.nextUniform(7, 11);
    for (int weekday : sampler.nextSubset(workdays, dayCount)) {
      List<Village> route = new ArrayList<>(List.of(base));
      route.addAll(sampler.nextSubset(catchment, sampler.nextInt(2, 5)));
      route.addAll(List.of(base, map.getTown(), base));
      for (double hour : sampleCycleHours(weekday, 7, startHour, 0.5)) {
        List<Stop> stops = new ArrayList<>();
        Village previous = base;
        for (Village village : route) {
          stops.add(
              new Stop(
                  new Place("ride-" + rider, 1, NONE), previous.computeDistanceKm(village) / 25));
          stops.add(createCall(village.facility == NONE ? village.post : village.facility, 0.15));
          stops.add(new Stop(travel.getCentre(village), 0.15));
          previous = village;
        }
        locations.addRoundTrip(rider, hour, stops);
      }
    }
  }

  /** Groups meet in the village weekly, and at the clinic every four weeks. */
  private void addMeetings(Village village, Village base) {
    int groupSize = sampler.nextInt(15, 40);
    for (int start = 0; start < village.workers.size(); start += groupSize) {
      List<Integer> group =
          new ArrayList<>(
              village.workers.subList(start, Math.min(start + groupSize, village.workers.size())));
      group.add(village.supervisor);
      addGathering(Stream.concat(group.stream(), Stream.of(base.facility)).toList(), base, 28);
      addGathering(
          Stream.concat(group.stream(), Stream.of(village.post)).toList(),
          village,
          7 * sampler.nextInt(1, 3));
      addGathering(sampler.nextSubset(village.workers, groupSize * 2 / 3), village, 7);
    }
  }

  private void addGathering(List<Integer> members, Village site, int cycleDays) {
    Place place = new Place("meeting-" + site.name + "-" + members.get(0), ALL_IN_RANGE, NONE);
    double hours = sampler.nextUniform(0.7, 2);
    for (double hour :
        sampleCycleHours(
            sampler.nextInt(0, cycleDays - 1), cycleDays, sampler.nextUniform(8, 15), 0.1)) {
      for (int member : sampler.nextSubset(members, members.size() * 4 / 5)) {
        travel.addVisit(member, site, hour + sampler.nextExponential(0.2), new Stop(place, hours));
      }
    }
  }

  private void addMarket(Village site) {
    Place square = new Place("square-" + site.name, ALL_IN_RANGE, NONE);
    Place stalls = new Place("stalls-" + site.name, 0.3, NONE);
    int cycleDays = sampler.nextInt(4, 8);
    double attendance = sampler.nextUniform(0.1, 0.3);
    double stallHours = sampler.nextLogUniform(0.1, 1);
    for (int day = sampler.nextInt(0, cycleDays - 1); day < DAY_COUNT; day += cycleDays) {
      for (Village village : map.listInhabited()) {
        double probability = attendance * computeAttraction(village, site, 14);
        for (int worker : village.workers) {
          if (sampler.nextBoolean(probability)) {
            travel.addVisit(
                worker,
                site,
                24 * day + sampler.nextGaussian(10.5, 1.5),
                new Stop(stalls, sampler.nextExponential(stallHours)),
                new Stop(square, sampler.nextLogUniform(0.3, 2)),
                new Stop(stalls, sampler.nextExponential(stallHours)));
          }
        }
      }
    }
  }

  /** Adds patient escorts, and errands that sometimes last overnight. */
  private void addChanceTrips(double scale) {
    double escortRate = scale * sampler.nextUniform(0.04, 0.1);
    double errandRate = scale * sampler.nextUniform(0.04, 0.1);
    for (Village village : map.listInhabited()) {
      double[] attractions =
          Sampler.accumulateWeights(
              map.villages.size(),
              index -> {
                Village target = map.villages.get(index);
                return target.equals(village)
                    ? 0
                    : computeAttraction(village, target, 9) * (target.facility == NONE ? 1 : 2.5);
              });
      for (int worker : village.workers) {
        double propensity = sampler.nextLogNormal(-0.1, 0.5);
        for (double hour :
            sampleChanceHours(
                escortRate * propensity * (village.facility == NONE ? 1 : 2.5 / scale))) {
          Village target =
              sampler.nextBoolean(0.12) ? map.getTown() : map.findClinicVillage(village);
          travel.addVisit(
              worker, target, hour, createCall(target.facility, sampler.nextLogUniform(0.4, 3.5)));
        }
        for (double hour : sampleChanceHours(errandRate * propensity)) {
          addErrand(worker, map.villages.get(sampler.nextWeightedIndex(attractions)), hour);
        }
      }
    }
  }

  private void addErrand(int worker, Village target, double hour) {
    List<Stop> stops = new ArrayList<>();
    stops.add(new Stop(travel.getCentre(target), sampler.nextLogUniform(0.5, 3.5)));
    if (target.facility != NONE && sampler.nextBoolean(0.2)) {
      stops.add(createCall(target.facility, 0.4));
    }
    if (sampler.nextBoolean(0.1)) {
      stops.add(new Stop(new Place("lodging-" + target.name, 0.02, NONE), 20));
      stops.add(new Stop(travel.getCentre(target), 0.5));
    }
    travel.addVisit(worker, target, hour, stops.toArray(Stop[]::new));
  }

  /** Adds visits to the village's centre, and chance contacts with neighbors and others. */
  private void addVillageLife(double centreRate) {
    double neighborRate = sampler.nextUniform(0.6, 1.7) * Math.sqrt(centreRate);
    double villagerRate = sampler.nextUniform(0.3, 1.1);
    for (Village village : map.listInhabited()) {
      for (int worker : village.workers) {
        for (double hour : sampleChanceHours(centreRate * sampler.nextLogNormal(-0.1, 0.5))) {
          travel.addVisit(
              worker,
              village,
              hour,
              new Stop(travel.getCentre(village), sampler.nextLogUniform(0.3, 3)));
        }
      }
      for (int worker : village.workers) {
        for (double hour : sampleChanceHours(neighborRate)) {
          locations.addHomeContact(hour, worker, sampleNeighbor(village, worker));
        }
        for (double hour : sampleChanceHours(villagerRate)) {
          int staff = sampler.nextBoolean(0.5) ? village.post : village.supervisor;
          locations.addHomeContact(
              hour,
              worker,
              staff != NONE && sampler.nextBoolean(0.4)
                  ? staff
                  : sampler.nextElement(village.workers));
        }
      }
    }
  }

  private void addNeighborHabits(Village village) {
    for (int worker : village.workers) {
      for (int count = sampler.nextInt(0, 3); count > 0; count--) {
        int neighbor = sampleNeighbor(village, worker);
        double probability = sampler.nextUniform(0.2, 0.9);
        for (double hour :
            sampleCycleHours(0, 1, sampler.nextUniform(6, 20), sampler.nextUniform(0.3, 2.5))) {
          if (sampler.nextBoolean(probability)) {
            locations.addHomeContact(hour, worker, neighbor);
          }
        }
      }
    }
  }

  private int sampleNeighbor(Village village, int worker) {
    return village.workers.get(
        (village.workers.indexOf(worker) + sampler.nextInt(1, 3)) % village.workers.size());
  }

  private List<Double> sampleWeeklyHours(int dayCount, double hourOfDay, double deviationHours) {
    return sampler.nextSubset(workdays, dayCount).stream()
        .flatMap(weekday -> sampleCycleHours(weekday, 7, hourOfDay, deviationHours).stream())
        .toList();
  }

  /** Returns the times of a recurring event, of which some are cancelled. */
  private List<Double> sampleCycleHours(
      int firstDay, int cycleDays, double hourOfDay, double deviationHours) {
    double reliability = sampler.nextUniform(0.7, 0.95);
    List<Double> hours = new ArrayList<>();
    for (int day = firstDay; day < DAY_COUNT; day += cycleDays) {
      if (sampler.nextBoolean(reliability)) {
        hours.add(24 * day + sampler.nextGaussian(hourOfDay, deviationHours));
      }
    }
    return hours;
  }

  /** Returns daytime events of a Poisson process with {@code dailyRate} on a workday. */
  private List<Double> sampleChanceHours(double dailyRate) {
    List<Double> hours = new ArrayList<>();
    for (double day = sampler.nextExponential(1 / dailyRate);
        day < DAY_COUNT;
        day += sampler.nextExponential(1 / dailyRate)) {
      if (sampler.nextBoolean(weekdayActivity[(int) day % weekdayActivity.length])) {
        hours.add(24 * Math.floor(day) + sampler.nextDaytime() / 3_600);
      }
    }
    return hours;
  }

  private static Stop createCall(int host, double hours) {
    return new Stop(new Place("host-" + host, 0.5, host), hours);
  }

  private static double computeAttraction(Village home, Village target, double scaleKm) {
    return StrictMath.exp(-home.computeDistanceKm(target) / scaleKm);
  }
}
