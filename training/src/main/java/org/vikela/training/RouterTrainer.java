package org.vikela.training;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.vikela.core.routing.score.CarrierInputs;
import org.vikela.core.routing.score.Network;
import org.vikela.core.routing.score.Scorer;
import org.vikela.core.routing.score.TokenScores;
import org.vikela.scenario.Scenario;
import org.vikela.training.fit.Example;
import org.vikela.training.fit.NetworkFitter;
import org.vikela.training.rollout.MeetingLog;
import org.vikela.training.rollout.MoveFinder;

/**
 * Improves the score network in rounds: each routes the notes of fresh scenarios with the present
 * weights, and fits them to the moves that would have helped.
 */
final class RouterTrainer {
  private static final int STEPS_PER_ROUND = 1_200;
  private static final int FINAL_STEP_COUNT = 8_000;
  private static final float SCORE_WEIGHT_DECAY = 0.3f;
  private static final float LEARNING_RATE = 0.005f;
  private static final int MAX_EXAMPLES_PER_SCENARIO = 60_000;

  /** A first token starts this far above a spare one, which gives the splits of Spray and Wait. */
  private static final float INITIAL_FIRST_SCORE = 2;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Scorer scorer;
  private final Network scores;
  private final NetworkFitter fitter;

  private RouterTrainer(Scorer scorer, Network scores) {
    this.scorer = scorer;
    this.scores = scores;
    fitter = new NetworkFitter(scores, SCORE_WEIGHT_DECAY, random.split());
  }

  /** Returns a trainer of the contact network, which starts from even splits. */
  static RouterTrainer createForContacts() {
    Network network =
        Network.createEmpty(CarrierInputs.MEETING_COUNT, 48, 24, TokenScores.OUTPUT_COUNT);
    float[] biases = network.matrices()[Network.LINEAR][network.getInputCount()];
    Network.addScaled(biases, new float[] {INITIAL_FIRST_SCORE, 0, 1}, 1);
    RouterTrainer trainer =
        new RouterTrainer(new Scorer(network, addUplinkInputs(network)), network);
    trainer.fitter.randomizeHiddenLayers();
    return trainer;
  }

  /**
   * Returns a trainer of the uplink network, which keeps the weights of {@code contactNetwork}.
   * Refitting those too forgets what they learned from more scenarios
   * (journal/routing-over-hubs.md).
   */
  static RouterTrainer createForUplinks(Network contactNetwork) {
    Network network = addUplinkInputs(contactNetwork);
    RouterTrainer trainer = new RouterTrainer(new Scorer(contactNetwork, network), network);
    trainer.fitter.freezeAllButInputs(CarrierInputs.MEETING_COUNT);
    return trainer;
  }

  Scorer getScorer() {
    return scorer;
  }

  /** Returns the network that is trained. */
  Network getScoreNetwork() {
    return scores;
  }

  /**
   * Trains on the scenarios that {@code sources} lists for each round; each is loaded on demand.
   */
  void trainNetwork(
      int roundCount, IntFunction<List<Supplier<Scenario>>> sources, Consumer<String> progress) {
    Deque<List<Example>> recentMoves = new ArrayDeque<>();
    for (int round = 0; round < roundCount; round++) {
      recentMoves.add(collectMoves(sources.apply(round)));
      // The first third of the examples came from weights that routed differently.
      if (recentMoves.size() > 1 + round * 2 / 3) {
        recentMoves.remove();
      }
      List<Example> moves = recentMoves.stream().flatMap(List::stream).toList();
      fitter.fitExamples(
          moves, round == roundCount - 1 ? FINAL_STEP_COUNT : STEPS_PER_ROUND, LEARNING_RATE);
      progress.accept("Round %d of %d: %d examples".formatted(round + 1, roundCount, moves.size()));
    }
  }

  /** Returns a copy of {@code source} in which the inputs about uplinks have the weight 0. */
  private static Network addUplinkInputs(Network source) {
    Network copy =
        Network.createEmpty(
            CarrierInputs.UPLINK_MEETING_COUNT,
            source.getWidth(Network.FIRST),
            source.getWidth(Network.SECOND),
            source.getWidth(Network.OUTPUT));
    for (int layer = Network.FIRST; layer <= Network.LINEAR; layer++) {
      float[][] from = source.matrices()[layer];
      float[][] to = copy.matrices()[layer];
      for (int row = 0; row < from.length; row++) {
        to[row == from.length - 1 ? to.length - 1 : row] = from[row].clone();
      }
    }
    return copy;
  }

  private List<Example> collectMoves(List<Supplier<Scenario>> sources) {
    long[] seeds = random.longs(sources.size()).toArray();
    return IntStream.range(0, seeds.length)
        .parallel()
        .mapToObj(
            index -> routeScenario(sources.get(index).get(), new SplittableRandom(seeds[index])))
        .flatMap(List::stream)
        .toList();
  }

  private List<Example> routeScenario(Scenario scenario, SplittableRandom scenarioRandom) {
    // In half of the programmes nobody declares a trip.
    double declaredShare = Math.max(0, scenarioRandom.nextDouble(-1, 1));
    MeetingLog log = new MeetingLog(scenario, declaredShare, scenarioRandom);
    List<Example> moves = MoveFinder.findMoves(log, scorer, scores.getInputCount(), scenarioRandom);
    Collections.shuffle(moves, new Random(scenarioRandom.nextLong()));
    return moves.stream().limit(MAX_EXAMPLES_PER_SCENARIO).toList();
  }
}
