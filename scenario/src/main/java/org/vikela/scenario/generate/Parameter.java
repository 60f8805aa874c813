package org.vikela.scenario.generate;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.vikela.scenario.FaultKind;

/** The overrides of a preset. Each is a command line option and a key of a stored recipe. */
public enum Parameter {
  SEED(Long.MIN_VALUE, Long.MAX_VALUE, "Random seed (default: 1)."),
  VILLAGES(1, 20_000, "Number of villages; scales the device count unless that is set."),
  DEVICES(1, 1_000_000, "Number of devices; scales the village count unless that is set."),
  TITLES(0, 100_000, "Number of videos and forms; 0 for no files."),
  NEW_TITLE_PERCENT(
      0,
      100,
      "Percentage of the titles that are released throughout the run (default: a tenth, in its first half)."),
  DAYS(1, 366, "Duration in days."),
  WARMUP_DAYS(0, 366, "Days before scoring starts."),
  ROUTINE_TTL_DAYS(1, 366, "Lifetime of routine notes and file requests in days."),
  MARKET_SIZE(0, 10_000, "Devices at each market; 0 for no markets."),
  MARKET_SIDE_M(0, 10_000, "Side of a square with uniform positions; 0 puts all in range."),
  MARKET_NOTES(0, 1_000_000, "Extra urgent notes between attendees of the first market."),
  MOBILITY(0, 0, "routine (habits and courier routes, the default) or waypoint (random trips)."),
  HABIT_CHANGE_DAY(0, 366, "Day, from 0, on which all habits and courier routes change."),
  OUTBREAK_DAY(
      0,
      366,
      "Day, from 0, from which the first clinic's villages send only urgent notes, and its courier's phone is off."),
  LATE_PERCENT(
      0, 50, "Percentage of the devices that are enrolled during the first half of the run."),
  TURNOVER_PERCENT(
      0,
      100,
      "Percentage of the workers, supervisors and couriers who leave, are revoked and have a successor."),
  REPLACED_PERCENT(
      0,
      100,
      "Percentage of the workers, supervisors and couriers whose handset is lost and replaced."),
  RETENTION_DAYS(
      1, 36_500, "The programme's retention period in days. Users then read their inboxes daily."),
  HAMLET_SIZE(0, 1_000, "Extra devices in a hamlet reached only by 30-second contacts at night."),
  HOUSEHOLD_PERCENT(
      0, 100, "Percentage of workers who live in pairs, in range from 18:00 to 08:00."),
  CLINIC_PHONES(
      1,
      20,
      "Phones in each clinic, in one room unless they work shifts (default: 1, or 3 with facilities)."),
  FACILITIES(
      0,
      0,
      "Make each clinic a facility: together (visitors meet every phone), shifts (they meet the one on duty) or none (default: together for province and nation, else none)."),
  BETWEEN_DISTRICTS_PERCENT(
      0,
      100,
      "Percentage of the urgent notes that go to or come from the national hospital, or go to another district's hospital; only with over 40 villages (default: 5)."),
  HUBS(
      1,
      16,
      "Number of hubs; also gives hospitals, clinics and posts mains power (default: 1 with a signal or gateways, else none)."),
  SIGNAL_PERCENT(
      0,
      100,
      "Percentage of the clinics, markets and villages that have a place with mobile data; above 0, every hospital has it."),
  GATEWAY_PERCENT(
      0,
      100,
      "Percentage of the villages whose post has a narrowband modem; above 0, every clinic and hospital has one."),
  FAULTS(0, 10_000_000, "Number of random faults in the first three quarters of the run."),
  FAULT_KINDS(0, 0, "Comma-separated kinds of random faults (default: all)."),
  CACHE_BYTES(0, 1L << 50, "File store size of every device that publishes nothing."),
  WIPE_PUBLISHERS_DAY(0, 366, "Day, from 0, on which every publisher's disk is wiped."),
  WIPE_MEMBERS_DAY(
      0,
      366,
      "Day, from 0, on which each facility's busiest member is wiped after its busiest hour.");

  static final String ROUTINE_MOBILITY = "routine";
  static final String WAYPOINT_MOBILITY = "waypoint";
  static final String STAFF_TOGETHER = "together";
  static final String STAFF_IN_SHIFTS = "shifts";
  static final String NO_FACILITIES = "none";

  private final long minimum;
  private final long maximum;
  private final String description;

  Parameter(long minimum, long maximum, String description) {
    this.minimum = minimum;
    this.maximum = maximum;
    this.description = description;
  }

  /** Returns the parameter with {@code key}, or throws {@link IllegalArgumentException}. */
  public static Parameter parseKey(String key) {
    return parseChoice("generator parameter", key, List.of(values()));
  }

  public String getDescription() {
    return description;
  }

  public boolean isInteger() {
    return minimum < maximum;
  }

  /** Returns the key, such as {@code market_size}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Validates {@code text} and returns its canonical spelling. */
  public String normalizeValue(String text) {
    return switch (this) {
      case MOBILITY -> parseChoice(toString(), text, List.of(ROUTINE_MOBILITY, WAYPOINT_MOBILITY));
      case FACILITIES ->
          parseChoice(toString(), text, List.of(STAFF_TOGETHER, STAFF_IN_SHIFTS, NO_FACILITIES));
      case FAULT_KINDS ->
          parseFaultKinds(text).stream().map(FaultKind::toString).collect(Collectors.joining(","));
      default -> Long.toString(parseInteger(text));
    };
  }

  static List<FaultKind> parseFaultKinds(String text) {
    return Stream.of(text.split(",", -1))
        .map(kind -> parseChoice("fault kind", kind.strip(), List.of(FaultKind.values())))
        .toList();
  }

  static <T> T parseChoice(String label, String text, List<T> choices) {
    return choices.stream()
        .filter(choice -> choice.toString().equalsIgnoreCase(text))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException(label + " '" + text + "' is not one of " + choices));
  }

  private long parseInteger(String text) {
    String problem =
        "%s '%s' is not an integer from %d to %d".formatted(this, text, minimum, maximum);
    long value;
    try {
      value = Long.parseLong(text);
    } catch (NumberFormatException exception) {
      throw new IllegalArgumentException(problem, exception);
    }
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(problem);
    }
    return value;
  }
}
