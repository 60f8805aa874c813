package org.vikela.core.kernel;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.vikela.core.platform.DeviceOutput;
import org.vikela.core.platform.Entropy;
import org.vikela.core.platform.Platform;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.Reading;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.wire.ByteReader;

/** The services that every feature uses, and the commit that ends each step. */
public final class Kernel {
  private final Platform platform;
  private final DeviceSettings settings;
  private final DeviceClock clock;
  private final Timers timers;
  private final Transaction transaction;
  private final SplittableRandom random;
  private final long incarnation;
  private final boolean fencedAtBoot;
  private List<RadioCommand> commands = new ArrayList<>();
  private long commitNumber;
  private long committedAgeMicros;
  private int commitCount;

  /**
   * Compares the store with the commit counter, and takes a new incarnation if the store is older.
   *
   * @param firstIncarnation the incarnation of this handset if it has never fenced itself
   */
  public Kernel(
      Platform platform, DeviceSettings settings, DeviceClock clock, long firstIncarnation) {
    this.platform = platform;
    this.settings = settings;
    this.clock = clock;
    committedAgeMicros = clock.getAgeMicros();
    timers = new Timers(clock);
    transaction = new Transaction(platform.store());
    random =
        new SplittableRandom(new ByteReader(platform.entropy().nextBytes(Long.BYTES)).readLong());
    CommitHeader header = CommitHeader.load(platform.store());
    long counter = platform.counter().read();
    boolean fromReplacedHandset =
        header.commitNumber() > 0 && header.incarnation() < firstIncarnation;
    fencedAtBoot = header.commitNumber() < counter || fromReplacedHandset;
    commitNumber = Math.max(counter, header.commitNumber());
    if (fencedAtBoot) {
      // Consuming a number first keeps incarnations distinct if the fencing commit is lost too.
      commitNumber++;
      incarnation = firstIncarnation + commitNumber;
      transaction.audit(new Fenced(incarnation, header.commitNumber()));
      transaction.requireCommit();
    } else {
      incarnation = Math.max(firstIncarnation, header.incarnation());
    }
    if (counter < commitNumber) {
      platform.counter().write(commitNumber);
    }
  }

  /** Returns a clock whose age resumes from the last commit in {@code store}. */
  public static DeviceClock resumeClock(StoreReader store, Reading reading) {
    return new DeviceClock(reading, CommitHeader.load(store).clocks());
  }

  /** Returns the number of the last commit in {@code store}, or 0 if it is empty. */
  public static long readCommitNumber(StoreReader store) {
    return CommitHeader.load(store).commitNumber();
  }

  public DeviceSettings getSettings() {
    return settings;
  }

  public Policies getPolicies() {
    return settings.policies();
  }

  public DeviceClock getClock() {
    return clock;
  }

  public Timers getTimers() {
    return timers;
  }

  public Transaction getTransaction() {
    return transaction;
  }

  /** Returns the source for keys, secrets and nonces. */
  public Entropy getEntropy() {
    return platform.entropy();
  }

  /** Returns a fast generator for policy decisions; it is not secure. */
  public SplittableRandom getRandom() {
    return random;
  }

  /** Returns a number that increases whenever this device is fenced or replaced. */
  public long getIncarnation() {
    return incarnation;
  }

  /**
   * Returns whether this start-up found an old or empty disk. Each feature then drops, in its
   * constructor, what the disk may not revive; that is committed with the new incarnation.
   */
  public boolean isFencedAtBoot() {
    return fencedAtBoot;
  }

  /** Returns the number of the last durable commit. */
  public long getCommitNumber() {
    return commitNumber;
  }

  /** Returns the age clock at the last commit or, before any, when the state was loaded. */
  public long getCommittedAgeMicros() {
    return committedAgeMicros;
  }

  /** Queues {@code command}; it reaches the radio after the current step's commit. */
  public void submit(RadioCommand command) {
    commands.add(command);
  }

  /**
   * Makes the step's writes durable, and returns whether it had any. Only the device calls this.
   */
  public boolean commit() {
    if (!transaction.isCommitRequired()) {
      return false;
    }
    new CommitHeader(commitNumber + 1, incarnation, clock.createCheckpoint()).save(transaction);
    platform.store().commit(transaction.drainBatch());
    commitNumber++;
    commitCount++;
    committedAgeMicros = clock.getAgeMicros();
    platform.counter().write(commitNumber);
    return true;
  }

  /** Returns the queued commands. Only the device calls this, after {@link #commit}. */
  public DeviceOutput drainOutput(long earliestTimerMicros) {
    DeviceOutput output =
        new DeviceOutput(
            commands, Math.max(earliestTimerMicros, timers.getNextDueMicros()), commitCount);
    commands = new ArrayList<>();
    commitCount = 0;
    return output;
  }
}
