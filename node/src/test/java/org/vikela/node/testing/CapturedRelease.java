package org.vikela.node.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A programme that a released build wrote, and what its API then answered. {@code
 * faultcheck/releases/capture.py} is its history.
 */
public record CapturedRelease(String version) {
  public static final String INBOX_PATH = "/v1/inbox?limit=200";
  public static final String OUTBOX_PATH = "/v1/messages?limit=200";

  /** Fields that depend on the time since the capture, or on the host's settings. */
  private static final Set<String> VARIABLE_FIELDS =
      Set.of(
          "age_s",
          "min_age_s",
          "age_uncertain",
          "overdue",
          "battery",
          "radio",
          "free_bytes",
          "commit_count",
          "cache_bytes",
          "predicted_contacts",
          "hourly_contacts");

  /** Fields that a later release has removed, with an upgrade step in the changelog. */
  private static final Set<String> REMOVED_FIELDS =
      Set.of("arrival_probability_24h", "arrived_probability", "likely_arrival_in_s");

  public static List<CapturedRelease> listReleases() {
    return List.of(
        new CapturedRelease("0.3.0"), new CapturedRelease("0.4.0"), new CapturedRelease("0.5.0"));
  }

  /** Replaces {@code directory} by the programme, with its devices, counters and keys. */
  public void extractProgram(Path directory) throws IOException {
    TestFiles.extractArchive("/org/vikela/node/releases/" + version + ".zip", directory);
  }

  /** Returns the names of the data directories that have run, such as {@code zawadi@2}. */
  public static List<String> listDevices(Path directory) throws IOException {
    return TestFiles.listFiles(directory.resolve("answers")).stream()
        .map(file -> file.getFileName().toString().replace(".json", ""))
        .toList();
  }

  /** Returns the recorded answers by their paths. */
  public static JsonNode readAnswers(Path directory, String device) throws IOException {
    return new ObjectMapper().readTree(directory.resolve("answers/" + device + ".json").toFile());
  }

  /** Asserts that {@code node}, which has met no peer, repeats every recorded field. */
  public void assertSameAnswers(Path directory, String device, TestNode node) throws IOException {
    List<String> differences = new ArrayList<>();
    for (Map.Entry<String, JsonNode> answer : readAnswers(directory, device).properties()) {
      String path = answer.getKey();
      if (path.equals("/v1/files")) {
        addDifferences(
            path,
            indexTitles(answer.getValue()),
            indexTitles(node.client().getJson(path)),
            differences);
      } else if (path.equals("/v1/status") || !isRevoked(node)) {
        addDifferences(path, answer.getValue(), node.client().getJson(path), differences);
      }
    }
    assertThat(differences).as("%s of release %s", device, version).isEmpty();
  }

  /** A handset that knows of its revocation locks its notes. */
  public static boolean isRevoked(TestNode node) throws IOException {
    return node.client().getJson("/v1/status").path("revoked").asBoolean();
  }

  /** Releases list titles in different orders. */
  private static JsonNode indexTitles(JsonNode listing) {
    ObjectNode titles = JsonNodeFactory.instance.objectNode();
    for (JsonNode title : listing.get("files")) {
      titles.set(title.get("name").asText() + "@" + title.get("sha256").asText(), title);
    }
    return titles.put("count", listing.get("files").size());
  }

  private void addDifferences(
      String path, JsonNode expected, JsonNode actual, List<String> differences) {
    if (expected.isObject() && actual.isObject()) {
      for (Map.Entry<String, JsonNode> field : expected.properties()) {
        String fieldPath = path + "/" + field.getKey();
        if (isCompared(field.getKey(), fieldPath)) {
          addDifferences(fieldPath, field.getValue(), actual.path(field.getKey()), differences);
        }
      }
    } else if (expected.isArray() && actual.isArray() && expected.size() == actual.size()) {
      for (int index = 0; index < expected.size(); index++) {
        addDifferences(path + "/" + index, expected.get(index), actual.get(index), differences);
      }
    } else if (!expected.equals(actual) && !(expected.isNull() && actual.isMissingNode())) {
      differences.add("%s was %.300s, is %.300s".formatted(path, expected, actual));
    }
  }

  private boolean isCompared(String field, String fieldPath) {
    return !VARIABLE_FIELDS.contains(field)
        && !REMOVED_FIELDS.contains(field)
        // 0.4.0 did not record that a note has not left its sender.
        && !(field.equals("location") && version.equals("0.4.0"))
        // It labelled a submission by a later version of its form, and has deleted the right one.
        && !(version.equals("0.4.0")
            && fieldPath.matches(".*/answers/(form_available|.*/(label|value))"))
        && !fieldPath.equals("/v1/status/epoch");
  }
}
