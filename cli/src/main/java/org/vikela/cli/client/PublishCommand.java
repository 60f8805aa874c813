package org.vikela.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.vikela.node.client.DeviceClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code publish} command. */
@Command(
    name = "publish",
    description = "Publish a file to the whole programme, or replace or withdraw one.",
    footer = {
      "  vikela publish -d devices/clinic handwashing.mp4",
      "  vikela publish -d devices/clinic chart-2027.pdf --replaces chart-2026.pdf",
      "  vikela publish -d devices/clinic --withdraw handwashing.mp4"
    })
public final class PublishCommand extends ClientCommand {
  @Parameters(arity = "0..1", paramLabel = "FILE", description = "The file to publish.")
  private @Nullable Path file;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "The name in the catalog. Default: FILE's name.")
  private @Nullable String name;

  @Option(
      names = "--ttl",
      paramLabel = "SECONDS",
      description = "The time until it expires. Default: never.")
  private @Nullable Long ttlSeconds;

  @Option(
      names = "--replaces",
      paramLabel = "TITLE",
      description =
          "The name or SHA-256 of a version that FILE ends. This device's version under the same name always ends.")
  private @Nullable String replacedTitle;

  @Option(
      names = "--reinstate",
      description = "Publish FILE although another handset has withdrawn or replaced it.")
  private boolean reinstate;

  @Option(
      names = "--withdraw",
      paramLabel = "TITLE",
      description = "End the title with this name or SHA-256.")
  private @Nullable String withdrawnTitle;

  @Override
  protected int runCommand(DeviceClient client) throws IOException {
    if (file != null && withdrawnTitle == null) {
      printResult(
          client.uploadFile("POST", "/v1/files" + createQuery(client, file), file),
          Catalog::formatFile);
    } else if (file == null && withdrawnTitle != null) {
      printResult(
          client.deleteResource(
              "/v1/files/"
                  + Catalog.resolveTitle(client, withdrawnTitle)
                  + (Catalog.isHash(withdrawnTitle)
                      ? ""
                      : "?name=" + URLEncoder.encode(withdrawnTitle, UTF_8))),
          Catalog::formatFile);
    } else {
      throw new IllegalArgumentException("give either FILE or --withdraw");
    }
    return 0;
  }

  private String createQuery(DeviceClient client, Path source) throws IOException {
    return "?name="
        + URLEncoder.encode(name == null ? String.valueOf(source.getFileName()) : name, UTF_8)
        + (ttlSeconds == null ? "" : "&ttl_s=" + ttlSeconds)
        + (reinstate ? "&reinstate=true" : "")
        + (replacedTitle == null ? "" : "&replaces=" + Catalog.resolveTitle(client, replacedTitle));
  }
}
