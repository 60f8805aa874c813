package org.vikela.cli.device;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Names;

/**
 * Finds the known device that a new row may duplicate, because spreadsheets add and remove the
 * zeros and letters around a number. A match only refuses the row: ids are equal as text or not at
 * all.
 */
final class SimilarIds {
  private static final Pattern NUMBER = Pattern.compile("\\d+");
  private static final Pattern LEADING_ZEROS = Pattern.compile("(?<!\\d)0+(?=\\d)");

  private final Map<List<String>, List<Enrolment>> devicesByNumbers;

  SimilarIds(Stream<Enrolment> known) {
    devicesByNumbers = known.collect(Collectors.groupingBy(SimilarIds::listNumbers));
  }

  Optional<Enrolment> findSimilarDevice(Enrolment row) {
    List<String> numbers = listNumbers(row);
    return numbers.isEmpty()
        ? Optional.empty()
        : devicesByNumbers.getOrDefault(numbers, List.of()).stream()
            .filter(known -> isSimilar(known, row))
            .findFirst();
  }

  /** Both ids have the same numbers. Without names, one must be a bare number. */
  private static boolean isSimilar(Enrolment known, Enrolment row) {
    return removeZeros(known).equals(removeZeros(row))
        || (getNameKey(known).equals(getNameKey(row))
            && (!getNameKey(row).isEmpty() || isNumber(known) || isNumber(row)));
  }

  /** Returns an empty key for the default name, which is the id. */
  private static String getNameKey(Enrolment device) {
    return device.name().equals(device.deviceId()) ? "" : Names.getComparisonKey(device.name());
  }

  private static boolean isNumber(Enrolment device) {
    return NUMBER.matcher(device.deviceId()).matches();
  }

  private static List<String> listNumbers(Enrolment device) {
    return NUMBER.matcher(removeZeros(device)).results().map(MatchResult::group).toList();
  }

  private static String removeZeros(Enrolment device) {
    return LEADING_ZEROS.matcher(device.deviceId()).replaceAll("");
  }
}
