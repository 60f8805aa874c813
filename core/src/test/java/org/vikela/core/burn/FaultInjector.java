package org.vikela.core.burn;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Roster;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/** Starts random faults, each of which ends by itself. */
final class FaultInjector {
  private static final long MAX_FAULT_MICROS = 6 * Micros.HOUR;

  private static final int TOGGLE_COUNT = 100;
  private static final long TOGGLE_MICROS = 40 * Micros.MILLISECOND;

  private static final long MAX_DOWNTIME_MICROS = 3 * Micros.DAY;

  /** Enrolments stop at this size, so that no run becomes a crowd by them. */
  private static final int MAX_ENROLLED_COUNT = 10;

  private record Snapshot(
      MemoryStore store,
      long counter,
      byte[] records,
      List<byte[]> rosterRecords,
      int generation) {}

  private final World world;
  private final TestNetwork network;
  private final TestAuthority authority;
  private final List<TestAuthority> laptops = new ArrayList<>();
  private final Map<TestDevice, List<Snapshot>> snapshots = new HashMap<>();
  private final Map<TestDevice, Long> offUntilMicros = new HashMap<>();
  private final List<Consumer<TestDevice>> faults = new ArrayList<>();

  /** Each seed enables its own subset of faults, so that no kind masks another in every run. */
  FaultInjector(World world) {
    this.world = world;
    network = world.network;
    authority = new TestAuthority(network);
    laptops.add(authority);
    faults.add(device -> network.getRadio().scheduleCut(world.random.nextInt(16)));
    addFault(4, device -> device.getStore().scheduleCrash(world.random.nextInt(6)));
    addFault(1, TestDevice::crash);
    addFault(1, this::switchOff);
    addFault(1, this::pauseDevice);
    addFault(1, this::fillDisk);
    addFault(3, device -> network.getDevices().forEach(this::toggleFreeSpace));
    addFault(1, this::stepWallClock);
    if (world.random.nextBoolean()) {
      addFault(4, this::snapshotOrRollBack);
      addFault(1, device -> world.restoreDisk(device, new MemoryStore()));
      addFault(1, this::changeRoster);
      addFault(1, device -> enrollDevice());
      if (world.random.nextBoolean()) {
        addFault(2, this::restoreWithCounter);
        addFault(1, this::loseCounter);
      }
    }
  }

  TestAuthority getAuthority() {
    return authority;
  }

  /** Returns a copy of the first laptop, which from now on enrols, replaces and revokes too. */
  TestAuthority addLaptop(String name) {
    TestAuthority laptop = authority.copyLaptop(name);
    laptops.add(laptop);
    return laptop;
  }

  void injectFault() {
    world.pickFrom(faults).accept(world.pickDevice());
  }

  /** Boots each stopped device with {@code probability}. */
  void bootStoppedDevices(double probability) {
    for (TestDevice device : network.getDevices()) {
      boolean off = network.getNowMicros() < offUntilMicros.getOrDefault(device, 0L);
      if (device.isRunning() || off || world.random.nextDouble() >= probability) {
        continue;
      }
      if (world.random.nextBoolean()) {
        device.boot();
      } else {
        device.restartProcess();
      }
    }
  }

  void stopFaults() {
    network.getRadio().scheduleCut(-1);
    network.getDevices().forEach(device -> device.getStore().scheduleCrash(-1));
    offUntilMicros.clear();
    bootStoppedDevices(1);
    network.runFor(MAX_FAULT_MICROS + Micros.HOUR);
    network.getDevices().forEach(world.disks::checkFenced);
  }

  private void addFault(int weight, Consumer<TestDevice> fault) {
    if (world.random.nextInt(4) > 0) {
      faults.addAll(Collections.nCopies(weight, fault));
    }
  }

  private void switchOff(TestDevice device) {
    device.crash();
    offUntilMicros.put(
        device, network.getNowMicros() + world.pickLogUniform(Micros.MINUTE, MAX_DOWNTIME_MICROS));
  }

  private void pauseDevice(TestDevice device) {
    device.setPaused(true);
    scheduleEnd(
        world.random.nextBoolean()
            ? () -> device.setPaused(false)
            : device::resumeWithStoppedClock);
  }

  private void fillDisk(TestDevice device) {
    device.getStore().setFull(true, world.random.nextBoolean());
    scheduleEnd(() -> device.getStore().setFull(false, false));
  }

  /** A device that accepts an offer and then lacks space refuses the transfer. */
  private void toggleFreeSpace(TestDevice device) {
    for (int index = 0; index < TOGGLE_COUNT; index++) {
      boolean low = index % 2 == 0;
      network
          .getQueue()
          .scheduleAfter(index * TOGGLE_MICROS, () -> device.getStore().setLowOnSpace(low));
    }
  }

  private void stepWallClock(TestDevice device) {
    long stepMillis = world.random.nextLong(-30, 31) * Micros.DAY / Micros.MILLISECOND;
    device.setWallMillis(world.random.nextInt(3) == 0 ? 0 : device.getWallMillis() + stepMillis);
  }

  private void snapshotOrRollBack(TestDevice device) {
    List<Snapshot> earlier = snapshots.getOrDefault(device, List.of());
    if (earlier.isEmpty() || world.random.nextInt(3) == 0) {
      for (TestDevice other : network.getDevices()) {
        snapshots
            .computeIfAbsent(other, key -> new ArrayList<>())
            .add(
                new Snapshot(
                    world.disks.takeSnapshot(other),
                    other.getCounter().read(),
                    other.getCounter().readRecords(),
                    List.copyOf(other.getCounter().getRosterRecords()),
                    World.getGeneration(other)));
      }
    } else {
      world.restoreDisk(device, world.pickFrom(earlier).store());
    }
  }

  /** Restores an image of the whole handset, which only a peer can detect. */
  private void restoreWithCounter(TestDevice device) {
    List<Snapshot> images =
        snapshots.getOrDefault(device, List.of()).stream()
            .filter(snapshot -> snapshot.generation() == World.getGeneration(device))
            .toList();
    if (images.isEmpty()) {
      snapshotOrRollBack(device);
      return;
    }
    Snapshot image = world.pickFrom(images);
    device.getCounter().write(image.counter());
    replaceCounterRecords(device, image.records(), image.rosterRecords());
    world.rewoundCounters.add(device);
    world.restoreDisk(device, image.store());
    world.countEvent("restored with the counter");
  }

  /** Loses the counter alone, or with a wipe or restore of the store. */
  private void loseCounter(TestDevice device) {
    List<MemoryStore> stores =
        new ArrayList<>(List.of(world.disks.takeSnapshot(device), new MemoryStore()));
    snapshots.getOrDefault(device, List.of()).forEach(snapshot -> stores.add(snapshot.store()));
    device.getCounter().write(CommitCounter.LOST);
    world.restoreDisk(device, world.pickFrom(stores));
    replaceCounterRecords(device, new byte[0], List.of());
    world.countEvent("counter lost");
  }

  private void enrollDevice() {
    if (network.getDevices().size() < MAX_ENROLLED_COUNT) {
      if (laptops.size() == 1) {
        authority.enrollDevice(world.settings);
      } else {
        selectLaptop(laptops, "enrolment")
            .enrollDevice(TestNetwork.createEnrolment(network.getDevices().size()), world.settings);
      }
      world.countEvent("device enrolled");
    }
  }

  private void changeRoster(TestDevice device) {
    if (world.random.nextBoolean()) {
      device.getCounter().write(0);
      world.restoreDisk(device, new MemoryStore());
      replaceCounterRecords(device, new byte[0], List.of());

      world.revoked.remove(device);
      selectLaptop(listInformedLaptops(device), "replacement").replaceHandset(device);
    } else {
      revokeDevice(device);
    }
  }

  /** Tells one other device. Does nothing while another device is revoked. */
  void revokeDevice(TestDevice device) {
    if (world.revoked.isEmpty()) {
      world.revoked.add(device);
      world.revokedGenerations.put(device, World.getGeneration(device));
      Roster roster = selectLaptop(listInformedLaptops(device), "revocation").revokeDevice(device);
      world.tryCall(
          world.pickOtherDevice(device), services -> TestAuthority.importRoster(services, roster));
    }
  }

  /** Returns the laptops that know the current handset of {@code device}. */
  private List<TestAuthority> listInformedLaptops(TestDevice device) {
    return laptops.stream()
        .filter(
            laptop -> {
              Member known = laptop.getAuthority().findMember(device.getDeviceId());
              return laptops.size() == 1
                  || (known != null && known.generation() == World.getGeneration(device));
            })
        .toList();
  }

  /** Draws no random number for one candidate, so a run with one laptop keeps its history. */
  private TestAuthority selectLaptop(List<TestAuthority> candidates, String change) {
    TestAuthority laptop = candidates.size() == 1 ? candidates.get(0) : world.pickFrom(candidates);
    if (!laptop.equals(authority)) {
      world.countEvent(change + " by another laptop");
    }
    return laptop;
  }

  private void replaceCounterRecords(
      TestDevice device, byte[] records, List<byte[]> rosterRecords) {
    device.getCounter().getRosterRecords().clear();
    device.getCounter().appendRosterRecords(rosterRecords);
    device.getCounter().writeRecords(records);
    world.counterLossMicros.put(device, network.getNowMicros());
  }

  private void scheduleEnd(Runnable action) {
    network
        .getQueue()
        .scheduleAfter(world.pickLogUniform(Micros.MILLISECOND, MAX_FAULT_MICROS), action);
  }
}
