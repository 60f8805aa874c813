package org.vikela.replay.cluster.launcher;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.vikela.node.client.DeviceClient;
import org.vikela.runtime.store.DurableFiles;

/** The content of {@code cluster.json}: this machine's processes, with devices by id. */
public record ClusterFile(Map<String, DeviceEntry> devices, List<ReplayerEntry> replayers) {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  /** A device's process and HTTP API. */
  public record DeviceEntry(long pid, String url, String token, String dataDirectory) {
    public DeviceClient createClient() {
      return new DeviceClient(URI.create(url), token);
    }

    /** Returns the link that opens the device's web app and signs in. */
    public String formatAppUrl() {
      return url + "/#token=" + token;
    }
  }

  /** A replayer's process. */
  public record ReplayerEntry(long pid) {}

  public static ClusterFile read(Path file) throws IOException {
    return MAPPER.readValue(Files.readAllBytes(file), ClusterFile.class);
  }

  public DeviceEntry getDevice(String deviceId) {
    return Objects.requireNonNull(devices.get(deviceId), deviceId);
  }

  /** Replaces {@code file} atomically; it is owner-only, since it holds tokens. */
  void write(Path file) throws IOException {
    DurableFiles.writeAtomically(
        file, MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(this));
  }
}
