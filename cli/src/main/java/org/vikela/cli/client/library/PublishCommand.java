package org.vikela.cli.client.library;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.cli.client.ClientCommand;
import org.vikela.cli.client.Queries;
import org.vikela.node.client.DeviceClient;
import org.vikela.runtime.http.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code publish} command. */
@Command(
    name = "publish",
    description = "Publish a file or a directory; or assign, replace or withdraw a title.",
    footer = {
      "  vikela publish -d devices/clinic handwashing.mp4 --course Hygiene --assign everyone",
      "  vikela publish -d devices/clinic courses/ --language Kiswahili",
      "  vikela publish -d devices/clinic chart-2027.pdf --replaces chart-2026.pdf",
      "  vikela publish -d devices/clinic --update chart-2027.pdf --assign Kisian --assign Maseno",
      "  vikela publish -d devices/clinic --withdraw chart-2027.pdf --reason 'Wrong dose'"
    })
public final class PublishCommand extends ClientCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "FILE|DIR",
      description =
          "What to publish. A repeated run on DIR publishes only what is missing or changed.")
  private @Nullable Path source;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "The name in the catalog. Default: FILE's name.")
  private @Nullable String name;

  @Mixin private TitleOptions options;

  @Option(
      names = "--replaces",
      paramLabel = "TITLE",
      description =
          "The name or SHA-256 of any publisher's version that FILE ends. This device's version under the same name always ends.")
  private @Nullable String replacedTitle;

  @Option(
      names = "--update",
      paramLabel = "TITLE",
      description = "Apply --course, --language or --assign to a published title.")
  private @Nullable String updatedTitle;

  @Option(
      names = "--withdraw",
      paramLabel = "TITLE",
      description = "End any publisher's title with this name or SHA-256.")
  private @Nullable String withdrawnTitle;

  @Option(
      names = "--reason",
      paramLabel = "TEXT",
      description = "With --withdraw: what its holders are told.")
  private @Nullable String reason;

  @Override
  protected int runCommand(DeviceClient client) throws IOException, InterruptedException {
    validateOptions();
    if (source != null && Files.isDirectory(source)) {
      JsonNode report =
          new DirectoryPublisher(client, options).publishDirectory(source, this::printNotice);
      printResult(report, Catalog::formatOutcomes);
      return report.findValue("problem") == null ? 0 : 1;
    } else if (source != null) {
      printResult(publishFile(client, source), Catalog::formatFile);
    } else if (updatedTitle != null) {
      Catalog.Reference title = Catalog.resolveTitle(client, updatedTitle);
      printResult(
          client.patchJson(title.getPath(), options.createLabels().put("name", title.name())),
          Catalog::formatFile);
    } else if (withdrawnTitle != null) {
      withdrawTitle(client, Catalog.resolveTitle(client, withdrawnTitle));
    }
    return 0;
  }

  private void withdrawTitle(DeviceClient client, Catalog.Reference title) throws IOException {
    List<String> otherNames = Catalog.listOtherNames(client, title);
    if (!otherNames.isEmpty()) {
      String message =
          "the content stays published as %s, so its holders are not told; --withdraw %s ends every name"
              .formatted(otherNames, title.sha256());
      if (reason != null) {
        throw new IllegalArgumentException("nothing was withdrawn: by this name, " + message);
      }
      printNotice(message);
    }
    String query =
        Queries.encodeQuery(Json.createObject().put("name", title.name()).put("reason", reason));
    printResult(client.deleteResource(title.getPath() + query), Catalog::formatFile);
  }

  private void validateOptions() {
    if (Stream.of(source, updatedTitle, withdrawnTitle).filter(Objects::nonNull).count() != 1) {
      throw new IllegalArgumentException("give one of FILE, DIR, --update and --withdraw");
    } else if ((name != null || replacedTitle != null)
        && (source == null || Files.isDirectory(source))) {
      throw new IllegalArgumentException("--name and --replaces need one FILE");
    } else if (source == null && (options.hasLifetime() || options.isReinstating())) {
      throw new IllegalArgumentException("--ttl and --reinstate need a FILE or DIR");
    } else if (withdrawnTitle != null && !options.createLabels().isEmpty()) {
      throw new IllegalArgumentException("--withdraw takes no --course, --language or --assign");
    } else if (reason != null && withdrawnTitle == null) {
      throw new IllegalArgumentException("--reason needs --withdraw");
    } else if (updatedTitle != null && options.createLabels().isEmpty()) {
      throw new IllegalArgumentException("--update needs --course, --language or --assign");
    }
  }

  private JsonNode publishFile(DeviceClient client, Path file) throws IOException {
    ObjectNode parameters =
        options.createParameters(name == null ? String.valueOf(file.getFileName()) : name);
    return replacedTitle == null
        ? uploadFile(client, file, parameters)
        : replaceTitle(
            client, file, parameters, Catalog.resolveReplacedTitle(client, replacedTitle));
  }

  /**
   * Replaces the names that {@code title} stands for. An upload under one of the content's live
   * names ends only that name, and an upload under any other ends them all.
   */
  private JsonNode replaceTitle(
      DeviceClient client, Path file, ObjectNode parameters, Catalog.Reference title)
      throws IOException {
    List<String> names = new ArrayList<>(Catalog.listLiveNames(client, title));
    boolean renamed = !names.remove(Catalog.getNameKey(parameters));
    List<String> keptNames =
        names.stream()
            .filter(other -> title.name() != null && !other.equals(title.name()))
            .toList();
    names.removeAll(keptNames);
    String message =
        "the old content is also published as %s; --replaces %s replaces every name"
            .formatted(keptNames, title.sha256());
    if (renamed && !keptNames.isEmpty()) {
      throw new IllegalArgumentException(
          "nothing was published: " + message + ", and --name without --replaces only that name");
    } else if (!renamed && !names.isEmpty() && Files.exists(file) && !Files.isRegularFile(file)) {
      throw new IllegalArgumentException(
          "nothing was published: replacing several names needs a regular file, not " + file);
    }
    JsonNode published = uploadFile(client, file, parameters.put("replaces", title.sha256()));
    parameters.remove(List.of("course", "language"));
    if (!renamed) {
      for (String otherName : names) {
        uploadFile(client, file, parameters.put("name", otherName));
        printNotice("also replaced " + otherName);
      }
    }
    if (!keptNames.isEmpty()) {
      printNotice(message);
    }
    return published;
  }

  private static JsonNode uploadFile(DeviceClient client, Path file, ObjectNode parameters)
      throws IOException {
    return client.uploadFile("POST", "/v1/files" + Queries.encodeQuery(parameters), file);
  }
}
