package org.vikela.benchmarks.page;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Some rows of {@code results.csv}; never none. */
record Results(List<NamedCsvRecord> rows) {
  static final String DEFAULT_VARIANT = "vikela";
  static final String SHARE_24H = "urgent_24h_share";
  static final String RATIO_24H = "urgent_24h_ratio";
  static final String RATIO_72H = "urgent_72h_ratio";
  static final String POWER = "discovery_mw_mean";
  static final String REMOTE_COUNT = "remote_shown_count";

  static Results readFile(Path file) throws IOException {
    try (CsvReader<NamedCsvRecord> reader = CsvReader.builder().ofNamedCsvRecord(file)) {
      return new Results(reader.stream().toList());
    }
  }

  /** Both arguments are regular expressions, in which "+" is a literal. */
  Results selectRuns(String scenario, String variant) {
    List<NamedCsvRecord> selected =
        rows.stream()
            .filter(matchColumn("scenario", scenario).and(matchColumn("variant", variant)))
            .toList();
    if (selected.isEmpty()) {
      throw new IllegalArgumentException(
          "no result has scenario " + scenario + " and variant " + variant);
    }
    return new Results(selected);
  }

  /** Selects the runs with default settings. */
  Results selectRuns(String scenario) {
    return selectRuns(scenario, DEFAULT_VARIANT);
  }

  /** Returns the rows for each value of {@code column}, in the order of the file. */
  Stream<Results> splitBy(String column) {
    return rows.stream()
        .collect(
            Collectors.groupingBy(
                row -> row.getField(column), LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(Results::new);
  }

  Results findLowestVariant(String figure) {
    return splitBy("variant").min(compareMeans(figure)).orElseThrow();
  }

  Results findHighestVariant(String figure) {
    return splitBy("variant").max(compareMeans(figure)).orElseThrow();
  }

  Sample getSample(String figure) {
    return new Sample(
        streamColumn("seed").toList(),
        streamColumn(figure)
            .map(text -> text.isEmpty() ? Double.NaN : Double.parseDouble(text))
            .toList());
  }

  double getMean(String figure) {
    return getSample(figure).getMean();
  }

  String formatMean(String figure) {
    return Sample.formatValue(getMean(figure));
  }

  /** Returns {@code figure} over its value in {@code control}, seed by seed. */
  Sample computeRatio(String figure, Results control) {
    return getSample(figure).divideBy(control.getSample(figure));
  }

  /** Returns {@code figure} over {@code divisorFigure}, run by run. */
  Sample divideFigures(String figure, String divisorFigure) {
    return getSample(figure).divideBy(getSample(divisorFigure));
  }

  String joinDistinctValues(String column) {
    return streamColumn(column).distinct().collect(Collectors.joining(" or "));
  }

  static Comparator<Results> compareMeans(String figure) {
    return Comparator.comparingDouble(results -> results.getMean(figure));
  }

  private Stream<String> streamColumn(String column) {
    return rows.stream().map(row -> row.getField(column));
  }

  private static Predicate<NamedCsvRecord> matchColumn(String column, String expression) {
    Pattern pattern = Pattern.compile(expression.replace("+", "\\+"));
    return row -> pattern.matcher(row.getField(column)).matches();
  }
}
