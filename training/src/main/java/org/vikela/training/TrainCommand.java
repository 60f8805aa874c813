package org.vikela.training;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.vikela.core.routing.score.CarrierInputs;
import org.vikela.core.routing.score.Network;
import org.vikela.core.routing.score.Scorer;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.ScenarioException;
import org.vikela.scenario.io.ScenarioReader;
import org.vikela.training.mobility.Family;
import org.vikela.training.rollout.DeliveryCounts;
import org.vikela.training.rollout.MeetingLog;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The command behind {@code training/run}. */
@Command(
    name = "training/run",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description = "Fit the default router's network, and test it on unseen scenarios.")
public final class TrainCommand implements Callable<Integer> {
  /** The scenarios of one round. A venue has far fewer meetings than the others. */
  private static final List<Family> MIX =
      Stream.of(
              Collections.nCopies(2, Family.DAILY),
              Collections.nCopies(2, Family.IRREGULAR),
              Collections.nCopies(2, Family.WEEKLY),
              Collections.nCopies(1, Family.WAYPOINT),
              Collections.nCopies(8, Family.VENUE))
          .flatMap(List::stream)
          .toList();

  private static final List<Family> UPLINK_MIX =
      List.of(Family.IRREGULAR_SIGNAL, Family.WEEKLY_SIGNAL, Family.WEEKLY_SIGNAL);

  /** No benchmark uses these seeds. */
  private static final int FIRST_TEST_SEED = 500;

  private static final int FIRST_TRAINING_SEED = 1_000;
  private static final int TESTS_PER_FAMILY = 3;

  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description = "Where the weights go. Default: the source tree.")
  private Path outputDirectory = Path.of("core/src/main/resources/org/vikela/core/routing");

  @Option(
      names = "--uplinks",
      description = "Fit only the weights of the inputs about uplinks, beside the shipped ones.")
  private boolean forUplinks;

  @Option(names = "--rounds", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int roundCount = 8;

  @Option(
      names = "--without",
      paramLabel = "FAMILY",
      split = ",",
      description = "Test on, but do not train on: ${COMPLETION-CANDIDATES}.")
  private Set<Family> omittedFamilies = EnumSet.noneOf(Family.class);

  @Option(
      names = "--train-on",
      paramLabel = "SCENARIO",
      arity = "1..*",
      description = "Scenario directories to train on as well, spread over the rounds.")
  private List<Path> trainingDirectories = new ArrayList<>();

  @Option(
      names = "--test-on",
      paramLabel = "SCENARIO",
      arity = "1..*",
      description = "Scenario directories to test on as well.")
  private List<Path> testDirectories = new ArrayList<>();

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new TrainCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    validateOptions();
    Files.createDirectories(outputDirectory);
    PrintWriter output = spec.commandLine().getOut();
    RouterTrainer trainer =
        forUplinks
            ? RouterTrainer.createForUplinks(
                Network.loadResource(Scorer.CONTACT_FILE_NAME, CarrierInputs.MEETING_COUNT))
            : RouterTrainer.createForContacts();
    trainer.trainNetwork(roundCount, this::listSources, output::println);
    Scorer scores = trainer.getScorer();
    Files.writeString(
        outputDirectory.resolve(forUplinks ? Scorer.UPLINK_FILE_NAME : Scorer.CONTACT_FILE_NAME),
        trainer.getScoreNetwork().formatText());
    output.println("Urgent notes that arrive within 24 h and 72 h, over flooding, in any order:");
    List<Supplier<String>> tests = new ArrayList<>();
    for (Family family : EnumSet.copyOf(getMix())) {
      Stream<Scenario> scenarios =
          IntStream.range(FIRST_TEST_SEED, FIRST_TEST_SEED + TESTS_PER_FAMILY)
              .parallel()
              .mapToObj(family::generateScenario);
      tests.add(() -> testNetwork(family.name(), scenarios, scores));
    }
    testDirectories.forEach(
        directory ->
            tests.add(
                () ->
                    testNetwork(
                        directory.toString(),
                        Stream.of(ScenarioReader.open(directory).load()),
                        scores)));
    tests.parallelStream().map(Supplier::get).forEachOrdered(output::println);
    return 0;
  }

  private List<Family> getMix() {
    return forUplinks ? UPLINK_MIX : MIX;
  }

  private void validateOptions() {
    if (roundCount < 1) {
      throw new ParameterException(
          spec.commandLine(), "--rounds must be positive, got " + roundCount);
    } else if (omittedFamilies.containsAll(getMix()) && trainingDirectories.isEmpty()) {
      throw new ParameterException(spec.commandLine(), "--without leaves nothing to train on");
    }
    try {
      Stream.concat(trainingDirectories.stream(), testDirectories.stream())
          .forEach(ScenarioReader::open);
    } catch (ScenarioException e) {
      throw new ParameterException(spec.commandLine(), String.valueOf(e.getMessage()), e);
    }
  }

  private List<Supplier<Scenario>> listSources(int round) {
    List<Supplier<Scenario>> sources = new ArrayList<>();
    List<Family> mix = getMix();
    for (int index = 0; index < mix.size(); index++) {
      Family family = mix.get(index);
      int seed = FIRST_TRAINING_SEED + round * mix.size() + index;
      if (!omittedFamilies.contains(family)) {
        sources.add(() -> family.generateScenario(seed));
      }
    }
    int countPerRound = (trainingDirectories.size() + roundCount - 1) / roundCount;
    for (int index = round * countPerRound; index < (round + 1) * countPerRound; index++) {
      Path directory = trainingDirectories.get(index % trainingDirectories.size());
      sources.add(() -> ScenarioReader.open(directory).load());
    }
    return sources;
  }

  private static String testNetwork(String name, Stream<Scenario> scenarios, Scorer scorer) {
    DeliveryCounts counts =
        scenarios
            .map(scenario -> new MeetingLog(scenario, 0, new SplittableRandom(1)))
            .map(log -> DeliveryCounts.routeUrgentNotes(log, scorer))
            .reduce(DeliveryCounts.NONE, DeliveryCounts::addCounts);
    return String.format(
        Locale.ROOT, "%.3f  %.3f  %s", counts.getDayRatio(), counts.getHorizonRatio(), name);
  }
}
