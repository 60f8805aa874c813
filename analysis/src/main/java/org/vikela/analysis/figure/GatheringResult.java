package org.vikela.analysis.figure;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One machine measures a gathering's traffic, and each adds its devices' received bytes.
 *
 * @param requestedBytes distinct bytes received for open requests, partial files included
 * @param completedBytes the sizes of the requested files that were completed
 */
public record GatheringResult(
    String place,
    long startMicros,
    long endMicros,
    int deviceCount,
    long controlAirMicros,
    long payloadAirMicros,
    long controlBytes,
    long payloadBytes,
    long requestedBytes,
    long completedBytes) {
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

  /** Returns control's share of all transmitted bytes, or 0 if there were none. */
  public double computeControlByteShare() {
    return (double) controlBytes / (double) Math.max(1, controlBytes + payloadBytes);
  }

  private GatheringResult addPart(GatheringResult other) {
    return new GatheringResult(
        place,
        startMicros,
        endMicros,
        Math.max(deviceCount, other.deviceCount),
        controlAirMicros + other.controlAirMicros,
        payloadAirMicros + other.payloadAirMicros,
        controlBytes + other.controlBytes,
        payloadBytes + other.payloadBytes,
        requestedBytes + other.requestedBytes,
        completedBytes + other.completedBytes);
  }
}
