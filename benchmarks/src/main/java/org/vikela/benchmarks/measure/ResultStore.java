package org.vikela.benchmarks.measure;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.vikela.analysis.output.CsvFiles;
import org.vikela.analysis.output.Json;

/**
 * One JSON file for each finished job of one commit. The files of several machines can be merged.
 */
public record ResultStore(Path directory, String commit) {
  /** Returns the number of jobs of {@code plan} that have no result. */
  public long countMissingJobs(Plan plan) {
    return plan.getJobs().stream().filter(job -> !hasResult(job)).count();
  }

  /** Writes the rows of every job of {@code plan} to {@code csvFile}. */
  public void exportCsv(Plan plan, Path csvFile) {
    Predicate<String> isColumn = plan.getColumnPattern().asMatchPredicate();
    List<JsonNode> rows = new ArrayList<>();
    for (Job job : plan.getJobs()) {
      for (JsonNode row : Json.readFile(getFile(job))) {
        if (job instanceof SimulationJob) {
          row.properties().removeIf(entry -> !isColumn.test(entry.getKey()));
        }
        rows.add(row);
      }
    }
    new CsvFiles(csvFile.resolveSibling("")).writeObjects(csvFile.getFileName().toString(), rows);
  }

  boolean hasResult(Job job) {
    return Files.exists(getFile(job));
  }

  void saveResult(Job job, List<ObjectNode> rows) throws IOException {
    ArrayNode result = JsonNodeFactory.instance.arrayNode();
    for (ObjectNode row : rows) {
      // The first keys become the first columns.
      result.addObject().put("commit", commit).putNull("scenario").putNull("variant").setAll(row);
    }
    Path temporaryFile =
        Files.createDirectories(directory.resolve(commit)).resolve(job.name() + ".tmp");
    Json.writeFile(temporaryFile, result);
    Files.move(temporaryFile, getFile(job), StandardCopyOption.ATOMIC_MOVE);
  }

  private Path getFile(Job job) {
    return directory.resolve(commit).resolve(job.name() + ".json");
  }
}
