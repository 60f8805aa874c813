package org.vikela.training;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.vikela.core.routing.forecast.Forecast;
import org.vikela.core.routing.forecast.ForecastInputs;
import org.vikela.core.routing.score.CarrierInputs;
import org.vikela.core.routing.score.Network;
import org.vikela.core.routing.score.TokenScores;
import org.vikela.scenario.Scenario;
import org.vikela.training.fit.Example;
import org.vikela.training.fit.NetworkFitter;
import org.vikela.training.rollout.MeetingLog;
import org.vikela.training.rollout.MoveFinder;
import org.vikela.training.rollout.StreamSample;

/**
 * Improves the score network in rounds: each routes the notes of fresh scenarios with the present
 * weights, and fits them to the moves that would have helped. The last rounds also give the
 * examples of the forecast network.
 */
final class RouterTrainer {
  private static final int STEPS_PER_ROUND = 1_200;
  private static final int FINAL_STEP_COUNT = 8_000;
  private static final int FORECAST_STEP_COUNT = 16_000;
  private static final float SCORE_WEIGHT_DECAY = 0.3f;
  private static final float FORECAST_WEIGHT_DECAY = 0.05f;
  private static final float LEARNING_RATE = 0.005f;
  private static final int MAX_EXAMPLES_PER_SCENARIO = 60_000;

  /** A first token starts this far above a spare one, which gives the splits of Spray and Wait. */
  private static final float INITIAL_FIRST_SCORE = 2;

  private record Examples(List<Example> moves, List<Example> forecasts) {}

  private final Network scores =
      Network.createEmpty(CarrierInputs.MEETING_COUNT, 48, 24, TokenScores.OUTPUT_COUNT);
  private final Network forecasts =
      Network.createEmpty(ForecastInputs.COUNT, 48, 24, Forecast.INTERVAL_COUNT);
  private final SplittableRandom random = new SplittableRandom(1);

  Network getScoreNetwork() {
    return scores;
  }

  Network getForecastNetwork() {
    return forecasts;
  }

  /**
   * Trains on the scenarios that {@code sources} lists for each round; each is loaded on demand.
   */
  void trainNetworks(
      int roundCount, IntFunction<List<Supplier<Scenario>>> sources, Consumer<String> progress) {
    NetworkFitter fitter = new NetworkFitter(scores, SCORE_WEIGHT_DECAY, random.split());
    float[] biases = scores.matrices()[Network.LINEAR][scores.getInputCount()];
    Network.addScaled(biases, new float[] {INITIAL_FIRST_SCORE, 0, 1}, 1);
    Deque<List<Example>> recentMoves = new ArrayDeque<>();
    List<Example> forecastExamples = new ArrayList<>();
    for (int round = 0; round < roundCount; round++) {
      List<Examples> results = collectExamples(sources.apply(round), round >= roundCount / 3);
      results.forEach(result -> forecastExamples.addAll(result.forecasts));
      recentMoves.add(results.stream().flatMap(result -> result.moves.stream()).toList());
      // The first third of the examples came from weights that routed differently.
      if (recentMoves.size() > 1 + round * 2 / 3) {
        recentMoves.remove();
      }
      List<Example> moves = recentMoves.stream().flatMap(List::stream).toList();
      fitter.fitExamples(
          moves, round == roundCount - 1 ? FINAL_STEP_COUNT : STEPS_PER_ROUND, LEARNING_RATE);
      progress.accept("Round %d of %d: %d examples".formatted(round + 1, roundCount, moves.size()));
    }
    new NetworkFitter(forecasts, FORECAST_WEIGHT_DECAY, new SplittableRandom(2))
        .fitExamples(forecastExamples, FORECAST_STEP_COUNT, LEARNING_RATE);
  }

  private List<Examples> collectExamples(List<Supplier<Scenario>> sources, boolean withForecasts) {
    long[] seeds = random.longs(sources.size()).toArray();
    return IntStream.range(0, seeds.length)
        .parallel()
        .mapToObj(
            index ->
                routeScenario(
                    sources.get(index).get(), withForecasts, new SplittableRandom(seeds[index])))
        .toList();
  }

  private Examples routeScenario(
      Scenario scenario, boolean withForecasts, SplittableRandom scenarioRandom) {
    StreamSample streams = new StreamSample(scenario, scenarioRandom);
    // In half of the programmes nobody declares a trip.
    double declaredShare = Math.max(0, scenarioRandom.nextDouble(-1, 1));
    MeetingLog log =
        new MeetingLog(
            scenario,
            declaredShare,
            withForecasts ? streams.getQueries() : List.of(),
            scenarioRandom);
    List<Example> moves = MoveFinder.findMoves(log, scores, scenarioRandom);
    Collections.shuffle(moves, new Random(scenarioRandom.nextLong()));
    return new Examples(
        moves.stream().limit(MAX_EXAMPLES_PER_SCENARIO).toList(),
        withForecasts ? streams.createExamples(log, scores) : List.of());
  }
}
