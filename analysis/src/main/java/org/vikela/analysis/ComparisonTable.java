package org.vikela.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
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

  /** Reads only each run's {@code summary.json}. Nested keys are joined with dots. */
  public static Path write(List<Path> runDirectories, Path outputDirectory) {
    List<ObjectNode> rows = new ArrayList<>();
    for (Path directory : runDirectories) {
      ObjectNode row =
          JsonNodeFactory.instance.objectNode().put("run", RunOutput.formatLabel(directory));
      putScalars(row, "", Json.readFile(directory.resolve(Summary.FILE_NAME)));
      rows.add(row);
    }
    new CsvFiles(outputDirectory).writeObjects(FILE_NAME, rows);
    return outputDirectory.resolve(FILE_NAME);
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
