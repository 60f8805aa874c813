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
 * @param keyDirectory holds the data key; outside both other directories
 * @param odkDestination the device id that gets ODK submissions, or null for no OpenRosa server
 */
public record NodeSettings(
    DataDirectory dataDirectory,
    Path counterDirectory,
    Path keyDirectory,
    DeviceSettings device,
    LanSettings lan,
    InetSocketAddress apiAddress,
    @Nullable String odkDestination,
    NetworkSettings network) {
  public NodeSettings {
    requireOutside("counter", counterDirectory, "data", dataDirectory.path());
    requireOutside("key", keyDirectory, "data", dataDirectory.path());
    requireOutside("key", keyDirectory, "counter", counterDirectory);
  }

  /** Creates the settings of a node whose network is always up, and not billed. */
  public NodeSettings(
      DataDirectory dataDirectory,
      Path counterDirectory,
      Path keyDirectory,
      DeviceSettings device,
      LanSettings lan,
      InetSocketAddress apiAddress,
      @Nullable String odkDestination) {
    this(
        dataDirectory,
        counterDirectory,
        keyDirectory,
        device,
        lan,
        apiAddress,
        odkDestination,
        NetworkSettings.DEFAULT);
  }

  /** Throws an {@link IllegalArgumentException} if {@code directory} is within {@code other}. */
  public static void requireOutside(String name, Path directory, String otherName, Path other) {
    if (directory.toAbsolutePath().normalize().startsWith(other.toAbsolutePath().normalize())) {
      throw new IllegalArgumentException(
          "the %s directory %s must be outside the %s directory %s"
              .formatted(name, directory, otherName, other));
    }
  }
}
