package org.vikela.plan.search;

import java.util.List;
import java.util.stream.Stream;
import org.vikela.plan.evaluate.Evaluator;
import org.vikela.plan.programme.Network;
import org.vikela.plan.programme.Programme;

/**
 * The result of a search. Its figures are the oracle's, on weeks that the search did not see. A
 * gain is a share of all referrals.
 *
 * @param free the free changes alone
 * @param best the best changes of any kind, up to the requested number
 * @param full the changes of {@code best}, then free changes of the other couriers
 * @param additions the best courier, relay, uplink and gateway, each as the only addition to {@code
 *     full}
 * @param rollouts those that differ from today and from each earlier one, the most extensive last
 */
public record Plan(
    Programme programme,
    SearchOptions options,
    Variant present,
    Variant free,
    Variant best,
    Variant full,
    List<Step> additions,
    List<RuleResult> rules,
    List<RolloutResult> rollouts) {
  /** A network, and the ranked changes that lead to it. */
  public record Variant(String key, List<Step> steps, Network network, Evaluator.Outcome outcome) {
    public double getOnTimeShare() {
      return outcome.total().onTimeShare();
    }
  }

  /** A change, its gain after the earlier steps, and the villages that gain most. */
  public record Step(Change change, double gain, List<Integer> helpedVillages) {}

  /** The changes that a rule chooses, and their gain. */
  public record RuleResult(Rule rule, List<Change> changes, double gain) {}

  /** A rollout as the only change to the present network. */
  public record RolloutResult(Rollout rollout, Variant variant) {}

  /** Returns the variants and the most extensive rollout. */
  public List<Variant> listSimulatedVariants() {
    return Stream.concat(
            listVariants().stream(),
            rollouts.stream().skip(Math.max(0, rollouts.size() - 1)).map(RolloutResult::variant))
        .toList();
  }

  public List<Variant> listVariants() {
    return List.of(present, free, best, full);
  }

  public double computeGain(Variant variant) {
    return variant.getOnTimeShare() - present.getOnTimeShare();
  }

  /** Returns the share of today's late referrals that {@code variant} removes. */
  public double computeRemovedShare(Variant variant) {
    return present.getOnTimeShare() == 1
        ? 0
        : computeGain(variant) / (1 - present.getOnTimeShare());
  }

  /** Returns the gain of {@code best} over the best rule's; not finite if no rule gains. */
  public double computeRuleRatio() {
    return computeGain(best) / rules.stream().mapToDouble(RuleResult::gain).max().orElse(0);
  }
}
