package org.vikela.scenario.io;

import static org.vikela.scenario.Micros.formatSeconds;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.vikela.scenario.Attendance;
import org.vikela.scenario.Contact;
import org.vikela.scenario.Coverage;
import org.vikela.scenario.Destinations;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Fault;
import org.vikela.scenario.FileRequest;
import org.vikela.scenario.Lifecycle;
import org.vikela.scenario.NarrowbandLink;
import org.vikela.scenario.Note;
import org.vikela.scenario.PlannedTrip;
import org.vikela.scenario.Publication;
import org.vikela.scenario.ScenarioHeader;
import org.vikela.scenario.ScenarioSource;
import org.vikela.scenario.generate.Recipe;
import org.vikela.scenario.generate.ScenarioGenerator;

/**
 * Writes scenario directories, replacing the scenario files that they hold. {@code scenario.toml}
 * is written last, so an interrupted write leaves a directory that does not load.
 */
public final class ScenarioWriter {
  private final ScenarioHeader header;
  private final Destinations destinations;
  private final Path directory;
  private final Map<String, Long> rowCounts = new LinkedHashMap<>();

  private ScenarioWriter(ScenarioHeader header, Path directory) {
    this.header = header;
    this.directory = directory;
    destinations = new Destinations(header.devices());
  }

  /** Returns the existing files in {@code directory} that a write would replace or delete. */
  public static List<Path> listScenarioFiles(Path directory) {
    Stream<String> tables =
        Stream.of(Table.values()).flatMap(table -> table.getFileNames().stream());
    return Stream.concat(Stream.of(ScenarioReader.SETTINGS_FILE), tables)
        .map(directory::resolve)
        .filter(Files::exists)
        .toList();
  }

  /**
   * Streams every table of {@code source} to a CSV file and returns the row counts by file name.
   */
  public static Map<String, Long> writeTables(ScenarioSource source, Path directory)
      throws IOException {
    ScenarioWriter writer = new ScenarioWriter(source.getHeader(), directory);
    writer.prepareDirectory();
    writer.writeTable(
        Table.DEVICES, writer.header.devices()::forEach, ScenarioWriter::formatDevice);
    writer.writeTable(Table.CONTACTS, source::forEachContact, writer::formatContact);
    writer.writeTable(Table.GATHERINGS, source::forEachAttendance, writer::formatAttendance);
    if (writer.header.devices().stream().anyMatch(DeviceSpec::hub)) {
      writer.writeTable(Table.COVERAGE, source::forEachCoverage, writer::formatCoverage);
    }
    List<NarrowbandLink> links = source.loadLinks();
    if (!links.isEmpty()) {
      writer.writeTable(Table.LINKS, links::forEach, writer::formatLink);
    }
    writer.writeTable(Table.NOTES, source::forEachNote, writer::formatNote);
    writer.writeTable(Table.FILES, source::forEachPublication, writer::formatPublication);
    writer.writeTable(Table.REQUESTS, source::forEachRequest, writer::formatRequest);
    writer.writeTable(Table.TRIPS, source::forEachTrip, writer::formatTrip);
    writer.writeTable(Table.FAULTS, source::forEachFault, writer::formatFault);
    writer.writeSettings(writer.header.settings());
    return writer.rowCounts;
  }

  /**
   * Writes a directory that holds only {@code recipe}; its tables are generated when it is read.
   */
  public static void writeRecipe(Recipe recipe, Path directory) throws IOException {
    ScenarioWriter writer =
        new ScenarioWriter(ScenarioGenerator.generate(recipe).getHeader(), directory);
    Map<String, String> settings = new LinkedHashMap<>(writer.header.settings());
    settings.put(ScenarioReader.PRESET_KEY, recipe.preset().toString());
    recipe
        .overrides()
        .forEach(
            (parameter, value) -> settings.put(ScenarioReader.RECIPE_PREFIX + parameter, value));
    writer.prepareDirectory();
    writer.writeSettings(settings);
  }

  private void prepareDirectory() throws IOException {
    Files.createDirectories(directory);
    for (Path file : listScenarioFiles(directory)) {
      Files.delete(file);
    }
  }

  private void writeSettings(Map<String, String> settings) throws IOException {
    List<String> lines = new ArrayList<>();
    lines.add(
        TomlFile.formatEntry(ScenarioReader.DURATION_KEY, formatSeconds(header.durationMicros())));
    lines.add(
        TomlFile.formatEntry(ScenarioReader.WARMUP_KEY, formatSeconds(header.warmupMicros())));
    settings.forEach((key, value) -> lines.add(TomlFile.formatEntry(key, value)));
    Files.write(directory.resolve(ScenarioReader.SETTINGS_FILE), lines);
  }

  private <T> void writeTable(
      Table table, Consumer<Consumer<T>> rows, Function<T, List<String>> formatter)
      throws IOException {
    long[] rowCount = {0};
    try (CsvWriter csv =
        CsvWriter.builder()
            .lineDelimiter(LineDelimiter.LF)
            .build(directory.resolve(table.getFileName()))) {
      csv.writeRecord(table.getSchema().getAllColumns());
      rows.accept(
          row -> {
            csv.writeRecord(formatter.apply(row));
            rowCount[0]++;
          });
    }
    rowCounts.put(table.getFileName(), rowCount[0]);
  }

  private static List<String> formatDevice(DeviceSpec row) {
    String cacheBytes =
        row.cacheBytes().isPresent() ? Long.toString(row.cacheBytes().getAsLong()) : "";
    return List.of(
        row.id(),
        row.village(),
        row.role(),
        Double.toString(row.clockDriftPpm()),
        formatSeconds(row.clockOffsetMicros()),
        cacheBytes,
        row.enrolledMicros() == 0 ? "" : formatSeconds(row.enrolledMicros()),
        row.facility(),
        formatOptionalTime(row.lifecycle().replacedMicros()),
        formatOptionalTime(row.lifecycle().revokedMicros()),
        row.hub() ? RowParser.YES : "",
        row.mains() ? RowParser.YES : "",
        row.district());
  }

  private static String formatOptionalTime(long timeMicros) {
    return timeMicros == Lifecycle.NEVER ? "" : formatSeconds(timeMicros);
  }

  private List<String> formatContact(Contact row) {
    String rate =
        row.bytesPerSecond() == Contact.DEFAULT_RATE ? "" : Long.toString(row.bytesPerSecond());
    return List.of(
        formatSeconds(row.startMicros()),
        formatSeconds(row.endMicros()),
        getId(row.deviceA()),
        getId(row.deviceB()),
        rate);
  }

  private List<String> formatAttendance(Attendance row) {
    Attendance.Position position = row.position();
    return List.of(
        formatSeconds(row.startMicros()),
        formatSeconds(row.endMicros()),
        getId(row.device()),
        row.place(),
        position == null ? "" : Double.toString(position.eastMeters()),
        position == null ? "" : Double.toString(position.northMeters()));
  }

  private List<String> formatCoverage(Coverage row) {
    return List.of(
        formatSeconds(row.startMicros()),
        formatSeconds(row.endMicros()),
        getId(row.device()),
        Long.toString(row.bytesPerSecond()));
  }

  private List<String> formatLink(NarrowbandLink row) {
    return List.of(
        formatSeconds(row.startMicros()),
        formatSeconds(row.endMicros()),
        getId(row.deviceA()),
        getId(row.deviceB()),
        row.channel(),
        Long.toString(row.bitsPerSecond()),
        Double.toString(row.lossRate()));
  }

  private List<String> formatNote(Note row) {
    return List.of(
        formatSeconds(row.timeMicros()),
        getId(row.sender()),
        destinations.getId(row.destination()),
        Integer.toString(row.sizeBytes()),
        row.urgent() ? "urgent" : "routine",
        formatSeconds(row.ttlMicros()));
  }

  private List<String> formatPublication(Publication row) {
    String ttl = row.ttlMicros().isPresent() ? formatSeconds(row.ttlMicros().getAsLong()) : "";
    return List.of(
        formatSeconds(row.timeMicros()),
        row.fileId(),
        getId(row.publisher()),
        Long.toString(row.sizeBytes()),
        ttl,
        String.join(RowParser.VILLAGE_SEPARATOR, row.assignedVillages()),
        row.alert() ? "true" : "");
  }

  private List<String> formatRequest(FileRequest row) {
    return List.of(
        formatSeconds(row.timeMicros()),
        getId(row.device()),
        row.fileId(),
        formatSeconds(row.ttlMicros()));
  }

  private List<String> formatTrip(PlannedTrip row) {
    return List.of(
        formatSeconds(row.timeMicros()),
        getId(row.device()),
        row.village(),
        formatSeconds(row.departureMicros()));
  }

  private List<String> formatFault(Fault row) {
    return List.of(
        formatSeconds(row.timeMicros()),
        getId(row.device()),
        row.kind().toString(),
        formatSeconds(row.durationMicros()),
        formatSeconds(row.valueMicros()));
  }

  private String getId(int device) {
    return header.devices().get(device).id();
  }
}
