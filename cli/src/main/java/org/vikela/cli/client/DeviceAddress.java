package org.vikela.cli.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.node.client.DeviceClient;
import org.vikela.runtime.http.Json;
import picocli.CommandLine.Option;

/** The options that select a running device. */
final class DeviceAddress {
  private static final String TOKEN_FRAGMENT_PREFIX = "token=";

  @Option(
      names = {"-d", "--data-directory"},
      paramLabel = "DIR",
      description = "The device's data directory. Default: $VIKELA_DATA_DIRECTORY.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--url",
      paramLabel = "URL",
      description = "The device's URL, or its app link with the token. Default: $VIKELA_URL.")
  private @Nullable URI url;

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      description = "The token for --url. Default: $VIKELA_TOKEN.")
  private @Nullable String token;

  @Option(
      names = "--cluster",
      paramLabel = "PATH",
      description = "The cluster.json or output directory of a replay or demo; needs --device.")
  private @Nullable Path cluster;

  @Option(names = "--device", paramLabel = "ID", description = "A device id of --cluster.")
  private @Nullable String deviceId;

  DeviceClient createClient(Consumer<String> notices) throws IOException, InterruptedException {
    if (Stream.of(dataDirectory, url, cluster).filter(Objects::nonNull).count() > 1) {
      throw new IllegalArgumentException("give only one of --data-directory, --url and --cluster");
    }
    if (cluster != null && deviceId != null) {
      return fromCluster(
          Files.isDirectory(cluster) ? cluster.resolve("cluster.json") : cluster, deviceId);
    } else if (cluster != null || deviceId != null) {
      throw new IllegalArgumentException("--cluster and --device must be given together");
    } else if (dataDirectory != null) {
      return LocalDevice.createClient(dataDirectory, notices);
    } else if (url != null) {
      return fromUrl(url);
    }
    Optional<String> directoryVariable = findVariable("VIKELA_DATA_DIRECTORY");
    if (directoryVariable.isPresent()) {
      return LocalDevice.createClient(Path.of(directoryVariable.get()), notices);
    }
    return fromUrl(
        findVariable("VIKELA_URL")
            .map(URI::create)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "select a device with --data-directory, --url and --token, or --cluster and --device")));
  }

  private DeviceClient fromUrl(URI deviceUrl) {
    Optional<String> linkToken =
        Optional.ofNullable(deviceUrl.getFragment())
            .filter(fragment -> fragment.startsWith(TOKEN_FRAGMENT_PREFIX))
            .map(fragment -> fragment.substring(TOKEN_FRAGMENT_PREFIX.length()));
    return new DeviceClient(
        deviceUrl,
        Optional.ofNullable(token)
            .or(() -> linkToken)
            .or(() -> findVariable("VIKELA_TOKEN"))
            .orElseThrow(
                () -> new IllegalArgumentException("--url needs --token or VIKELA_TOKEN")));
  }

  private static DeviceClient fromCluster(Path file, String id) throws IOException {
    return new DeviceClient(
        () -> URI.create(readClusterDevice(file, id).path("url").asText()),
        () -> readClusterDevice(file, id).path("token").asText());
  }

  private static JsonNode readClusterDevice(Path file, String id) throws IOException {
    JsonNode device;
    try {
      device = Json.MAPPER.readTree(Files.readAllBytes(file)).path("devices").path(id);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(file + " is not JSON: " + e.getOriginalMessage(), e);
    }
    if (!device.has("url")) {
      throw new IllegalArgumentException(file + " has no device '" + id + "'");
    }
    return device;
  }

  private static Optional<String> findVariable(String name) {
    return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isEmpty());
  }
}
