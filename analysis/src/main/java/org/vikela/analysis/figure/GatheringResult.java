package org.vikela.analysis.figure;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** One machine measures a gathering's airtime, and each adds its devices' received bytes. */
public record GatheringResult(
    String place,
    long startMicros,
    long endMicros,
    int deviceCount,
    long controlAirMicros,
    long payloadAirMicros,
    long requestedBytes) {
  /** Sums the parts of each gathering, and sorts the sums by start time, then place. */
  public static List<GatheringResult> mergeParts(Stream<GatheringResult> parts) {
    Map<GatheringResult, GatheringResult> sums =
        new TreeMap<>(
            Comparator.comparingLong(GatheringResult::startMicros)
                .thenComparing(GatheringResult::place));
    parts.forEach(part -> sums.merge(part, part, GatheringResult::addPart));
    return List.copyOf(sums.values());
  }

  public double computeControlShare() {
    return (double) controlAirMicros / (double) (endMicros - startMicros);
  }

  public double computePayloadShare() {
    return (double) payloadAirMicros / (double) (endMicros - startMicros);
  }

  private GatheringResult addPart(GatheringResult other) {
    return new GatheringResult(
        place,
        startMicros,
        endMicros,
        Math.max(deviceCount, other.deviceCount),
        controlAirMicros + other.controlAirMicros,
        payloadAirMicros + other.payloadAirMicros,
        requestedBytes + other.requestedBytes);
  }
}
