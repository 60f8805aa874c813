package org.vikela.node.program;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.node.client.DeviceClient;
import org.vikela.runtime.store.DataDirectory;

/** Uploads each new roster to a device on this machine, and retries while that device is down. */
public final class RosterPusher {
  private static final long POLL_INTERVAL_MILLIS = 1_000;

  private final Path rosterFile;
  private final DataDirectory device;
  private final Consumer<String> eventLog;
  private @Nullable FileVersion pushedVersion;
  private boolean failing;

  public RosterPusher(Path programDirectory, DataDirectory device, Consumer<String> eventLog) {
    rosterFile = ProgramDirectory.getRosterFile(programDirectory);
    this.device = device;
    this.eventLog = eventLog;
  }

  public static JsonNode uploadRoster(DeviceClient client, Path rosterFile) throws IOException {
    return client.uploadFile("PUT", "/v1/roster?" + AuthorityClock.formatQuery(), rosterFile);
  }

  /** Runs until the thread is interrupted. */
  public void pushChanges() throws InterruptedException {
    while (true) {
      try {
        pushIfChanged();
        failing = false;
      } catch (IOException | IllegalArgumentException e) {
        if (!failing) {
          eventLog.accept(
              "Cannot push the roster to "
                  + device.path()
                  + ", and will retry; is its node running? "
                  + e.getMessage());
        }
        failing = true;
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  private void pushIfChanged() throws IOException {
    FileVersion version = FileVersion.readVersion(rosterFile);
    if (!version.equals(pushedVersion)) {
      URI url = device.readUrl().orElseThrow(() -> new IOException("it has never started"));
      JsonNode result = uploadRoster(new DeviceClient(url, device.readToken()), rosterFile);
      pushedVersion = version;
      eventLog.accept(
          "Pushed roster version " + result.path("version").asInt() + " to " + device.path());
    }
  }
}
