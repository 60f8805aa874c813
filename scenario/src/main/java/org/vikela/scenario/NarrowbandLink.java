package org.vikela.scenario;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A row of {@code links.csv}: an interval in which two devices hear each other on a shared
 * half-duplex channel. A device has one modem for each channel that its rows name.
 *
 * @param deviceA the smaller device index; the constructor swaps the two if necessary
 * @param lossRate the share of frames that are lost in each direction, from 0 to 1
 */
public record NarrowbandLink(
    long startMicros,
    long endMicros,
    int deviceA,
    int deviceB,
    String channel,
    long bitsPerSecond,
    double lossRate) {
  private static final Comparator<NarrowbandLink> BY_PAIR =
      Comparator.comparingInt(NarrowbandLink::deviceA)
          .thenComparingInt(NarrowbandLink::deviceB)
          .thenComparing(NarrowbandLink::channel);

  public NarrowbandLink {
    int smaller = Math.min(deviceA, deviceB);
    deviceB = Math.max(deviceA, deviceB);
    deviceA = smaller;
  }

  /**
   * Returns {@code rows} sorted by start time, and disjoint for each pair and channel. Where such
   * rows overlap, the one that starts first holds until its end.
   */
  public static List<NarrowbandLink> sortAndTrim(List<NarrowbandLink> rows) {
    List<NarrowbandLink> sorted = new ArrayList<>(rows);
    sorted.sort(
        BY_PAIR
            .thenComparingLong(NarrowbandLink::startMicros)
            .thenComparingLong(NarrowbandLink::endMicros)
            .thenComparingDouble(NarrowbandLink::lossRate));
    List<NarrowbandLink> trimmed = new ArrayList<>();
    for (NarrowbandLink row : sorted) {
      NarrowbandLink last = trimmed.isEmpty() ? null : trimmed.get(trimmed.size() - 1);
      long startMicros =
          last != null && BY_PAIR.compare(last, row) == 0
              ? Math.max(row.startMicros, last.endMicros)
              : row.startMicros;
      if (startMicros < row.endMicros) {
        trimmed.add(row.withInterval(startMicros, row.endMicros));
      }
    }
    trimmed.sort(Comparator.comparingLong(NarrowbandLink::startMicros).thenComparing(BY_PAIR));
    return trimmed;
  }

  public NarrowbandLink withInterval(long newStartMicros, long newEndMicros) {
    return new NarrowbandLink(
        newStartMicros, newEndMicros, deviceA, deviceB, channel, bitsPerSecond, lossRate);
  }

  public NarrowbandLink withDevices(int newDeviceA, int newDeviceB) {
    return new NarrowbandLink(
        startMicros, endMicros, newDeviceA, newDeviceB, channel, bitsPerSecond, lossRate);
  }

  /** Returns the contact that this link is for a bound on delivery, which ignores airtime. */
  Contact toContact() {
    return new Contact(startMicros, endMicros, deviceA, deviceB);
  }
}
