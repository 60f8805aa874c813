package org.vikela.benchmarks.page;

import static org.vikela.benchmarks.page.Results.POWER;
import static org.vikela.benchmarks.page.Results.RATIO_24H;
import static org.vikela.benchmarks.page.Results.SHARE_24H;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/** The three mobility families side by side, with their baselines. */
record FamilyTable(Results results, MarkdownTable table) {
  static String renderTable(Results results) {
    List<String> headings = new ArrayList<>(List.of("Urgent notes"));
    RoutingTargets.FAMILIES.forEach(family -> headings.add("`" + family + "`"));
    FamilyTable families = new FamilyTable(results, new MarkdownTable(headings));
    families.addRows();
    return families.table.toString();
  }

  private void addRows() {
    Function<String, Results> bestPair = family -> RoutingTargets.findBestPair(results, family);
    addPercentRow("Shown within 24 h: oracle", results::selectRuns, "urgent_24h_oracle_share");
    addPercentRow("**Vikela**", results::selectRuns, SHARE_24H);
    addPercentRow(
        "Routing baseline",
        family -> results.selectRuns(family, RoutingTargets.BASELINE),
        SHARE_24H);
    addPercentRow("Best pair", bestPair, SHARE_24H);
    addRatioRow("Vikela's 24 h ratio (worst seed)", RATIO_24H);
    addRatioRow("To the hospital", "hospital_24h_ratio");
    addRatioRow("To other villages", "other_village_24h_ratio");
    addRow(
        "Discovery power: Vikela", family -> results.selectRuns(family).formatMean(POWER) + " mW");
    addRow(
        "Discovery power: best pair", family -> bestPair.apply(family).formatMean(POWER) + " mW");
  }

  private void addPercentRow(String label, Function<String, Results> runs, String figure) {
    addRow(
        label,
        family ->
            String.format(
                Locale.ROOT, "%.1f%%", runs.apply(family).getSample(figure).toPercent().getMean()));
  }

  private void addRatioRow(String label, String figure) {
    addRow(
        label,
        family -> {
          Sample ratios = results.selectRuns(family).getSample(figure);
          return String.format(Locale.ROOT, "%.2f (%.2f)", ratios.getMean(), ratios.getMin());
        });
  }

  private void addRow(String label, Function<String, String> formatter) {
    table.addRow(label, RoutingTargets.FAMILIES.stream().map(formatter));
  }
}
