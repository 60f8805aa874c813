package org.vikela.scenario.io;

import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/** Finds the files that a scenario is read from. */
public final class ScenarioFiles {
  private ScenarioFiles() {}

  /** Returns the settings file and each table that is present, by its name without {@code .gz}. */
  public static Map<String, Path> findFiles(Path directory) {
    Map<String, Path> files = new TreeMap<>();
    files.put(ScenarioReader.SETTINGS_FILE, directory.resolve(ScenarioReader.SETTINGS_FILE));
    for (Table table : Table.values()) {
      table.findFile(directory).ifPresent(file -> files.put(table.getFileName(), file));
    }
    return files;
  }
}
