package org.vikela.cli.run;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.vikela.scenario.io.CsvRow;
import org.vikela.scenario.io.CsvSchema;

/** The CSV file that lists the runs of a comparison. */
final class ComparisonPlan {
  private static final CsvSchema SCHEMA = new CsvSchema("name,scenario", "seeds,settings");
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][\\w.+-]*");
  private static final Pattern SEED = Pattern.compile("\\d{1,18}");
  private static final Pattern SETTING = Pattern.compile("[\\w.]+=\\S+");
  private static final Pattern WHITESPACE = Pattern.compile("\\s+");

  /** One simulation. {@code name} is its output directory. */
  record Run(String name, String scenario, long seed, List<String> settings) {}

  private ComparisonPlan() {}

  /** Returns a run for each seed of each row. */
  static List<Run> readRuns(Path file) {
    Map<String, Run> runs = new LinkedHashMap<>();
    SCHEMA.forEachRow(file, row -> addRuns(row, runs));
    return List.copyOf(runs.values());
  }

  private static void addRuns(CsvRow row, Map<String, Run> runs) {
    String name = row.getText("name");
    if (!NAME.matcher(name).matches()) {
      throw row.createFieldError("name", "must consist of letters, digits and . _ + -");
    }
    List<String> seeds = readWords(row, "seeds", SEED, "whole numbers");
    List<String> settings = readWords(row, "settings", SETTING, "KEY=VALUE pairs");
    for (String seed : seeds.isEmpty() ? List.of("1") : seeds) {
      Run run =
          new Run(
              name + "-" + seed,
              row.getText("scenario").replace("{seed}", seed),
              Long.parseLong(seed),
              settings);
      if (runs.put(run.name(), run) != null) {
        throw row.createFieldError("name", "is repeated with seed " + seed);
      }
    }
  }

  private static List<String> readWords(
      CsvRow row, String column, Pattern pattern, String expected) {
    List<String> words =
        WHITESPACE
            .splitAsStream(row.getOptionalText(column))
            .filter(word -> !word.isEmpty())
            .toList();
    if (!words.stream().allMatch(pattern.asMatchPredicate())) {
      throw row.createFieldError(column, "must be " + expected + " separated by spaces");
    }
    return words;
  }
}
