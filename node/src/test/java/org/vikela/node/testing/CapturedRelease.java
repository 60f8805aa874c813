package org.vikela.node.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A programme that a released build wrote, and what its API then answered. {@code
 * faultcheck/releases/capture.py} is its history.
 *
 * @param version the release's number, or the commit of a build that has none
 */
public record CapturedRelease(String version) {
  public static final String INBOX_PATH = "/v1/inbox?limit=200";
  public static final String OUTBOX_PATH = "/v1/messages?limit=200";

  /** The revoked worker's note that a person accepted. */
  private static final String ACCEPTED_BODY =
      Base64.getEncoder().encodeToString("accepted".getBytes(UTF_8));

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
        new CapturedRelease("0.3.0"),
        new CapturedRelease("0.4.0"),
        new CapturedRelease("0.5.0"),
        new CapturedRelease("8622837a"));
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
        if (path.equals(INBOX_PATH) && version.startsWith("0.")) {
          removeVerdictsByDate(answer.getValue().get("entries"));
        }
        JsonNode actual = node.client().getJson(path);
        if (path.equals("/v1/alerts")) {
          // No earlier release gave notice of a suspended title.
          actual
              .withArrayProperty("alerts")
              .removeIf(alert -> alert.path("suspended").asBoolean() && alert.has("sha256"));
        }
        addDifferences(path, answer.getValue(), actual, differences);
      }
    }
    assertThat(differences).as("%s of release %s", device, version).isEmpty();
  }

  /** Returns the notes of the revoked worker that only their dates kept valid. */
  public static List<JsonNode> listNotesValidByDate(JsonNode entries) {
    return entries
        .valueStream()
        .filter(entry -> entry.path("sender").asText().equals("baraka"))
        .filter(entry -> entry.path("kind").asText().equals("message"))
        .filter(entry -> !entry.path("body_base64").asText().equals(ACCEPTED_BODY))
        .filter(entry -> entry.has("retracts") || !entry.path("forwarded").asBoolean())
        .toList();
  }

  /** An upgrade quarantines those notes, and disputes the retractions among them. */
  private static void removeVerdictsByDate(JsonNode entries) {
    List<JsonNode> notes = listNotesValidByDate(entries);
    for (JsonNode entry : entries) {
      if (notes.stream()
          .anyMatch(note -> note.get("message_id").equals(entry.get("retracted_by")))) {
        ((ObjectNode) entry).set("disputed_by", ((ObjectNode) entry).remove("retracted_by"));
      }
    }
    notes.forEach(note -> ((ObjectNode) note).put("kind", "quarantined").putNull("body_base64"));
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
