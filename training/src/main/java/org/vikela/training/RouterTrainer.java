package org.vikela.training;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.vikela.core.routing.split.ScoreNetwork;
import org.vikela.training.fit.Example;
import org.vikela.training.fit.NetworkFitter;
import org.vikela.training.rollout.ExampleCollector;

/**
 * Policy iteration: route the notes of a new scenario with recent weights, find the splits that
 * decided their outcomes, fit the weights to those, and repeat. Scenarios are routed in parallel
 * with the fit, by weights of a fixed lag, so the result does not depend on the thread count.
 */
public final class RouterTrainer {
  /** The scenarios' seeds are drawn from this one; the benchmarks use seeds 2, 3 and 4. */
  private static final long SEED = 1;

  private static final int CYCLE_COUNT = 80;
  private static final int SCENARIOS_PER_REPORT = 100;
  private static final int MIN_PENDING_COUNT = 6;
  private static final int MAX_PENDING_COUNT = 32;

  /**
   * The fit draws from the later half of all examples, which keeps the policy from overshooting.
   */
  private static final int MAX_EXAMPLE_COUNT = 6_000_000;

  private static final int USES_PER_EXAMPLE = 4;

  private final SplittableRandom random = new SplittableRandom(SEED);
  private final NetworkFitter fitter = new NetworkFitter(random.split());
  private final List<Example> examples = new ArrayList<>();

  /** Writes the weights to the file that the only argument names. */
  public static void main(String[] arguments) throws IOException {
    List<ScenarioKind> kinds =
        Collections.nCopies(CYCLE_COUNT, ScenarioKind.CYCLE).stream()
            .flatMap(List::stream)
            .toList();
    Files.write(
        Path.of(arguments[0]), new RouterTrainer().trainWeights(kinds, System.out::println));
  }

  /** Returns the lines of the weights, and passes progress to {@code reporter}. */
  List<String> trainWeights(List<ScenarioKind> kinds, Consumer<String> reporter) {
    Deque<CompletableFuture<ExampleCollector.Result>> pending = new ArrayDeque<>();
    List<ExampleCollector.Outcome> outcomes = new ArrayList<>();
    for (int index = 0; index < kinds.size(); index++) {
      // Early weights change fast, so their lag is shorter.
      int endIndex =
          Math.min(
              kinds.size(), index + Math.min(MAX_PENDING_COUNT, MIN_PENDING_COUNT + index / 2));
      while (index + pending.size() < endIndex) {
        pending.add(startScenario(kinds.get(index + pending.size())));
      }
      ExampleCollector.Result result = pending.remove().join();
      fitExamples(result.examples(), 1 - (double) index / kinds.size());
      outcomes.addAll(result.outcomes());
      if ((index + 1) % SCENARIOS_PER_REPORT == 0) {
        reporter.accept(
            "%d of %d scenarios: %s".formatted(index + 1, kinds.size(), formatOutcomes(outcomes)));
        outcomes.clear();
      }
    }
    return fitter.formatWeights();
  }

  private CompletableFuture<ExampleCollector.Result> startScenario(ScenarioKind kind) {
    ScoreNetwork network = fitter.copyNetwork();
    SplittableRandom scenarioRandom = random.split();
    return CompletableFuture.supplyAsync(
        () -> kind.routeScenario(network, scenarioRandom), ForkJoinPool.commonPool());
  }

  private void fitExamples(List<Example> newExamples, double remainingShare) {
    examples.addAll(newExamples);
    examples
        .subList(0, Math.max(newExamples.size() / 2, examples.size() - MAX_EXAMPLE_COUNT))
        .clear();
    fitter.fitExamples(examples, USES_PER_EXAMPLE * newExamples.size(), remainingShare);
  }

  /** Lists, for each objective, the share on time of the notes that flooding delivers on time. */
  static String formatOutcomes(List<ExampleCollector.Outcome> outcomes) {
    return outcomes.stream()
        .collect(
            Collectors.groupingBy(
                ExampleCollector.Outcome::objective,
                TreeMap::new,
                Collectors.averagingInt(outcome -> outcome.onTime() ? 1 : 0)))
        .entrySet()
        .stream()
        .map(entry -> String.format(Locale.ROOT, "%s %.4f", entry.getKey(), entry.getValue()))
        .collect(Collectors.joining(", "));
  }
}
