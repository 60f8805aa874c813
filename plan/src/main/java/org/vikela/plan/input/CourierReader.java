package org.vikela.plan.input;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.vikela.plan.programme.Courier;
import org.vikela.plan.programme.Distances;
import org.vikela.plan.programme.Round;
import org.vikela.plan.programme.Slots;
import org.vikela.plan.programme.Stop;
import org.vikela.plan.programme.Weekdays;
import org.vikela.scenario.ScenarioException;
import org.vikela.scenario.io.CsvRow;
import org.vikela.scenario.io.PlaceNames;

/** Reads the couriers sheet, which has one row for each stop. */
final class CourierReader {
  private static final int MAX_SPEED_KMH = 100;

  private record StopRow(Weekdays weekdays, Stop stop, boolean fixed, CsvRow row) {}

  private final Sheets sheets;
  private final SiteReader siteReader;
  private final Distances distances;
  private final PlaceNames names = new PlaceNames();
  private final Map<String, List<StopRow>> rowsByCourier = new LinkedHashMap<>();

  /** By column, the last row with a value. Merged cells are saved as one value and then blanks. */
  private final Map<String, CsvRow> lastFilledRows = new HashMap<>();

  CourierReader(Sheets sheets, SiteReader siteReader, Distances distances) {
    this.sheets = sheets;
    this.siteReader = siteReader;
    this.distances = distances;
  }

  List<Courier> readCouriers() {
    sheets.forEachRow(Table.COURIERS, this::parseRow);
    List<Courier> couriers = new ArrayList<>();
    rowsByCourier.forEach((name, rows) -> couriers.add(buildCourier(couriers.size(), name, rows)));
    return couriers;
  }

  private CsvRow findFilledRow(CsvRow row, String column) {
    if (row.hasValue(column)) {
      lastFilledRows.put(column, row);
    }
    return lastFilledRows.getOrDefault(column, row);
  }

  private void parseRow(CsvRow row) {
    String previousName = lastFilledRows.getOrDefault("courier", row).getText("courier");
    String name = names.resolveName(findFilledRow(row, "courier").getText("courier"));
    if (!name.equals(names.resolveName(previousName))) {
      lastFilledRows.remove("days");
    }
    Weekdays weekdays = Cells.parseWeekdays(findFilledRow(row, "days"), "days");
    int site = siteReader.resolveSite(row, "village");
    String timeColumn = getTimeColumn(row);
    int slot = Cells.parseSlot(row, timeColumn);
    int leaveSlot = row.hasValue("leave") ? Cells.parseSlot(row, "leave") : slot;
    if (leaveSlot < slot) {
      throw row.createFieldError("leave", "is before the time, " + Slots.formatTime(slot));
    }
    boolean fixed = Cells.parseFlag(row, "fixed");
    List<StopRow> rows = rowsByCourier.computeIfAbsent(name, key -> new ArrayList<>());
    for (int day : weekdays.listDays()) {
      rows.stream()
          .filter(other -> other.weekdays.containsDay(day))
          .reduce((earlier, later) -> later)
          .ifPresent(previous -> Cells.rejectAmbiguousTime(row, timeColumn, previous.stop.slot()));
    }
    IntStream.of(slot, leaveSlot)
        .distinct()
        .forEach(time -> rows.add(new StopRow(weekdays, new Stop(site, time), fixed, row)));
  }

  private static String getTimeColumn(CsvRow row) {
    return !row.hasValue("time") && row.hasValue("leave") ? "leave" : "time";
  }

  /** Reports a day's sorted {@code rows} if all of their times may be PM. */
  private void rejectAmbiguousRound(List<StopRow> rows) {
    StopRow first = rows.get(0);
    if (rows.size() > 1
        && rows.stream()
            .allMatch(
                row ->
                    Cells.mayFollowAfternoonStart(
                        row.row, getTimeColumn(row.row), first.stop.slot()))) {
      try {
        Cells.rejectNightTime(first.row, getTimeColumn(first.row), first.stop.slot());
      } catch (ScenarioException e) {
        sheets.addError(e);
      }
    }
  }

  private Courier buildCourier(int id, String name, List<StopRow> rows) {
    rows.sort(Comparator.comparingInt(row -> row.stop.slot()));
    List<Round> rounds = new ArrayList<>();
    for (int day : Weekdays.ALL.listDays()) {
      List<Stop> stops = new ArrayList<>();
      List<StopRow> dayRows = rows.stream().filter(row -> row.weekdays.containsDay(day)).toList();
      dayRows.forEach(row -> appendStop(row, stops));
      if (!stops.isEmpty()) {
        rejectAmbiguousRound(dayRows);
        rounds.add(new Round(Weekdays.of(day), stops));
      }
    }
    int home = rounds.get(0).getFirstStop().site();
    boolean makesRoundTrips =
        rounds.stream()
            .allMatch(
                round ->
                    round.getFirstStop().site() == home
                        && round.getLastStop().site() == home
                        && round.measureKm(distances) > 0);
    return new Courier(
        id,
        name,
        Round.mergeRounds(rounds),
        !makesRoundTrips || rows.stream().anyMatch(StopRow::fixed));
  }

  private void appendStop(StopRow row, List<Stop> stops) {
    if (stops.isEmpty()) {
      stops.add(row.stop);
      return;
    }
    Stop previous = stops.get(stops.size() - 1);
    Stop stop = new Stop(row.stop.site(), Math.max(row.stop.slot(), previous.slot() + 1));
    double km = siteReader.isValid() ? distances.getKm(previous.site(), stop.site()) : 0;
    String previousName = siteReader.getSites().get(previous.site()).name();
    if (Double.isInfinite(km)) {
      sheets.addError(
          row.row.createFieldError(
              "village",
              "is at an unknown distance from " + previousName + "; add coordinates or a road"));
    } else if (stop.slot() >= Slots.PER_DAY
        || km > MAX_SPEED_KMH * Slots.toHours(stop.slot() - previous.slot())) {
      sheets.addError(
          row.row.createFieldError(
              "time",
              "is too soon after the stop in %s at %s, which is %d km away"
                  .formatted(previousName, Slots.formatTime(previous.slot()), Math.round(km))));
    }
    stops.add(stop);
  }
}
