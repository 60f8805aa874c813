package org.vikela.scenario.io;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.vikela.scenario.ScenarioException;
import org.vikela.scenario.Spelling;

/** The CSV files of a scenario and their columns. */
enum Table {
  DEVICES(
      true,
      "device_id,village,role",
      "clock_drift_ppm,clock_offset_s,cache_bytes,enrolled_s,facility,replaced_s,revoked_s,hub,mains,district"),
  CONTACTS(true, "start_s,end_s,device_a,device_b", "bytes_per_s"),
  GATHERINGS(false, "start_s,end_s,device_id,place", "x_m,y_m"),
  COVERAGE(false, "start_s,end_s,device_id,bytes_per_s", ""),
  LINKS(false, "start_s,end_s,device_a,device_b,channel,bits_per_s,loss_rate", ""),
  NOTES(false, "time_s,sender,destination,size_bytes,priority,ttl_s", ""),
  FILES(false, "time_s,file_id,publisher,size_bytes", "ttl_s,assigned_to,alert"),
  REQUESTS(false, "time_s,device_id,file_id,ttl_s", ""),
  TRIPS(false, "time_s,device_id,village,departure_s", ""),
  FAULTS(false, "time_s,device_id,kind,duration_s", "value");

  private static final Pattern TABLE_FILE_NAME =
      Pattern.compile("([^.]+)(\\.(csv|tsv|xlsx?|ods|gz))+", Pattern.CASE_INSENSITIVE);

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

  /** Throws if a file of {@code directory} was probably meant to be this absent table. */
  void rejectMisnamedFile(Path directory) {
    List<String> expectedStems = List.of(name().toLowerCase(Locale.ROOT));
    for (String fileName : Objects.requireNonNullElse(directory.toFile().list(), new String[0])) {
      Matcher matcher = TABLE_FILE_NAME.matcher(fileName);
      if (matcher.matches()
          && Spelling.findSimilarName(matcher.group(1), expectedStems).isPresent()) {
        throw new ScenarioException(
            directory.resolve(fileName).toString(),
            "not a table name; save it as " + getFileName() + " or move it elsewhere");
      }
    }
  }
}
