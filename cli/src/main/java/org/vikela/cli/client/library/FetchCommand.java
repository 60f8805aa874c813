package org.vikela.cli.client.library;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.vikela.cli.client.ClientCommand;
import org.vikela.cli.client.Deadline;
import org.vikela.cli.client.Downloads;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.PortableNames;
import org.vikela.node.client.DeviceClient;
import org.vikela.runtime.content.FileType;
import org.vikela.runtime.http.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code fetch} command. */
@Command(
    name = "fetch",
    description = "Request a file, wait until it is whole and save it; or list the catalog.",
    footer = {
      "  vikela fetch -d devices/amina",
      "  vikela fetch -d devices/amina handwashing.mp4",
      "  vikela fetch -d devices/amina handwashing.mp4 --no-wait"
    })
public final class FetchCommand extends ClientCommand {

  @Parameters(
      arity = "0..1",
      paramLabel = "TITLE",
      description = "A file's name or SHA-256. Without it, the catalog is listed.")
  private @Nullable String title;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      description = "Where to save it. Default: the title's name, made valid for any file system.")
  private @Nullable Path outputFile;

  @Option(
      names = "--ttl",
      paramLabel = "SECONDS",
      description = "The time until the request expires. Default: 7 days.")
  private @Nullable Long ttlSeconds;

  @Option(names = "--no-wait", description = "Only open the request.")
  private boolean requestOnly;

  @Option(names = "--cancel", description = "Cancel the request.")
  private boolean cancel;

  @Mixin private Deadline deadline;

  @Override
  protected int runCommand(DeviceClient client) throws IOException {
    deadline.limitCalls(client);
    if (title == null) {
      if (cancel || requestOnly || outputFile != null) {
        throw new IllegalArgumentException("--output, --no-wait and --cancel need a TITLE");
      }
      printResult(client.getJson("/v1/files"), Catalog::formatCatalog);
      return 0;
    }
    Catalog.Reference reference = Catalog.resolveTitle(client, title);
    String path = reference.getPath();
    JsonNode file =
        cancel
            ? client.deleteResource(path + "/request")
            : client.putJson(path + "/request", Json.createObject().put("ttl_s", ttlSeconds));
    if (cancel || requestOnly) {
      printResult(file, Catalog::formatFile);
      return 0;
    }
    file = waitForLatestVersion(client, file);
    if (!file.has("content_path")) {
      printResult(file, Catalog::formatFile);
      return 1;
    }
    if (reference.name() != null && file.path("sha256").asText().equals(reference.sha256())) {
      ((ObjectNode) file).put("name", reference.name());
    }
    Path target = selectTarget(client, file);
    Downloads.downloadFile(client, file, target);
    printResult(
        ((ObjectNode) file).put("output", target.toString()),
        saved -> Catalog.formatFile(saved) + "\nWrote " + target);
    return 0;
  }

  /** A request moves to the latest version, which may be several replacements away. */
  private JsonNode waitForLatestVersion(DeviceClient client, JsonNode requested)
      throws IOException {
    JsonNode file = waitForOutcome(client, requested);
    Set<JsonNode> visitedIds = new HashSet<>();
    while (!file.has("content_path")
        && file.has("replaced_by")
        && visitedIds.add(file.path("sha256"))) {
      printNotice(Catalog.formatFile(file));
      file =
          waitForOutcome(client, client.getJson("/v1/files/" + file.path("replaced_by").asText()));
    }
    return file;
  }

  private JsonNode waitForOutcome(DeviceClient client, JsonNode requested) throws IOException {
    JsonNode file = requested;
    String shownProgress = "";
    while (file.path("request_state").asText().equals("open") && !deadline.hasPassed()) {
      if (!Catalog.formatFile(file).equals(shownProgress)) {
        shownProgress = Catalog.formatFile(file);
        printNotice(shownProgress);
      }
      file = client.getJson("/v1/files/" + file.path("sha256").asText() + deadline.getPollQuery());
    }
    return file;
  }

  private Path selectTarget(DeviceClient client, JsonNode file) throws IOException {
    if (outputFile != null && !Files.isDirectory(outputFile)) {
      if (Files.exists(outputFile) && !Files.isRegularFile(outputFile, LinkOption.NOFOLLOW_LINKS)) {
        throw new IllegalArgumentException("--output " + outputFile + " is not a regular file");
      }
      return outputFile;
    }
    String name = completeName(client, file);
    String fileName = PortableNames.toFileName(name);
    Path target = Objects.requireNonNullElse(outputFile, Path.of("")).resolve(fileName);
    if (Downloads.hasOtherContent(target, file) && !fileName.equals(name)) {
      // Distinct names can have the same portable form.
      target =
          target.resolveSibling(
              PortableNames.appendHash(fileName, FileId.parseHex(file.path("sha256").asText())));
    }
    if (Downloads.hasOtherContent(target, file)) {
      throw new IllegalArgumentException(
          target + " already exists with other content; give --output FILE to overwrite it");
    }
    return target;
  }

  /** Gives a name without an extension that of its content's type. */
  private static String completeName(DeviceClient client, JsonNode file) throws IOException {
    String name = Catalog.getNameKey(file);
    byte[] firstBytes =
        client.readFirstBytes(file.path("content_path").asText(), FileType.SIGNATURE_BYTES);
    return FileType.detectType(name, firstBytes).map(type -> type.completeName(name)).orElse(name);
  }
}
