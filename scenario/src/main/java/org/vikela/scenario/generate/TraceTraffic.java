package org.vikela.scenario.generate;

import java.util.List;
import java.util.OptionalInt;
import org.vikela.scenario.Contact;
import org.vikela.scenario.Micros;
import org.vikela.scenario.ScenarioHeader;
import org.vikela.scenario.ScenarioSource;

/**
 * Generates roles, clocks, notes and files for a recorded contact trace.
 *
 * @param titleCount empty for the presets' ratio of titles to devices
 */
public record TraceTraffic(long seed, double notesPerDeviceDay, OptionalInt titleCount) {
  public static final double DEFAULT_NOTES_PER_DEVICE_DAY = TrafficSpec.NOTES_PER_DEVICE_DAY;
  private static final int MAX_NOTES_PER_DEVICE_DAY = 10_000;
  private static final int DEVICES_PER_TITLE = 5;
  private static final long WEEK_MICROS = Sampler.DAYS_PER_WEEK * Micros.PER_DAY;

  public TraceTraffic {
    if (!(notesPerDeviceDay >= 0 && notesPerDeviceDay <= MAX_NOTES_PER_DEVICE_DAY)) {
      throw new IllegalArgumentException(
          "notes per device and day "
              + notesPerDeviceDay
              + " is not between 0 and "
              + MAX_NOTES_PER_DEVICE_DAY);
    }
    titleCount.ifPresent(count -> Parameter.TITLES.normalizeValue(Integer.toString(count)));
  }

  /**
   * Returns a scenario that lasts until the midnight after the last of {@code contacts}. Warm-up is
   * at most a quarter of that and a lifetime at most half, so that a short trace has scored notes.
   */
  public ScenarioSource generateScenario(List<String> deviceIds, List<Contact> contacts) {
    long endMicros = contacts.stream().mapToLong(Contact::endMicros).max().orElseThrow();
    int dayCount = (int) ((endMicros + Micros.PER_DAY - 1) / Micros.PER_DAY);
    long durationMicros = dayCount * Micros.PER_DAY;
    Population population = TracePopulation.buildPopulation(deviceIds, contacts, seed);
    TrafficSpec spec =
        new TrafficSpec(
            seed,
            dayCount,
            notesPerDeviceDay,
            titleCount.orElse(
                Math.min(Preset.DISTRICT.titleCount, deviceIds.size() / DEVICES_PER_TITLE)),
            TrafficSpec.Releases.DEFAULT,
            Math.min(TrafficSpec.URGENT_TTL_MICROS, durationMicros / 2),
            Math.min(WEEK_MICROS, durationMicros / 2));
    return new GeneratedSource(
        new ScenarioHeader(
            durationMicros, Math.min(WEEK_MICROS, durationMicros / 4), population.devices),
        contacts::forEach,
        List.of(),
        consumer -> {},
        consumer -> {},
        consumer -> new NoteTraffic(population, spec).emitNotes(consumer),
        new FileTraffic(population, spec),
        consumer -> {});
  }
}
