package org.vikela.core.message.exchange;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.vikela.core.discovery.Neighborhood;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * A few neighbors that were online lately, learned by gossip. In a crowd a device meets few of
 * those that it hears, and a live path expires before it spreads. Soft state.
 *
 * <p>They follow a list of {@link LivePaths}, where earlier releases ignore them: for each, a
 * varint of its index, and a byte of the minutes since it said that it was online.
 */
final class OnlineNeighbors {
  private static final int MAX_COUNT = 3;
  private static final int MAX_AGE_MINUTES = 60;

  private final DeviceClock clock;
  private final Neighborhood neighborhood;
  private final Map<Integer, Long> onlineMicrosByIndex = new HashMap<>();

  OnlineNeighbors(DeviceClock clock, Neighborhood neighborhood) {
    this.clock = clock;
    this.neighborhood = neighborhood;
  }

  boolean isOnline(int deviceIndex) {
    Long micros = onlineMicrosByIndex.get(deviceIndex);
    return micros != null && getAgeMinutes(micros) < MAX_AGE_MINUTES;
  }

  /** Returns the one with the latest news, or {@link LivePaths#NO_PATH}. */
  int findLatest() {
    removeStale();
    return onlineMicrosByIndex.keySet().stream().max(compareByNews()).orElse(LivePaths.NO_PATH);
  }

  /** Writes the list of a device that is online itself. */
  static void writeOwnDevice(ByteWriter writer, int selfIndex) {
    writer.writeVarint(1).writeVarint(selfIndex).writeByte(0);
  }

  void writeDevices(ByteWriter writer) {
    removeStale();
    writer.writeVarint(onlineMicrosByIndex.size());
    onlineMicrosByIndex.forEach(
        (index, micros) -> writer.writeVarint(index).writeByte(getAgeMinutes(micros)));
  }

  /** Release 0.5.0 sends no list. Its count lets a later release append to the record. */
  void readDevices(ByteReader reader) {
    for (int count = reader.hasRemaining() ? reader.readBounded(MAX_COUNT) : 0;
        count > 0;
        count--) {
      int index = reader.readBounded(Member.MAX_VERSION);
      // Ages are rounded up at each hop, so that gossip cannot keep news alive.
      long micros = clock.getMonotonicMicros() - (reader.readByte() + 1) * Micros.MINUTE;
      if (neighborhood.findNeighbor(index) != null) {
        onlineMicrosByIndex.merge(index, micros, Math::max);
      }
      if (onlineMicrosByIndex.size() > MAX_COUNT) {
        onlineMicrosByIndex.remove(
            onlineMicrosByIndex.keySet().stream().min(compareByNews()).get());
      }
    }
  }

  private Comparator<Integer> compareByNews() {
    return Comparator.comparingLong((Integer index) -> onlineMicrosByIndex.getOrDefault(index, 0L))
        .thenComparingInt(index -> index);
  }

  private void removeStale() {
    onlineMicrosByIndex
        .keySet()
        .removeIf(index -> !isOnline(index) || neighborhood.findNeighbor(index) == null);
  }

  private int getAgeMinutes(long micros) {
    return (int) ((clock.getMonotonicMicros() - micros) / Micros.MINUTE);
  }
}
