package org.vikela.cli.hub;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.vikela.core.message.api.Priority;
import org.vikela.runtime.store.DurableFiles;

/**
 * Measures hubs under load, and exits with 1 if any note or receipt is wrong or missing. The
 * arguments are the number of sites, the notes a second, the seconds to measure, and a {@link
 * Scenario}. The property {@code load.threads} sets the generator's threads.
 */
public final class HubBenchmark {
  private static final int FLOOD_NOTE_COUNT = 20_000;
  private static final int WARM_UP_STEP_COUNT = 5;
  private static final Duration WARM_UP_STEP = Duration.ofSeconds(5);
  private static final Duration TIMEOUT = Duration.ofSeconds(Long.getLong("load.timeout_s", 150));

  /** What happens when the measurement starts. */
  private enum Scenario {
    /** Nothing, with one hub. */
    STEADY(1),
    /** Every site loses its uplink to the one hub, and dials at once. */
    STORM(1),
    /** Every hospital is offline for the first third of the time, so the hub holds their notes. */
    OUTAGE(1),
    /** One worker sends a large backlog, while strangers open 1,000 connections a second. */
    FLOOD(1),
    /** A tenth of the workers send the urgent notes, so those have no routine predecessor. */
    SEGREGATED(1),
    /** Nothing, with two hubs. */
    PAIR(2),
    /** The second of two hubs is killed. */
    KILL(2),
    /** The second of two hubs is paused. */
    PAUSE(2);

    final int hubCount;

    Scenario(int hubCount) {
      this.hubCount = hubCount;
    }
  }

  private final NoteLedger ledger = new NoteLedger();
  private final List<HubProcess> hubs = new ArrayList<>();
  private final int siteCount;
  private final double notesPerSecond;
  private final Duration duration;
  private final Scenario scenario;

  private HubBenchmark(String[] arguments) {
    siteCount = Integer.parseInt(arguments[0]);
    notesPerSecond = Double.parseDouble(arguments[1]);
    duration = Duration.ofSeconds(Long.parseLong(arguments[2]));
    scenario = Scenario.valueOf(arguments[3].toUpperCase(Locale.ROOT));
  }

  public static void main(String[] arguments) throws Exception {
    HubBenchmark benchmark = new HubBenchmark(arguments);
    Path directory = Files.createTempDirectory("vikela-hub");
    Runtime.getRuntime().addShutdownHook(new Thread(() -> benchmark.stopHubs(directory)));
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          failure.printStackTrace();
          System.exit(1);
        });
    System.exit(benchmark.runScenario(directory) ? 0 : 1);
  }

  private boolean runScenario(Path directory) throws Exception {
    LoadProgram program = new LoadProgram(directory, scenario.hubCount, siteCount);
    while (hubs.size() < scenario.hubCount) {
      hubs.add(program.startHub(hubs.size()));
    }
    LoadGenerator generator =
        new LoadGenerator(
            program,
            ledger,
            Integer.getInteger("load.threads", 16),
            scenario == Scenario.SEGREGATED);
    hubs.forEach(HubProcess::waitUntilReady);
    generator.restartNetworks();
    printFigure("cold_connect_s", waitUntil(this::areAllConnected));
    for (int step = 1; step <= WARM_UP_STEP_COUNT; step++) {
      generator.sendNotes(notesPerSecond * step / WARM_UP_STEP_COUNT, WARM_UP_STEP);
    }
    Map<String, Double> before = hubs.get(0).readMetrics();
    long startNanos = System.nanoTime();
    CompletableFuture<Void> load =
        CompletableFuture.runAsync(() -> generator.sendNotes(notesPerSecond, duration));
    injectFault(generator, program.getHubPort(0), before);
    load.join();
    long endNanos = System.nanoTime();
    printUsage(before, startNanos, endNanos);
    printFigure("drain_s", waitUntil(() -> ledger.countUnconfirmed() == 0));
    printLatencies(startNanos, endNanos);
    printFigure("unconfirmed_count", (double) ledger.countUnconfirmed());
    printFigure("violation_count", ledger.getViolations().size());
    ledger.getViolations().stream().limit(10).forEach(System.err::println);
    return ledger.countUnconfirmed() == 0 && ledger.getViolations().isEmpty();
  }

  private void injectFault(LoadGenerator generator, int port, Map<String, Double> before)
      throws Exception {
    switch (scenario) {
      case KILL -> hubs.get(1).sendSignal("KILL");
      case PAUSE -> hubs.get(1).sendSignal("STOP");
      case STORM -> {
        generator.restartNetworks();
        double expectedCount = before.get("hub_connections_total") + siteCount;
        printFigure(
            "reconnect_s",
            waitUntil(
                () ->
                    hubs.get(0).readMetrics().get("hub_connections_total") >= expectedCount
                        && areAllConnected()));
      }
      case OUTAGE -> {
        generator.setHospitalNetworks(false);
        TimeUnit.NANOSECONDS.sleep(duration.toNanos() / 3);
        printFigure("held_notes_at_return", hubs.get(0).readMetrics().get("notes_relayed"));
        generator.setHospitalNetworks(true);
      }
      case FLOOD -> {
        generator.sendBacklog(FLOOD_NOTE_COUNT);
        StrangerFlood.runFlood(port, duration);
      }
      case STEADY, SEGREGATED, PAIR -> {}
    }
  }

  private boolean areAllConnected() throws IOException, InterruptedException {
    for (HubProcess hub : hubs) {
      if (hub.readMetrics().get("hub_uplinks") < siteCount) {
        return false;
      }
    }
    return true;
  }

  /** Prints the first hub's costs. */
  private void printUsage(Map<String, Double> before, long startNanos, long endNanos)
      throws IOException, InterruptedException {
    Map<String, Double> usage = hubs.get(0).readMetrics();
    printFigure("open_uplinks", usage.get("hub_uplinks"));
    printFigure("held_notes", usage.get("notes_relayed"));
    usage.replaceAll((name, value) -> value - before.getOrDefault(name, 0.0));
    double seconds = (endNanos - startNanos) / 1e9;
    double shownCount =
        (double)
            ledger.getNotes().stream()
                .filter(note -> note.shownNanos >= startNanos && note.shownNanos < endNanos)
                .count();
    printFigure("notes_per_s", shownCount / seconds);
    printFigure("new_connections", usage.get("hub_connections_total"));
    printFigure("hub_cpu_us_per_note", usage.get("cpu_seconds") * 1e6 / shownCount);
    printFigure("hub_busy_share", usage.get("hub_busy_seconds_total") / seconds);
    printFigure("hub_busy_us_per_note", usage.get("hub_busy_seconds_total") * 1e6 / shownCount);
    printFigure("hub_deliveries_per_note", usage.get("hub_deliveries_total") / shownCount);
    printFigure("generator_cores", usage.get("generator_seconds") / seconds);
    printFigure("hub_commits_per_s", usage.get("commits_total") / seconds);
    printFigure("hub_received_bytes_per_note", usage.get("hub_received_bytes_total") / shownCount);
    printFigure("hub_sent_bytes_per_note", usage.get("hub_sent_bytes_total") / shownCount);
    printFigure("hub_resident_mb", hubs.get(0).readResidentBytes() / 1e6);
  }

  /** Counts the notes from a second before the measurement, which a fault may have caught. */
  private void printLatencies(long startNanos, long endNanos) {
    List<NoteLedger.Note> notes =
        ledger.getNotes().stream()
            .filter(note -> note.dueNanos >= startNanos - TimeUnit.SECONDS.toNanos(1))
            .filter(note -> note.dueNanos < endNanos)
            .toList();
    printPercentiles("receipt", notes, note -> note.receiptNanos);
    printPercentiles("all", notes, note -> note.shownNanos);
    printPercentiles(
        "urgent",
        notes.stream().filter(note -> note.priority == Priority.URGENT).toList(),
        note -> note.shownNanos);
  }

  private static void printPercentiles(
      String name, List<NoteLedger.Note> notes, ToLongFunction<NoteLedger.Note> endNanos) {
    double[] seconds =
        notes.stream()
            .mapToDouble(
                note ->
                    endNanos.applyAsLong(note) == 0
                        ? Double.POSITIVE_INFINITY
                        : (endNanos.applyAsLong(note) - note.dueNanos) / 1e9)
            .sorted()
            .toArray();
    for (int percent : new int[] {50, 99, 100}) {
      printFigure(name + "_p" + percent + "_s", seconds[(seconds.length * percent + 99) / 100 - 1]);
    }
  }

  /** Returns the seconds until {@code condition} held, which are infinite after the timeout. */
  private static double waitUntil(Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        return Double.POSITIVE_INFINITY;
      }
      TimeUnit.MILLISECONDS.sleep(200);
    }
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private static void printFigure(String name, double value) {
    System.out.printf(Locale.ROOT, "%s=%.3f%n", name, value);
  }

  private void stopHubs(Path directory) {
    hubs.forEach(HubProcess::close);
    try {
      DurableFiles.deleteRecursively(directory);
    } catch (IOException e) {
      System.err.println(directory + " was not deleted: " + e);
    }
  }
}
