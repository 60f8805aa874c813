package org.vikela.scenario.generate;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.vikela.scenario.FaultKind;
import org.vikela.scenario.ScenarioHeader;

/** A preset and its validated overrides. Equal recipes generate equal scenarios on any machine. */
public record Recipe(Preset preset, Map<Parameter, String> overrides) {
  /** Devices per market attendee that a market larger than the preset's gets by default. */
  private static final double DEVICES_PER_ATTENDEE = 1.2;

  public Recipe {
    Map<Parameter, String> normalized = new TreeMap<>(overrides);
    normalized.replaceAll(Parameter::normalizeValue);
    overrides = Collections.unmodifiableMap(normalized);
  }

  public static Recipe of(Preset preset, long seed) {
    return new Recipe(preset, Map.of()).with(Parameter.SEED, seed);
  }

  /** Returns a copy in which {@code parameter} has the string form of {@code value}. */
  public Recipe with(Parameter parameter, Object value) {
    Map<Parameter, String> updated = new TreeMap<>(overrides);
    updated.put(parameter, value.toString());
    return new Recipe(preset, updated);
  }

  boolean isSet(Parameter parameter) {
    return overrides.containsKey(parameter);
  }

  long getLong(Parameter parameter, long defaultValue) {
    String text = overrides.get(parameter);
    return text == null ? defaultValue : Long.parseLong(text);
  }

  int getInt(Parameter parameter, long defaultValue) {
    return Math.toIntExact(getLong(parameter, defaultValue));
  }

  long getSeed() {
    return getLong(Parameter.SEED, 1);
  }

  int getVillageCount() {
    long scaled =
        getLong(Parameter.DEVICES, preset.deviceCount) * preset.villageCount / preset.deviceCount;
    return getInt(Parameter.VILLAGES, Math.max(1, scaled));
  }

  int getDeviceCount() {
    long scaled = (long) getVillageCount() * preset.deviceCount / preset.villageCount;
    double marketCount = Math.max(1, (double) getVillageCount() / Population.VILLAGES_PER_MARKET);
    double attendeeCount = marketCount * getInt(Parameter.MARKET_SIZE, 0);
    return getInt(
        Parameter.DEVICES, Math.max(scaled, Math.round(attendeeCount * DEVICES_PER_ATTENDEE)));
  }

  int getTitleCount() {
    return getInt(
        Parameter.TITLES,
        Math.min(preset.titleCount, getVillageCount() * FileTraffic.TITLES_PER_VILLAGE));
  }

  public int getDayCount() {
    return getInt(Parameter.DAYS, preset.dayCount);
  }

  int getWarmupDayCount() {
    int scaled = getDayCount() * preset.warmupDayCount / preset.dayCount;
    return getInt(Parameter.WARMUP_DAYS, Math.min(preset.warmupDayCount, scaled));
  }

  /** Returns the run settings that {@code scenario.toml} gets. */
  Map<String, String> getSettings() {
    String retentionDays = overrides.get(Parameter.RETENTION_DAYS);
    return retentionDays == null
        ? Map.of()
        : Map.of(
            ScenarioHeader.RETENTION_DAYS_KEY,
            retentionDays,
            ScenarioHeader.READ_INTERVAL_KEY,
            "24");
  }

  TrafficSpec.Releases getReleases() {
    return isSet(Parameter.NEW_TITLE_PERCENT)
        ? new TrafficSpec.Releases(getInt(Parameter.NEW_TITLE_PERCENT, 0) / 100.0, 1)
        : TrafficSpec.Releases.DEFAULT;
  }

  boolean hasFacilities() {
    return isSet(Parameter.FACILITIES)
        ? !Parameter.NO_FACILITIES.equals(overrides.get(Parameter.FACILITIES))
        : preset.villageCount > Population.VILLAGES_PER_HOSPITAL;
  }

  boolean hasShifts() {
    return Parameter.STAFF_IN_SHIFTS.equals(overrides.get(Parameter.FACILITIES));
  }

  int getMarketSize() {
    return getInt(Parameter.MARKET_SIZE, preset.marketSize);
  }

  List<FaultKind> getFaultKinds() {
    String text = overrides.get(Parameter.FAULT_KINDS);
    return text == null ? List.of(FaultKind.values()) : Parameter.parseFaultKinds(text);
  }
}
