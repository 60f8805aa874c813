package org.vikela.cli.client.library;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.cli.client.Queries;
import org.vikela.cli.client.Terminal;
import org.vikela.core.file.model.FileNames;
import org.vikela.core.identity.Names;
import org.vikela.node.client.DeviceClient;
import org.vikela.runtime.http.Json;

/** Finds and describes the titles of a device's catalog. */
final class Catalog {
  private static final Set<String> ENDED_STATES =
      Set.of("expired", "withdrawn", "replaced", "outdated");

  /** A title; {@code name} is null if the user gave its hash, which stands for all its names. */
  record Reference(String sha256, @Nullable String name) {
    String getPath() {
      return "/v1/files/" + sha256;
    }
  }

  private Catalog() {}

  /** Resolves a SHA-256, the name of one live title, or else the last segments of one such name. */
  static Reference resolveTitle(DeviceClient client, String title) throws IOException {
    return resolveTitle(client, title, List.of(Catalog::isLive));
  }

  /** Of a name's versions, selects those that pass the first of {@code filters} that any passes. */
  private static Reference resolveTitle(
      DeviceClient client, String title, List<Predicate<JsonNode>> filters) throws IOException {
    if (title.matches("\\p{XDigit}{64}")) {
      return new Reference(title.toLowerCase(Locale.ROOT), null);
    }
    String key = FileNames.toKey(title);
    List<JsonNode> candidates =
        client
            .getJson("/v1/files" + Queries.encodeQuery(Json.createObject().put("q", key)))
            .path("files")
            .valueStream()
            .toList();
    List<JsonNode> matches =
        candidates.stream().filter(file -> getNameKey(file).equals(key)).toList();
    if (matches.isEmpty()) {
      String suffix = Names.getComparisonKey("/" + title);
      matches =
          candidates.stream()
              .filter(file -> Names.getComparisonKey("/" + getNameKey(file)).endsWith(suffix))
              .toList();
    }
    // Ended names count until here, so that a repeated withdrawal cannot select another title.
    if (matches.stream().map(Catalog::getNameKey).distinct().count() == 1) {
      List<JsonNode> versions = matches;
      matches =
          filters.stream()
              .map(filter -> versions.stream().filter(filter).toList())
              .filter(selected -> !selected.isEmpty())
              .findFirst()
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          "every version of '"
                              + title
                              + "' has ended, and can be given only by its SHA-256:\n"
                              + versions.stream()
                                  .map(Catalog::formatFile)
                                  .collect(Collectors.joining("\n"))));
      if (matches.stream().allMatch(Catalog::isWithdrawn)
          && matches.stream().map(Catalog::listInheritedFields).distinct().count() == 1) {
        matches = matches.subList(0, 1);
      }
    }
    if (matches.size() != 1) {
      throw new IllegalArgumentException(
          matches.isEmpty()
              ? "this device's catalog has no file named '"
                  + title
                  + "'; 'vikela library' lists it, and a SHA-256 works before the entry arrives"
              : "several files are named '"
                  + title
                  + "'; give the SHA-256 or full name of one:\n"
                  + matches.stream().map(Catalog::formatFile).collect(Collectors.joining("\n")));
    }
    return new Reference(matches.get(0).path("sha256").asText(), getNameKey(matches.get(0)));
  }

  /** Prefers the version of which the device has a copy, even if that is outdated. */
  static Reference resolveHeldTitle(DeviceClient client, String title) throws IOException {
    Predicate<JsonNode> isHeld = file -> file.has("content_path");
    return resolveTitle(
        client, title, List.of(isHeld.and(Catalog::isLive), isHeld, Catalog::isLive));
  }

  static Reference resolveReplacedTitle(DeviceClient client, String title) throws IOException {
    return resolveTitle(client, title, List.of(Catalog::isLive, Catalog::isWithdrawn));
  }

  /** Returns the live names of {@code title}'s content that the reference does not stand for. */
  static List<String> listOtherNames(DeviceClient client, Reference title) throws IOException {
    return title.name() == null
        ? List.of()
        : listLiveNames(client, title).stream().filter(name -> !name.equals(title.name())).toList();
  }

  /** Returns every live name of {@code title}'s content. */
  static List<String> listLiveNames(DeviceClient client, Reference title) throws IOException {
    return client
        .getJson("/v1/files")
        .path("files")
        .valueStream()
        .filter(file -> isLive(file) && file.path("sha256").asText().equals(title.sha256()))
        .map(Catalog::getNameKey)
        .distinct()
        .toList();
  }

  static String getNameKey(JsonNode file) {
    return FileNames.toKey(file.path("name").asText());
  }

  static boolean hasEnded(JsonNode file) {
    return ENDED_STATES.contains(file.path("file_state").asText());
  }

  /** Returns all that a successor takes from the withdrawn {@code file}. */
  private static List<JsonNode> listInheritedFields(JsonNode file) {
    return List.of(file.path("course"), file.path("language"), file.path("assigned_to"));
  }

  private static boolean isWithdrawn(JsonNode file) {
    return file.path("file_state").asText().equals("withdrawn");
  }

  private static boolean isLive(JsonNode file) {
    return !hasEnded(file);
  }

  static String formatFile(JsonNode file) {
    String listing =
        file.has("name")
            ? file.path("name").asText()
                + " ("
                + Terminal.formatBytes(file.path("size_bytes"))
                + ") "
            : "";
    return listing + file.path("sha256").asText() + ": " + formatState(file);
  }

  static String formatCatalog(JsonNode catalog) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("NAME", "COURSE", "LANGUAGE", "SIZE", "STATE", "SHA256"));
    for (JsonNode file : catalog.path("files")) {
      rows.add(
          List.of(
              file.path("name").asText("?"),
              file.path("course").asText(),
              file.path("language").asText(),
              Terminal.formatBytes(file.path("size_bytes")),
              formatState(file),
              file.path("sha256").asText()));
    }
    return Terminal.formatTable(rows);
  }

  /** Lists each problem among the {@code titles} of {@code report}, then counts their outcomes. */
  static String formatOutcomes(JsonNode report) {
    StringBuilder problems = new StringBuilder();
    Map<String, Integer> counts = new TreeMap<>();
    for (JsonNode title : report.path("titles")) {
      counts.merge(title.path("outcome").asText().replace('_', ' '), 1, Integer::sum);
      if (title.has("problem")) {
        problems
            .append(title.path("name").asText(title.path("sha256").asText()))
            .append(": ")
            .append(title.path("problem").asText())
            .append('\n');
      }
    }
    return counts.entrySet().stream()
        .map(count -> count.getValue() + " " + count.getKey())
        .collect(Collectors.joining(", ", problems + "Titles: ", "."));
  }

  private static String formatState(JsonNode file) {
    StringJoiner details = new StringJoiner("; ", " (", ")").setEmptyValue("");
    if (file.has("obstacle")) {
      String obstacle = file.path("obstacle").asText();
      details.add(
          obstacle.equals("no_space")
              ? "no space: free some with 'vikela library --remove'"
              : obstacle.replace('_', ' '));
    }
    if (file.has("conflicts_with")) {
      details.add("conflicting versions");
    }
    if (file.path("removal_pending").asBoolean()) {
      details.add("removed once another device is known to keep it");
    }
    JsonNode audience = file.path("assigned_to");
    if (!hasEnded(file) && (audience.isTextual() || !audience.isEmpty())) {
      details.add(
          "assigned to "
              + audience.asText()
              + audience.valueStream().map(JsonNode::asText).collect(Collectors.joining(", ")));
    }
    if (!file.at("/withdrawal/reason").asText().isEmpty()) {
      details.add(file.at("/withdrawal/reason").asText());
    }
    boolean partial = file.path("file_state").asText().equals("partial");
    return file.path("state").asText()
        + (partial ? " " + (int) (100 * file.path("progress").asDouble()) + "%" : "")
        + details;
  }
}
