package org.vikela.plan.search;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.DoubleConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.vikela.plan.evaluate.Evaluator;
import org.vikela.plan.programme.Courier;
import org.vikela.plan.programme.Network;
import org.vikela.plan.programme.Programme;

/** Combines single changes: adds them greedily, then removes one or two at a time and refills. */
final class PlanSearch {
  /** A change that gains a smaller share of the referrals is not worth proposing. */
  private static final double MIN_GAIN_SHARE = 0.001;

  /** The present couriers, by their last gain, whose free changes compete for each position. */
  private static final int CANDIDATE_COURIER_COUNT = 2;

  private static final int REFILL_PASS_COUNT = 3;
  private static final int FREE_PASS_COUNT = 2;

  private final Programme programme;
  private final Evaluator evaluator;
  private final SearchOptions options;
  private final ChangeFinder finder;
  private final SplittableRandom random;
  private final DoubleConsumer progress;
  private final List<Courier> changeableCouriers;
  private final int[] lastFreeGains;
  private int completedStepCount;

  /** Creates a search that reports its progress, from 0 to 1, on the calling thread. */
  PlanSearch(
      Programme programme, Evaluator evaluator, SearchOptions options, DoubleConsumer progress) {
    this.programme = programme;
    this.evaluator = evaluator;
    this.options = options;
    this.progress = progress;
    finder = new ChangeFinder(programme, evaluator, options);
    random = new SplittableRandom(options.seed());
    boolean allowsFreeChanges = options.kinds().stream().anyMatch(Change.Kind::isFree);
    changeableCouriers =
        programme.network().couriers().stream()
            .filter(courier -> allowsFreeChanges && !courier.fixed())
            .toList();
    lastFreeGains = new int[programme.network().couriers().size()];
  }

  /** Returns free changes, to follow {@code base}, of the couriers that it leaves unchanged. */
  List<Change> findFreeChanges(List<Change> base) {
    Network network = applyChanges(base);
    Map<Integer, Change> changesByCourier = new TreeMap<>();
    for (int pass = 0; pass < options.scaleCount(FREE_PASS_COUNT); pass++) {
      for (Courier courier : changeableCouriers) {
        if (isUnchanged(courier, base)) {
          Proposal proposal =
              finder.proposeFreeChange(network, courier, random.nextLong()).orElseThrow();
          recordGain(proposal);
          Network changed = network.withCarrier(proposal.change().carrier());
          if (isSignificant(proposal)
              && evaluator.countLateReferrals(changed) < evaluator.countLateReferrals(network)) {
            changesByCourier.put(courier.id(), proposal.change());
            network = changed;
          }
        }
        completeStep();
      }
    }
    return List.copyOf(changesByCourier.values());
  }

  /**
   * Returns the best changes of any kind. Call {@link #findFreeChanges} first, to rank couriers.
   */
  List<Change> findBestChanges() {
    List<Change> best = fillPlan(List.of(), List.of());
    for (int pass = 0; pass < options.scaleCount(REFILL_PASS_COUNT); pass++) {
      for (Change change : List.copyOf(best)) {
        List<Change> kept = new ArrayList<>(best);
        List<Change> removed = new ArrayList<>();
        removed.add(kept.remove(Math.max(0, kept.indexOf(change))));
        if (countRemovals(pass) > 1 && !kept.isEmpty()) {
          removed.add(kept.remove(random.nextInt(kept.size())));
        }
        List<Change> candidate = fillPlan(kept, removed.size() == 1 ? removed : List.of());
        if (evaluator.countLateReferrals(applyChanges(candidate))
            < evaluator.countLateReferrals(applyChanges(best))) {
          best = candidate;
        }
      }
    }
    return best;
  }

  /**
   * Returns the best courier, relay, uplink and gateway that could each be added after {@code
   * base}.
   */
  List<Change> findAdditions(List<Change> base) {
    return listProposals(applyChanges(base), List.of(), List.of()).stream()
        .map(Proposal::change)
        .toList();
  }

  /** Extends {@code kept} greedily. Added couriers among {@code hints} are starts of the search. */
  private List<Change> fillPlan(List<Change> kept, List<Change> hints) {
    List<Change> changes = new ArrayList<>(kept);
    List<Courier> hintedCouriers =
        hints.stream()
            .filter(hint -> hint.kind() == Change.Kind.COURIER)
            .map(hint -> (Courier) hint.carrier())
            .toList();
    for (int position = kept.size(); position < options.changeCount(); position++) {
      List<Courier> candidates =
          changeableCouriers.stream()
              .filter(courier -> isUnchanged(courier, changes))
              .sorted(Comparator.comparingInt(courier -> -lastFreeGains[courier.id()]))
              .limit(CANDIDATE_COURIER_COUNT)
              .toList();
      listProposals(applyChanges(changes), candidates, hintedCouriers).stream()
          .max(Comparator.comparingInt(Proposal::gain))
          .ifPresent(proposal -> changes.add(proposal.change()));
      completeStep();
    }
    return changes;
  }

  private List<Proposal> listProposals(
      Network network, List<Courier> presentCouriers, List<Courier> hints) {
    long seed = random.nextLong();
    List<Supplier<Stream<Proposal>>> tasks = new ArrayList<>();
    presentCouriers.forEach(
        courier -> tasks.add(() -> finder.proposeFreeChange(network, courier, seed).stream()));
    tasks.add(() -> finder.proposeEquipment(network).stream());
    tasks.add(() -> finder.proposeCourier(network, hints, seed).stream());
    List<Proposal> proposals = tasks.parallelStream().flatMap(Supplier::get).toList();
    proposals.forEach(this::recordGain);
    return proposals.stream().filter(this::isSignificant).toList();
  }

  private void recordGain(Proposal proposal) {
    if (proposal.change().kind().isFree()
        && proposal.change().carrier() instanceof Courier courier) {
      lastFreeGains[courier.id()] = proposal.gain();
    }
  }

  private boolean isSignificant(Proposal proposal) {
    return proposal.gain() >= MIN_GAIN_SHARE * evaluator.countReferrals();
  }

  private static boolean isUnchanged(Courier courier, List<Change> changes) {
    return changes.stream()
        .noneMatch(
            change -> change.carrier() instanceof Courier changed && changed.id() == courier.id());
  }

  private Network applyChanges(List<Change> changes) {
    return Change.applyChanges(programme.network(), changes);
  }

  private static int countRemovals(int pass) {
    return 1 + pass % 2;
  }

  private void completeStep() {
    int refillCount =
        IntStream.range(0, options.scaleCount(REFILL_PASS_COUNT))
            .map(PlanSearch::countRemovals)
            .sum();
    int stepCount =
        2 * options.scaleCount(FREE_PASS_COUNT) * changeableCouriers.size()
            + (1 + refillCount) * options.changeCount();
    progress.accept((double) ++completedStepCount / (stepCount + 1));
  }
}
