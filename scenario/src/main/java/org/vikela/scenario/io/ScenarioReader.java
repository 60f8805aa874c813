package org.vikela.scenario.io;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Micros;
import org.vikela.scenario.ScenarioException;
import org.vikela.scenario.ScenarioHeader;
import org.vikela.scenario.ScenarioSource;

/** Opens scenario directories. Bad input throws {@link ScenarioException}. */
public final class ScenarioReader {
  static final String SETTINGS_FILE = "scenario.toml";
  static final String DURATION_KEY = "duration_s";
  static final String WARMUP_KEY = "warmup_s";

  private ScenarioReader() {}

  /** Reads the settings and devices of {@code directory}; other tables are read on demand. */
  public static ScenarioSource open(Path directory) {
    if (!Files.isDirectory(directory)) {
      throw new ScenarioException(
          directory.toString(), "not a scenario directory; 'vikela scenario generate' creates one");
    }
    TomlFile settings = TomlFile.readFile(directory.resolve(SETTINGS_FILE));
    return new CsvSource(directory, buildHeader(settings, CsvSource.readDevices(directory)));
  }

  private static ScenarioHeader buildHeader(TomlFile file, List<DeviceSpec> devices) {
    long durationMicros = file.getMicros(DURATION_KEY);
    long warmupMicros = file.getMicros(WARMUP_KEY);
    if (durationMicros == 0) {
      throw file.createError(DURATION_KEY, "is required and must be positive");
    }
    if (warmupMicros > durationMicros) {
      throw file.createError(
          WARMUP_KEY, "exceeds duration_s " + Micros.formatSeconds(durationMicros));
    }
    Map<String, String> settings = new TreeMap<>(file.values());
    settings.keySet().removeAll(Set.of(DURATION_KEY, WARMUP_KEY));
    return new ScenarioHeader(durationMicros, warmupMicros, devices, settings, file.locations());
  }
}
