package org.vikela.plan.programme;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.vikela.scenario.Spelling;
import org.vikela.scenario.io.Numbers;

/** A value that the spreadsheets do not give. No default is a field measurement. */
public enum Assumption {
  HOSPITAL_SHARE(
      0.15, 0, 1, "Share of a village's referrals that go to its hospital, if it has one"),
  WORKER_CONTACTS_PER_DAY(4, 0, 20, "Times a day that a worker meets a colleague in her village"),
  WORKER_LEAD_CHANCE(
      0.4,
      0,
      1,
      "Daily chance that a worker also meets her village's lead worker, who meets the couriers"),
  WORKER_CENTRE_CHANCE(
      0.5,
      0,
      1,
      "Daily chance that a worker passes her village's centre, where any clinic or relay is"),
  WORKER_CLINIC_CHANCE(0.02, 0, 1, "Daily chance that a worker travels to her clinic"),
  WORKER_VISIT_CHANCE(0.03, 0, 1, "Daily chance that a worker visits a nearby village"),
  WORKER_SPEED_KMH(
      6,
      1,
      80,
      "A worker's travel speed; she makes no trip of her own that is over three hours each way"),
  MARKET_SHARE(0.25, 0, 1, "Share of a village's workers at a market with no attendees value"),
  MARKET_RANGE_KM(
      12, 0, 200, "Distance from which villages attend a market with no attended_by value"),
  MEETING_SHARE(0.8, 0, 1, "Share of a village's workers at a meeting with no attendees value"),
  DETOUR_FACTOR(1.4, 1, 5, "Road distance over the straight line, where no roads are listed"),
  DAYLIGHT_START_HOUR(6, 0, 12, "Earliest start of a proposed round"),
  DAYLIGHT_END_HOUR(18, 13, 23, "Latest end of a proposed round"),
  REST_WEEKDAY(7, 0, 7, "Day with no proposed rounds: 1 is Monday, 7 is Sunday, 0 is none"),
  COURIER_DAILY_HOURS(8, 1, 16, "Longest proposed round"),
  COURIER_DAY_COUNT(
      6,
      0,
      7,
      "Most days over which a courier's weekly hours may be spread; 0 for no more than today"),
  COURIER_ROUTE_COUNT(3, 1, 7, "Most different rounds in a proposed timetable"),
  COURIER_KEEPS_STOPS(
      1, 0, 1, "1 if a rerouted courier must still visit each present stop every week, else 0"),
  COURIER_STOP_MINUTES(10, 5, 120, "Time that a courier spends at a stop"),
  COURIER_WORKER_COUNT(
      3,
      1,
      20,
      "Workers who are asked to meet a courier: the village's lead worker, and others in turn"),
  COURIER_MEETING_CHANCE(0.7, 0, 1, "Chance that each of them comes, if she is in the village"),
  COURIER_CANCEL_CHANCE(0.08, 0, 1, "Chance that a round is cancelled"),
  COURIER_DELAY_MINUTES(30, 0, 60, "Longest random delay of a round"),
  NEW_COURIER_WEEKLY_HOURS(
      0, 0, 84, "An added courier's hours a week; 0 for the most of any present courier"),
  NEW_COURIER_WEEKLY_KM(
      0,
      0,
      5_000,
      "Its distance a week; 0 for the most of any, in proportion to its hours and speed"),
  NEW_COURIER_SPEED_KMH(0, 0, 80, "Its speed; 0 for the present couriers' median"),
  UPLINK_ANYWHERE(
      0,
      0,
      1,
      "0 if an uplink needs a clinic, a hospital or a village marked in the signal column; 1 if it works anywhere, as by satellite"),
  GATEWAY_RANGE_KM(
      0,
      0,
      200,
      "Distance over which two radio gateways hear each other, by your own trial; with 0, none is proposed"),
  GATEWAY_BITS_PER_S(
      1_760,
      250,
      100_000,
      "Raw rate of the gateways' one channel in the simulations, by default LoRa's at spreading factor 9"),
  GATEWAY_LOSS_SHARE(0.1, 0, 1, "Share of their frames that is lost in the simulations"),
  HUB_COUNT(
      0,
      0,
      4,
      "Hubs that the programme runs today; with one, all phones connect at centres with a signal"),
  RELAY_VISIT_SHARE(
      0,
      0,
      1,
      "Share of referrals that are walked to the centre today, where it has a clinic, a relay or a hub's signal"),
  ADVISED_VISIT_SHARE(0.5, 0, 1, "The same share if workers are asked to follow the app's advice"),
  HUB_MONTHLY_COST(0, 0, 1e9, "Monthly cost of a hub, in any one currency; 0 if unknown"),
  DATA_MONTHLY_COST(0, 0, 1e9, "Monthly cost of one device's mobile data; 0 if unknown"),
  RELAY_MONTHLY_COST(
      0, 0, 1e9, "Monthly cost of a relay, with its purchase spread over its life; 0 if unknown"),
  GATEWAY_MONTHLY_COST(
      0, 0, 1e9, "Monthly cost of one site's modem and mast, beyond that of a relay; 0 if unknown"),
  COURIER_MONTHLY_COST(0, 0, 1e9, "Monthly cost of an added courier; 0 if unknown"),
  SIMULATED_REFERRALS_PER_DAY(
      0.5, 0.01, 10, "Referrals that a worker sends a day in the simulations"),
  SIMULATED_ROUTINE_PER_DAY(1, 0, 20, "Routine notes that a worker sends a day in the simulations"),
  WARMUP_WEEK_COUNT(
      1, 0, 8, "Weeks in which simulated handsets learn the timetables before the scored week");

  private final double defaultValue;
  private final double minimum;
  private final double maximum;
  private final String description;

  Assumption(double defaultValue, double minimum, double maximum, String description) {
    this.defaultValue = defaultValue;
    this.minimum = minimum;
    this.maximum = maximum;
    this.description = description;
  }

  /** Returns the assumption with {@code key}, or throws {@link IllegalArgumentException}. */
  public static Assumption parseKey(String key) {
    List<String> keys = Stream.of(values()).map(Assumption::getKey).toList();
    int index = keys.indexOf(key.toLowerCase(Locale.ROOT));
    if (index < 0) {
      throw new IllegalArgumentException(
          "unknown assumption '%.60s'; expected %s"
              .formatted(key, Spelling.findSimilarName(key, keys).orElse("one of " + keys)));
    }
    return values()[index];
  }

  public static String formatValue(double value) {
    return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }

  /** Returns the value of {@code text}, or throws {@link IllegalArgumentException}. */
  public double parseValue(String text) {
    boolean isInteger =
        name().endsWith("_COUNT")
            || this == REST_WEEKDAY
            || this == COURIER_KEEPS_STOPS
            || this == UPLINK_ANYWHERE;
    try {
      double value = Numbers.parseNumber(text, ',');
      if (value >= minimum && value <= maximum && (!isInteger || value == Math.rint(value))) {
        return value;
      }
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(
          "%s '%.60s' %s".formatted(getKey(), text, e.getMessage()), e);
    }
    throw new IllegalArgumentException(
        "%s '%.60s' is not %s from %s to %s"
            .formatted(
                getKey(),
                text,
                isInteger ? "an integer" : "a number",
                formatValue(minimum),
                formatValue(maximum)));
  }

  public String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }

  public double getDefaultValue() {
    return defaultValue;
  }

  public String getDescription() {
    return description;
  }
}
