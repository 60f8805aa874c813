package org.vikela.plan.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.vikela.plan.evaluate.Evaluator;
import org.vikela.plan.programme.Network;
import org.vikela.plan.programme.Programme;

/** Searches on one sample of weeks, and measures the results on another. */
public final class Planner {
  static final int SEARCH_WEEK_COUNT = 32;
  static final int REPORT_WEEK_COUNT = 96;
  private static final int HELPED_VILLAGE_COUNT = 3;

  private final Programme programme;
  private final Evaluator evaluator;

  private Planner(Programme programme, SearchOptions options) {
    this.programme = programme;
    evaluator =
        new Evaluator(programme, options.seed(), "report", options.scaleCount(REPORT_WEEK_COUNT));
  }

  /** Plans on the common fork-join pool, and reports the progress, from 0 to 1, on this thread. */
  public static Plan createPlan(
      Programme programme, SearchOptions options, DoubleConsumer progress) {
    Evaluator sample =
        new Evaluator(programme, options.seed(), "search", options.scaleCount(SEARCH_WEEK_COUNT));
    PlanSearch search = new PlanSearch(programme, sample, options, progress);
    List<Change> freeChanges = search.findFreeChanges(List.of());
    List<Change> bestChanges = search.findBestChanges();
    List<Change> furtherChanges = search.findFreeChanges(bestChanges);
    List<Change> additions =
        search.findAdditions(Stream.concat(bestChanges.stream(), furtherChanges.stream()).toList());
    RulePlanner rules = RulePlanner.withUsualHours(programme, sample, options);

    Planner planner = new Planner(programme, options);
    Plan.Variant present = planner.measureVariant("present", List.of(), programme.network());
    Plan.Variant best = planner.extendVariant("best", present, bestChanges);
    Plan.Variant full = planner.extendVariant("full", best, furtherChanges);
    Plan plan =
        new Plan(
            programme,
            options,
            present,
            planner.extendVariant("free", present, freeChanges),
            best,
            full,
            planner.measureSteps(full.network(), additions),
            Stream.of(Rule.values())
                .parallel()
                .map(rule -> planner.measureRule(rule, rules.applyRule(rule)))
                .filter(result -> !result.changes().isEmpty())
                .toList(),
            planner.measureRollouts());
    progress.accept(1);
    return plan;
  }

  /** Appends {@code changes} in greedy order, without those that gain nothing in these weeks. */
  private Plan.Variant extendVariant(String key, Plan.Variant base, List<Change> changes) {
    List<Plan.Step> steps = new ArrayList<>(base.steps());
    List<Change> remaining = new ArrayList<>(changes);
    Network network = base.network();
    while (!remaining.isEmpty()) {
      Plan.Step step = measureSteps(network, remaining).get(0);
      // A change may lose by itself and still be needed by a later one.
      if (step.gain() <= 0
          && evaluator.countLateReferrals(Change.applyChanges(network, remaining))
              >= evaluator.countLateReferrals(network)) {
        break;
      }
      steps.add(step);
      remaining.remove(step.change());
      network = network.withCarrier(step.change().carrier());
    }
    return measureVariant(key, steps, network);
  }

  private Plan.Variant measureVariant(String key, List<Plan.Step> steps, Network network) {
    return new Plan.Variant(key, steps, network, evaluator.computeOutcome(network));
  }

  /** Measures each of {@code changes} as the only change to {@code network}; the best is first. */
  private List<Plan.Step> measureSteps(Network network, List<Change> changes) {
    int[] lateByVillage = new int[programme.sites().size()];
    evaluator.listLateReferrals(network).forEach(referral -> lateByVillage[referral.village()]++);
    List<Plan.Step> steps = new ArrayList<>();
    for (Change change : changes) {
      int[] gains = lateByVillage.clone();
      evaluator
          .listLateReferrals(network.withCarrier(change.carrier()))
          .forEach(referral -> gains[referral.village()]--);
      List<Integer> helpedVillages =
          IntStream.range(0, gains.length)
              .filter(site -> gains[site] > 0)
              .boxed()
              .sorted(Comparator.comparingInt(site -> -gains[site]))
              .limit(HELPED_VILLAGE_COUNT)
              .toList();
      steps.add(
          new Plan.Step(
              change,
              (double) Arrays.stream(gains).sum() / evaluator.countReferrals(),
              helpedVillages));
    }
    steps.sort(Comparator.comparingDouble(step -> -step.gain()));
    return steps;
  }

  private List<Plan.RolloutResult> measureRollouts() {
    Set<Network> networks = new HashSet<>(Set.of(programme.network()));
    List<Plan.RolloutResult> results = new ArrayList<>();
    for (Rollout rollout : Rollout.values()) {
      Network network = rollout.createNetwork(programme);
      if (networks.add(network)) {
        results.add(
            new Plan.RolloutResult(rollout, measureVariant(rollout.getKey(), List.of(), network)));
      }
    }
    return results;
  }

  private Plan.RuleResult measureRule(Rule rule, List<Change> changes) {
    Network present = programme.network();
    double gain =
        evaluator.countLateReferrals(present)
            - evaluator.countLateReferrals(Change.applyChanges(present, changes));
    return new Plan.RuleResult(rule, changes, gain / evaluator.countReferrals());
  }
}
