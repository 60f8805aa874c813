package org.vikela.scenario.generate;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Installation;

/**
 * Adds hubs after the devices that are enrolled from the start, and gives the sites mains power.
 */
final class Hubs implements Renumbering {
  private static final Set<String> SITE_ROLES = Set.of("hospital", "clinic", "post");

  private final List<DeviceSpec> devices = new ArrayList<>();
  private final int firstHubIndex;
  private final int hubCount;

  Hubs(int hubCount, List<DeviceSpec> positions) {
    this.hubCount = hubCount;
    for (DeviceSpec device : positions) {
      devices.add(
          SITE_ROLES.contains(device.role())
              ? device.withInstallation(Installation.MAINS)
              : device);
    }
    firstHubIndex = (int) positions.stream().filter(device -> device.enrolledMicros() == 0).count();
    for (int rank = 0; rank < hubCount; rank++) {
      devices.add(
          firstHubIndex + rank,
          new DeviceSpec("hub-" + (rank + 1), "server", "hub", 0, 0, OptionalLong.empty())
              .withInstallation(Installation.HUB));
    }
  }

  @Override
  public List<DeviceSpec> getDevices() {
    return devices;
  }

  @Override
  public int findIndex(int position, long timeMicros) {
    return position < firstHubIndex ? position : position + hubCount;
  }
}
