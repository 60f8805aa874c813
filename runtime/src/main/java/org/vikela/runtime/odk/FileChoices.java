package org.vikela.runtime.odk;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.FileNames;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.odk.FormLabels.Itemset;

/**
 * Labels the choices that a form takes from a CSV file. A submission does not say which version of
 * the file it used, so only a value that is a UUID gets a label: any other may have been given to
 * another patient since. Use one instance for one request.
 */
final class FileChoices {
  private static final Pattern UUID_VALUE =
      Pattern.compile("(?i)(uuid:)?[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

  /** The labels by value, for each pair of columns that has been read from a file. */
  private static final ParsedFileCache<Map<Itemset, Map<String, String>>> COLUMNS =
      new ParsedFileCache<>();

  private final DeviceAccess device;
  private final Consumer<FileInfo> fileRequester;
  private final Map<List<Object>, Map<String, String>> labelsBySource = new HashMap<>();

  /** {@code fileRequester} requests a file, or keeps one that is whole. */
  FileChoices(DeviceAccess device, Consumer<FileInfo> fileRequester) {
    this.device = device;
    this.fileRequester = fileRequester;
  }

  static boolean isUuid(String value) {
    return UUID_VALUE.matcher(value).matches();
  }

  /** Returns the labels by value, from the newest whole version of the itemset's file. */
  Map<String, String> getLabels(NamedFile form, FormLabels formLabels, Itemset itemset) {
    String fileName = formLabels.fileNamesByInstance.get(itemset.instanceId());
    if (fileName == null) {
      return Map.of();
    }
    return labelsBySource.computeIfAbsent(
        List.of(form.info().id(), itemset),
        key -> {
          Map<String, String> labels = Map.of();
          for (NamedFile file : listVersions(form, fileName)) {
            fileRequester.accept(file.info());
            if (file.isWhole() && (labels.isEmpty() || !file.isOutdated())) {
              labels = readLabels(file, itemset);
            }
          }
          return labels;
        });
  }

  private List<NamedFile> listVersions(NamedFile form, String fileName) {
    return form
        .findMedia(NamedFile.listFiles(device))
        .getOrDefault(FileNames.toKey(fileName), List.of())
        .stream()
        .filter(file -> file.listing().contentBytes() <= FormNames.MAX_FORM_BYTES)
        .collect(Collectors.toList());
  }

  private Map<String, String> readLabels(NamedFile file, Itemset itemset) {
    Map<Itemset, Map<String, String>> columns = COLUMNS.getOrParse(file.info().id(), HashMap::new);
    synchronized (COLUMNS) {
      return columns.computeIfAbsent(itemset, key -> parseLabels(file, itemset));
    }
  }

  private Map<String, String> parseLabels(NamedFile file, Itemset itemset) {
    Map<String, String> labels = new HashMap<>();
    try (MappingIterator<Map<String, String>> rows =
        new CsvMapper()
            .readerForMapOf(String.class)
            .with(CsvSchema.emptySchema().withHeader())
            .readValues(file.readContent(device))) {
      while (rows.hasNextValue()) {
        Map<String, String> row = rows.nextValue();
        String value = Objects.toString(row.get(itemset.valueField()), "");
        if (isUuid(value)) {
          labels.merge(
              value,
              Objects.toString(row.get(itemset.labelField().text()), ""),
              (first, second) -> first.equals(second) ? first : "");
        }
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(FileChoices.class)
          .warn("File {} is not valid CSV, so its choices have no labels", file.info().id());
      return Map.of();
    }
    labels.values().removeIf(String::isEmpty);
    return labels;
  }
}
