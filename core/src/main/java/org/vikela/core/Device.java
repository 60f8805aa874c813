package org.vikela.core;

import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Identity;
import org.vikela.core.kernel.DamageLog;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.ProcessHistory;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.StaleStoreException;
import org.vikela.core.kernel.Timers;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.Priority;
import org.vikela.core.migration.Format2Migration;
import org.vikela.core.migration.Format3Migration;
import org.vikela.core.platform.AuditEvent;
import org.vikela.core.platform.CounterRecord;
import org.vikela.core.platform.DeviceOutput;
import org.vikela.core.platform.Platform;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.Reading;
import org.vikela.core.platform.StoreDamagedException;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.session.CommitBackoff;

/**
 * One handset as a deterministic state machine. It starts no thread and reads no clock; the host
 * calls it from one thread at a time. Nothing leaves a call before the writes it depends on are
 * durable.
 */
public final class Device {
  /** After a commit fails for lack of space, timers wait this long before they try again. */
  private static final long FULL_STORE_RETRY_MICROS = 5 * Micros.MINUTE;

  /** The limit on that wait while no space is freed. Each failure repeats all open sessions. */
  private static final long MAX_FULL_STORE_RETRY_MICROS = Micros.HOUR;

  /** Each repair removes the damage that was found, so only a disk that keeps failing gets here. */
  private static final int MAX_DAMAGED_ATTEMPTS = 16;

  private final Identity identity;
  private final DeviceSettings settings;
  private final PolicySet policies;
  private final Platform platform;
  private final DeviceClock clock;
  private final long firstIncarnation;
  private final FlashShortage flashShortage = new FlashShortage();
  private final CommitBackoff commitBackoff = new CommitBackoff();
  private final ProcessHistory history = new ProcessHistory();
  private @Nullable Features features;
  private boolean essentialCommitPending;

  /** The titles that had other custodians. A load forgets that evidence before it evicts. */
  private Set<Long> replicatedKeys = Set.of();

  /** Whether the last load evicted files from a full flash, so that a failed call may now fit. */
  private boolean flashReleased;

  private long timersHeldUntilMicros = Long.MIN_VALUE;

  /** When to try again after a step that failed even with its timers held. */
  private long loadRetryMicros = Long.MIN_VALUE;

  private long commitFailureMicros;
  private long freeBytesAtFailure;

  /**
   * Creates a device after a boot. It loads its state, and fences itself if the store is old or
   * empty, in the first {@link #step} or {@link #call}.
   */
  public Device(Identity identity, DeviceSettings settings, Platform platform, Reading reading) {
    this(identity, settings, PolicySet.DEFAULT, platform, reading);
  }

  /** Creates a device that runs {@code policies} in place of the product's own. */
  public Device(
      Identity identity,
      DeviceSettings settings,
      PolicySet policies,
      Platform platform,
      Reading reading) {
    PolicyCatalog.validate(settings.policies(), policies.parameters());
    this.identity = identity;
    this.settings = settings;
    this.policies = policies;
    this.platform = platform;
    firstIncarnation = identity.getMember().getFirstIncarnation();
    clock =
        retryAfterDamage(() -> Kernel.resumeClock(platform.store(), platform.counter(), reading));
  }

  /**
   * Handles {@code events}, then the timers that are due. The host calls this after boot, for radio
   * events, at {@link DeviceOutput#nextTimerMicros}, and after each {@link #call} that may have
   * changed state. A full store drops the open links and is otherwise survived.
   */
  public DeviceOutput step(Reading reading, List<RadioEvent> events) {
    if (reading.monotonicMicros() < loadRetryMicros
        && !events.isEmpty()
        && events.stream().allMatch(Device::isUnsolicited)) {
      return new DeviceOutput(Collections.emptyList(), loadRetryMicros, 0);
    }
    try {
      // The events belong to links that a reload closes, so a repeated attempt gets none.
      Iterator<List<RadioEvent>> unhandled = List.of(events).iterator();
      return retryAfterDamage(
          () -> {
            List<RadioEvent> batch = unhandled.hasNext() ? unhandled.next() : List.of();
            Kernel kernel = runTransaction(reading, running -> runStep(running, batch));
            return kernel.isReloadRequested()
                ? step(reading, Collections.emptyList())
                : drainOutput(kernel);
          });
    } catch (StaleStoreException e) {
      raiseCounter(e);
      return step(reading, Collections.emptyList());
    } catch (StoreFullException e) {
      long retryMicros = reading.monotonicMicros() + FULL_STORE_RETRY_MICROS;
      if (timersHeldUntilMicros == retryMicros) {
        loadRetryMicros = retryMicros;
        return new DeviceOutput(List.of(new RadioCommand.Reset()), retryMicros, 0);
      }
      timersHeldUntilMicros = retryMicros;
      commitFailureMicros = reading.monotonicMicros();
      freeBytesAtFailure = platform.store().getFreeBytes();
      return step(reading, Collections.emptyList());
    }
  }

  /**
   * Returns whether {@code event} continues after a reset, so that it must not cause the next
   * attempt to load, and with it the next reset.
   */
  private static boolean isUnsolicited(RadioEvent event) {
    return event instanceof RadioEvent.NetworkChanged
        || event instanceof RadioEvent.ModemChanged
        || event instanceof RadioEvent.FrameHeard;
  }

  /**
   * Runs an app's {@code action} as one transaction, and returns its result once that is durable.
   * This is the only path to a commit. If anything fails, the heap state is discarded, with its
   * unsent frames, and loaded again from the store by the next call. If the store finds damage, the
   * state is loaded and {@code action} runs again, so it must have no effect outside the device.
   *
   * @throws RequestRejectedException if {@code action} was refused
   * @throws StoreFullException if the transaction did not fit; nothing was saved
   */
  public <T extends @Nullable Object> T call(Reading reading, Function<Services, T> action) {
    try {
      return runWithRecovery(reading, running -> action.apply(running.createServices()));
    } catch (StaleStoreException e) {
      raiseCounter(e);
      return call(reading, action);
    }
  }

  /** The counter was restored or copied with the store, so it proves nothing about tokens. */
  private void raiseCounter(StaleStoreException stale) {
    CounterRecord.SPARE_TOKENS.writeTo(platform.counter(), new byte[0]);
    platform.counter().write(stale.getCounterValue());
  }

  private <T extends @Nullable Object> T runWithRecovery(
      Reading reading, Function<Features, T> action) {
    Supplier<T> attempt = () -> runTransaction(reading, action);
    while (true) {
      try {
        return retryAfterDamage(attempt);
      } catch (StoreFullException e) {
        features = retryAfterDamage(this::loadFeatures);
        if (!flashReleased) {
          throw e;
        }
      }
    }
  }

  /** Returns whether a note is worth more than a file in custody, if only one of them fits. */
  private static boolean isEssential(AuditEvent event) {
    return event instanceof NoteEvent.MessageAppended
        || (event instanceof NoteEvent.NoteSaved saved && saved.priority() == Priority.URGENT);
  }

  private static <T extends @Nullable Object> T retryAfterDamage(Supplier<T> attempt) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return attempt.get();
      } catch (StoreDamagedException e) {
        if (attemptCount == MAX_DAMAGED_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  private <T extends @Nullable Object> T runTransaction(
      Reading reading, Function<Features, T> action) {
    clock.advance(reading);
    Features running = features != null ? features : loadFeatures();
    features = null;
    try {
      T result = action.apply(running);
      essentialCommitPending =
          releaseRequestedFlash(running)
              || running.kernel().getTransaction().hasEvent(Device::isEssential);
      if (running.kernel().commit()) {
        timersHeldUntilMicros = Long.MIN_VALUE;
        commitBackoff.clearFailures();
      }
      essentialCommitPending = false;
      features = running.kernel().isReloadRequested() ? null : running;
      return result;
    } catch (StoreFullException e) {
      updateReplicatedKeys(running);
      running.sessions().onCommitFailed();
      freeBytesAtFailure = platform.store().getFreeBytes();
      throw e;
    } catch (RequestRejectedException e) {
      if (releaseRequestedFlash(running)) {
        // The refused action's writes must not be committed, so the next load evicts instead.
        essentialCommitPending = true;
        throw new StoreFullException("the flash has no space for incoming notes");
      }
      if (!running.kernel().getTransaction().isCommitRequired()) {
        features = running;
      }
      throw e;
    }
  }

  private DeviceOutput drainOutput(Kernel kernel) {
    loadRetryMicros = Long.MIN_VALUE;
    DeviceOutput output = kernel.drainOutput(timersHeldUntilMicros);
    long sampleMicros = flashShortage.getNextSampleMicros(clock.getMonotonicMicros());
    return sampleMicros >= output.nextTimerMicros()
        ? output
        : new DeviceOutput(
            output.commands(), sampleMicros, output.commitCount(), output.coalescingMicros());
  }

  private boolean releaseRequestedFlash(Features running) {
    boolean requested = running.kernel().takeFlashRequest();
    if (requested || flashShortage.isActive()) {
      flashShortage.recordSample(
          clock.getMonotonicMicros(), running.kernel().hasSpareSpace(), requested);
    }
    if (!requested) {
      return false;
    }
    updateReplicatedKeys(running);
    return running.messages().releaseFlash()
        || running.files().releaseFlash(flashShortage.allowsCustodyEviction(), replicatedKeys);
  }

  private void updateReplicatedKeys(Features running) {
    Set<Long> keys = new LinkedHashSet<>(running.files().listReplicatedKeys());
    keys.addAll(replicatedKeys);
    replicatedKeys = keys;
  }

  /** Commits the age clock and learned state. A host calls this before an orderly shutdown. */
  public void saveSoftState(Reading reading) {
    runWithRecovery(
        reading,
        running -> {
          running.kernel().getTransaction().requireCommit();
          return running;
        });
  }

  private Features loadFeatures() {
    Format2Migration.migrateStore(platform, identity, settings, clock);
    Format3Migration.migrateStore(platform.store());
    try {
      return loadFeatures(true);
    } catch (StoreFullException e) {
      // The flash may have no room even for a deletion.
      return loadFeatures(false);
    }
  }

  private Features loadFeatures(boolean evictsFiles) {
    Kernel kernel = new Kernel(platform, settings, clock, firstIncarnation, history);
    Format2Migration.markFormat(kernel.getTransaction());
    kernel.submit(new RadioCommand.Reset());
    Features loaded = Features.load(kernel, identity, policies, commitBackoff);
    new DamageLog(kernel).recordLostRows();
    flashReleased =
        evictsFiles
            && (loaded.messages().releaseFlash()
                || loaded.files().releaseFlash(essentialCommitPending, replicatedKeys));
    essentialCommitPending = false;
    if (!evictsFiles) {
      // This is the last attempt, and it writes only what the load needs, such as a fence.
      kernel.getTransaction().allowReserve();
    }
    kernel.commit();
    return loaded;
  }

  private Kernel runStep(Features running, List<RadioEvent> events) {
    if (commitBackoff.hasFailures()
        && running.kernel().hasSpareSpace()
        && platform.store().getFreeBytes() > freeBytesAtFailure) {
      commitBackoff.clearFailures();
    }
    for (RadioEvent event :
        running.sessions().getUplinks().prepareHandshakes(events, platform.taskRunner())) {
      running.uplinks().onEvent(event);
      running.sessions().onEvent(event);
    }
    Timers timers = running.kernel().getTimers();
    extendTimerHold(running.kernel());
    boolean timersHeld = clock.getMonotonicMicros() < timersHeldUntilMicros;
    do {
      if (timersHeld) {
        timers.runDueRadioTimers();
      } else {
        timers.runDueTimers();
      }
      running.messages().drainChanges();
      running.sessions().flush();
    } while (timers.getNextStepMicros(timersHeldUntilMicros) <= clock.getMonotonicMicros());
    return running.kernel();
  }

  private void extendTimerHold(Kernel kernel) {
    long nowMicros = clock.getMonotonicMicros();
    if (timersHeldUntilMicros != Long.MIN_VALUE
        && nowMicros >= timersHeldUntilMicros
        && nowMicros - commitFailureMicros < MAX_FULL_STORE_RETRY_MICROS
        && !kernel.hasSpareSpace()
        && platform.store().getFreeBytes() <= freeBytesAtFailure) {
      timersHeldUntilMicros = nowMicros + FULL_STORE_RETRY_MICROS;
    }
  }
}
