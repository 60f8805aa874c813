package org.vikela.scenario.io;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.vikela.scenario.ScenarioException;

/** The CSV files of a scenario and their columns. */
enum Table {
  DEVICES(true, "device_id,village,role", "clock_drift_ppm,clock_offset_s,cache_bytes"),
  CONTACTS(true, "start_s,end_s,device_a,device_b", "bytes_per_s"),
  GATHERINGS(false, "start_s,end_s,device_id,place", ""),
  NOTES(false, "time_s,sender,destination,size_bytes,priority,ttl_s", ""),
  FILES(false, "time_s,file_id,publisher,size_bytes", "ttl_s"),
  REQUESTS(false, "time_s,device_id,file_id,ttl_s", ""),
  FAULTS(false, "time_s,device_id,kind,duration_s", "value");

  private final boolean required;
  private final String requiredColumns;
  private final String optionalColumns;

  Table(boolean required, String requiredColumns, String optionalColumns) {
    this.required = required;
    this.requiredColumns = requiredColumns;
    this.optionalColumns = optionalColumns;
  }

  boolean isRequired() {
    return required;
  }

  String getFileName() {
    return name().toLowerCase(Locale.ROOT) + ".csv";
  }

  /** Returns the plain and the gzipped file name. */
  List<String> getFileNames() {
    return List.of(getFileName(), getFileName() + ".gz");
  }

  CsvSchema getSchema() {
    return new CsvSchema(requiredColumns, optionalColumns);
  }

  /** Returns the plain or gzipped file of this table in {@code directory}. */
  Optional<Path> findFile(Path directory) {
    List<Path> files =
        getFileNames().stream().map(directory::resolve).filter(Files::exists).toList();
    if (files.size() > 1) {
      throw new ScenarioException(
          files.get(0).toString(), getFileName() + ".gz exists too; remove one of them");
    }
    return files.stream().findFirst();
  }
}
