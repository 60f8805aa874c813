package org.vikela.cli.scenario;

import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.vikela.replay.settings.RunSettings;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Note;
import org.vikela.scenario.Publication;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.ScenarioException;
import org.vikela.scenario.oracle.Oracle;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The {@code scenario validate} command. */
@Command(
    name = "validate",
    description = "Check a scenario's tables; print their sizes and the oracle's delivery shares.",
    footerHeading = "%nExample:%n",
    footer = "  vikela scenario validate runs/district")
final class ValidateCommand implements Runnable {
  private static final List<Integer> DEADLINE_HOURS = List.of(2, 6, 24, 72);

  @Mixin private ScenarioParameter parameter;

  @Spec private CommandSpec spec;

  @Override
  public void run() {
    Scenario scenario = parameter.loadScenario();
    checkPublications(scenario);
    PrintWriter output = spec.commandLine().getOut();
    output.printf(
        "%d devices, %d contacts, %d gatherings, %d notes, %d titles, %d requests, %d faults%n",
        scenario.devices().size(),
        scenario.contacts().size(),
        scenario.gatherings().size(),
        scenario.notes().size(),
        scenario.fileSizes().size(),
        scenario.requests().size(),
        scenario.faults().size());
    List<Note> notes =
        scenario.notes().stream()
            .filter(
                note ->
                    note.urgent()
                        && scenario.header().isScored(note.timeMicros(), note.expiryMicros()))
            .toList();
    if (notes.isEmpty()) {
      output.println(
          "No urgent note is scored: none starts after warmup_s and expires within duration_s.");
      return;
    }
    long[] arrivalMicros = Oracle.of(scenario).computeArrivals(notes);
    for (int hours : DEADLINE_HOURS) {
      long arrivedCount =
          IntStream.range(0, notes.size())
              .filter(
                  index ->
                      arrivalMicros[index] - notes.get(index).timeMicros()
                          <= hours * Micros.PER_HOUR)
              .count();
      output.printf(
          Locale.ROOT,
          "Oracle: %.1f%% of %d scored urgent notes within %d h%n",
          100.0 * arrivedCount / notes.size(),
          notes.size(),
          hours);
    }
  }

  /** Throws if a publisher would refuse a title as larger than its cache. */
  private static void checkPublications(Scenario scenario) {
    RunSettings settings = RunSettings.resolve(scenario.header(), Map.of(), /* seed= */ 1);
    for (Publication publication : scenario.publications()) {
      DeviceSpec publisher = scenario.devices().get(publication.publisher());
      long cacheBytes = settings.getDeviceSettings(publisher).cacheBytes();
      if (publication.sizeBytes() > cacheBytes) {
        throw new ScenarioException(
            "files.csv",
            "size_bytes %d of title '%s' exceeds cache_bytes %d of its publisher '%s'"
                .formatted(
                    publication.sizeBytes(), publication.fileId(), cacheBytes, publisher.id()));
      }
    }
  }
}
