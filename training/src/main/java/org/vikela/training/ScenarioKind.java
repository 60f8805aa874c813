package org.vikela.training;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import org.vikela.core.routing.split.ScoreNetwork;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.generate.Parameter;
import org.vikela.scenario.generate.Preset;
import org.vikela.scenario.generate.Recipe;
import org.vikela.scenario.generate.ScenarioGenerator;
import org.vikela.training.rollout.ExampleCollector;
import org.vikela.training.rollout.Objective;
import org.vikela.training.trace.Recording;

/** The kinds of scenario that the router is trained on. It fails on hard cases that none has. */
enum ScenarioKind {
  WARD,

  /** Small villages, several markets, and routes through the hospital. */
  DISTRICT,

  /** A hamlet teaches that a route seen once says little. */
  HAMLET,
  VENUE;

  /** The order in which training cycles through the kinds. */
  static final List<ScenarioKind> CYCLE =
      List.of(
          WARD, HAMLET, WARD, VENUE, WARD, HAMLET, WARD, DISTRICT, WARD, HAMLET, WARD, VENUE, WARD,
          HAMLET, WARD, WARD, WARD, HAMLET, WARD, WARD);

  private static final String HAMLET_NAME = "hamlet";

  /** Within a village, no deadline of over a day is in doubt. */
  List<Objective> listObjectives() {
    BiPredicate<String, String> all = (from, to) -> true;
    BiPredicate<String, String> foreign = (from, to) -> !from.equals(to);
    BiPredicate<String, String> remote =
        (from, to) -> from.equals(HAMLET_NAME) != to.equals(HAMLET_NAME);
    return switch (this) {
      case WARD, DISTRICT ->
          List.of(
              new Objective("u24", true, all, 24, 24, 1, 1),
              new Objective("u72", true, foreign, 72, 72, 0.6, 3.5f),
              new Objective("routine", false, foreign, 48, 120, 0.025, 0.5f));
      case HAMLET ->
          List.of(
              new Objective("hamlet urgent", true, remote, 48, 72, 1, 2),
              new Objective("hamlet routine", false, remote, 72, 168, 1, 1));
      case VENUE ->
          List.of(
              new Objective("venue urgent", true, all, 2, 24, 1, 1.5f),
              new Objective("venue routine", false, all, 2, 24, 0.5, 0.5f));
    };
  }

  /** Generates a scenario of this kind, and routes its notes with {@code network}. */
  ExampleCollector.Result routeScenario(ScoreNetwork network, SplittableRandom random) {
    Recording recording = new Recording(generateScenario(random), random);
    return ExampleCollector.collectExamples(recording, listObjectives(), network, random);
  }

  Scenario generateScenario(SplittableRandom random) {
    Recipe ward = Recipe.of(Preset.WARD, random.nextLong()).with(Parameter.TITLES, 0);
    return switch (this) {
      case WARD -> loadRecipe(ward);
      case DISTRICT ->
          loadRecipe(
              ward.with(Parameter.VILLAGES, 40)
                  .with(Parameter.DEVICES, 1_200)
                  .with(Parameter.MARKET_SIZE, 120));
      case HAMLET ->
          loadRecipe(
              ward.with(Parameter.VILLAGES, random.nextInt(2, 4))
                  .with(Parameter.MARKET_SIZE, random.nextBoolean() ? 80 : 0)
                  .with(Parameter.HAMLET_SIZE, random.nextInt(8, 21)));
      case VENUE -> VenueModel.generateScenario(random);
    };
  }

  private static Scenario loadRecipe(Recipe recipe) {
    return ScenarioGenerator.generate(recipe).load();
  }
}
