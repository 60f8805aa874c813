package org.vikela.training;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Function;
import org.vikela.scenario.generate.Parameter;
import org.vikela.scenario.generate.Preset;
import org.vikela.scenario.generate.Recipe;
import org.vikela.scenario.generate.ScenarioGenerator;
import org.vikela.training.fit.Example;
import org.vikela.training.fit.NetworkFitter;
import org.vikela.training.rollout.ExampleCollector;
import org.vikela.training.trace.District;

/**
 * Policy iteration: route notes with the present weights, find the splits that decided their
 * outcomes, fit the weights to those, and repeat. The result does not depend on the thread count.
 */
public final class RouterTrainer {
  /** The districts' seeds are drawn from this one; the benchmarks use seeds 2, 3 and 4. */
  private static final long SEED = 1;

  private static final int DISTRICT_COUNT = 27;

  /** Small districts with a hamlet teach that a route seen once says little. */
  private static final int HAMLET_DISTRICT_COUNT = 200;

  private static final int ITERATION_COUNT = 14;

  /** Each iteration runs one more episode for this many devices than the one before. */
  private static final int DEVICES_PER_EPISODE = 6;

  private static final int EPOCH_COUNT = 4;

  private final List<District> districts;
  private final SplittableRandom random;
  private final NetworkFitter fitter;
  private final Deque<List<Example>> retainedExamples = new ArrayDeque<>();

  RouterTrainer(List<Recipe> recipes) {
    random = new SplittableRandom(SEED);
    districts =
        mapInParallel(
            recipes,
            recipe ->
                new District(
                    ScenarioGenerator.generate(recipe).load(), new SplittableRandom(SEED)));
    fitter = new NetworkFitter(random.split());
  }

  /** Writes the weights to the file that the only argument names, after each iteration. */
  public static void main(String[] arguments) throws IOException {
    Path outputFile = Path.of(arguments[0]);
    RouterTrainer trainer = new RouterTrainer(listRecipes());
    for (int iteration = 1; iteration <= ITERATION_COUNT; iteration++) {
      double onTimeShare = trainer.runIteration(iteration);
      Files.write(outputFile, trainer.formatWeights());
      System.out.printf(
          Locale.ROOT,
          "On time before this fit: %.4f of flooding; %d new examples%n",
          onTimeShare,
          trainer.retainedExamples.getLast().size());
    }
  }

  /** Returns the share of feasible urgent notes that the weights before this fit showed in 24 h. */
  double runIteration(int iteration) {
    List<ExampleCollector> collectors =
        districts.stream()
            .map(district -> new ExampleCollector(district, fitter.getNetwork(), random.split()))
            .toList();
    List<ExampleCollector.Result> results =
        mapInParallel(
            collectors,
            collector -> collector.runEpisodes((double) iteration / DEVICES_PER_EPISODE));
    retainedExamples.addLast(
        results.stream().flatMap(result -> result.examples().stream()).toList());
    // Fitting to the later half of all iterations keeps the policy from overshooting.
    if (retainedExamples.size() > (iteration + 1) / 2) {
      retainedExamples.removeFirst();
    }
    fitter.fitExamples(retainedExamples.stream().flatMap(List::stream).toList(), EPOCH_COUNT);
    return (double) results.stream().mapToInt(ExampleCollector.Result::onTimeCount).sum()
        / results.stream().mapToInt(ExampleCollector.Result::feasibleCount).sum();
  }

  List<String> formatWeights() {
    return fitter.formatWeights();
  }

  private static List<Recipe> listRecipes() {
    SplittableRandom seeds = new SplittableRandom(SEED);
    List<Recipe> recipes = new ArrayList<>();
    for (int index = 0; index < DISTRICT_COUNT; index++) {
      recipes.add(Recipe.of(Preset.DISTRICT, seeds.nextLong()));
    }
    for (int index = 0; index < HAMLET_DISTRICT_COUNT; index++) {
      recipes.add(
          Recipe.of(Preset.CLINIC, seeds.nextLong())
              .with(Parameter.VILLAGES, 2)
              .with(Parameter.DEVICES, 130)
              .with(Parameter.TITLES, 0)
              .with(Parameter.MARKET_SIZE, 0)
              .with(Parameter.HAMLET_SIZE, seeds.nextInt(8, 33)));
    }
    return recipes;
  }

  /** Runs one task for each element, because their costs are too uneven for a parallel stream. */
  private static <T, R> List<R> mapInParallel(List<T> elements, Function<T, R> mapper) {
    List<CompletableFuture<R>> results =
        elements.stream()
            .map(
                element ->
                    CompletableFuture.supplyAsync(
                        () -> mapper.apply(element), ForkJoinPool.commonPool()))
            .toList();
    return results.stream().map(CompletableFuture::join).toList();
  }
}
