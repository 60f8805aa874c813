package org.vikela.plan.input;

import java.time.DayOfWeek;
import java.time.format.TextStyle;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.vikela.plan.programme.Slots;
import org.vikela.plan.programme.Weekdays;
import org.vikela.scenario.ScenarioException;
import org.vikela.scenario.io.CsvRow;

/** Parses times and weekdays. Each method throws {@link ScenarioException} for an invalid cell. */
final class Cells {
  private static final int MINUTES_PER_DAY = 24 * 60;
  private static final int MIN_DAYTIME_SLOT = 6 * Slots.PER_HOUR;
  private static final Pattern TIME =
      Pattern.compile("(\\d{1,2})(?:h|[:h.]([0-5]\\d)(?::[0-5]\\d)?)?(?:([ap])\\.?m\\.?)?");

  /** How a workbook stores a time. */
  private static final Pattern DAY_FRACTION = Pattern.compile("0\\.\\d+");

  private static final Pattern DAY_SEPARATOR =
      Pattern.compile("(?:[,;/&+.\\h]|\\b(?:and|et|na)\\b)+");
  private static final List<Locale> LANGUAGES =
      List.of(Locale.ENGLISH, Locale.FRENCH, Locale.forLanguageTag("sw"));

  private Cells() {}

  /** Returns the slot of the day that contains the time in {@code column}. */
  static int parseSlot(CsvRow row, String column) {
    String text = normalizeTime(row, column);
    if (DAY_FRACTION.matcher(text).matches()) {
      int minute = (int) Math.round(Double.parseDouble(text) * MINUTES_PER_DAY);
      return Math.min(minute, MINUTES_PER_DAY - 1) / Slots.MINUTES;
    }
    Matcher time = TIME.matcher(text);
    if (!time.matches() || Integer.parseInt(time.group(1)) > (time.group(3) == null ? 23 : 12)) {
      throw row.createFieldError(column, "is not a time such as 14:30 or 2:30 PM");
    }
    int hour = Integer.parseInt(time.group(1));
    if (time.group(3) != null) {
      hour = hour % 12 + (time.group(3).equals("p") ? 12 : 0);
    }
    int minute = time.group(2) == null ? 0 : Integer.parseInt(time.group(2));
    return hour * Slots.PER_HOUR + minute / Slots.MINUTES;
  }

  /**
   * Throws if the time in {@code column} may be PM, and follows {@code previousSlot} only as PM.
   */
  static void rejectAmbiguousTime(CsvRow row, String column, int previousSlot) {
    int slot = parseSlot(row, column);
    int afternoonSlot = slot + Slots.PER_DAY / 2;
    if (slot < previousSlot
        && previousSlot <= afternoonSlot
        && afternoonSlot < Slots.PER_DAY
        && !isMorningTime(normalizeTime(row, column), slot, previousSlot)) {
      throw row.createFieldError(
          column,
          "is before the previous stop at %s; write %s for the afternoon, or list the stops in order"
              .formatted(Slots.formatTime(previousSlot), Slots.formatTime(afternoonSlot)));
    }
  }

  /** Throws if an event starts before 06:00, and both its start and its end may be PM. */
  static void rejectAmbiguousStart(CsvRow row, int startSlot, int endSlot) {
    if (endSlot < Slots.PER_DAY / 2
        || (startSlot + Slots.PER_DAY / 2 < endSlot && normalizeTime(row, "end").contains("p"))) {
      rejectNightTime(row, "start", startSlot);
    }
  }

  /** Returns whether the time in {@code column} may follow {@code startSlot} if that is PM. */
  static boolean mayFollowAfternoonStart(CsvRow row, String column, int startSlot) {
    int slot = parseSlot(row, column);
    String text = normalizeTime(row, column);
    // A round is not expected to last until 21:00 without saying PM.
    return text.contains("p")
        ? startSlot + Slots.PER_DAY / 2 < slot
        : !text.contains("a") && slot < 9 * Slots.PER_HOUR;
  }

  /** Throws if {@code slot}, the time in {@code column}, is before 06:00 and does not say AM. */
  static void rejectNightTime(CsvRow row, String column, int slot) {
    int afternoonSlot = slot + Slots.PER_DAY / 2;
    if (slot < MIN_DAYTIME_SLOT && !normalizeTime(row, column).contains("a")) {
      throw row.createFieldError(
          column,
          "is at night; write %s for the afternoon, or the text AM after it"
              .formatted(Slots.formatTime(afternoonSlot)));
    }
  }

  /** Parses a list of weekdays and ranges of them. */
  static Weekdays parseWeekdays(CsvRow row, String column) {
    String text =
        row.getText(column)
            .toLowerCase(Locale.ROOT)
            .replaceAll("daily|every day", "mon-sun")
            .replace("weekdays", "mon-fri")
            .replaceAll("\\.?\\h*(\\p{Pd}|\\b(?:to|a|à|au|hadi)\\b)\\h*", "-");
    Weekdays weekdays = Weekdays.NONE;
    for (String range : DAY_SEPARATOR.splitAsStream(text).toList()) {
      String[] ends = range.split("-", 2);
      int firstDay = parseWeekday(ends[0], row, column);
      int length =
          Math.floorMod(
              parseWeekday(ends[ends.length - 1], row, column) - firstDay, Weekdays.COUNT);
      for (int day = firstDay; day <= firstDay + length; day++) {
        weekdays = weekdays.addAll(Weekdays.of(day));
      }
    }
    if (weekdays.countDays() == 0) {
      throw createWeekdayError(row, column);
    }
    return weekdays;
  }

  static boolean parseFlag(CsvRow row, String column) {
    List<String> choices = List.of("yes", "no", "true", "false", "y", "n", "1", "0");
    return row.hasValue(column) && choices.indexOf(row.getChoice(column, choices)) % 2 == 0;
  }

  /** Accepts the plural, and any prefix of only one weekday's names. */
  private static int parseWeekday(String word, CsvRow row, String column) {
    List<DayOfWeek> matches =
        Stream.of(DayOfWeek.values()).filter(day -> hasPrefix(day, word)).toList();
    if (matches.size() != 1) {
      throw createWeekdayError(row, column);
    }
    return matches.get(0).getValue() - 1;
  }

  private static boolean hasPrefix(DayOfWeek day, String prefix) {
    return LANGUAGES.stream()
        .map(language -> day.getDisplayName(TextStyle.FULL, language).toLowerCase(language) + "s")
        .anyMatch(name -> name.startsWith(prefix));
  }

  private static ScenarioException createWeekdayError(CsvRow row, String column) {
    return row.createFieldError(
        column, "is not a list of weekdays such as 'Mon, Thu', 'Mon-Fri' or 'daily'");
  }

  /**
   * Returns whether {@code text} has AM or uses the 24-hour clock. Before 06:00, a two-digit hour
   * does not prove that, since spreadsheets format a typed 2:00 as 02:00.
   */
  private static boolean isMorningTime(String text, int slot, int previousSlot) {
    boolean uses24HourClock =
        DAY_FRACTION.matcher(text).matches()
            ? previousSlot >= 13 * Slots.PER_HOUR
            : text.matches("\\d\\d.*");
    return text.contains("a") || (uses24HourClock && slot >= MIN_DAYTIME_SLOT);
  }

  private static String normalizeTime(CsvRow row, String column) {
    return row.getText(column).toLowerCase(Locale.ROOT).replaceAll("\\h", "");
  }
}
