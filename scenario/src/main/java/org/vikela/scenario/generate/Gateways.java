package org.vikela.scenario.generate;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.vikela.scenario.Micros;
import org.vikela.scenario.NarrowbandLink;

/**
 * Draws the narrowband links of sites. A clinic has a channel with its posts, and a hospital one
 * with its clinics. Terrain decides who hears whom, and a site's power failure ends all its links
 * at once. Every constant is an assumption.
 */
final class Gateways {
  /** LoRa's raw rates at 125 kHz, for spreading factors 9, 8 and 7. */
  private static final List<Long> BITS_PER_SECOND = List.of(1_760L, 3_125L, 5_470L);

  private static final double CENTRE_IN_RANGE_PROBABILITY = 0.8;
  private static final double NEIGHBOUR_IN_RANGE_PROBABILITY = 0.3;
  private static final double MIN_LOSS_RATE = 0.02;
  private static final double MAX_LOSS_RATE = 0.3;
  private static final double MEAN_UPTIME_S = 5 * Sampler.DAY_S;
  private static final double MEAN_OUTAGE_S = 8 * Sampler.HOUR_S;

  private record Uptime(long startMicros, long endMicros) {}

  private final Recipe recipe;
  private final Population population;
  private final Consumer<NarrowbandLink> output;
  private final Sampler sampler;

  Gateways(Recipe recipe, Population population, Consumer<NarrowbandLink> output) {
    this.recipe = recipe;
    this.population = population;
    this.output = output;
    sampler = new Sampler(recipe.getSeed(), "gateways");
  }

  void emitLinks() {
    double share = recipe.getInt(Parameter.GATEWAY_PERCENT, 0) / 100.0;
    if (share == 0) {
      return;
    }
    for (List<Village> catchment : population.groupVillages(Population.VILLAGES_PER_CLINIC)) {
      emitChannel(
          catchment.get(0).clinic(),
          catchment.stream()
              .map(Village::post)
              .filter(post -> sampler.nextBoolean(share))
              .toList());
    }
    for (List<Village> district : population.groupVillages(Population.VILLAGES_PER_HOSPITAL)) {
      emitChannel(
          district.get(0).hospital(), district.stream().map(Village::clinic).distinct().toList());
    }
  }

  private void emitChannel(int centre, List<Integer> sites) {
    String channel = "channel-" + population.devices.get(centre).id();
    long bitsPerSecond = sampler.nextElement(BITS_PER_SECOND);
    List<Integer> earlierSites = new ArrayList<>(List.of(centre));
    for (int site : sites) {
      for (int peer : earlierSites) {
        if (sampler.nextBoolean(
            peer == centre ? CENTRE_IN_RANGE_PROBABILITY : NEIGHBOUR_IN_RANGE_PROBABILITY)) {
          double lossRate =
              Math.round(sampler.nextLogUniform(MIN_LOSS_RATE, MAX_LOSS_RATE) * 100) / 100.0;
          emitUptimes(new NarrowbandLink(0, 0, site, peer, channel, bitsPerSecond, lossRate));
        }
      }
      earlierSites.add(site);
    }
  }

  private void emitUptimes(NarrowbandLink link) {
    List<Uptime> secondUptimes = sampleUptimes(link.deviceB());
    for (Uptime first : sampleUptimes(link.deviceA())) {
      for (Uptime second : secondUptimes) {
        long startMicros = Math.max(first.startMicros(), second.startMicros());
        long endMicros = Math.min(first.endMicros(), second.endMicros());
        if (startMicros < endMicros) {
          output.accept(link.withInterval(startMicros, endMicros));
        }
      }
    }
  }

  /** Returns the same intervals on every call for one {@code site}. */
  private List<Uptime> sampleUptimes(int site) {
    Sampler power = new Sampler(recipe.getSeed(), "gateway-power-" + site);
    long durationMicros = recipe.getDayCount() * Micros.PER_DAY;
    List<Uptime> uptimes = new ArrayList<>();
    long timeMicros = 0;
    while (timeMicros < durationMicros) {
      long endMicros = timeMicros + Sampler.roundToMicros(1 + power.nextExponential(MEAN_UPTIME_S));
      uptimes.add(new Uptime(timeMicros, Math.min(durationMicros, endMicros)));
      timeMicros = endMicros + Sampler.roundToMicros(1 + power.nextExponential(MEAN_OUTAGE_S));
    }
    return uptimes;
  }
}
