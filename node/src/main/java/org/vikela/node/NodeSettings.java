package org.vikela.node;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.runtime.lan.LanSettings;
import org.vikela.runtime.store.DataDirectory;

/**
 * The configuration of a {@link LanNode}.
 *
 * @param counterDirectory holds the commit counter; outside the data directory, and never restored
 * @param odkDestination the device id that gets ODK submissions, or null for no OpenRosa server
 */
public record NodeSettings(
    DataDirectory dataDirectory,
    Path counterDirectory,
    DeviceSettings device,
    LanSettings lan,
    InetSocketAddress apiAddress,
    @Nullable String odkDestination) {
  public NodeSettings {
    if (counterDirectory
        .toAbsolutePath()
        .normalize()
        .startsWith(dataDirectory.path().toAbsolutePath().normalize())) {
      throw new IllegalArgumentException(
          "the counter directory %s must be outside the data directory %s"
              .formatted(counterDirectory, dataDirectory.path()));
    }
  }
}
