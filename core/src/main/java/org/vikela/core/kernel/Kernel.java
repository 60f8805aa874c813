package org.vikela.core.kernel;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.platform.CounterRecord;
import org.vikela.core.platform.DeviceOutput;
import org.vikela.core.platform.Entropy;
import org.vikela.core.platform.MemoryCounter;
import org.vikela.core.platform.Platform;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.Reading;
import org.vikela.core.platform.ReceiptObserver;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.platform.TaskRunner;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.wire.ByteReader;

/** The services that every feature uses, and the commit that ends each step. */
public final class Kernel {
  /** The version of the row encodings of every table in this library. */
  public static final int FORMAT_VERSION = 4;

  /** 2024-01-01, from which {@link #chooseCommitNumberAbove} counts wall time. */
  private static final long WALL_ORIGIN_MILLIS = 1_704_067_200_000L;

  /** No device commits this often for long, and 136 years use half of the commit numbers. */
  private static final long MILLIS_PER_COMMIT_NUMBER = 8;

  private static final long MAX_WALL_COMMIT_NUMBER = 1L << 39;

  private static final long MAX_RANDOM_COMMIT_NUMBERS = 1 << 24;

  private static final long SPARE_BYTES = 1L << 20;

  private final Platform platform;
  private final DeviceSettings settings;
  private final DeviceClock clock;
  private final Timers timers;
  private final Transaction transaction;
  private final SplittableRandom random;
  private final Epochs epochs;
  private final ProcessHistory history;
  private final LastSavedNotes lastSavedNotes;
  private final ClockRecord clockRecord;
  private final List<Runnable> ageListeners = new ArrayList<>();
  private final List<Runnable> commitListeners = new ArrayList<>();
  private final long incarnation;
  private final boolean fencedAtBoot;
  private final long previousCommitNumber;
  private List<RadioCommand> commands = new ArrayList<>();
  private long commitNumber;
  private long committedEpoch;
  private long committedAgeMicros;
  private long anchorRequestMicros = Long.MIN_VALUE;
  private int commitCount;
  private boolean reloadRequested;
  private boolean flashRequested;

  /** Creates the kernel of a device's first load. */
  public Kernel(
      Platform platform, DeviceSettings settings, DeviceClock clock, long firstIncarnation) {
    this(platform, settings, clock, firstIncarnation, new ProcessHistory());
  }

  /**
   * Compares the store with the commit counter, and takes a new incarnation if the store may be
   * old.
   *
   * @param firstIncarnation the incarnation of this handset if it has never fenced itself
   */
  public Kernel(
      Platform platform,
      DeviceSettings settings,
      DeviceClock clock,
      long firstIncarnation,
      ProcessHistory history) {
    this.platform = platform;
    this.history = history;
    this.settings = settings;
    this.clock = clock;
    committedAgeMicros = clock.getAgeMicros();
    timers = new Timers(clock);
    transaction = new Transaction(platform.store());
    random =
        new SplittableRandom(new ByteReader(platform.entropy().nextBytes(Long.BYTES)).readLong());
    CommitHeader header = CommitHeader.load(platform.store());
    epochs = new Epochs(transaction, platform.entropy(), header);
    committedEpoch = header.epoch();
    lastSavedNotes = new LastSavedNotes(platform.counter(), header.commitNumber());
    clockRecord = new ClockRecord(platform.counter(), header);
    if (platform.counter().takeRestoredFlag()) {
      // Any other write would destroy the evidence before this is durable.
      CounterRecord.SPARE_TOKENS.writeTo(platform.counter(), new byte[0]);
    }
    long counter = platform.counter().read();
    if (counter < 0 || counter > CommitCounter.MAX_VALUE) {
      counter = CommitCounter.LOST;
    }
    boolean counterLost = isCounterLost(counter, header);
    boolean fromReplacedHandset =
        header.commitNumber() > 0 && header.incarnation() < firstIncarnation;
    fencedAtBoot =
        header.commitNumber() < counter
            || counterLost
            || fromReplacedHandset
            || transaction.getLostRows().hasUnknownRows();
    if (fencedAtBoot) {
      history.clear();
      transaction.getLostRows().reportItem(DamagedItem.Kind.STORE, "", false);
    }
    commitNumber = Math.max(counter, header.commitNumber());
    previousCommitNumber = fencedAtBoot ? counter : commitNumber;

    if (fencedAtBoot) {
      // Consuming a number first keeps incarnations distinct if the fencing commit is lost too.
      commitNumber = chooseCommitNumberAbove(commitNumber);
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
    return resumeClock(store, new MemoryCounter(), reading);
  }

  /** Also counts the time after that commit which a full device has saved in {@code counter}. */
  public static DeviceClock resumeClock(StoreReader store, CommitCounter counter, Reading reading) {
    CommitHeader header = CommitHeader.load(store);
    long advanceMicros = new ClockRecord(counter, header).getAdvanceMicros();
    return new DeviceClock(reading, header.clocks(), advanceMicros, new OutageLog(store));
  }

  /** Returns the number of the last commit in {@code store}, or 0 if it is empty. */
  public static long readCommitNumber(StoreReader store) {
    return CommitHeader.load(store).commitNumber();
  }

  /** Returns whether {@code batch} writes the commit header, as every step's commit does. */
  public static boolean hasCommitHeader(WriteBatch batch) {
    return batch.writes().stream().anyMatch(write -> write.table().equals(CommitHeader.TABLE));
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

  public TaskRunner getTaskRunner() {
    return platform.taskRunner();
  }

  public ReceiptObserver getReceiptObserver() {
    return platform.receiptObserver();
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

  /** Returns the ids of the notes that the last commit saved, if the store lacks that commit. */
  public List<Long> getLostNoteIds() {
    return fencedAtBoot ? lastSavedNotes.getLostIds() : List.of();
  }

  /** Returns the roster version of the latest revocation that this handset has ever learned. */
  public int getRevocationVersion() {
    return platform.counter().readRevocationVersion();
  }

  public void recordRevocation(int rosterVersion) {
    if (rosterVersion > getRevocationVersion()) {
      platform.counter().writeRevocationVersion(rosterVersion);
    }
  }

  public byte[] readCounterRecord(CounterRecord record) {
    return record.readFrom(platform.counter());
  }

  /** Makes {@code value} durable at once, outside the transaction. */
  public void writeCounterRecord(CounterRecord record, byte[] value) {
    record.writeTo(platform.counter(), value);
  }

  /** See {@link CommitCounter#scanRosterRecords}. */
  public void scanRosterRecords(Consumer<byte[]> visitor) {
    platform.counter().scanRosterRecords(visitor);
  }

  /** See {@link CommitCounter#appendRosterRecords}. */
  public boolean appendRosterRecords(List<byte[]> records) {
    return platform.counter().appendRosterRecords(records);
  }

  /** Returns the last commit before this load by the counter, or {@link CommitCounter#LOST}. */
  public long getPreviousCommitNumber() {
    return previousCommitNumber;
  }

  /** Returns the epoch of this load of the device's state. See {@link Epochs}. */
  public long getEpoch() {
    return epochs.getCurrent();
  }

  public ProcessHistory getHistory() {
    return history;
  }

  public Epochs getEpochs() {
    return epochs;
  }

  /** Returns the epoch of the last durable commit. */
  public long getCommittedEpoch() {
    return committedEpoch;
  }

  /** Returns whether damage may have set the age clock back behind stored values of it. */
  public boolean isCheckpointLost() {
    return transaction.getLostRows().affectsAny(CommitHeader.TABLE);
  }

  /**
   * Makes the next meeting with each peer durable. That peer can then prove the length of later
   * outages for everything that has been stamped with the age clock so far.
   */
  public void requestAnchors() {
    anchorRequestMicros = clock.getAgeMicros();
  }

  /**
   * Returns whether {@link #requestAnchors} was called after the age clock read {@code ageMicros}.
   */
  public boolean isAnchorNeededAfter(long ageMicros) {
    return anchorRequestMicros > ageMicros && hasSpareSpace();
  }

  /** Returns whether a commit that only saves soft state is likely to fit. */
  public boolean hasSpareSpace() {
    return transaction.getFreeBytes() >= SPARE_BYTES;
  }

  /**
   * Records that a peer's clock advanced by {@code elapsedMicros} between its answers to two
   * requests, and runs the age listeners if that is more than this device has counted.
   *
   * @param firstRequestMicros the age clock when this device sent the first request
   */
  public void proveElapsedTime(
      long firstRequestMicros, long secondRequestMicros, long elapsedMicros) {
    if (clock.proveElapsedTime(firstRequestMicros, secondRequestMicros, elapsedMicros)) {
      if (hasSpareSpace()) {
        transaction.requireCommit();
      }
      ageListeners.forEach(Runnable::run);
    }
  }

  /** Runs {@code listener} whenever {@link DeviceClock#getProvenOutageSeconds} rises. */
  public void addAgeListener(Runnable listener) {
    ageListeners.add(listener);
  }

  /**
   * Returns a commit number above {@code knownNumber} and this store's, for a fence: a restored
   * device cannot know its highest. The wall clock makes it higher than any that a lost branch
   * chose; if the wall clock is behind, randomness makes it different.
   */
  public long chooseCommitNumberAbove(long knownNumber) {
    long baseNumber = Math.max(knownNumber, commitNumber) + 1;
    long wallNumber =
        (clock.getReading().wallMillis() - WALL_ORIGIN_MILLIS) / MILLIS_PER_COMMIT_NUMBER;
    long lag = baseNumber - (wallNumber > MAX_WALL_COMMIT_NUMBER ? -wallNumber : wallNumber);
    return lag <= 0
        ? wallNumber
        : baseNumber + random.nextLong(Math.min(lag, MAX_RANDOM_COMMIT_NUMBERS));
  }

  /** Runs {@code listener} after each commit. It may schedule timers, and must write no row. */
  public void addCommitListener(Runnable listener) {
    commitListeners.add(listener);
  }

  /** Returns the number of the last durable commit. */
  public long getCommitNumber() {
    return commitNumber;
  }

  /** Returns the age clock at the last commit or, before any, when the state was loaded. */
  public long getCommittedAgeMicros() {
    return committedAgeMicros;
  }

  /** Makes the device discard its heap, and so its links, after the current step's commit. */
  public void requestReload() {
    reloadRequested = true;
    transaction.requireCommit();
  }

  public boolean isReloadRequested() {
    return reloadRequested;
  }

  /** Records that an incoming note was refused for lack of flash, so that files give way to it. */
  public void requestFlash() {
    flashRequested = true;
  }

  /** Returns whether {@link #requestFlash} was called since the last call. */
  public boolean takeFlashRequest() {
    boolean requested = flashRequested;
    flashRequested = false;
    return requested;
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
      if (clockRecord.isSaveDue(clock.getAgeMicros()) && !hasSpareSpace()) {
        clockRecord.saveAdvance(clock.getAgeMicros());
      }
      return false;
    }
    new CommitHeader(commitNumber + 1, incarnation, getEpoch(), clock.createCheckpoint())
        .save(transaction);
    clock.getOutages().save(transaction);
    WriteBatch batch = transaction.drainBatch();
    platform.store().commit(batch);
    commitNumber++;
    commitCount++;
    clock.getOutages().markSaved();
    committedEpoch = getEpoch();
    history.addEpoch(committedEpoch);
    committedAgeMicros = clock.getAgeMicros();
    clockRecord.onCommit(committedAgeMicros);
    lastSavedNotes.stageRecord(commitNumber, batch.events());
    platform.counter().write(commitNumber);
    commitListeners.forEach(Runnable::run);
    return true;
  }

  /** Returns the queued commands. Only the device calls this, after {@link #commit}. */
  public DeviceOutput drainOutput(long earliestTimerMicros) {
    DeviceOutput output =
        new DeviceOutput(
            commands,
            timers.getNextStepMicros(earliestTimerMicros),
            commitCount,
            timers.getCoalescingMicros());
    commands = new ArrayList<>();
    commitCount = 0;
    return output;
  }

  /** A crash leaves the counter one commit behind. */
  private static boolean isCounterLost(long counter, CommitHeader header) {
    return counter == CommitCounter.LOST || counter < header.commitNumber() - 1;
  }
}
