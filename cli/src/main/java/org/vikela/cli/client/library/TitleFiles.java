package org.vikela.cli.client.library;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.vikela.cli.client.Downloads;
import org.vikela.cli.client.Queries;
import org.vikela.core.file.model.PortableNames;
import org.vikela.node.client.ApiException;
import org.vikela.node.client.DeviceClient;
import org.vikela.runtime.http.Json;

/** Exports titles to files for a memory card, and imports such files. */
final class TitleFiles {
  private static final String IMPORT_PATH = "/v1/library/import";

  /** Leaves room for the catalog within FAT32's limit of 4 GiB for a file. */
  static final long MAX_PART_BYTES = 4_000_000_000L;

  private static final Map<String, String> PROBLEMS_BY_OUTCOME =
      Map.of(
          "incomplete", "its content is damaged in the file; the rest is requested from peers",
          "no_space", "it does not fit; free space with --remove and import again",
          "unverified", "this device's roster lacks its publisher; import again after a contact");

  private TitleFiles() {}

  /** Writes {@code target}, and TARGET-2 and so on if the titles exceed {@code maxPartBytes}. */
  static JsonNode exportTitles(
      DeviceClient client, ObjectNode filters, Path target, long maxPartBytes) throws IOException {
    ObjectNode query = filters.deepCopy().put("local", true);
    JsonNode listing = client.getJson("/v1/files" + Queries.encodeQuery(query));
    List<Integer> offsets = listPartOffsets(listing.path("files"), maxPartBytes);
    List<Path> paths =
        IntStream.range(0, offsets.size()).mapToObj(index -> getPartPath(target, index)).toList();
    for (Path path : paths) {
      if (Files.exists(path)) {
        throw new IllegalArgumentException("--export needs a new file, but " + path + " exists");
      }
    }
    ObjectNode result = ((ObjectNode) listing.path("export")).without("path");
    for (int index = 0; index < paths.size(); index++) {
      query.put("offset", offsets.get(index)).remove("limit");
      if (index + 1 < paths.size()) {
        query.put("limit", offsets.get(index + 1) - offsets.get(index));
      }
      Downloads.writeFile(
          paths.get(index),
          output -> client.downloadTo("/v1/library/export" + Queries.encodeQuery(query), output));
      result.withArrayProperty("outputs").add(paths.get(index).toString());
    }
    return result;
  }

  /**
   * Returns the outcome of each title, with a problem if it should be whole and is not. Passes the
   * path and cause of each refused or unreadable file to {@code refusalListener}, and continues
   * with the next.
   */
  static JsonNode importTitles(
      DeviceClient client, List<Path> files, Consumer<String> refusalListener) throws IOException {
    ObjectNode report = Json.createObject();
    ArrayNode titles = report.putArray("titles");
    for (Path file : files) {
      try {
        for (JsonNode title : uploadTitles(client, file)) {
          String problem = PROBLEMS_BY_OUTCOME.get(title.path("outcome").asText());
          titles.add(problem == null ? title : ((ObjectNode) title).put("problem", problem));
        }
      } catch (NoSuchFileException e) {
        refusalListener.accept(file + ": no such file or directory");
      } catch (AccessDeniedException e) {
        refusalListener.accept(file + ": permission denied");
      } catch (FileSystemException | IllegalArgumentException e) {
        refusalListener.accept(String.valueOf(e.getMessage()));
      } catch (ApiException e) {
        if (e.isTransient()) {
          throw e;
        }
        refusalListener.accept(file + ": " + e.getMessage());
      }
    }
    return report;
  }

  /** Uploads {@code file} again if intact titles need the space of their outdated versions. */
  private static Collection<JsonNode> uploadTitles(DeviceClient client, Path file)
      throws IOException {
    Map<String, JsonNode> titlesById = new LinkedHashMap<>();
    for (JsonNode title : client.uploadFile("POST", IMPORT_PATH, file).path("titles")) {
      titlesById.put(title.path("sha256").asText(), title);
    }
    List<String> verifiedIds =
        titlesById.values().stream()
            .filter(title -> title.has("verified"))
            .map(title -> title.path("sha256").asText())
            .toList();
    if (!verifiedIds.isEmpty()) {
      String path = IMPORT_PATH + "?verified=" + String.join(",", verifiedIds);
      for (JsonNode title : client.uploadFile("POST", path, file).path("titles")) {
        if (verifiedIds.contains(title.path("sha256").asText())) {
          titlesById.put(title.path("sha256").asText(), title);
        }
      }
    }
    return titlesById.values();
  }

  private static List<Integer> listPartOffsets(JsonNode files, long maxPartBytes) {
    List<Integer> offsets = new ArrayList<>(List.of(0));
    long partBytes = 0;
    for (int index = 0; index < files.size(); index++) {
      if (Catalog.hasEnded(files.get(index))) {
        continue;
      }
      long sizeBytes = files.get(index).path("size_bytes").asLong();
      if (partBytes > 0 && partBytes + sizeBytes > maxPartBytes) {
        offsets.add(index);
        partBytes = 0;
      }
      partBytes += sizeBytes;
    }
    return offsets;
  }

  private static Path getPartPath(Path target, int partIndex) {
    String name = String.valueOf(target.getFileName());
    int stemLength = name.length() - PortableNames.getExtension(name).length();
    return partIndex == 0
        ? target
        : target.resolveSibling(
            new StringBuilder(name).insert(stemLength, "-" + (partIndex + 1)).toString());
  }
}
