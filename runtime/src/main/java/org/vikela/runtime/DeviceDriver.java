package org.vikela.runtime;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.core.Device;
import org.vikela.core.Services;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.DeviceOutput;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.Reading;
import org.vikela.core.platform.StoreFullException;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.driver.DeviceUnavailableException;
import org.vikela.runtime.driver.Radio;

/**
 * Serializes a device's API calls, radio events and timers, each on the thread that has it. The
 * lock is fair, so a file transfer cannot starve an urgent send.
 */
final class DeviceDriver implements DeviceAccess, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DeviceDriver.class);
  private static final long FAILED_STEP_RETRY_MICROS = Micros.SECOND;

  /** A thread's wait does not count suspend, but the device's clock does. */
  private static final long MAX_WAIT_MICROS = 2 * Micros.SECOND;

  /** Runs after each step, while the device is locked. */
  interface StepListener {
    void finishStep(boolean committed);
  }

  private final Device device;
  private final Radio radio;
  private final Supplier<Reading> sensors;
  private final LongConsumer wakeScheduler;
  private final ReentrantLock lock = new ReentrantLock(true);
  private final Condition timerChanged = lock.newCondition();
  private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();
  private final EventCoalescer coalescer = new EventCoalescer();
  private final WriteBackoff writeBackoff;
  private StepListener stepListener = committed -> {};
  private long nextTimerMicros;

  /** {@code wakeScheduler} has the contract of {@link DeviceHost#scheduleWake}. */
  DeviceDriver(Device device, Radio radio, Supplier<Reading> sensors, LongConsumer wakeScheduler) {
    this.wakeScheduler = wakeScheduler;
    this.sensors = sensors;
    this.device = device;
    this.radio = radio;
    writeBackoff =
        new WriteBackoff(
            () -> sensors.get().monotonicMicros(),
            () -> query(services -> services.status().getFreeBytes()));
  }

  void startDevice(StepListener listener) {
    stepListener = listener;
    runStep();
    radio.startReporting(new BulkGate(this::handleEvents));
    DaemonThreads.startThread("device-timer", this::runTimers);
  }

  /** Returns after {@link #close}, or throws the storage failure that stopped the device. */
  void waitUntilStopped() {
    stopped.join();
  }

  void requestStep() {
    lock.lock();
    try {
      setTimer(0);
    } finally {
      lock.unlock();
    }
  }

  @Override
  public <T> T call(Function<Services, T> action) {
    return query(
        services -> {
          setTimer(0);
          return action.apply(services);
        });
  }

  @Override
  public DeviceAccess applyBackoff(String key, int byteCount) {
    return new DeviceAccess() {
      @Override
      public <T> T call(Function<Services, T> action) {
        lock.lock();
        try {
          return writeBackoff.runWrite(key, byteCount, () -> DeviceDriver.this.call(action));
        } finally {
          lock.unlock();
        }
      }
    };
  }

  @Override
  public <T> T query(Function<Services, T> action) {
    lock.lock();
    try {
      if (stopped.isDone()) {
        throw new DeviceUnavailableException("the device has stopped");
      }
      return device.call(sensors.get(), action);
    } catch (UncheckedIOException | Error e) {
      stopped.completeExceptionally(e);
      throw e;
    } catch (RuntimeException e) {
      // The device may have discarded its heap state; a step loads it and resets the radio.
      setTimer(0);
      throw e;
    } finally {
      lock.unlock();
    }
  }

  @Override
  public void close() {
    lock.lock();
    try {
      if (stopped.complete(true)) {
        device.saveSoftState(sensors.get());
      }
    } catch (StoreFullException e) {
      LOG.warn("Learned contact statistics were not saved: the storage is full");
    } finally {
      timerChanged.signalAll();
      lock.unlock();
    }
  }

  private void runTimers() {
    try {
      while (waitForTimer()) {
        runStep();
      }
    } catch (InterruptedException e) {
      stopped.completeExceptionally(e);
    }
  }

  private boolean waitForTimer() throws InterruptedException {
    lock.lock();
    try {
      while (!stopped.isDone()) {
        long delayMicros = nextTimerMicros - sensors.get().monotonicMicros();
        if (delayMicros <= 0) {
          return true;
        }
        timerChanged.await(Math.min(delayMicros, MAX_WAIT_MICROS), TimeUnit.MICROSECONDS);
      }
      return false;
    } finally {
      lock.unlock();
    }
  }

  private void handleEvents(List<RadioEvent> events) {
    lock.lock();
    try {
      if (!stopped.isDone()) {
        long dueMicros = coalescer.addEvents(events);
        if (dueMicros == EventCoalescer.IMMEDIATE || dueMicros <= sensors.get().monotonicMicros()) {
          runStep();
        } else if (dueMicros < nextTimerMicros) {
          setTimer(dueMicros);
        }
      }
    } finally {
      lock.unlock();
    }
  }

  private void runStep() {
    lock.lock();
    try {
      if (!stopped.isDone()) {
        wakeScheduler.accept(0);
        Reading reading = sensors.get();
        DeviceOutput output = device.step(reading, coalescer.takeEvents());
        if (output.coalescingMicros() > 0) {
          coalescer.setIntervalEnd(reading.monotonicMicros() + output.coalescingMicros());
        }
        output.commands().forEach(radio::executeCommand);
        stepListener.finishStep(output.commitCount() > 0);
        setTimer(output.nextTimerMicros());
      }
    } catch (UncheckedIOException | Error e) {
      // The last commit's outcome is unknown, and only recovery in a new process can tell.
      stopped.completeExceptionally(e);
    } catch (RuntimeException e) {
      LOG.error("A step failed; the device reloads its state from the store", e);
      setTimer(sensors.get().monotonicMicros() + FAILED_STEP_RETRY_MICROS);
    } finally {
      lock.unlock();
    }
  }

  private void setTimer(long dueMicros) {
    if (dueMicros < nextTimerMicros) {
      timerChanged.signalAll();
    }
    nextTimerMicros = dueMicros;
    wakeScheduler.accept(dueMicros);
  }
}
