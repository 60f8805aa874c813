package org.vikela.core.session;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.wire.MalformedDataException;

/** The devices heard in the last ten minutes, {@link #MAX_NEIGHBORS} at most. */
public final class Neighborhood {
  static final int MAX_NEIGHBORS = 2_048;
  private static final long RETENTION_MICROS = 10 * Micros.MINUTE;

  private final DeviceClock clock;
  private final Membership membership;
  private final Map<Integer, Neighbor> neighbors = new LinkedHashMap<>();
  private final List<Consumer<Neighbor>> listeners = new ArrayList<>();

  Neighborhood(DeviceClock clock, Membership membership) {
    this.clock = clock;
    this.membership = membership;
  }

  /** Calls {@code listener} for each beacon; a {@code MalformedDataException} drops the beacon. */
  public void addListener(Consumer<Neighbor> listener) {
    listeners.add(listener);
  }

  public @Nullable Neighbor findNeighbor(int memberIndex) {
    dropStaleNeighbors();
    return neighbors.get(memberIndex);
  }

  /** Returns the neighbors heard in the last {@code windowMicros}, the least recent first. */
  public List<Neighbor> listHeardWithin(long windowMicros) {
    dropStaleNeighbors();
    List<Neighbor> recent = new ArrayList<>();
    for (Neighbor neighbor : neighbors.values()) {
      if (isHeardWithin(neighbor, windowMicros)) {
        recent.add(neighbor);
      }
    }
    return recent;
  }

  /** Records {@code beacon}, and returns its sender unless the beacon is foreign or malformed. */
  @Nullable Neighbor recordBeacon(RadioEvent.BeaconHeard beacon) {
    try {
      Member sender = BeaconCodec.findSender(beacon.payload(), membership);
      if (sender == null) {
        return null;
      }
      Neighbor neighbor = new Neighbor(sender, beacon);
      neighbors.remove(sender.index());
      neighbors.put(sender.index(), neighbor);
      dropStaleNeighbors();
      listeners.forEach(listener -> listener.accept(neighbor));
      return neighbor;
    } catch (MalformedDataException e) {
      return null;
    }
  }

  private boolean isHeardWithin(Neighbor neighbor, long windowMicros) {
    return clock.getMonotonicMicros() - neighbor.beacon().receiverMicros() <= windowMicros;
  }

  private void dropStaleNeighbors() {
    Iterator<Neighbor> oldestFirst = neighbors.values().iterator();
    while (oldestFirst.hasNext()
        && (!isHeardWithin(oldestFirst.next(), RETENTION_MICROS)
            || neighbors.size() > MAX_NEIGHBORS)) {
      oldestFirst.remove();
    }
  }
}
