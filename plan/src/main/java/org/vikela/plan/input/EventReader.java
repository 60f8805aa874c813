package org.vikela.plan.input;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.vikela.plan.programme.Assumption;
import org.vikela.plan.programme.Assumptions;
import org.vikela.plan.programme.Distances;
import org.vikela.plan.programme.Event;
import org.vikela.plan.programme.Site;
import org.vikela.plan.programme.Slots;
import org.vikela.plan.programme.Weekdays;
import org.vikela.scenario.io.CsvRow;

/** Reads the markets and meetings. */
record EventReader(SiteReader siteReader, Distances distances, Assumptions assumptions) {
  private static final int DEFAULT_START_SLOT = 10 * Slots.PER_HOUR;
  private static final int DEFAULT_SLOT_COUNT = 2 * Slots.PER_HOUR;
  private static final int MAX_WEEK_INTERVAL = 13;
  private static final int MAX_ATTENDEE_COUNT = 10_000;
  private static final Pattern DAY_CYCLE = Pattern.compile("(?i)every ([1-9]\\d?) days");
  private static final Pattern NAME_SEPARATOR = Pattern.compile("[,;]");

  /** Returns the meetings first: a worker attends the first of two events that overlap. */
  List<Event> readEvents(Sheets sheets) {
    List<Event> events = new ArrayList<>();
    for (Table table : List.of(Table.MEETINGS, Table.MARKETS)) {
      sheets.forEachRow(table, row -> events.add(parseEvent(row, table == Table.MARKETS)));
    }
    return events;
  }

  private Event parseEvent(CsvRow row, boolean isMarket) {
    int site = siteReader.resolveSite(row, "village");
    int startSlot = row.hasValue("start") ? Cells.parseSlot(row, "start") : DEFAULT_START_SLOT;
    int endSlot =
        row.hasValue("end")
            ? Cells.parseSlot(row, "end")
            : Math.min(Slots.PER_DAY, startSlot + DEFAULT_SLOT_COUNT);
    if (endSlot <= startSlot) {
      throw row.createFieldError("end", "is not after the start, " + Slots.formatTime(startSlot));
    }
    Cells.rejectAmbiguousStart(row, startSlot, endSlot);
    List<Site> sites = siteReader.getSites();
    IntPredicate attends = parseVillages(row, site, isMarket);
    double defaultShare =
        assumptions.getValue(isMarket ? Assumption.MARKET_SHARE : Assumption.MEETING_SHARE);
    List<Double> attendance = new ArrayList<>();
    for (int village = 0; village < sites.size(); village++) {
      double share =
          row.hasValue("attendees")
              ? row.getNumber("attendees", 0, MAX_ATTENDEE_COUNT)
                  / Math.max(1, sites.get(village).workerCount())
              : defaultShare;
      attendance.add(attends.test(village) ? Math.min(1, share) : 0);
    }
    return new Event(site, parseRecurrence(row), startSlot, endSlot, attendance);
  }

  private IntPredicate parseVillages(CsvRow row, int site, boolean isMarket) {
    if (row.hasValue("attended_by")) {
      List<Integer> listed =
          NAME_SEPARATOR
              .splitAsStream(row.getText("attended_by"))
              .filter(name -> !name.isBlank())
              .map(name -> siteReader.resolveName(name, row, "attended_by"))
              .toList();
      return village -> village == site || listed.contains(village);
    }
    List<Site> sites = siteReader.getSites();
    return isMarket
        ? village ->
            distances.getKm(village, site) <= assumptions.getValue(Assumption.MARKET_RANGE_KM)
        : village -> village == site || sites.get(village).clinic() == site;
  }

  private static Event.Recurrence parseRecurrence(CsvRow row) {
    Matcher cycle = DAY_CYCLE.matcher(row.getText("days"));
    if (cycle.matches()) {
      return new Event.Recurrence(Weekdays.ALL, 1, Integer.parseInt(cycle.group(1)));
    }
    int weekInterval =
        row.hasValue("every_weeks") ? (int) row.getInteger("every_weeks", 1, MAX_WEEK_INTERVAL) : 1;
    return new Event.Recurrence(Cells.parseWeekdays(row, "days"), weekInterval, 1);
  }
}
