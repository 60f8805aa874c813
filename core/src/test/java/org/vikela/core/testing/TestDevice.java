package org.vikela.core.testing;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.vikela.core.Device;
import org.vikela.core.Internals;
import org.vikela.core.PolicySet;
import org.vikela.core.Services;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.identity.Identity;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.cursor.CursorPublisher;
import org.vikela.core.message.note.CompressedEnvelope;
import org.vikela.core.platform.DeviceOutput;
import org.vikela.core.platform.MemoryCounter;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Platform;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.Reading;

/** A handset of a {@link TestNetwork}: a real {@link Device} with its flash, clocks and faults. */
public final class TestDevice {
  static final long WALL_EPOCH_MILLIS = 1_800_000_000_000L;
  private static final double DRIFT_LIMIT = 400e-6;

  private final TestNetwork network;
  private final EventQueue queue;
  private final SplittableRandom random;
  private final FaultyStore store;
  private final double clockRate;
  private final List<RadioEvent> pendingEvents = new ArrayList<>();
  private MemoryCounter counter = new MemoryCounter();
  private Identity identity;
  private DeviceSettings settings;
  private @Nullable Device device;
  private long clockOriginMicros;
  private long bootId;
  private long lastReadingMicros;
  private long wallOffsetMillis = WALL_EPOCH_MILLIS;
  private double remainingJoules = RadioProfile.ANDROID.budget().joules();
  private long timerMicros = Long.MAX_VALUE;
  private long timerSerial;
  private final Set<String> uplinkEndpoints = new LinkedHashSet<>();
  private boolean mainsPowered;
  private boolean paused;
  private boolean clockContinuous;

  TestDevice(
      TestNetwork network, Identity identity, DeviceSettings settings, SplittableRandom random) {
    this.network = network;
    this.identity = identity;
    this.settings = settings;
    this.random = random;
    queue = network.getQueue();
    store =
        new FaultyStore(
            batch -> network.notifyObservers(observer -> observer.onCommit(this, batch)));
    clockRate = 1 + random.nextDouble(-DRIFT_LIMIT, DRIFT_LIMIT);
  }

  /** Returns the roster index, which is also the radio address. */
  public int getIndex() {
    return identity.index();
  }

  public String getDeviceId() {
    return identity.getMember().enrolment().deviceId();
  }

  public Identity getIdentity() {
    return identity;
  }

  public FaultyStore getStore() {
    return store;
  }

  public MemoryCounter getCounter() {
    return counter;
  }

  public boolean isRunning() {
    return device != null;
  }

  public boolean isPaused() {
    return paused;
  }

  /**
   * Runs an app's call, then a step.
   *
   * @throws FaultyStore.CrashException if a scheduled crash interrupted the call
   */
  public <T extends @Nullable Object> T call(Function<Services, T> action) {
    try {
      return read(action);
    } finally {
      step();
    }
  }

  /** Runs an app's call that changes nothing, so that no step follows. */
  public <T extends @Nullable Object> T read(Function<Services, T> action) {
    try {
      return Objects.requireNonNull(device, "the device is not running")
          .call(takeReading(), action);
    } catch (FaultyStore.CrashException e) {
      crash();
      throw e;
    }
  }

  /** Discards the heap and every uncommitted write. */
  public void crash() {
    if (device != null) {
      store.losePower();
    }
    device = null;
    paused = false;
    pendingEvents.clear();
    scheduleTimer(Long.MAX_VALUE);
    network.getRadio().resetRadio(this);
  }

  /**
   * Starts the device, after a crash if it is running, with a new origin for its hardware clock.
   */
  public void boot() {
    crash();
    clockOriginMicros = random.nextLong(Micros.DAY) - (long) (queue.getNowMicros() * clockRate);
    bootId = random.nextLong();
    restartProcess();
  }

  /**
   * Starts the device, after a crash if it is running, under the same boot id and hardware clock.
   */
  public void restartProcess() {
    crash();
    Platform platform = new Platform(store, counter, random.split()::nextBytes);
    PolicySet policies =
        new PolicySet(
            network.selectRouter(settings),
            PolicySet.DEFAULT.listening(),
            PolicySet.DEFAULT.caching(),
            PolicySet.DEFAULT.crowd(),
            List.of(CursorPublisher.MIN_SENDERS, CompressedEnvelope.NOTICES));
    DeviceSettings effective =
        network.hasCompression ? settings : TestSettings.disableCompressionNotices(settings);
    device =
        new Device(
            identity,
            mainsPowered
                ? TestSettings.removeBudget(effective)
                    .withUplinkEndpoints(List.copyOf(uplinkEndpoints))
                : effective,
            policies,
            platform,
            takeReading());
    step();
  }

  /** Crashes the device and replaces its flash; an empty {@code snapshot} is a wipe. */
  public void restoreDisk(MemoryStore snapshot) {
    crash();
    store.restoreSnapshot(snapshot);
  }

  /** Swaps in a stopped, newly enrolled handset with empty flash. */
  public void replaceHandset(Identity replacement) {
    restoreDisk(new MemoryStore());
    counter = new MemoryCounter();
    identity = replacement;
  }

  /** Takes effect at the next boot. */
  public void setSettings(DeviceSettings settings) {
    this.settings = settings;
  }

  /** Reboots the device on mains power, and adds an uplink to each of {@code listeners}. */
  public void connectToMains(TestDevice... listeners) {
    boolean changed = !mainsPowered;
    mainsPowered = true;
    for (TestDevice listener : listeners) {
      changed |= uplinkEndpoints.add(listener.getDeviceId());
    }
    remainingJoules = RadioProfile.Budget.UNLIMITED.joules();
    if (changed) {
      boot();
    }
  }

  /** A paused device handles its events and timers only when it resumes. */
  public void setPaused(boolean paused) {
    this.paused = paused;
    step();
  }

  /** Makes the readings state, as a phone's do, that the hardware clock never stops. */
  public void markClockContinuous() {
    clockContinuous = true;
  }

  /** Ends a pause that the hardware clock did not count, as in a paused virtual machine. */
  public void resumeWithStoppedClock() {
    if (paused) {
      clockOriginMicros -= getMonotonicMicros() - lastReadingMicros;
      timerMicros = Long.MAX_VALUE;
      setPaused(false);
    }
  }

  public long getWallMillis() {
    return wallOffsetMillis + queue.getNowMicros() / Micros.MILLISECOND;
  }

  public void setWallMillis(long wallMillis) {
    wallOffsetMillis += wallMillis - getWallMillis();
  }

  /** Sets the battery reading, which stays constant; the next charge is always a day away. */
  /** Lowers the battery until it just has no energy for {@code use}. */
  public void drainBattery(EnergyUse use) {
    while (read(services -> Internals.getDiscovery(services).getSpareJoules(use)) > 0) {
      remainingJoules--;
    }
  }

  public void setRemainingJoules(double remainingJoules) {
    this.remainingJoules = remainingJoules;
  }

  /** Runs a step with {@code event}, unless the device is stopped. */
  public void deliverEvent(RadioEvent event) {
    if (device != null) {
      pendingEvents.add(event);
      step();
    }
  }

  @Override
  public String toString() {
    return getDeviceId();
  }

  public long getMonotonicMicros() {
    return clockOriginMicros + (long) (queue.getNowMicros() * clockRate);
  }

  private void step() {
    if (device == null || paused) {
      return;
    }
    List<RadioEvent> events = List.copyOf(pendingEvents);
    pendingEvents.clear();
    try {
      DeviceOutput output = device.step(takeReading(), events);
      output.commands().forEach(command -> network.getRadio().executeCommand(this, command));
      scheduleTimer(output.nextTimerMicros());
      network.notifyObservers(observer -> observer.onStepCompleted(this));
    } catch (FaultyStore.CrashException e) {
      crash();
    }
  }

  private void scheduleTimer(long dueMicros) {
    if (dueMicros == timerMicros) {
      return;
    }
    timerMicros = dueMicros;
    long serial = ++timerSerial;
    if (dueMicros != Long.MAX_VALUE) {
      long delayMicros = (long) Math.ceil((dueMicros - getMonotonicMicros()) / clockRate);
      queue.scheduleAfter(delayMicros + 1, () -> onTimerDue(serial));
    }
  }

  private void onTimerDue(long serial) {
    if (serial == timerSerial) {
      timerMicros = Long.MAX_VALUE;
      step();
    }
  }

  private Reading takeReading() {
    lastReadingMicros = getMonotonicMicros();
    return new Reading(
        getMonotonicMicros(),
        getWallMillis(),
        remainingJoules,
        Micros.DAY,
        bootId,
        clockContinuous);
  }
}
