package org.vikela.analysis.output;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.vikela.analysis.reduce.MergedRun;
import org.vikela.analysis.scan.DeviceResult;
import org.vikela.analysis.scan.ModemLoad;
import org.vikela.scenario.Micros;

/** One direction of a narrowband link that carried a frame, with the load of its sender's modem. */
record LinkResult(String receiver, ModemLoad.Arrivals arrivals, ModemLoad senderLoad) {
  private record ModemKey(String device, String channel) {}

  /** Returns the links whose ends are both in {@code merged}, the busiest sender's first. */
  static List<LinkResult> collectResults(MergedRun merged) {
    Map<ModemKey, ModemLoad> loads = new HashMap<>();
    for (DeviceResult device : merged.devices().values()) {
      for (ModemLoad load : device.utilities().modems()) {
        loads.put(new ModemKey(device.info().id(), load.channel()), load);
      }
    }
    List<LinkResult> links = new ArrayList<>();
    for (DeviceResult device : merged.devices().values()) {
      for (ModemLoad load : device.utilities().modems()) {
        for (ModemLoad.Arrivals arrivals : load.arrivals()) {
          ModemLoad senderLoad = loads.get(new ModemKey(arrivals.sender(), load.channel()));
          if (senderLoad != null) {
            links.add(new LinkResult(device.info().id(), arrivals, senderLoad));
          }
        }
      }
    }
    links.sort(Comparator.comparingLong(link -> -link.senderLoad().airMicros()));
    return links;
  }

  /** Adds the totals of all modems, unless the run has none. */
  static void putTotals(MergedRun merged, ObjectNode summary) {
    List<ModemLoad> loads =
        merged.devices().values().stream()
            .flatMap(device -> device.utilities().modems().stream())
            .toList();
    if (loads.isEmpty()) {
      return;
    }
    List<ModemLoad.Arrivals> arrivals =
        loads.stream().flatMap(load -> load.arrivals().stream()).toList();
    double arrivalCount =
        (double) arrivals.stream().mapToLong(ModemLoad.Arrivals::countFrames).sum();
    summary
        .put("modem_count", loads.size())
        .put("narrowband_link_count", collectResults(merged).size())
        .put("narrowband_frame_count", loads.stream().mapToLong(ModemLoad::frameCount).sum())
        .put("narrowband_bytes", loads.stream().mapToLong(ModemLoad::byteCount).sum());
    Json.putNumber(
        summary,
        "narrowband_max_hour_share",
        (double) loads.stream().mapToLong(ModemLoad::maxHourAirMicros).max().orElseThrow()
            / Micros.PER_HOUR);
    Json.putNumber(
        summary,
        "narrowband_collided_share",
        (double) arrivals.stream().mapToLong(ModemLoad.Arrivals::collidedCount).sum()
            / arrivalCount);
  }

  void putRow(ObjectNode row, long durationMicros) {
    double frameCount = (double) arrivals.countFrames();
    row.put("sender", arrivals.sender())
        .put("receiver", receiver)
        .put("channel", senderLoad.channel())
        .put("bits_per_s", senderLoad.bitsPerSecond())
        .put("frame_count", arrivals.countFrames());
    Json.putNumber(row, "air_share", (double) senderLoad.airMicros() / (double) durationMicros);
    Json.putNumber(row, "max_hour_share", (double) senderLoad.maxHourAirMicros() / Micros.PER_HOUR);
    Json.putNumber(row, "heard_share", (double) arrivals.heardCount() / frameCount);
    Json.putNumber(row, "collided_share", (double) arrivals.collidedCount() / frameCount);
  }
}
