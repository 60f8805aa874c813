package org.vikela.core.message.exchange;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.Neighborhood;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.routing.estimate.Routes;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The devices that can be reached right now, directly or through neighbors: a distance vector whose
 * metric is the age of the evidence plus a penalty for each hop. Ages only grow, so a broken path
 * expires everywhere with no withdrawal and no counting to infinity. Soft state.
 *
 * <p>A new path reopens sessions with the other neighbors, and new receipts follow paths to their
 * senders.
 */
final class LivePaths {
  static final int NO_PATH = -1;

  /** The target of the paths to any device that is online. */
  static final int UPLINK = Routes.UPLINK_INDEX;

  private static final int MAX_METRIC_SECONDS = 180;
  private static final long HOP_PENALTY_MICROS = 5 * Micros.SECOND;

  /** A path that had no new evidence for this long may be broken. */
  private static final long DOUBT_MICROS = 30 * Micros.SECOND;

  /**
   * The metric of an uplink whose budget is restricted. It exceeds that of a fresh path to one that
   * is not, and two restricted devices never prefer each other.
   */
  private static final long RESTRICTED_METRIC_MICROS = Micros.MINUTE;

  /** The rechecks after a change of the topology; a static network then comes to rest. */
  private static final int MAX_RECHECKS = 3;

  private static final int MAX_ADVERTISED_PATHS = 64;
  private static final int MAX_PATHS = 1_024;

  /** {@code originMicros} is the time at which the metric would have been 0. */
  private record Path(int deviceIndex, int nextHop, long originMicros) {}

  private final DeviceClock clock;
  private final Membership membership;
  private final Map<Integer, Path> paths = new HashMap<>();

  /**
   * The neighbors that have had a session in their present contact, which an advert cannot prove.
   */
  private final Set<Integer> linkedDevices = new HashSet<>();

  private final Neighborhood neighborhood;
  private final BooleanSupplier isOnline;
  private final BooleanSupplier isRestricted;
  private final OnlineNeighbors onlineNeighbors;

  /**
   * The next hops of the paths to devices that had none or a doubtful one, since the last drain.
   */
  private Set<Integer> changeSources = new HashSet<>();

  /** For each device, the neighbors whose path to it lost to one that may have just broken. */
  private final Map<Integer, Set<Integer>> alternativesByDevice = new HashMap<>();

  private final Timers.Timer recheckTimer;

  private int remainingRecheckCount;

  /** {@code sessionRequester} is given the neighbors whose paths should be read again. */
  LivePaths(
      DeviceClock clock,
      Timers timers,
      Neighborhood neighborhood,
      Membership membership,
      BooleanSupplier isOnline,
      BooleanSupplier isRestricted,
      IntConsumer sessionRequester) {
    this.isOnline = isOnline;
    this.isRestricted = isRestricted;
    onlineNeighbors = new OnlineNeighbors(clock, neighborhood);
    recheckTimer = timers.createTimer(() -> recheckAlternatives(sessionRequester));
    this.clock = clock;
    this.neighborhood = neighborhood;
    this.membership = membership;
  }

  /**
   * Returns the neighbor that leads to a device or a facility's nearest member, or {@link
   * #NO_PATH}.
   */
  int findNextHop(int destination) {
    Path path = findLivePath(destination);
    return path == null ? NO_PATH : path.nextHop();
  }

  /** As {@link #findNextHop(int)}, but prefers any other member to {@code holderIndex}. */
  int findNextHop(int destination, int holderIndex) {
    Path path = holderIndex == NO_PATH ? null : findMemberPath(destination, holderIndex);
    return path != null && isLive(path) ? path.nextHop() : findNextHop(destination);
  }

  /** Returns the device at the end of the path that {@link #findNextHop} starts. */
  int findRecipient(int destination) {
    Path path = findLivePath(destination);
    return path == null ? NO_PATH : path.deviceIndex();
  }

  /** Returns the neighbor that leads to an online device, unless this one has as good an uplink. */
  int findUplinkHop() {
    int nextHop = findNextHop(UPLINK);
    return nextHop == NO_PATH || (isOnline.getAsBoolean() && !isRestricted.getAsBoolean())
        ? NO_PATH
        : nextHop;
  }

  /** Returns the origin of the path over this device's own uplink, which a better one exceeds. */
  private long getOwnUplinkMicros() {
    return isOnline.getAsBoolean()
        ? clock.getMonotonicMicros() - (isRestricted.getAsBoolean() ? RESTRICTED_METRIC_MICROS : 0)
        : Long.MIN_VALUE;
  }

  OnlineNeighbors getOnlineNeighbors() {
    return onlineNeighbors;
  }

  /** Returns the devices to which a path leads. */
  List<Integer> listLiveDevices() {
    return paths.values().stream()
        .filter(path -> isLive(path) && path.deviceIndex() != UPLINK)
        .map(Path::deviceIndex)
        .collect(Collectors.toList());
  }

  /** Has the neighbors told that this device has come online, as of any other new path. */
  void onUplinkStarted() {
    changeSources.add(UPLINK);
  }

  private @Nullable Path findLivePath(int destination) {
    Path path =
        membership.findFacility(destination) == null
            ? paths.get(destination)
            : findMemberPath(destination, NO_PATH);
    return path != null && isLive(path) ? path : null;
  }

  /** Records that a session with {@code peerIndex} works at this instant. */
  void recordLink(int peerIndex) {
    if (linkedDevices.add(peerIndex)) {
      remainingRecheckCount = MAX_RECHECKS;
    }
    addPath(new Path(peerIndex, peerIndex, clock.getMonotonicMicros()));
  }

  /**
   * Renews a live link; reviving an expired one would make each rare scan look like news. Among
   * more neighbors than can be advertised, only sessions renew links.
   */
  void recordAdvert(int peerIndex) {
    if (neighborhood.getCount() <= MAX_ADVERTISED_PATHS
        && linkedDevices.contains(peerIndex)
        && findNextHop(peerIndex) != NO_PATH) {
      recordLink(peerIndex);
    }
  }

  /** Returns and forgets the neighbors through which a device became reachable. */
  Set<Integer> drainChangeSources() {
    Set<Integer> drained = changeSources;
    if (!drained.isEmpty()) {
      changeSources = new HashSet<>();
    }
    return drained;
  }

  /** Writes the best paths that do not lead through {@code peerIndex}. */
  ByteWriter writePaths(ByteWriter writer, int peerIndex) {
    paths.values().removeIf(path -> !isLive(path));
    linkedDevices.removeIf(index -> neighborhood.findNeighbor(index) == null);
    boolean online = isOnline.getAsBoolean() && findUplinkHop() == NO_PATH;
    List<Path> advertised =
        Stream.concat(
                online ? Stream.of(new Path(UPLINK, UPLINK, getOwnUplinkMicros())) : Stream.empty(),
                paths.values().stream().filter(path -> !online || path.deviceIndex() != UPLINK))
            .filter(path -> path.nextHop() != peerIndex && path.deviceIndex() != peerIndex)
            .sorted(Comparator.comparingLong(Path::originMicros).reversed())
            .limit(MAX_ADVERTISED_PATHS)
            .collect(Collectors.toList());
    writer.writeVarint(advertised.size());
    advertised.forEach(
        path -> writer.writeVarint(path.deviceIndex()).writeByte((int) getMetricSeconds(path)));
    if (isOnline.getAsBoolean()) {
      OnlineNeighbors.writeOwnDevice(writer, membership.getSelf().index());
    } else {
      onlineNeighbors.writeDevices(writer);
    }
    return writer;
  }

  /**
   * Reads a peer's paths to the devices that {@code isUseful} accepts, and returns the devices
   * whose next hop it has become.
   */
  List<Integer> readPaths(ByteReader reader, int peerIndex, IntPredicate isUseful) {
    List<Integer> rerouted = new ArrayList<>();
    for (int count = reader.readBounded(MAX_PATHS); count > 0; count--) {
      int deviceIndex = reader.readBounded(Member.MAX_VERSION);
      long originMicros =
          clock.getMonotonicMicros() - reader.readByte() * Micros.SECOND - HOP_PENALTY_MICROS;
      boolean wasNextHop = findNextHop(deviceIndex) == peerIndex;
      if ((deviceIndex == UPLINK ? originMicros > getOwnUplinkMicros() : isUseful.test(deviceIndex))
          && addPath(new Path(deviceIndex, peerIndex, originMicros))
          && !wasNextHop) {
        rerouted.add(deviceIndex);
      }
    }
    onlineNeighbors.readDevices(reader);
    return rerouted;
  }

  private boolean addPath(Path path) {
    Path known = paths.get(path.deviceIndex());
    if (!isLive(path)
        || path.deviceIndex() == membership.getSelf().index()
        || (known == null && paths.size() >= MAX_PATHS)) {
      return false;
    }
    long gainMicros = Long.MAX_VALUE;
    if (known == null || !isLive(known)) {
      remainingRecheckCount = MAX_RECHECKS;
    } else {
      gainMicros = path.originMicros() - known.originMicros();
      if (known.nextHop() == path.nextHop()) {
        gainMicros = Math.min(DOUBT_MICROS, gainMicros);
      } else {
        addAlternative(gainMicros > 0 ? known : path);
      }
    }
    if (gainMicros > DOUBT_MICROS) {
      changeSources.add(path.nextHop());
    }
    if (gainMicros > 0) {
      paths.put(path.deviceIndex(), path);
    }
    return gainMicros > 0;
  }

  private void addAlternative(Path path) {
    if (remainingRecheckCount > 0) {
      alternativesByDevice
          .computeIfAbsent(path.deviceIndex(), index -> new HashSet<>())
          .add(path.nextHop());
      if (!recheckTimer.isScheduled()) {
        recheckTimer.scheduleAfter(DOUBT_MICROS);
      }
    }
  }

  private void recheckAlternatives(IntConsumer sessionRequester) {
    alternativesByDevice.forEach(
        (deviceIndex, neighbors) -> {
          Path path = paths.get(deviceIndex);
          if (path == null || clock.getMonotonicMicros() - path.originMicros() >= DOUBT_MICROS) {
            neighbors.forEach(sessionRequester::accept);
          }
        });
    alternativesByDevice.clear();
    remainingRecheckCount--;
  }

  private @Nullable Path findMemberPath(int facility, int excludedIndex) {
    Path best = null;
    for (int memberIndex : membership.listRecipients(facility)) {
      Path path = memberIndex == excludedIndex ? null : paths.get(memberIndex);
      if (path != null && (best == null || path.originMicros() > best.originMicros())) {
        best = path;
      }
    }
    return best;
  }

  private boolean isLive(Path path) {
    return getMetricSeconds(path) < MAX_METRIC_SECONDS;
  }

  private long getMetricSeconds(Path path) {
    return (clock.getMonotonicMicros() - path.originMicros()) / Micros.SECOND;
  }
}
