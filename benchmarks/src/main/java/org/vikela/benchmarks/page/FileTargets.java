package org.vikela.benchmarks.page;

import static org.vikela.benchmarks.page.Target.NONE;
import static org.vikela.benchmarks.page.Target.Rule.EACH_AT_LEAST;
import static org.vikela.benchmarks.page.Target.Rule.EACH_AT_MOST;
import static org.vikela.benchmarks.page.Target.Rule.MEAN_AT_LEAST;
import static org.vikela.benchmarks.page.Target.Rule.MEAN_AT_MOST;

/** The targets of markets and caching. */
final class FileTargets extends TargetSection {
  private static final String COMPLETED_BYTES = "gathering_completed_bytes";
  private static final String UNMET_COUNT = "unmet_request_count";

  FileTargets(Results results) {
    super(results);
  }

  @Override
  void addTargets() {
    Results market = results.selectRuns("market");
    add("Requested files completed, GB", getCompletedGigabytes(market), MEAN_AT_LEAST, 35, 41);
    add(
        "The same, baseline `pairwise`",
        getCompletedGigabytes(results.selectRuns("market", "pairwise")),
        MEAN_AT_LEAST,
        NONE,
        NONE);
    add(
        "Those bytes if each device hears a third of the others / all",
        results.selectRuns("market-square").computeRatio(COMPLETED_BYTES, market),
        MEAN_AT_LEAST,
        1.2,
        1.5);
    add(
        "Villages that take the video home, %",
        market.getSample("video_village_share").toPercent(), EACH_AT_LEAST, 100, NONE);
    add(
        "Control bytes, %",
        market.getSample("gathering_control_byte_share_max").toPercent(), MEAN_AT_MOST, 1.5, 0.5);
    add(
        "Attendees' urgent notes within 60 s, %",
        market.getSample("attendee_note_60s_share").toPercent(), MEAN_AT_LEAST, 99, NONE);
    add(
        "Within 15 s",
        market.getSample("attendee_note_15s_share").toPercent(),
        MEAN_AT_LEAST,
        NONE,
        99);
    Results district = results.selectRuns("district");
    Results baseline = results.selectRuns("district", "caching@.*").findLowestVariant(UNMET_COUNT);
    add(
        "`district`: files lost",
        district.getSample("lost_title_count").sumValues(),
        EACH_AT_MOST,
        0,
        0);
    add(
        "`district`: unmet requests / best of `lru`, `lfu`",
        district.computeRatio(UNMET_COUNT, baseline),
        MEAN_AT_MOST,
        0.6,
        0.33);
    add(
        "The same on the built-in generator, against `lru`",
        results
            .selectRuns("built-in-district")
            .computeRatio(UNMET_COUNT, results.selectRuns("built-in-district", "caching@lru")),
        MEAN_AT_MOST,
        0.6,
        0.33);
  }

  private static Sample getCompletedGigabytes(Results runs) {
    return runs.getSample(COMPLETED_BYTES).mapValues(bytes -> bytes / 1e9);
  }
}
