package org.vikela.core.burn;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.vikela.core.Services;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Policies;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.testing.FaultyStore;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.testing.TestRouters;
import org.vikela.core.testing.TestSettings;

/** One run's network and random source, and the ground truth about its faults. */
final class World {
  /** Enough devices to form a crowd; one seed in {@link #CROWD_SEED_INTERVAL} has this many. */
  static final int CROWD_SIZE = 15;

  private static final int CROWD_SEED_INTERVAL = 25;
  private static final List<Integer> COPY_LIMITS = List.of(2, 3, 3, 4, 6, 16);
  private static final List<String> ROUTERS =
      List.of(
          Policies.OWN,
          Policies.OWN,
          "spray-and-wait",
          TestRouters.SPRAY_AND_CLIMB,
          TestRouters.CLIMB);

  final SplittableRandom random;
  final DeviceSettings settings;
  final TestNetwork network;
  final DiskHistory disks = new DiskHistory(this);

  /** The true time of each device's latest wipe, rollback or replacement. */
  final Map<TestDevice, Long> diskLossMicros = new HashMap<>();

  /** The true time at which each device's counter was last restored, lost or replaced. */
  final Map<TestDevice, Long> counterLossMicros = new HashMap<>();

  /** The notes whose cancellation an app's call has returned. */
  final Set<Long> acknowledgedCancellations = new HashSet<>();

  /** Devices whose disk was swapped and which have not loaded it yet. */
  final Set<TestDevice> unloaded = new HashSet<>();

  /** Devices whose counter has ever been restored. */
  final Set<TestDevice> rewoundCounters = new HashSet<>();

  final Set<TestDevice> revoked = new HashSet<>();

  /** The generation of each device's latest revoked handset, which may have been replaced since. */
  final Map<TestDevice, Integer> revokedGenerations = new HashMap<>();

  /** How often each kind of event occurred; shows that the seeds reach the cases they should. */
  final Map<String, Long> eventCounts = new TreeMap<>();

  /** Gives each note of a workload its final form. */
  BiFunction<TestDevice, NoteRequest, NoteRequest> requestEditor = (sender, request) -> request;

  World(long seed) {
    boolean hasText = seed >= TextWorkload.FIRST_SEED;
    random = new SplittableRandom(seed);
    settings =
        TestSettings.create(pickFrom(ROUTERS), pickFrom(COPY_LIMITS), FileWorkload.CACHE_BYTES);
    network =
        new TestNetwork(
            random.nextLong(),
            seed % CROWD_SEED_INTERVAL == 0 ? CROWD_SIZE : random.nextInt(3, 9),
            settings,
            index -> hasText && (seed + index) % 4 != 0);
    network.addObserver(disks);
    if (hasText) {
      requestEditor = (sender, request) -> TextWorkload.replaceBody(request);
      network.addObserver(new TextWorkload(this));
    }
  }

  static int getGeneration(TestDevice device) {
    return device.getIdentity().getMember().generation();
  }

  <T> T pickFrom(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  TestDevice pickDevice() {
    return pickFrom(network.getDevices());
  }

  TestDevice pickOtherDevice(TestDevice excluded) {
    int deviceCount = network.getDevices().size();
    return network
        .getDevices()
        .get((findPosition(excluded) + random.nextInt(1, deviceCount)) % deviceCount);
  }

  /** Devices mostly meet their neighbors in index order, so that notes need carriers. */
  TestDevice pickPeer(TestDevice device) {
    int index = findPosition(device) + (random.nextBoolean() ? 1 : -1);
    boolean adjacent = index >= 0 && index < network.getDevices().size() && random.nextInt(8) > 0;
    return adjacent ? network.getDevices().get(index) : pickOtherDevice(device);
  }

  /** A clone has the position of its original. */
  private int findPosition(TestDevice device) {
    return network.getDevices().indexOf(network.getDevice(device.getIndex()));
  }

  /** Returns a value that is uniform on a logarithmic scale. */
  long pickLogUniform(long minimum, long maximum) {
    return (long)
        Math.exp(random.nextDouble(Math.log((double) minimum), Math.log((double) maximum)));
  }

  List<TestDevice> listEnrolled() {
    return network.getDevices().stream().filter(device -> !revoked.contains(device)).toList();
  }

  /**
   * Returns whether the handset of {@code device} with {@code generation} was revoked or replaced.
   */
  boolean isWithdrawn(TestDevice device, long generation) {
    return revoked.contains(device) || generation < getGeneration(device);
  }

  /**
   * Returns whether {@code reader} may ever have had to quarantine a handset of {@code sender}: a
   * revocation has named that, or {@code reader} has lost data and may have forgotten another one.
   */
  boolean mayBeSuspect(TestDevice reader, TestDevice sender, long incarnation) {
    return revokedGenerations.getOrDefault(sender, -1) >= Member.getGenerationOf(incarnation)
        || mayHaveForgottenRevocation(reader);
  }

  boolean mayHaveForgottenRevocation(TestDevice reader) {
    return !revokedGenerations.isEmpty() && hasLostDiskSince(reader, 0);
  }

  /** Stops {@code device} and replaces its store. Its counter must already have its next value. */
  void restoreDisk(TestDevice device, MemoryStore snapshot) {
    device.restoreDisk(snapshot);
    diskLossMicros.put(device, network.getNowMicros());
    unloaded.add(device);
    disks.recordRestore(device, snapshot);
  }

  boolean hasLostDiskSince(TestDevice device, long startMicros) {
    return diskLossMicros.getOrDefault(device, -1L) >= startMicros;
  }

  /** Returns the answer to an app's call, or nothing if the device is down, full or refuses. */
  <T> Optional<T> tryCall(TestDevice device, Function<Services, T> action) {
    try {
      return device.isRunning() && !device.isPaused()
          ? Optional.of(device.call(action))
          : Optional.empty();
    } catch (FaultyStore.CrashException | StoreFullException | RequestRejectedException e) {
      countEvent("call failed with " + e.getClass().getSimpleName());
      return Optional.empty();
    }
  }

  void countEvent(String name) {
    eventCounts.merge(name, 1L, Long::sum);
  }

  /** Fails the run unless {@code condition} holds; formats the message only then. */
  void assertTrue(boolean condition, String violation, Object... subjects) {
    if (!condition) {
      throw new AssertionError(
          violation + " at " + network.getNowMicros() + " us: " + Arrays.toString(subjects));
    }
  }
}
