package org.vikela.training.mobility;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.vikela.scenario.Coverage;
import org.vikela.scenario.generate.Sampler;
import org.vikela.training.mobility.LocationSchedule.Place;
import org.vikela.training.mobility.LocationSchedule.Stay;
import org.vikela.training.mobility.RuralMap.Village;

/**
 * Mobile data that follows positions: a place has a signal or none, and so has a home. A signal
 * flaps, and fails for days, for everybody at its place at once. Some phones have no credit for
 * days. Every range is an assumption.
 */
final class SignalModel {
  private static final long BYTES_PER_SECOND = 10_000;

  private record Interval(double startHour, double endHour) {}

  private final Sampler sampler;
  private final double endHour;
  private final double meanCreditHours;
  private final Map<Integer, List<Interval>> creditByDevice = new HashMap<>();
  private final List<Coverage> rows = new ArrayList<>();

  private SignalModel(Sampler sampler, int dayCount) {
    this.sampler = sampler;
    endHour = 24.0 * dayCount;
    meanCreditHours = sampler.nextLogUniform(100, 1_500);
  }

  static List<Coverage> generateCoverage(
      Sampler sampler, RuralMap map, LocationSchedule locations, int dayCount) {
    SignalModel model = new SignalModel(sampler, dayCount);
    model.addPlaces(map, locations);
    model.addHomes(map, locations);
    return model.rows;
  }

  private void addPlaces(RuralMap map, LocationSchedule locations) {
    double siteShare = sampler.nextUniform(0.1, 0.7);
    double otherShare = sampler.nextLogUniform(0.02, 0.4);
    locations
        .getStays()
        .forEach(
            (Place place, List<Stay> stays) -> {
              int host = place.host();
              boolean site = host != RuralMap.NONE && map.getHome(host).facility == host;
              double share = host == map.getTown().facility ? 0.9 : site ? siteShare : otherShare;
              if (sampler.nextBoolean(share)) {
                List<Interval> signal = sampleSignal();
                stays.forEach(
                    stay ->
                        addPhone(
                            stay.device(), new Interval(stay.startHour(), stay.endHour()), signal));
                if (host != RuralMap.NONE) {
                  signal.forEach(interval -> addRow(host, interval));
                }
              }
            });
  }

  private void addHomes(RuralMap map, LocationSchedule locations) {
    double villageShare = sampler.nextUniform(0, 0.4);
    for (Village village : map.listInhabited()) {
      double homeShare = sampler.nextBoolean(villageShare) ? sampler.nextLogUniform(0.02, 0.5) : 0;
      List<Interval> signal = sampleSignal();
      for (int worker : village.workers) {
        if (sampler.nextBoolean(homeShare)) {
          double returnHour = 0;
          for (Map.Entry<Double, Double> absence : locations.getAbsences(worker).entrySet()) {
            addPhone(worker, new Interval(returnHour, absence.getKey()), signal);
            returnHour = absence.getValue();
          }
          addPhone(worker, new Interval(returnHour, endHour), signal);
        }
      }
    }
  }

  /** Returns when one place has a signal: between outages, and for some only in bursts. */
  private List<Interval> sampleSignal() {
    List<Interval> service =
        sampleUptime(sampler.nextLogUniform(48, 500), sampler.nextLogUniform(3, 60));
    return sampler.nextBoolean(0.5)
        ? service
        : intersectIntervals(
            service, sampleUptime(sampler.nextLogUniform(0.05, 1), sampler.nextLogUniform(0.3, 6)));
  }

  private void addPhone(int device, Interval presence, List<Interval> signal) {
    List<Interval> credit =
        creditByDevice.computeIfAbsent(device, key -> sampleUptime(meanCreditHours, 72));
    intersectIntervals(intersectIntervals(List.of(presence), credit), signal)
        .forEach(interval -> addRow(device, interval));
  }

  private void addRow(int device, Interval interval) {
    rows.add(
        new Coverage(
            LocationSchedule.toMicros(interval.startHour),
            LocationSchedule.toMicros(interval.endHour),
            device,
            BYTES_PER_SECOND));
  }

  private List<Interval> sampleUptime(double meanUpHours, double meanDownHours) {
    List<Interval> intervals = new ArrayList<>();
    for (double hour = 0; hour < endHour; hour += sampler.nextExponential(meanDownHours)) {
      double startHour = hour;
      hour = Math.min(endHour, hour + sampler.nextExponential(meanUpHours));
      intervals.add(new Interval(startHour, hour));
    }
    return intervals;
  }

  /** Both lists are disjoint and sorted, as is the result. */
  private static List<Interval> intersectIntervals(List<Interval> first, List<Interval> second) {
    List<Interval> overlaps = new ArrayList<>();
    for (int left = 0, right = 0; left < first.size() && right < second.size(); ) {
      double startHour = Math.max(first.get(left).startHour, second.get(right).startHour);
      double endHour = Math.min(first.get(left).endHour, second.get(right).endHour);
      if (startHour < endHour) {
        overlaps.add(new Interval(startHour, endHour));
      }
      if (first.get(left).endHour < second.get(right).endHour) {
        left++;
      } else {
        right++;
      }
    }
    return overlaps;
  }
}
