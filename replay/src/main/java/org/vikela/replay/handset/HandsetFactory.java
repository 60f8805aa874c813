package org.vikela.replay.handset;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.vikela.baselines.Baselines;
import org.vikela.core.Device;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.platform.Platform;
import org.vikela.core.platform.Reading;
import org.vikela.core.platform.ReceiptObserver;
import org.vikela.core.platform.Store;
import org.vikela.replay.settings.RandomStream;
import org.vikela.replay.settings.RunSettings;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.PlannedTrip;

/** What the handsets of one process share: the roster, the settings and the titles. Thread-safe. */
public final class HandsetFactory {
  private final List<DeviceSpec> devices;
  private final RunSettings settings;
  private final SeededProgram program;
  private final WorkloadContent content;

  /**
   * Enrols every device of the scenario, with the right to publish.
   *
   * @param fileSizes the nominal size of every title by file id
   */
  public HandsetFactory(
      List<DeviceSpec> devices, Map<String, Long> fileSizes, RunSettings settings) {
    this.devices = devices;
    this.settings = settings;
    program = new SeededProgram(settings.seed(), devices, settings.getProgramSettings());
    content = new WorkloadContent(devices, fileSizes, settings.fileScale());
  }

  public PublicKeys getProgramKeys() {
    return program.getProgramKeys();
  }

  public Handset createHandset(int device, HandsetStorage storage) {
    return new Handset(this, device, storage);
  }

  /** Returns whether {@code trip} is in the seeded share that users declare. */
  boolean isDeclared(PlannedTrip trip) {
    long rowSeed = (settings.seed() << Integer.SIZE) ^ trip.rowIndex();
    return new SplittableRandom(rowSeed).nextDouble() < settings.getDeclaredTripShare();
  }

  long getReplacedMicros(int device) {
    return devices.get(device).lifecycle().replacedMicros();
  }

  int getStatusCount() {
    return settings.getStatusCount();
  }

  SeededProgram getProgram() {
    return program;
  }

  WorkloadContent getContent() {
    return content;
  }

  /**
   * Boots the identity of {@code rosterMicros} with entropy that differs for each seed, device and
   * boot.
   */
  Device bootDevice(
      int device,
      Store store,
      CommitCounter counter,
      ReceiptObserver receiptObserver,
      long timeMicros,
      long rosterMicros,
      Reading reading) {
    SplittableRandom random =
        new SplittableRandom(
            RandomStream.ENTROPY.drawLong(settings.seed(), device, timeMicros, counter.read()));
    return new Device(
        program.getIdentity(device, rosterMicros),
        settings.getDeviceSettings(devices.get(device)),
        Baselines.selectPolicies(settings.device().policies()),
        new Platform(store, counter, random::nextBytes, receiptObserver),
        reading);
  }
}
