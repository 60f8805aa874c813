package org.vikela.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.vikela.analysis.output.CsvFiles;
import org.vikela.analysis.output.Json;
import org.vikela.analysis.output.Summary;

/** Writes {@code comparison.csv}: one row per run and one column per scalar of its summary. */
public final class ComparisonTable {
  private static final String FILE_NAME = "comparison.csv";

  private ComparisonTable() {}

  /** Reads only each run's {@code summary.json}. */
  public static Path write(List<Path> runDirectories, Path outputDirectory) {
    List<ObjectNode> rows = new ArrayList<>();
    for (Path directory : runDirectories) {
      ObjectNode row = Json.createObject().put("run", RunOutput.formatLabel(directory));
      rows.add(row.setAll(readScalars(directory)));
    }
    new CsvFiles(outputDirectory).writeObjects(FILE_NAME, rows);
    return outputDirectory.resolve(FILE_NAME);
  }

  /** Returns the scalars of a run's summary. Nested keys are joined with dots. */
  public static ObjectNode readScalars(Path runDirectory) {
    ObjectNode scalars = Json.createObject();
    putScalars(scalars, "", Json.readFile(runDirectory.resolve(Summary.FILE_NAME)));
    return scalars;
  }

  private static void putScalars(ObjectNode row, String prefix, JsonNode object) {
    object.forEachEntry(
        (key, value) -> {
          if (value.isObject()) {
            putScalars(row, prefix + key + ".", value);
          } else if (value.isValueNode()) {
            row.set(prefix + key, value);
          }
        });
  }
}
