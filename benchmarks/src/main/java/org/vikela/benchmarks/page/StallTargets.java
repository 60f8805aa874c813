package org.vikela.benchmarks.page;

import static org.vikela.benchmarks.page.Results.RATIO_24H;
import static org.vikela.benchmarks.page.Results.SHARE_24H;
import static org.vikela.benchmarks.page.Target.Rule.EACH_AT_LEAST;
import static org.vikela.benchmarks.page.Target.Rule.EACH_AT_MOST;
import static org.vikela.benchmarks.page.Target.Rule.MEAN_AT_MOST;

import org.apache.commons.lang3.StringUtils;

/** The targets for weak links, flooding senders and load. */
final class StallTargets extends TargetSection {
  private static final String DESTROYED_SHARE = "destroyed_token_share";

  StallTargets(Results results) {
    super(results);
  }

  @Override
  void addTargets() {
    add(
        "24 h share with added weak links / without",
        compareWithControls("(ward|field)-weak"),
        EACH_AT_LEAST,
        0.985,
        1);
    add(
        "Tokens lost in handover there, %",
        results.selectRuns(".*-weak").getSample(DESTROYED_SHARE).toPercent(), EACH_AT_MOST, 1, 0.1);
    add(
        "The same in a market",
        results.selectRuns("market").getSample(DESTROYED_SHARE).toPercent(),
        EACH_AT_MOST,
        1,
        0.1);
    add(
        "24 h share beside a flooding sender / without",
        compareWithControls(".*-flood"),
        EACH_AT_LEAST,
        0.98,
        1);
    Sample normal = results.selectRuns("ward", "ideal+vikela").getSample(RATIO_24H);
    Sample tenfold = results.selectRuns("ward-tenfold", "ideal+vikela").getSample(RATIO_24H);
    add(
        "24 h ratio lost to tenfold traffic, `ideal`",
        normal.subtractSample(tenfold),
        MEAN_AT_MOST,
        0.03,
        0.01);
  }

  /** The control of the scenario NAME-CHANGE is NAME. */
  private Sample compareWithControls(String scenarios) {
    return Sample.of(
        results
            .selectRuns(scenarios)
            .splitBy("scenario")
            .flatMap(
                runs -> {
                  String control =
                      StringUtils.substringBefore(runs.joinDistinctValues("scenario"), "-");
                  return runs
                      .computeRatio(SHARE_24H, results.selectRuns(control))
                      .values()
                      .stream();
                })
            .mapToDouble(Double::doubleValue));
  }
}
