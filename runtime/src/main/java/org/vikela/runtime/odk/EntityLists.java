package org.vikela.runtime.odk;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import java.io.IOException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.vikela.core.file.model.FileNames;
import org.vikela.runtime.driver.DeviceAccess;

/**
 * Recognizes the CSV files to which Collect can add the entities that a worker registers. The test
 * needs no other form, so a manifest is the same whichever forms have arrived.
 */
final class EntityLists {
  static final int MAX_HEADER_BYTES = 64 << 10;

  private static final String SUFFIX = ".csv";

  /** Collect imports no row of a declared list that lacks one of these. */
  private static final Set<String> REQUIRED_COLUMNS = Set.of("name", "label", "__version");

  private static final ParsedFileCache<Boolean> RESULTS = new ParsedFileCache<>();

  private EntityLists() {}

  /** Returns whether {@code name} is that of a form's copy of the list {@code dataset}. */
  private static boolean isListName(String name, String dataset) {
    return FormNames.isInMediaDirectory(name)
        && FileNames.toKey(name).endsWith(FileNames.toKey("/" + dataset + SUFFIX));
  }

  static boolean isCsvName(String name) {
    return FileNames.toKey(name).endsWith(SUFFIX);
  }

  /** {@code file} must be whole. */
  static boolean isEntityList(DeviceAccess device, NamedFile file) {
    return RESULTS.getOrParse(
        file.info().id(), () -> hasRequiredColumns(file.readPrefix(device, MAX_HEADER_BYTES)));
  }

  /** {@code prefix} is the start of a CSV file. */
  private static boolean hasRequiredColumns(byte[] prefix) {
    Set<String> columns = new HashSet<>();
    try (CsvParser parser = new CsvFactory().createParser(prefix)) {
      parser.nextToken();
      while (parser.nextToken() == JsonToken.VALUE_STRING) {
        columns.add(parser.getText());
      }
    } catch (IOException notCsv) {
      return false;
    }
    return columns.containsAll(REQUIRED_COLUMNS);
  }

  /** Returns why Collect could not add the entities of {@code form} to a published list. */
  static Optional<String> findUnusableList(DeviceAccess device, FormDefinition form) {
    for (String dataset : form.entityListNames()) {
      for (NamedFile file : NamedFile.listFiles(device)) {
        String name = file.listing().name();
        if (isListName(name, dataset)
            && file.isLive()
            && file.isWhole()
            && !isEntityList(device, file)) {
          return Optional.of(describeMissingColumns(name, dataset));
        }
      }
    }
    return Optional.empty();
  }

  /** Returns why an upload that starts with {@code prefix} cannot be the list of a live form. */
  static Optional<String> findUploadDefect(DeviceAccess device, String name, byte[] prefix) {
    if (hasRequiredColumns(prefix)) {
      return Optional.empty();
    }
    return new FormCatalog(device)
        .listVersions(NamedFile.listFiles(device)).stream()
            .filter(form -> form.file().isLive())
            .flatMap(form -> form.definition().entityListNames().stream())
            .filter(dataset -> isListName(name, dataset))
            .findFirst()
            .map(dataset -> describeMissingColumns(name, dataset));
  }

  private static String describeMissingColumns(String fileName, String dataset) {
    return "'"
        + fileName
        + "' needs the columns name, label and __version, or Collect does not add the entities that a form registers to the list '"
        + dataset
        + "'";
  }
}
