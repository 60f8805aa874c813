package org.vikela.core.session;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.SightingTable;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.wire.MalformedDataException;

/** The devices heard in the last ten minutes, {@link #MAX_NEIGHBORS} at most. */
public final class Neighborhood {
  static final int MAX_NEIGHBORS = 2_048;
  private static final long RETENTION_MICROS = 10 * Micros.MINUTE;
  private static final long PURGE_INTERVAL_MICROS = Micros.MINUTE;

  private final DeviceClock clock;
  private final Membership membership;
  private final SightingTable<Neighbor> neighbors = new SightingTable<>();
  private final List<Consumer<Neighbor>> listeners = new ArrayList<>();
  private long nextPurgeMicros = Long.MIN_VALUE;

  Neighborhood(DeviceClock clock, Membership membership) {
    this.clock = clock;
    this.membership = membership;
  }

  /** Calls {@code listener} for each beacon; a {@code MalformedDataException} drops the beacon. */
  public void addListener(Consumer<Neighbor> listener) {
    listeners.add(listener);
  }

  public @Nullable Neighbor findNeighbor(int memberIndex) {
    return neighbors.findTimeMicros(memberIndex) >= getWindowStart(RETENTION_MICROS)
        ? neighbors.findValue(memberIndex)
        : null;
  }

  /** Returns the neighbors heard in the last {@code windowMicros}, the least recent first. */
  public List<Neighbor> listHeardWithin(long windowMicros) {
    List<Neighbor> recent = neighbors.listValuesSince(getWindowStart(windowMicros));
    recent.sort(Comparator.comparingLong(neighbor -> neighbor.beacon().receiverMicros()));
    return recent;
  }

  /** Returns how many neighbors were heard in the last {@code windowMicros}. */
  public int countHeardWithin(long windowMicros) {
    return neighbors.listValuesSince(getWindowStart(windowMicros)).size();
  }

  /** Records {@code beacon}, and returns its sender unless the beacon is foreign or malformed. */
  @Nullable Neighbor recordBeacon(RadioEvent.BeaconHeard beacon) {
    try {
      Member sender = BeaconCodec.findSender(beacon.payload(), membership);
      if (sender == null) {
        return null;
      }
      Neighbor neighbor = new Neighbor(sender, beacon);
      dropStaleNeighbors();
      if (neighbors.size() < MAX_NEIGHBORS || neighbors.findValue(sender.index()) != null) {
        neighbors.putEntry(sender.index(), beacon.receiverMicros(), neighbor);
      }
      listeners.forEach(listener -> listener.accept(neighbor));
      return neighbor;
    } catch (MalformedDataException e) {
      return null;
    }
  }

  private long getWindowStart(long windowMicros) {
    return clock.getMonotonicMicros() - Math.min(windowMicros, RETENTION_MICROS);
  }

  private void dropStaleNeighbors() {
    if (clock.getMonotonicMicros() >= nextPurgeMicros) {
      nextPurgeMicros = clock.getMonotonicMicros() + PURGE_INTERVAL_MICROS;
      neighbors.removeEntriesBefore(getWindowStart(RETENTION_MICROS), neighbor -> true);
    }
  }
}
