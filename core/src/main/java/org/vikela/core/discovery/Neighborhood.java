package org.vikela.core.discovery;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.RadioEvent;

/**
 * The enrolled devices that are probably in range. Silence is evidence of absence only while the
 * receiver is on, so a device that rarely scans keeps its neighbors longer. An advert costs
 * constant time.
 */
public final class Neighborhood {
  /** A contact ends after this much silence, if that includes the receive time below. */
  private static final long ABSENCE_MICROS = 2 * Micros.MINUTE;

  private static final long ABSENCE_RECEIVE_MICROS = 6 * Micros.SECOND;
  private static final long EXPIRY_INTERVAL_MICROS = 10 * Micros.SECOND;

  /**
   * Both the absence and the expiry interval double at this many neighbors, whose adverts collide.
   */
  private static final int DOUBLING_NEIGHBOR_COUNT = 300;

  /** The silence that hides a neighbor from the user, with and without that receive time. */
  private static final long MIN_NEARBY_MICROS =
      RadioEvent.AdvertHeard.REPEAT_FILTER_MICROS + 2 * ABSENCE_RECEIVE_MICROS;

  private static final long MAX_NEARBY_MICROS = Micros.MINUTE;

  /** Neighbors are expected to stay once the device has not been alone for this long. */
  private static final long PERMANENT_MICROS = 10 * Micros.MINUTE;

  private final DeviceClock clock;
  private final AdvertCodec codec;
  private final Scanner scanner;

  /** In the order in which their contacts started. */
  private final List<Neighbor> neighbors = new ArrayList<>();

  private final IntMap<Neighbor> neighborsByIndex = new IntMap<>();
  private final IntMap<Neighbor> neighborsByAddress = new IntMap<>();
  private final List<Consumer<Neighbor>> contactListeners = new ArrayList<>();
  private final List<Consumer<Neighbor>> advertListeners = new ArrayList<>();
  private long nextExpiryMicros = Long.MIN_VALUE;
  private long occupiedSinceMicros;
  private long lastSightingMicros;

  Neighborhood(DeviceClock clock, Membership membership, AdvertCodec codec, Scanner scanner) {
    this.clock = clock;
    this.codec = codec;
    this.scanner = scanner;
    membership.addListener(this::onMemberChanged);
  }

  /** Calls {@code listener} at the first advert or session of each contact. */
  public void addContactListener(Consumer<Neighbor> listener) {
    contactListeners.add(listener);
  }

  /** Calls {@code listener} for each advert of an enrolled device. */
  public void addAdvertListener(Consumer<Neighbor> listener) {
    advertListeners.add(listener);
  }

  public @Nullable Neighbor findNeighbor(int memberIndex) {
    removeAbsentNeighbors();
    return neighborsByIndex.get(memberIndex);
  }

  public @Nullable Neighbor findNeighborAt(int address) {
    return neighborsByAddress.get(address);
  }

  public int getCount() {
    removeAbsentNeighbors();
    return neighbors.size();
  }

  /** Returns the neighbors in the order in which their contacts started. */
  public Collection<Neighbor> getNeighbors() {
    removeAbsentNeighbors();
    return new ArrayList<>(neighbors);
  }

  /** Returns those of {@link #getNeighbors} whose latest advert is after {@code timeMicros}. */
  public List<Neighbor> listHeardAfter(long timeMicros) {
    removeAbsentNeighbors();
    Neighbor[] heard = new Neighbor[neighbors.size()];
    int count = 0;
    // With no branch to mispredict, the cache misses of consecutive neighbors overlap.
    for (Neighbor neighbor : neighbors) {
      heard[count] = neighbor;
      count += neighbor.getHeardMicros() > timeMicros ? 1 : 0;
    }
    return Arrays.asList(Arrays.copyOf(heard, count));
  }

  /**
   * Returns the neighbors to show a user as nearby. A contact outlasts this, because a wrong end
   * costs a session.
   */
  public List<Neighbor> listNearby() {
    long nowMicros = clock.getMonotonicMicros();
    long startReceiveMicros = scanner.getReceiveMicros() - ABSENCE_RECEIVE_MICROS;
    List<Neighbor> nearby = new ArrayList<>();
    for (Neighbor neighbor : getNeighbors()) {
      boolean searched = neighbor.getSeenReceiveMicros() < startReceiveMicros;
      if (neighbor.isSeenSince(nowMicros - (searched ? MIN_NEARBY_MICROS : MAX_NEARBY_MICROS))) {
        nearby.add(neighbor);
      }
    }
    return nearby;
  }

  /** Sets the test of whether to dial the withdrawn handset with an index and a generation. */
  public void setRecoveryFilter(BiPredicate<Integer, Long> filter) {
    codec.setRecoveryFilter(filter);
  }

  /**
   * Records {@code advert} if it names a current member.
   *
   * @return whether it shows that the sender has another roster, which only a link can settle
   */
  public boolean recordAdvert(RadioEvent.AdvertHeard advert) {
    removeAbsentNeighbors();
    Neighbor neighbor = neighborsByAddress.get(advert.address());
    boolean rosterDiffers = false;
    int previousCount = neighbors.size();
    if (neighbor == null || !neighbor.hasPayload(advert.payload())) {
      AdvertCodec.Content content = codec.openAdvert(advert.payload());
      if (content == null) {
        return false;
      }
      Member sender = content.member();
      if (sender == null) {
        neighborsByAddress.remove(advert.address());
        return true;
      }
      rosterDiffers = content.rosterDiffers();
      if (neighbor == null || neighbor.getMemberIndex() != sender.index()) {
        neighbor = findOrAddNeighbor(sender);
        removeAddress(neighbor);
        neighborsByAddress.put(advert.address(), neighbor);
      }
      neighbor.setAdvert(advert, AdvertHints.decode(content.hints()));
    }
    neighbor.recordAdvert(clock.getMonotonicMicros(), advert.uplink());
    recordSighting(neighbor, neighbors.size() > previousCount);
    notifyListeners(advertListeners, neighbor);
    return rosterDiffers;
  }

  /** Records that a session with {@code peer} has opened; the contact lasts at least as long. */
  public void recordSessionStart(Member peer) {
    boolean contactStarted = findNeighbor(peer.index()) == null;
    Neighbor neighbor = findOrAddNeighbor(peer);
    neighbor.setInSession(true);
    recordSighting(neighbor, contactStarted);
  }

  public void recordSessionEnd(Neighbor neighbor) {
    neighbor.setInSession(false);
    recordSighting(neighbor, false);
  }

  /**
   * Returns the number of neighbors if some have been in range for a long time, and otherwise 0.
   */
  int getPermanentCount() {
    return lastSightingMicros - occupiedSinceMicros >= PERMANENT_MICROS ? getCount() : 0;
  }

  private void onMemberChanged(Member member) {
    removeNeighbors(neighbor -> member.withdrawsHandset(neighbor.getMember()));
    Neighbor edited = neighborsByIndex.get(member.index());
    if (edited != null) {
      edited.setMember(member);
    }
  }

  private Neighbor findOrAddNeighbor(Member member) {
    if (neighbors.isEmpty()) {
      occupiedSinceMicros = clock.getMonotonicMicros();
    }
    Neighbor neighbor = neighborsByIndex.get(member.index());
    if (neighbor == null) {
      neighbor = new Neighbor(member);
      neighbors.add(neighbor);
      neighborsByIndex.put(member.index(), neighbor);
    }
    return neighbor;
  }

  private void recordSighting(Neighbor neighbor, boolean contactStarted) {
    lastSightingMicros = clock.getMonotonicMicros();
    neighbor.recordSighting(lastSightingMicros, scanner.getReceiveMicros());
    if (contactStarted) {
      notifyListeners(contactListeners, neighbor);
    }
  }

  private void removeAbsentNeighbors() {
    long nowMicros = clock.getMonotonicMicros();
    if (nowMicros >= nextExpiryMicros) {
      double scale = 1 + (double) neighbors.size() / DOUBLING_NEIGHBOR_COUNT;
      long startMicros = nowMicros - (long) (scale * ABSENCE_MICROS);
      nextExpiryMicros = nowMicros + (long) (scale * EXPIRY_INTERVAL_MICROS);
      long startReceiveMicros = scanner.getReceiveMicros() - ABSENCE_RECEIVE_MICROS;
      removeNeighbors(
          neighbor ->
              !neighbor.isSeenSince(startMicros)
                  && neighbor.getSeenReceiveMicros() < startReceiveMicros);
    }
  }

  private void removeNeighbors(Predicate<Neighbor> filter) {
    for (Neighbor neighbor : neighbors) {
      if (filter.test(neighbor)) {
        neighborsByIndex.remove(neighbor.getMemberIndex());
        removeAddress(neighbor);
        neighbor.endContact();
      }
    }
    neighbors.removeIf(neighbor -> !neighbor.isPresent());
  }

  private void removeAddress(Neighbor neighbor) {
    if (neighbor.isHeard() && neighbor.equals(neighborsByAddress.get(neighbor.getAddress()))) {
      neighborsByAddress.remove(neighbor.getAddress());
    }
  }

  private static void notifyListeners(List<Consumer<Neighbor>> listeners, Neighbor neighbor) {
    for (Consumer<Neighbor> listener : listeners) {
      listener.accept(neighbor);
    }
  }
}
