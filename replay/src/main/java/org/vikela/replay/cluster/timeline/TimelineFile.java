package org.vikela.replay.cluster.timeline;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The format of {@code timeline.csv}: the phase, then each {@link Metric}. */
public final class TimelineFile {
  public static final String FILE_NAME = "timeline.csv";

  private static final int DECIMAL_COUNT = 2;

  /** One row. Its totals count from the start of the launcher that wrote it. */
  public record Row(Phase phase, Map<Metric, Double> values) {
    public double getValue(Metric metric) {
      return values.getOrDefault(metric, 0.0);
    }
  }

  private TimelineFile() {}

  /** Omits a row that a power loss or a full disk cut short. */
  public static List<Row> readRows(Path file) throws IOException {
    try (CsvReader<CsvRecord> reader =
        CsvReader.builder().ignoreDifferentFieldCount(true).ofCsvRecord(file)) {
      return reader.stream().flatMap(record -> parseRow(record.getFields()).stream()).toList();
    }
  }

  static void appendRow(Path file, Row row) throws IOException {
    boolean empty = !Files.exists(file) || Files.size(file) == 0;
    try (CsvWriter writer =
        CsvWriter.builder()
            .lineDelimiter(LineDelimiter.LF)
            .build(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      if (empty) {
        writer.writeRecord(
            Stream.concat(
                    Stream.of("phase"), Arrays.stream(Metric.values()).map(Metric::getColumnName))
                .toList());
      }
      List<String> fields = new ArrayList<>(List.of(row.phase().name().toLowerCase(Locale.ROOT)));
      for (Metric metric : Metric.values()) {
        fields.add(
            BigDecimal.valueOf(row.getValue(metric))
                .setScale(DECIMAL_COUNT, RoundingMode.HALF_EVEN)
                .stripTrailingZeros()
                .toPlainString());
      }
      writer.writeRecord(fields);
    }
  }

  private static Optional<Row> parseRow(List<String> fields) {
    if (fields.size() != 1 + Metric.values().length) {
      return Optional.empty();
    }
    try {
      Map<Metric, Double> values = new EnumMap<>(Metric.class);
      int index = 1;
      for (Metric metric : Metric.values()) {
        values.put(metric, Double.parseDouble(fields.get(index++)));
      }
      return Optional.of(new Row(Phase.valueOf(fields.get(0).toUpperCase(Locale.ROOT)), values));
    } catch (IllegalArgumentException e) {
      return Optional.empty();
    }
  }
}
