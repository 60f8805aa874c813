package org.vikela.benchmarks.page;

import static org.vikela.benchmarks.page.Results.POWER;
import static org.vikela.benchmarks.page.Results.RATIO_24H;
import static org.vikela.benchmarks.page.Results.RATIO_72H;
import static org.vikela.benchmarks.page.Target.NONE;
import static org.vikela.benchmarks.page.Target.Rule.EACH_AT_LEAST;
import static org.vikela.benchmarks.page.Target.Rule.EACH_AT_MOST;
import static org.vikela.benchmarks.page.Target.Rule.MEAN_AT_LEAST;
import static org.vikela.benchmarks.page.Target.Rule.MEAN_AT_MOST;

import java.util.List;
import java.util.stream.DoubleStream;

/** The targets of the router. */
final class RoutingTargets extends TargetSection {
  static final String BASELINE = "focus";
  static final String LATE_SHARE = "avoidable_late_share";
  static final List<String> FAMILIES = List.of("district", "field", "irregular");
  static final List<String> CONDITIONS =
      List.of(
          "waypoint",
          "cold-start",
          "habit-change",
          "outbreak",
          "late-enrolment",
          "workplace",
          "conference");

  RoutingTargets(Results results) {
    super(results);
  }

  static Results findBestPair(Results results, String scenario) {
    return results.selectRuns(scenario, "pair.*").findLowestVariant(LATE_SHARE);
  }

  @Override
  void addTargets() {
    Results district = results.selectRuns("district");
    Results field = results.selectRuns("field");
    Results irregular = results.selectRuns("irregular");
    add(
        "`district`: avoidable late / best pair's",
        district.computeRatio(LATE_SHARE, findBestPair(results, "district")),
        MEAN_AT_MOST,
        NONE,
        1.0 / 3);
    add("`district`: discovery power, mW", district.getSample(POWER), MEAN_AT_MOST, 5, 3.4);
    add("`district`: 24 h ratio", district.getSample(RATIO_24H), MEAN_AT_LEAST, 0.935, 0.96);
    add(
        "`district`: median time to receipt / oracle's",
        district.divideFigures("urgent_receipt_p50_s", "urgent_receipt_p50_oracle_s"),
        MEAN_AT_MOST,
        1.12,
        1.05);
    add("`field`: 24 h ratio", field.getSample(RATIO_24H), MEAN_AT_LEAST, 0.905, 0.95);
    add("`field`: 72 h ratio", field.getSample(RATIO_72H), MEAN_AT_LEAST, 0.94, 0.97);
    add(
        "The same, worst village",
        field.getSample("lowest_ratio_village_72h_ratio"),
        MEAN_AT_LEAST,
        0.8,
        0.9);
    addLateRatio("field", 0.58);
    add("`irregular`: 24 h ratio", irregular.getSample(RATIO_24H), MEAN_AT_LEAST, 0.7, 0.85);
    add(
        "The same, 60% of trips declared",
        results.selectRuns("irregular", "trips").getSample(RATIO_24H), MEAN_AT_LEAST, 0.74, 0.88);
    add("`irregular`: 72 h ratio", irregular.getSample(RATIO_72H), MEAN_AT_LEAST, 0.91, 0.97);
    addLateRatio("irregular", 0.67);
    addLead("Other seven scenarios: 24 h ratio minus routing baseline's", RATIO_24H);
    addLead("The same, 72 h", RATIO_72H);
    addLead("The same, routine notes in 24 h", "routine_24h_ratio");
    addLead("The same, routine notes before expiry", "routine_before_expiry_ratio");
    add(
        "Three families: peak copies of a note",
        getFamilyMeans("peak_copies_mean"),
        EACH_AT_MOST,
        24,
        18);
  }

  private void addLateRatio(String scenario, double required) {
    Sample ratio =
        results
            .selectRuns(scenario)
            .computeRatio(LATE_SHARE, results.selectRuns(scenario, BASELINE));
    add(
        "`" + scenario + "`: avoidable late / routing baseline's",
        ratio,
        MEAN_AT_MOST,
        required,
        0.33);
  }

  private void addLead(String label, String figure) {
    DoubleStream leads =
        CONDITIONS.stream()
            .mapToDouble(
                scenario ->
                    results.selectRuns(scenario).getMean(figure)
                        - results.selectRuns(scenario, BASELINE).getMean(figure));
    add(label, Sample.of(leads), EACH_AT_LEAST, -0.01, 0);
  }

  private Sample getFamilyMeans(String figure) {
    return Sample.of(
        FAMILIES.stream().mapToDouble(family -> results.selectRuns(family).getMean(figure)));
  }
}
