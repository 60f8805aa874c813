package org.vikela.replay.settings;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.vikela.core.identity.Hub;
import org.vikela.scenario.DeviceSpec;

/**
 * The devices of a scenario that are not battery-powered handsets.
 *
 * @param hubsByEndpoint the index of each hub by its endpoint, which is its device id
 * @param mainsDevices the sorted indexes of the devices with no energy budget
 */
public record Installations(Map<String, Integer> hubsByEndpoint, List<Integer> mainsDevices) {
  static Installations fromDevices(List<DeviceSpec> devices) {
    Map<String, Integer> hubs = new HashMap<>();
    IntStream.range(0, devices.size())
        .filter(index -> devices.get(index).hub())
        .forEach(index -> hubs.put(devices.get(index).id(), index));
    return new Installations(
        hubs,
        IntStream.range(0, devices.size())
            .filter(index -> devices.get(index).mains())
            .boxed()
            .toList());
  }

  public boolean hasHub() {
    return !hubsByEndpoint.isEmpty();
  }

  public boolean isHub(int device) {
    return hasHub() && hubsByEndpoint.containsValue(device);
  }

  public boolean hasMains(int device) {
    return Collections.binarySearch(mainsDevices, device) >= 0;
  }

  /** Returns the hubs by device index. */
  public List<Hub> listHubs() {
    return hubsByEndpoint.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .map(entry -> new Hub(entry.getValue(), entry.getKey()))
        .toList();
  }
}
