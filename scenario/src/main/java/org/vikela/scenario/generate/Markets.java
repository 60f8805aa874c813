package org.vikela.scenario.generate;

import static org.vikela.scenario.generate.Sampler.HOUR_S;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.vikela.scenario.Attendance;
import org.vikela.scenario.Micros;

/** Weekly two-hour markets. Neighboring markets fall on different days and exchange visitors. */
final class Markets {
  private static final int FIRST_MARKET_DAY = 2;
  private static final int MARKET_WEEKDAY_COUNT = 4;
  private static final int ATTENDEES_PER_VISITOR = 10;
  private static final double OPENING_S = 10 * HOUR_S;
  private static final double CLOSING_S = 12 * HOUR_S;
  private static final double MEAN_DELAY_S = 300;
  private static final double MAX_DELAY_S = 1_800;

  static final double FIRST_OPENING_S = FIRST_MARKET_DAY * Sampler.DAY_S + OPENING_S;

  final List<Attendance> attendances = new ArrayList<>();

  /** Each attendance plus an hour of travel on either side. */
  final Absences absences;

  private final Sampler sampler;
  private final Sampler positionSampler;
  private final int sideMeters;

  Markets(Recipe recipe, Population population) {
    sampler = new Sampler(recipe.getSeed(), "gatherings");
    positionSampler = new Sampler(recipe.getSeed(), "positions");
    sideMeters = recipe.getInt(Parameter.MARKET_SIDE_M, 0);
    absences = new Absences(population.devices.size());
    List<List<Integer>> residents =
        population.groupVillages(Population.VILLAGES_PER_MARKET).stream()
            .map(Markets::listResidents)
            .toList();
    int marketSize = recipe.getMarketSize();
    int largestCount = residents.stream().mapToInt(List::size).max().orElseThrow();
    if (recipe.isSet(Parameter.MARKET_SIZE) && marketSize > largestCount) {
      throw new IllegalArgumentException(
          "market_size %d exceeds the %d residents of a market's villages; increase devices"
              .formatted(marketSize, largestCount));
    }
    for (int index = 0; index < residents.size(); index++) {
      List<Integer> neighbors =
          IntStream.of(index - 1, index + 1)
              .filter(other -> other >= 0 && other < residents.size())
              .mapToObj(residents::get)
              .flatMap(List::stream)
              .toList();
      int firstDay = FIRST_MARKET_DAY + index % MARKET_WEEKDAY_COUNT;
      for (int day = firstDay; day < recipe.getDayCount(); day += Sampler.DAYS_PER_WEEK) {
        List<Integer> visitors = sampler.nextSubset(neighbors, marketSize / ATTENDEES_PER_VISITOR);
        addAttendances(index, day, visitors);
        addAttendances(
            index, day, sampler.nextSubset(residents.get(index), marketSize - visitors.size()));
      }
    }
  }

  /** Returns the devices at the first market on its first day, in order of arrival. */
  List<Integer> listFirstAttendees() {
    return listFirstAttendances().stream().map(Attendance::device).toList();
  }

  List<Attendance> listFirstAttendances() {
    return attendances.stream()
        .takeWhile(
            row ->
                row.startMicros() / Micros.PER_DAY == FIRST_MARKET_DAY
                    && row.place().equals(formatPlace(0)))
        .sorted(Comparator.comparingLong(Attendance::startMicros))
        .toList();
  }

  private static String formatPlace(int marketIndex) {
    return "market-" + marketIndex;
  }

  private static List<Integer> listResidents(List<Village> villages) {
    return villages.stream()
        .flatMap(
            village -> Stream.concat(village.workers().stream(), Stream.of(village.supervisor())))
        .toList();
  }

  private void addAttendances(int marketIndex, int day, List<Integer> devices) {
    String place = formatPlace(marketIndex);
    for (int device : devices) {
      double startSeconds = day * Sampler.DAY_S + OPENING_S + sampleDelay();
      double endSeconds = day * Sampler.DAY_S + CLOSING_S - sampleDelay();
      if (absences.reserveTrip(device, startSeconds - HOUR_S, endSeconds + HOUR_S)) {
        attendances.add(
            new Attendance(
                Sampler.roundToMicros(startSeconds),
                Sampler.roundToMicros(endSeconds),
                device,
                place,
                sideMeters == 0 ? null : new Attendance.Position(sampleMeters(), sampleMeters())));
      }
    }
  }

  private double sampleMeters() {
    return positionSampler.nextInt(0, sideMeters);
  }

  private double sampleDelay() {
    return Math.min(MAX_DELAY_S, sampler.nextExponential(MEAN_DELAY_S));
  }
}
