package org.vikela.core.testing;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Identity;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.routing.Router;

/** Running devices in virtual time. Everything that happens follows from the seed and the calls. */
public final class TestNetwork {
  /** Devices are assigned to villages in index order. */
  public static final int DEVICES_PER_VILLAGE = 3;

  private static final long SESSION_TIMEOUT_MICROS = Micros.HOUR;

  private final EventQueue queue = new EventQueue();
  private final List<TestDevice> devices = new ArrayList<>();
  private final List<NetworkObserver> observers = new ArrayList<>();
  private final TestProgram program;
  private final TestRadio radio;
  private final TestInternet internet = new TestInternet(this);
  private Router.@Nullable Factory router;

  /** If false, no device sends a notice, so a body of repeated letters loads a link as it is. */
  final boolean hasCompression;

  public TestNetwork(int deviceCount) {
    this(1, deviceCount, DeviceSettings.DEFAULT);
  }

  /** Enrols and boots {@code deviceCount} devices, all of which may publish. */
  public TestNetwork(long seed, int deviceCount, DeviceSettings settings) {
    this(seed, deviceCount, settings, index -> false);
  }

  /**
   * The entries at the indexes that {@code readsCompressedNotes} accepts state that, and other
   * devices send notices. In any other network no note is compressed.
   */
  public TestNetwork(
      long seed, int deviceCount, DeviceSettings settings, IntPredicate readsCompressedNotes) {
    this(
        seed,
        IntStream.range(0, deviceCount).mapToObj(TestNetwork::createEnrolment).toList(),
        settings,
        readsCompressedNotes);
  }

  public TestNetwork(long seed, List<Enrolment> enrolments, DeviceSettings settings) {
    this(seed, enrolments, settings, index -> false);
  }

  private TestNetwork(
      long seed,
      List<Enrolment> enrolments,
      DeviceSettings settings,
      IntPredicate readsCompressedNotes) {
    SplittableRandom random = new SplittableRandom(seed);
    hasCompression = IntStream.range(0, enrolments.size()).anyMatch(readsCompressedNotes);
    program = new TestProgram(seed, enrolments, readsCompressedNotes);
    radio = new TestRadio(this, queue, random.split());
    for (int index = 0; index < enrolments.size(); index++) {
      addDevice(program.getIdentity(index), settings, random.nextLong());
    }
  }

  public static Enrolment createEnrolment(int index) {
    return new Enrolment(
        "device-" + index, "Device " + index, "village-" + index / DEVICES_PER_VILLAGE, true);
  }

  /** Boots another handset, which need not belong to this network's programme. */
  public TestDevice addDevice(Identity identity, DeviceSettings settings, long seed) {
    TestDevice device = new TestDevice(this, identity, settings, new SplittableRandom(seed));
    devices.add(device);
    device.boot();
    return device;
  }

  /** Reboots every device with {@code router}, which later devices also get. */
  public void setRouter(Router.Factory router) {
    this.router = router;
    devices.forEach(TestDevice::boot);
  }

  /** Returns the device with a roster {@code index}. A facility has an index too, but no device. */
  public TestDevice getDevice(int index) {
    return index < devices.size() && devices.get(index).getIndex() == index
        ? devices.get(index)
        : devices.stream().filter(device -> device.getIndex() == index).findFirst().orElseThrow();
  }

  public List<TestDevice> getDevices() {
    return devices;
  }

  public TestProgram getProgram() {
    return program;
  }

  public TestRadio getRadio() {
    return radio;
  }

  public TestInternet getInternet() {
    return internet;
  }

  public EventQueue getQueue() {
    return queue;
  }

  public long getNowMicros() {
    return queue.getNowMicros();
  }

  public void addObserver(NetworkObserver observer) {
    observers.add(observer);
  }

  /** Runs one session to its end for each consecutive pair of {@code path}. */
  public void runSessions(TestDevice... path) {
    for (int index = 1; index < path.length; index++) {
      radio.openLink(path[index - 1], path[index]);
      runUntilLinksClose();
    }
  }

  public void runUntilLinksClose() {
    runUntil(() -> radio.getLinkCount() == 0, SESSION_TIMEOUT_MICROS);
  }

  public void runFor(long durationMicros) {
    queue.runUntil(() -> false, durationMicros);
  }

  /** Runs until {@code condition} holds, and fails if that takes over {@code timeoutMicros}. */
  public void runUntil(BooleanSupplier condition, long timeoutMicros) {
    if (!queue.runUntil(condition, timeoutMicros)) {
      throw new AssertionError("the condition did not hold within " + timeoutMicros + " us");
    }
  }

  Router.Factory selectRouter(DeviceSettings settings) {
    return router != null ? router : TestRouters.getFactory(settings.policies().routing());
  }

  void notifyObservers(Consumer<NetworkObserver> notification) {
    observers.forEach(notification);
  }
}
