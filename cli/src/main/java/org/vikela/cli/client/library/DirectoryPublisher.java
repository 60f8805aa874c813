package org.vikela.cli.client.library;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.vikela.cli.client.Downloads;
import org.vikela.cli.client.Queries;
import org.vikela.cli.client.library.TitleDirectory.Source;
import org.vikela.node.client.ApiException;
import org.vikela.node.client.DeviceClient;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Status;
import org.vikela.runtime.odk.FormValidator;

/**
 * Publishes the files of a directory that the catalog lacks. The catalog is the only record of
 * progress, so a repeated run continues an interrupted one.
 */
final class DirectoryPublisher {
  /**
   * The statuses that concern one file. Any other failure would repeat for all, and ends the run.
   */
  private static final Set<Integer> FILE_STATUSES = Set.of(400, 409, 413, 507);

  /** As many as a device buffers on its heap. */
  private static final int UPLOAD_THREAD_COUNT = 4;

  private final DeviceClient client;
  private final TitleOptions options;
  private final Map<List<String>, JsonNode> entriesByNameAndHash = new HashMap<>();
  private final Map<String, List<JsonNode>> entriesByHash = new HashMap<>();

  DirectoryPublisher(DeviceClient client, TitleOptions options) throws IOException {
    this.client = client;
    this.options = options;
    for (JsonNode entry : client.getJson("/v1/files").path("files")) {
      entriesByNameAndHash.put(
          List.of(Catalog.getNameKey(entry), entry.path("sha256").asText()), entry);
      entriesByHash
          .computeIfAbsent(entry.path("sha256").asText(), key -> new ArrayList<>())
          .add(entry);
    }
  }

  /** Returns the name and outcome of each file, with the problem of each that failed. */
  JsonNode publishDirectory(Path directory, Consumer<String> progressPrinter)
      throws IOException, InterruptedException {
    List<Source> sources = TitleDirectory.listSources(directory);
    if (sources.isEmpty()) {
      throw new IllegalArgumentException(directory + " has no file to publish");
    }
    ObjectNode report = Json.createObject();
    ArrayNode titles = report.putArray("titles");
    Consumer<ObjectNode> reporter =
        result -> {
          titles.add(result);
          if (result.path("outcome").asText().equals("published")) {
            progressPrinter.accept(
                "[%d/%d] %s"
                    .formatted(titles.size(), sources.size(), result.path("name").asText()));
          }
        };
    // A form is accepted only after its media.
    for (int rank : sources.stream().map(Source::getUploadRank).distinct().sorted().toList()) {
      publishSources(sources.stream().filter(source -> source.getUploadRank() == rank), reporter);
    }
    return report;
  }

  private void publishSources(Stream<Source> sources, Consumer<ObjectNode> reporter)
      throws IOException, InterruptedException {
    ExecutorService executor =
        Executors.newFixedThreadPool(UPLOAD_THREAD_COUNT, new DaemonThreads("upload"));
    try {
      List<Future<ObjectNode>> results =
          sources
              .map(
                  source -> executor.submit(() -> publishSource(source).put("name", source.name())))
              .toList();
      for (Future<ObjectNode> result : results) {
        reporter.accept(result.get());
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
    } finally {
      executor.shutdownNow();
    }
  }

  private ObjectNode publishSource(Source source) throws IOException {
    if (source.problem() != null) {
      return createFailure(source.problem());
    }
    String sha256;
    try {
      sha256 = Downloads.computeSha256(source.path());
    } catch (IOException e) {
      return createFailure("reading it failed: " + e.getMessage());
    }
    JsonNode entry =
        entriesByNameAndHash.getOrDefault(List.of(source.name(), sha256), Json.createObject());
    String state = entry.path("file_state").asText();
    Optional<JsonNode> retracted = isRetracted(entry) ? Optional.of(entry) : findRetraction(sha256);
    if (retracted.isPresent() && !options.isReinstating()) {
      return createFailure(
          "it was %s as '%s'; delete the file or give --reinstate"
              .formatted(
                  retracted.get().has("replaced_by") ? "replaced" : "withdrawn",
                  retracted.get().path("name").asText()));
    }
    boolean hasOtherOwnVersion = entry.has("conflicts_with") && hasOtherOwnVersion(entry);
    if (hasOtherOwnVersion && !entry.has("published_last") && !options.isReinstating()) {
      return createFailure(
          "this device lists other content under its name, which may be newer; update the file,"
              + " or give --reinstate");
    }
    ObjectNode labels = options.createLabels();
    if (source.course() != null && !labels.has("course")) {
      labels.put("course", source.course());
    }
    try {
      // Only an upload extends a lifetime, or replaces other content.
      String outcome;
      if (!state.equals("saved") || options.hasLifetime()) {
        outcome = uploadSource(source, labels);
      } else if (hasOtherOwnVersion) {
        // An upload never shortens a lifetime, so the shortest one keeps the expiry.
        outcome = uploadSource(source, labels.put("ttl_s", 1));
      } else {
        outcome = updateLabels(entry, labels, lacksContentKey(source, sha256));
      }
      return Json.createObject().put("outcome", outcome).put("sha256", sha256);
    } catch (ApiException e) {
      if (!FILE_STATUSES.contains(e.getStatus())) {
        throw e;
      }
      return createFailure(
          e.getMessage()
              + (e.getStatus() == Status.INSUFFICIENT_STORAGE.getCode()
                  ? "; see 'vikela node --cache-bytes'"
                  : ""));
    }
  }

  /** Returns whether this device lists both {@code entry} and other live content under its name. */
  private boolean hasOtherOwnVersion(JsonNode entry) throws IOException {
    JsonNode publisher = entry.path("publisher");
    return entriesByNameAndHash.values().stream()
            .filter(
                other ->
                    other.path("publisher").equals(publisher)
                        && !Catalog.hasEnded(other)
                        && !isRetracted(other))
            .anyMatch(
                other ->
                    !other.equals(entry)
                        && Catalog.getNameKey(other).equals(Catalog.getNameKey(entry)))
        && publisher.equals(client.getJson("/v1/status").path("device_id"));
  }

  /** Returns whether {@code source} is a form that only release 0.3.0 has published. */
  private boolean lacksContentKey(Source source, String sha256) throws IOException {
    if (entriesByHash.getOrDefault(sha256, List.of()).stream()
        .anyMatch(
            entry -> entry.has("content_key") && Catalog.getNameKey(entry).equals(source.name()))) {
      return false;
    }
    try (InputStream content = Files.newInputStream(source.path())) {
      return FormValidator.isForm(source.name(), content);
    }
  }

  /** Returns a withdrawn or replaced entry of content that is live under no name. */
  private Optional<JsonNode> findRetraction(String sha256) {
    List<JsonNode> entries = entriesByHash.getOrDefault(sha256, List.of());
    return entries.stream().allMatch(Catalog::hasEnded)
        ? entries.stream().filter(DirectoryPublisher::isRetracted).findFirst()
        : Optional.empty();
  }

  private static boolean isRetracted(JsonNode entry) {
    return entry.has("replaced_by") || entry.path("file_state").asText().equals("withdrawn");
  }

  private String uploadSource(Source source, ObjectNode labels) throws IOException {
    String query = Queries.encodeQuery(options.createParameters(source.name()).setAll(labels));
    client.uploadFile("POST", "/v1/files" + query, source.path());
    return "published";
  }

  private String updateLabels(JsonNode entry, ObjectNode labels, boolean lacksContentKey)
      throws IOException {
    labels.properties().removeIf(label -> label.getValue().equals(entry.get(label.getKey())));
    if (lacksContentKey) {
      // Setting a label lists the content key and, unlike an upload, keeps the expiry.
      labels.putIfAbsent("course", entry.get("course"));
    }
    if (labels.isEmpty()) {
      return "unchanged";
    }
    JsonNode updated =
        client.patchJson(
            "/v1/files/" + entry.path("sha256").asText(), labels.set("name", entry.get("name")));
    return updated.equals(entry) ? "unchanged" : "updated";
  }

  private static ObjectNode createFailure(String problem) {
    return Json.createObject().put("outcome", "failed").put("problem", problem);
  }
}
