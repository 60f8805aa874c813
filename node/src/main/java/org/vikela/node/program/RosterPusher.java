package org.vikela.node.program;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.node.client.DeviceClient;
import org.vikela.runtime.store.DataDirectory;

/**
 * Merges each new roster with that of a device on this machine, and retries while that device is
 * down.
 */
public final class RosterPusher {
  private static final long POLL_INTERVAL_MILLIS = 1_000;
  private static final String STATUS_PATH = "/v1/status";
  private static final String WITHDRAWN_MESSAGE =
      "this device is revoked or replaced, so it cannot pass the roster on; push to another device";

  private final Path programDirectory;
  private final Path rosterFile;
  private final DataDirectory device;
  private final Consumer<String> eventLog;
  private @Nullable FileVersion pushedVersion;
  private String pushedEpoch = "";
  private String pushedDigest = "";
  private @Nullable Class<?> failureType;

  public RosterPusher(Path programDirectory, DataDirectory device, Consumer<String> eventLog) {
    this.programDirectory = programDirectory;
    rosterFile = ProgramDirectory.getRosterFile(programDirectory);
    this.device = device;
    this.eventLog = eventLog;
  }

  /**
   * Imports the roster, and throws if the device is withdrawn, as peers then take no entries from
   * it. If its own withdrawal was the only new entry, that is reported to {@code eventLog} instead.
   */
  public static JsonNode uploadRoster(
      DeviceClient client, Path rosterFile, Consumer<String> eventLog) throws IOException {
    JsonNode previous = client.getJson(STATUS_PATH);
    JsonNode result = client.uploadFile("PUT", "/v1/roster", rosterFile);
    if (isWithdrawn(client.getJson(STATUS_PATH))) {
      if (isWithdrawn(previous)
          || result.path("version").asInt() > previous.path("roster_version").asInt() + 1) {
        throw new IllegalArgumentException(WITHDRAWN_MESSAGE);
      }
      eventLog.accept("Warning: " + WITHDRAWN_MESSAGE);
    }
    return result;
  }

  /** Runs until the thread is interrupted. */
  public void pushChanges() throws InterruptedException {
    while (true) {
      pollDevice();
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  /** Logs only the first of consecutive failures of one type. */
  public void pollDevice() {
    try {
      pushIfChanged();
      failureType = null;
    } catch (IOException | IllegalArgumentException e) {
      if (e.getClass() != failureType) {
        eventLog.accept(
            "Cannot push the roster to "
                + device.path()
                + ", and will retry; "
                + (e instanceof IOException ? "is its node running? " : "")
                + e.getMessage());
      }
      failureType = e.getClass();
    }
  }

  /** A device with a new epoch may have been restored or wiped, and lost the earlier pushes. */
  private void pushIfChanged() throws IOException {
    FileVersion version = FileVersion.readVersion(rosterFile);
    URI url = device.readUrl().orElseThrow(() -> new IOException("it has never started"));
    DeviceClient client = new DeviceClient(url, device.readToken());
    JsonNode status = client.getJson(STATUS_PATH);
    String epoch = status.path("incarnation").asText() + "/" + status.path("epoch").asText();
    if (isWithdrawn(status)) {
      throw new IllegalArgumentException(WITHDRAWN_MESSAGE);
    } else if (!version.equals(pushedVersion)
        || !epoch.equals(pushedEpoch)
        || !status.path("roster_digest").asText().equals(pushedDigest)) {
      JsonNode result = new RosterExchange(programDirectory, client, eventLog).mergeRosters();
      pushedDigest = result.path("digest").asText();
      pushedVersion = version;
      pushedEpoch = epoch;
      eventLog.accept(
          "Pushed roster version " + result.path("version").asInt() + " to " + device.path());
    }
  }

  private static boolean isWithdrawn(JsonNode status) {
    return status.path("revoked").asBoolean();
  }
}
