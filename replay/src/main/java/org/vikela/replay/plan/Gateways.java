package org.vikela.replay.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.vikela.replay.settings.NarrowbandSettings;
import org.vikela.replay.state.Gateway;
import org.vikela.scenario.NarrowbandLink;

/**
 * The devices that {@code links.csv} names. Each has a modem for each of its channels, in order of
 * name, which transmits at the lowest rate of its rows. Immutable.
 */
final class Gateways {
  private final Map<Integer, Gateway> gatewaysByDevice = new HashMap<>();

  /** Takes {@code links} sorted by start time. */
  Gateways(List<NarrowbandLink> links, NarrowbandSettings settings) {
    Map<Integer, SortedMap<String, List<NarrowbandLink>>> rowsByDevice = new HashMap<>();
    for (NarrowbandLink link : links) {
      for (int device : List.of(link.deviceA(), link.deviceB())) {
        rowsByDevice
            .computeIfAbsent(device, key -> new TreeMap<>())
            .computeIfAbsent(link.channel(), key -> new ArrayList<>())
            .add(link);
      }
    }
    rowsByDevice.forEach(
        (device, rowsByChannel) ->
            gatewaysByDevice.put(
                device,
                new Gateway(
                    rowsByChannel.values().stream()
                        .map(rows -> createChannel(rows, settings))
                        .toList(),
                    0)));
  }

  Gateway getGateway(int device) {
    return gatewaysByDevice.getOrDefault(device, Gateway.NONE);
  }

  private static Gateway.Channel createChannel(
      List<NarrowbandLink> rows, NarrowbandSettings settings) {
    String name = rows.get(0).channel();
    long bitsPerSecond = rows.stream().mapToLong(NarrowbandLink::bitsPerSecond).min().orElseThrow();
    return new Gateway.Channel(name, settings.createProfile(name, bitsPerSecond), rows);
  }
}
