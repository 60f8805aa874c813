package org.vikela.cli.client;

import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.vikela.node.client.DeviceClient;
import org.vikela.runtime.store.DataDirectory;

/** Finds a device by its data directory. A client may directly follow {@code vikela node &}. */
final class LocalDevice {
  private static final long STARTUP_TIMEOUT_SECONDS = 10;
  private static final long POLL_INTERVAL_MILLIS = 100;

  private LocalDevice() {}

  static DeviceClient createClient(Path path, Consumer<String> notices)
      throws IOException, InterruptedException {
    DataDirectory directory = new DataDirectory(path);
    if (directory.isEnrolled() && !isListening(directory)) {
      notices.accept("Waiting up to " + STARTUP_TIMEOUT_SECONDS + " s for the node in " + path);
      waitUntilListening(directory);
    }
    DeviceClient.Locator locator =
        () ->
            directory
                .readUrl()
                .orElseThrow(
                    () ->
                        new IllegalArgumentException(
                            "no device has run in " + path + "; start one with 'vikela node'"));
    locator.findUrl();
    return new DeviceClient(locator, directory::readToken);
  }

  private static void waitUntilListening(DataDirectory directory)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(STARTUP_TIMEOUT_SECONDS);
    while (!isListening(directory) && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  private static boolean isListening(DataDirectory directory) throws IOException {
    Optional<URI> url = directory.readUrl();
    if (url.isEmpty()) {
      return false;
    }
    try (Socket socket = new Socket(url.get().getHost(), url.get().getPort())) {
      return socket.isConnected();
    } catch (ConnectException e) {
      return false;
    }
  }
}
