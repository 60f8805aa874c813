package org.vikela.benchmarks.measure;

import com.fasterxml.jackson.databind.node.ObjectNode;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.vikela.analysis.output.Json;

/** A timed program that prints CSV rows of scenario, figure and value. */
record ProgramJob(String name, String command) implements Job {
  @Override
  public int coreCount() {
    return Integer.MAX_VALUE;
  }

  @Override
  public List<ObjectNode> measureRows(JobShell shell) throws IOException, InterruptedException {
    shell.runCommand(command, Map.of());
    Map<String, ObjectNode> rows = new LinkedHashMap<>();
    try (CsvReader<CsvRecord> records = CsvReader.builder().ofCsvRecord(shell.getOutputFile())) {
      for (CsvRecord record : records) {
        Json.putNumber(
            rows.computeIfAbsent(record.getField(0), this::createRow),
            record.getField(1),
            Double.parseDouble(record.getField(2)));
      }
    }
    return List.copyOf(rows.values());
  }

  private ObjectNode createRow(String variant) {
    return Json.createObject().put("scenario", name).put("variant", variant);
  }
}
