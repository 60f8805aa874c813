package org.vikela.core.burn;

import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Micros;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/** One seed's run: app calls and contacts, with or without random faults, then a progress check. */
final class BurnRun {
  private static final long GATHERING_MICROS = 10 * Micros.MINUTE;

  private final World world;
  private final TestNetwork network;
  private final NoteWorkload notes;
  private final FileWorkload files;
  private final FileChecker fileChecker;
  private final FaultInjector faults;
  private final PromiseMonitor monitor;
  private final HandoverCutter cutter;
  private boolean cancelsNotes;
  private @Nullable HubWorkload hubs;
  private final ManualWorkload manual;

  BurnRun(long seed) {
    world = new World(seed);
    network = world.network;
    notes = new NoteWorkload(world);
    files = new FileWorkload(world);
    fileChecker = new FileChecker(world, files.getTitles());
    faults = new FaultInjector(world);
    monitor = new PromiseMonitor(world, notes.getSubmissions(), fileChecker);
    network.addObserver(monitor);
    cutter = new HandoverCutter(world);
    network.addObserver(cutter);
    manual = new ManualWorkload(world, seed);
    network.addObserver(manual);
  }

  void enableCancellations() {
    cancelsNotes = true;
  }

  void enableHubs(long seed) {
    hubs = new HubWorkload(world, getAuthority(), seed);
  }

  World getWorld() {
    return world;
  }

  FileChecker getFileChecker() {
    return fileChecker;
  }

  TestAuthority getAuthority() {
    return faults.getAuthority();
  }

  TestAuthority addLaptop(String name) {
    return faults.addLaptop(name);
  }

  /** Most actions follow within milliseconds, so they fall inside the sessions of earlier ones. */
  void runActions(int actionCount, boolean withFaults) {
    cutter.setEnabled(withFaults);
    long gatheringEndMicros = 0;
    for (int index = 0; index < actionCount; index++) {
      if (network.getDevices().size() == World.CROWD_SIZE && index == actionCount / 3) {
        network.getRadio().startGathering(GATHERING_MICROS);
        gatheringEndMicros = network.getNowMicros() + GATHERING_MICROS;
      }
      switch (world.random.nextInt(withFaults ? 9 : 6)) {
        case 0 -> notes.sendRandomNote();
        case 1 ->
            relayThroughCarrier(cancelsNotes ? notes.sendAndCancelNotes() : notes.sendRandomNote());
        case 2 -> files.runRandomCall();
        case 3, 4 -> startContacts(1);
        case 5 -> startContacts(world.random.nextInt(2, 5));
        default -> faults.injectFault();
      }
      manual.runRandomCall();
      if (hubs != null) {
        hubs.runRandomAction();
      }
      long maxIdleMicros =
          network.getNowMicros() < gatheringEndMicros ? 3 * Micros.MINUTE : Micros.DAY;
      boolean idle = world.random.nextInt(4) == 0;
      network.runFor(
          idle
              ? world.pickLogUniform(Micros.SECOND, maxIdleMicros)
              : world.random.nextLong(1, 150 * Micros.MILLISECOND));
      faults.bootStoppedDevices(withFaults ? 0.4 : 1);
    }
    cutter.setEnabled(false);
  }

  /** Ends all faults, and returns the run's notes. */
  NoteWorkload stopFaults() {
    faults.stopFaults();
    return notes;
  }

  /** Returns a digest of every commit and frame of the run. */
  byte[] verifyProgress() {
    if (hubs != null) {
      hubs.stopFaults();
    }
    faults.stopFaults();
    if (hubs != null) {
      new ProgressCheck(world, notes, files, fileChecker).verifyProgressOverHubs(hubs);
    }
    new ProgressCheck(world, notes, files, fileChecker).verifyProgress();
    FleetCheck.verifyReportsArrive(world, getAuthority());
    manual.importAllFiles();
    return monitor.finishTraceDigest();
  }

  /** Ends all faults, and verifies what narrowband links alone must deliver. */
  void verifyProgressOverGateways(GatewayWorkload gateways) {
    if (hubs != null) {
      hubs.stopFaults();
    }
    faults.stopFaults();
    getAuthority().pushRoster(world.listEnrolled().toArray(TestDevice[]::new));
    gateways.verifyProgress(notes);
  }

  void verifyProgressWithoutReboot() {
    faults.stopFaults();
    new ProgressCheck(world, notes, files, fileChecker).verifyProgressWithoutReboot();
    FleetCheck.verifyReportsArrive(world, getAuthority());
  }

  /** Spends a note's tokens at once; half the carriers are delayed, so later notes overtake it. */
  private void relayThroughCarrier(Submission note) {
    TestDevice carrier = world.pickOtherDevice(note.sender);
    network.getRadio().openLink(note.sender, carrier);
    if (!carrier.equals(note.destination) && world.random.nextBoolean()) {
      network
          .getQueue()
          .scheduleAfter(
              Micros.SECOND / 4, () -> network.getRadio().openLink(carrier, note.destination));
    }
  }

  /** Links that open at one instant make handovers of notes and of custody overlap and cross. */
  private void startContacts(int contactCount) {
    TestDevice next = world.pickDevice();
    for (int index = 0; index < contactCount; index++) {
      TestDevice first = next;
      TestDevice second = world.pickPeer(first);
      network.getRadio().openLink(first, second);
      network.getRadio().startContact(first, second);
      long durationMicros = world.pickLogUniform(50 * Micros.MILLISECOND, Micros.MINUTE);
      network
          .getQueue()
          .scheduleAfter(durationMicros, () -> network.getRadio().endContact(first, second));
      next = second;
    }
  }
}
