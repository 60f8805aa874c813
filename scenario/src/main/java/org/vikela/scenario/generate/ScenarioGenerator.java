package org.vikela.scenario.generate;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.vikela.scenario.Contact;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Note;
import org.vikela.scenario.ScenarioHeader;
import org.vikela.scenario.ScenarioSource;

/** Generates the scenario of a recipe. docs/scenarios.md describes the model. */
public final class ScenarioGenerator {
  private static final List<Parameter> DAY_PARAMETERS =
      List.of(
          Parameter.WARMUP_DAYS,
          Parameter.HABIT_CHANGE_DAY,
          Parameter.OUTBREAK_DAY,
          Parameter.WIPE_PUBLISHERS_DAY);

  private ScenarioGenerator() {}

  /**
   * Returns a source that streams its contacts and notes without holding them.
   *
   * @throws IllegalArgumentException if the parameters of {@code recipe} contradict each other
   */
  public static ScenarioSource generate(Recipe recipe) {
    long durationMicros = recipe.getDayCount() * Micros.PER_DAY;
    long warmupMicros = recipe.getWarmupDayCount() * Micros.PER_DAY;
    return generate(
        recipe,
        devices ->
            new ScenarioHeader(
                durationMicros, warmupMicros, devices, recipe.getSettings(), Map.of()));
  }

  /** Like {@link #generate(Recipe)}, with the header that {@code headerFactory} builds. */
  public static ScenarioSource generate(
      Recipe recipe, Function<List<DeviceSpec>, ScenarioHeader> headerFactory) {
    validateDays(recipe);
    Population population = Population.fromRecipe(recipe);
    Markets markets = new Markets(recipe, population);
    if (recipe.getInt(Parameter.MARKET_NOTES, 0) > 0 && markets.listFirstAttendees().size() < 2) {
      throw new IllegalArgumentException(
          "market_notes needs a market of at least 2 devices; increase days or market_size");
    }
    long routineTtlDays =
        recipe.getLong(Parameter.ROUTINE_TTL_DAYS, recipe.preset().routineTtlDays);
    TrafficSpec traffic =
        new TrafficSpec(
            recipe.getSeed(),
            recipe.getDayCount(),
            TrafficSpec.NOTES_PER_DEVICE_DAY,
            recipe.getTitleCount(),
            recipe.getReleases(),
            TrafficSpec.URGENT_TTL_MICROS,
            routineTtlDays * Micros.PER_DAY);
    FileTraffic files = new FileTraffic(population, traffic);
    if (recipe.preset() == Preset.MARKET) {
      files.addMarketRelease(markets.listFirstAttendees());
    }
    Set<Integer> publishers = files.collectPublishers();
    ClinicStaff staff = new ClinicStaff(recipe, population);
    Consumer<Consumer<Contact>> contacts =
        consumer ->
            staff.emitContacts(
                output -> new Mobility(recipe, population, output).emitContacts(), consumer);
    List<DeviceSpec> devices = limitCaches(recipe, staff.getDevices(), publishers);
    Disruptions disruptions = new Disruptions(recipe, population, devices);
    FaultSchedule faults =
        new FaultSchedule(recipe, devices.size(), publishers, () -> staff.scheduleWipes(contacts));
    ScenarioSource source =
        new GeneratedSource(
            headerFactory.apply(disruptions.getDevices()),
            contacts,
            markets.attendances,
            consumer ->
                new MobileSignal(recipe, population, consumer)
                    .emitCoverage(contacts, markets.attendances),
            consumer -> new Gateways(recipe, population, consumer).emitLinks(),
            consumer -> {
              Consumer<Note> filter =
                  disruptions.filterNotes(note -> consumer.accept(staff.assignDestination(note)));
              DistrictReferrals referrals = new DistrictReferrals(recipe, population);
              new NoteTraffic(population, traffic)
                  .addAttendeeNotes(
                      markets.listFirstAttendances(), recipe.getInt(Parameter.MARKET_NOTES, 0))
                  .emitNotes(
                      note -> filter.accept(staff.assignSender(referrals.assignAddresses(note))));
            },
            files,
            consumer -> disruptions.emitFaults(faults, consumer));
    if (recipe.isSet(Parameter.TURNOVER_PERCENT) || recipe.isSet(Parameter.REPLACED_PERCENT)) {
      source =
          new RenumberedSource(
              source, new Turnover(recipe, disruptions.getDevices()), headerFactory);
    }
    if (recipe.isSet(Parameter.HUBS)
        || recipe.isSet(Parameter.SIGNAL_PERCENT)
        || recipe.isSet(Parameter.GATEWAY_PERCENT)) {
      Hubs hubs = new Hubs(recipe.getInt(Parameter.HUBS, 1), source.getHeader().devices());
      source = new RenumberedSource(source, hubs, headerFactory);
    }
    return source;
  }

  private static void validateDays(Recipe recipe) {
    for (Parameter parameter : DAY_PARAMETERS) {
      int day = recipe.getInt(parameter, 0);
      if (day >= recipe.getDayCount()) {
        throw new IllegalArgumentException(
            "%s %d must be less than days %d".formatted(parameter, day, recipe.getDayCount()));
      }
    }
  }

  private static List<DeviceSpec> limitCaches(
      Recipe recipe, List<DeviceSpec> devices, Set<Integer> publishers) {
    if (!recipe.isSet(Parameter.CACHE_BYTES)) {
      return devices;
    }
    long cacheBytes = recipe.getLong(Parameter.CACHE_BYTES, 0);
    return IntStream.range(0, devices.size())
        .mapToObj(
            index ->
                publishers.contains(index)
                    ? devices.get(index)
                    : devices.get(index).withCacheBytes(cacheBytes))
        .toList();
  }
}
