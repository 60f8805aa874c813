package org.vikela.benchmarks.page;

import static org.vikela.benchmarks.page.Results.DEFAULT_VARIANT;
import static org.vikela.benchmarks.page.Results.REMOTE_COUNT;
import static org.vikela.benchmarks.page.Results.SHARE_24H;
import static org.vikela.benchmarks.page.Target.NONE;
import static org.vikela.benchmarks.page.Target.Rule.EACH_AT_LEAST;
import static org.vikela.benchmarks.page.Target.Rule.EACH_AT_MOST;
import static org.vikela.benchmarks.page.Target.Rule.MEAN_AT_LEAST;

import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** The targets of discovery on both handset profiles. */
final class ListeningTargets extends TargetSection {
  ListeningTargets(Results results) {
    super(results);
  }

  @Override
  void addTargets() {
    add(
        "`district`, `field`: 24 h share on `android` / `ideal`",
        compareWithIdeal(Profile.ANDROID),
        EACH_AT_LEAST,
        0.975,
        0.995);
    add("The same, `android-slow`", compareWithIdeal(Profile.SLOW), EACH_AT_LEAST, 0.92, 0.97);
    add(
        "The same, a fresh `district` seed",
        Profile.SLOW
            .selectRuns(results, "district-fresh", DEFAULT_VARIANT)
            .computeRatio(SHARE_24H, results.selectRuns("district-fresh", "ideal+vikela")),
        MEAN_AT_LEAST,
        0.92,
        0.97);
    add(
        "Radios out of energy, all scenarios, both profiles",
        results
            .selectRuns(".*", "(slow+)?vikela|trips")
            .getSample("exhausted_radio_count")
            .sumValues(),
        EACH_AT_MOST,
        0,
        0);
    Sample remote = compareWithPeriodic(Profile.ANDROID, "remote");
    add("Remote village's notes shown / `periodic`'s", remote, EACH_AT_LEAST, 0.9, NONE);
    add(
        "The same, visits at any hour",
        compareWithPeriodic(Profile.ANDROID, "remote-any-hour"),
        EACH_AT_LEAST,
        0.9,
        NONE);
    add(
        "The same, 12 more seeds",
        compareWithPeriodic(Profile.ANDROID, "remote-more"),
        EACH_AT_LEAST,
        0.9,
        NONE);
    add(
        "The same, mean on each profile",
        computeByProfile(profile -> compareWithPeriodic(profile, "remote").getMean()),
        EACH_AT_LEAST,
        0.99,
        NONE);
    add(
        "Remote village's notes shown / oracle's",
        results.selectRuns("remote").divideFigures(REMOTE_COUNT, "remote_oracle_count"),
        MEAN_AT_LEAST,
        NONE,
        0.97);
    add(
        "`remote`, each profile: power / best without prediction at equal delivery",
        computeByProfile(this::computePowerRatio),
        EACH_AT_MOST,
        0.85,
        0.6);
  }

  private Sample compareWithIdeal(Profile profile) {
    return Sample.of(
        Stream.of("district", "field")
            .mapToDouble(
                scenario ->
                    profile
                        .selectRuns(results, scenario, DEFAULT_VARIANT)
                        .computeRatio(SHARE_24H, results.selectRuns(scenario, "ideal+vikela"))
                        .getMean()));
  }

  private Sample compareWithPeriodic(Profile profile, String scenario) {
    Results periodic =
        profile.selectRuns(results, scenario, "periodic@.*").findHighestVariant(REMOTE_COUNT);
    return profile
        .selectRuns(results, scenario, DEFAULT_VARIANT)
        .computeRatio(REMOTE_COUNT, periodic);
  }

  private double computePowerRatio(Profile profile) {
    PowerCurve.Point ours =
        PowerCurve.Point.of(profile.selectRuns(results, "remote", DEFAULT_VARIANT));
    List<PowerCurve> baselines =
        Stream.of("no-prediction@.*", "periodic@.*")
            .map(variants -> PowerCurve.of(profile.selectRuns(results, "remote", variants)))
            .toList();
    return ours.milliwatts() / PowerCurve.findPowerToMatch(baselines, ours);
  }

  private static Sample computeByProfile(ToDoubleFunction<Profile> figure) {
    return Sample.of(Profile.ALL.stream().mapToDouble(figure));
  }
}
