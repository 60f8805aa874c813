package org.vikela.cli.client.library;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.cli.client.ClientCommand;
import org.vikela.cli.client.Queries;
import org.vikela.cli.client.Terminal;
import org.vikela.node.client.DeviceClient;
import org.vikela.runtime.http.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code library} command. */
@Command(
    name = "library",
    description = "List, search, remove, export or import a device's titles.",
    footer = {
      "  vikela library -d devices/amina --course Malaria --new",
      "  vikela library -d devices/amina --remove handwashing.mp4",
      "  vikela library -d devices/clinic --course Malaria --export card/malaria.titles",
      "  vikela library -d devices/amina --import card/malaria.titles"
    })
public final class LibraryCommand extends ClientCommand {
  @Option(
      names = "--search",
      paramLabel = "WORDS",
      description = "Only titles whose name or course has all WORDS.")
  private @Nullable String searchText;

  @Option(names = "--course", paramLabel = "COURSE", description = "Only this course.")
  private @Nullable String course;

  @Option(names = "--language", paramLabel = "LANGUAGE", description = "Only this language.")
  private @Nullable String language;

  @Option(names = "--new", description = "Only titles that are not marked as seen.")
  private @Nullable Boolean unseen;

  @Option(names = "--local", description = "Only titles that are whole on this device.")
  private @Nullable Boolean local;

  @Option(names = "--mark-seen", description = "Mark the matching titles as seen.")
  private boolean markSeen;

  @Option(
      names = "--export",
      paramLabel = "FILE",
      description =
          "Write the matching local titles to a new FILE; over 4 GB, to several numbered ones.")
  private @Nullable Path exportFile;

  @Option(
      names = "--import",
      arity = "1..*",
      paramLabel = "FILE",
      description = "Verify and store exported titles; exit status 1 if any fails.")
  private List<Path> importFiles = new ArrayList<>();

  @Option(
      names = "--remove",
      paramLabel = "TITLE",
      description = "Delete this device's copy, as soon as another device is known to keep one.")
  private @Nullable String removedTitle;

  @Override
  protected int runCommand(DeviceClient client) throws IOException {
    ObjectNode filters = createFilters();
    if (!importFiles.isEmpty()) {
      return importTitles(client);
    } else if (exportFile != null) {
      printResult(
          TitleFiles.exportTitles(client, filters, exportFile, TitleFiles.MAX_PART_BYTES),
          LibraryCommand::formatExport);
    } else if (removedTitle != null) {
      printResult(
          client.deleteResource(
              Catalog.resolveHeldTitle(client, removedTitle).getPath() + "/content"),
          Catalog::formatFile);
    } else if (markSeen) {
      printResult(
          client.postAction("/v1/library/seen" + Queries.encodeQuery(filters)),
          result -> "Titles: " + result.path("marked_count") + " marked as seen.");
    } else {
      printResult(
          client.getJson("/v1/files" + Queries.encodeQuery(filters.put("current", true))),
          Catalog::formatCatalog);
    }
    return 0;
  }

  private int importTitles(DeviceClient client) throws IOException {
    List<String> refusals = new ArrayList<>();
    JsonNode report = TitleFiles.importTitles(client, importFiles, refusals::add);
    if (refusals.size() < importFiles.size()) {
      printResult(report, Catalog::formatOutcomes);
    }
    if (!refusals.isEmpty()) {
      throw new IllegalArgumentException(String.join("\n", refusals));
    }
    return report.findValue("problem") == null ? 0 : 1;
  }

  private ObjectNode createFilters() {
    ObjectNode filters =
        Json.createObject()
            .put("q", searchText)
            .put("course", course)
            .put("language", language)
            .put("new", unseen)
            .put("local", local)
            .removeNulls();
    if (Collections.frequency(
            List.of(markSeen, exportFile != null, !importFiles.isEmpty(), removedTitle != null),
            true)
        > 1) {
      throw new IllegalArgumentException(
          "give one of --mark-seen, --export, --import and --remove");
    } else if (!filters.isEmpty() && (!importFiles.isEmpty() || removedTitle != null)) {
      throw new IllegalArgumentException("--import and --remove take no filters");
    }
    return filters;
  }

  private static String formatExport(JsonNode result) {
    return result
            .path("outputs")
            .valueStream()
            .map(path -> "Wrote " + path.asText() + "\n")
            .collect(Collectors.joining())
        + "Titles: %s exported (%s)."
            .formatted(result.path("title_count"), Terminal.formatBytes(result.path("size_bytes")));
  }
}
