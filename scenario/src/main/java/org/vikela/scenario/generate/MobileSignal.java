package org.vikela.scenario.generate;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.vikela.scenario.Attendance;
import org.vikela.scenario.Contact;
import org.vikela.scenario.Coverage;
import org.vikela.scenario.Micros;

/**
 * Draws who has mobile data. A signal belongs to a place, so a mast's outage affects everybody
 * there at once. The places are the hospitals, and a share of the clinics, markets and villages'
 * hills. Every constant is an assumption.
 */
final class MobileSignal {
  private static final double MEAN_UPTIME_S = 4 * Sampler.DAY_S;
  private static final double MEAN_SHORT_OUTAGE_S = Sampler.HOUR_S;
  private static final double MEAN_LONG_OUTAGE_S = 2 * Sampler.DAY_S;
  private static final double LONG_OUTAGE_PROBABILITY = 0.2;
  private static final double MIN_BYTES_PER_S = 1_500;
  private static final double MAX_BYTES_PER_S = 200_000;

  /** The share of places at the edge of a cell, where a handset's signal comes and goes. */
  private static final double FRINGE_PROBABILITY = 0.4;

  private static final double MEAN_FRINGE_SIGNAL_S = 45;
  private static final double MEAN_FRINGE_GAP_S = 120;
  private static final double MAX_APPROACH_S = 600;
  private static final double PHONE_WITH_DATA_PROBABILITY = 0.75;
  private static final double HILL_WALKER_PROBABILITY = 0.25;
  private static final double HILL_VISIT_PROBABILITY = 0.4;
  private static final double MIN_HILL_VISIT_S = 30;
  private static final double MAX_HILL_VISIT_S = 900;

  /** The intervals in which a place's mast works, with its rate; their device is not used. */
  private record Place(List<Coverage> uptimes, boolean fringe) {}

  private final Recipe recipe;
  private final Population population;
  private final Consumer<Coverage> output;
  private final Sampler sampler;
  private final boolean[] phonesWithData;

  MobileSignal(Recipe recipe, Population population, Consumer<Coverage> output) {
    this.recipe = recipe;
    this.population = population;
    this.output = output;
    sampler = new Sampler(recipe.getSeed(), "signal");
    phonesWithData = new boolean[population.devices.size()];
    for (int device = 0; device < phonesWithData.length; device++) {
      phonesWithData[device] = sampler.nextBoolean(PHONE_WITH_DATA_PROBABILITY);
    }
  }

  void emitCoverage(Consumer<Consumer<Contact>> contacts, List<Attendance> attendances) {
    if (recipe.getInt(Parameter.SIGNAL_PERCENT, 0) == 0) {
      return;
    }
    Map<Integer, Place> sites = emitSites();
    contacts.accept(
        contact -> {
          for (int site : new int[] {contact.deviceA(), contact.deviceB()}) {
            Place place = sites.get(site);
            if (place != null) {
              emitVisit(
                  place,
                  contact.getPeer(site),
                  contact.startMicros() - sampleApproachMicros(),
                  contact.endMicros() + sampleApproachMicros());
            }
          }
        });
    Map<String, Place> markets = new HashMap<>();
    for (Attendance row : attendances) {
      Place place = markets.computeIfAbsent(row.place(), name -> samplePlaceByShare());
      emitVisit(place, row.device(), row.startMicros(), row.endMicros());
    }
    population.villages.forEach(this::emitHillVisits);
  }

  /** A site has an antenna, so its signal does not come and go. */
  private Map<Integer, Place> emitSites() {
    Map<Integer, Place> sites = new HashMap<>();
    for (Village village : population.villages) {
      sites.computeIfAbsent(village.hospital(), site -> emitSite(site, samplePlace()));
      sites.computeIfAbsent(village.clinic(), site -> emitSite(site, samplePlaceByShare()));
    }
    return sites;
  }

  private Place emitSite(int site, Place place) {
    for (Coverage uptime : place.uptimes()) {
      output.accept(
          new Coverage(uptime.startMicros(), uptime.endMicros(), site, uptime.bytesPerSecond()));
    }
    return place;
  }

  private void emitHillVisits(Village village) {
    Place hill = samplePlaceByShare();
    for (int worker : village.workers()) {
      if (!sampler.nextBoolean(HILL_WALKER_PROBABILITY)) {
        continue;
      }
      for (int day = 0; day < recipe.getDayCount(); day++) {
        if (sampler.nextBoolean(HILL_VISIT_PROBABILITY * Sampler.getActivity(day))) {
          double startSeconds = day * Sampler.DAY_S + sampler.nextDaytime();
          double endSeconds =
              startSeconds + sampler.nextLogUniform(MIN_HILL_VISIT_S, MAX_HILL_VISIT_S);
          emitVisit(
              hill, worker, Sampler.roundToMicros(startSeconds), Sampler.roundToMicros(endSeconds));
        }
      }
    }
  }

  private void emitVisit(Place place, int device, long startMicros, long endMicros) {
    if (!phonesWithData[device]) {
      return;
    }
    for (Coverage uptime : place.uptimes()) {
      long timeMicros = Math.max(startMicros, uptime.startMicros());
      long limitMicros = Math.min(endMicros, uptime.endMicros());
      while (timeMicros < limitMicros) {
        long lossMicros =
            place.fringe()
                ? Math.min(limitMicros, timeMicros + sampleDurationMicros(MEAN_FRINGE_SIGNAL_S))
                : limitMicros;
        output.accept(new Coverage(timeMicros, lossMicros, device, uptime.bytesPerSecond()));
        timeMicros = lossMicros + sampleDurationMicros(MEAN_FRINGE_GAP_S);
      }
    }
  }

  /** Returns a place that has no signal at all, unless it is in the recipe's share. */
  private Place samplePlaceByShare() {
    return sampler.nextBoolean(recipe.getInt(Parameter.SIGNAL_PERCENT, 0) / 100.0)
        ? samplePlace()
        : new Place(List.of(), false);
  }

  private Place samplePlace() {
    long bytesPerSecond = Math.round(sampler.nextLogUniform(MIN_BYTES_PER_S, MAX_BYTES_PER_S));
    long durationMicros = recipe.getDayCount() * Micros.PER_DAY;
    List<Coverage> uptimes = new ArrayList<>();
    long timeMicros = 0;
    while (timeMicros < durationMicros) {
      long endMicros = Math.min(durationMicros, timeMicros + sampleDurationMicros(MEAN_UPTIME_S));
      uptimes.add(new Coverage(timeMicros, endMicros, 0, bytesPerSecond));
      boolean longOutage = sampler.nextBoolean(LONG_OUTAGE_PROBABILITY);
      timeMicros =
          endMicros + sampleDurationMicros(longOutage ? MEAN_LONG_OUTAGE_S : MEAN_SHORT_OUTAGE_S);
    }
    return new Place(uptimes, sampler.nextBoolean(FRINGE_PROBABILITY));
  }

  private long sampleApproachMicros() {
    return Sampler.roundToMicros(sampler.nextUniform(0, MAX_APPROACH_S));
  }

  /** Returns at least a second. */
  private long sampleDurationMicros(double meanSeconds) {
    return Sampler.roundToMicros(1 + sampler.nextExponential(meanSeconds));
  }
}
