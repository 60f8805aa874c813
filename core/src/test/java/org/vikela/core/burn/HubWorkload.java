package org.vikela.core.burn;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInternet;
import org.vikela.core.testing.TestNetwork;

/**
 * Gives a run one or two hubs, sites on mains power, and phones whose coverage flaps. It cuts
 * uplinks silently, also between two frames, partitions pairs and wipes hubs.
 */
final class HubWorkload implements NetworkObserver {
  private static final int FRAMES_PER_CUT = 150;

  /** Covers several of a phone's polls, and the attempts of a note that has no spare token. */
  private static final long PROGRESS_MICROS = 6 * Micros.HOUR;

  private final World world;
  private final TestNetwork network;
  private final TestInternet internet;
  private final TestAuthority authority;
  private final SplittableRandom random;
  private final List<TestDevice> hubs = new ArrayList<>();
  private final Set<TestDevice> sites = new HashSet<>();
  private boolean faultsEnabled = true;

  HubWorkload(World world, TestAuthority authority, long seed) {
    this.world = world;
    this.authority = authority;
    network = world.network;
    internet = network.getInternet();
    random = new SplittableRandom(~seed);
    Stream.generate(this::pickDevice).limit(random.nextInt(1, 3)).distinct().forEach(hubs::add);
    authority.setHubs(hubs.toArray(TestDevice[]::new));
    sites.addAll(hubs);
    for (TestDevice device : network.getDevices()) {
      if (random.nextInt(3) == 0 && sites.add(device)) {
        device.connectToMains();
        internet.connect(device);
      }
    }
    network.addObserver(this);
  }

  void runRandomAction() {
    TestDevice device = pickDevice();
    int action = random.nextInt(40);
    if (action < 16 && !sites.contains(device)) {
      internet.startCoverage(device, pickLogUniform(2_000, 200_000), random.nextBoolean());
      scheduleEnd(Micros.HOUR, () -> internet.endCoverage(device));
    } else if (action == 16) {
      TestDevice hub = hubs.get(random.nextInt(hubs.size()));
      if (!hub.equals(device)) {
        internet.setBlocked(device, hub, true);
        scheduleEnd(6 * Micros.HOUR, () -> internet.setBlocked(device, hub, false));
      }
    } else if (action == 17 && hubs.contains(device)) {
      world.restoreDisk(device, new MemoryStore());
      world.countEvent("hub wiped");
    }
  }

  @Override
  public void onFrameSent(TestDevice sender, TestDevice receiver, Frame frame) {
    if (faultsEnabled
        && internet.countLinks(sender) > 0
        && random.nextInt(FRAMES_PER_CUT) == 0
        && !internet.isBlocked(sender, receiver)) {
      internet.setBlocked(sender, receiver, true);
      network
          .getQueue()
          .scheduleAfter(Micros.SECOND, () -> internet.setBlocked(sender, receiver, false));
      world.countEvent("uplink cut between frames");
    }
  }

  void stopFaults() {
    faultsEnabled = false;
  }

  /**
   * Connects every device, runs {@code verifier} once hubs alone must have delivered everything,
   * and disconnects them for good. It skips the verifier if no hub is left.
   */
  void verifyProgress(Runnable verifier) {
    authority.pushRoster(world.listEnrolled().toArray(TestDevice[]::new));
    network.getDevices().forEach(internet::connect);
    network.runFor(PROGRESS_MICROS);
    if (!world.revoked.containsAll(hubs)) {
      world.countEvent("progress over hubs alone");
      verifier.run();
    }
    for (TestDevice device : network.getDevices()) {
      internet.endCoverage(device);
      device.deliverEvent(new RadioEvent.NetworkChanged(false, false));
    }
    network.runFor(Micros.HOUR);
  }

  /** Returns whether a note with this expiry outlives {@link #verifyProgress}. */
  boolean outlivesProgress(long expiryMicros) {
    return expiryMicros > network.getNowMicros() + PROGRESS_MICROS + Micros.HOUR;
  }

  private void scheduleEnd(long maxMicros, Runnable action) {
    network.getQueue().scheduleAfter(pickLogUniform(Micros.SECOND, maxMicros), action);
  }

  private long pickLogUniform(long minimum, long maximum) {
    return (long)
        Math.exp(random.nextDouble(Math.log((double) minimum), Math.log((double) maximum)));
  }

  private TestDevice pickDevice() {
    return network.getDevices().get(random.nextInt(network.getDevices().size()));
  }
}
