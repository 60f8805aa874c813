package org.vikela.core.identity;

import java.util.Arrays;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Reading;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * When each revocation, and each publisher's replacement, took effect: the earliest moment at which
 * monotonic clocks prove that the entry existed. Its date may come from a wrong clock, and would
 * then delete genuine titles on every device. Peers pass on the time since that moment, and the
 * longest one wins.
 */
public final class WithdrawalTimes {
  /** Precedes the last 8 bytes of the entry's signature, in the key of its row. */
  private static final byte ROW_PREFIX = 4;

  /** In a row and in a message: the cutoff's minimum age in microseconds. */
  private static final int AGE_TAG = 1;

  private static final int STAMP_TAG = 2;
  private static final int DATE_TAG = 3;

  /** In a row: another device may have had the entry earlier, and no peer has told when. */
  private static final int PROVISIONAL_TAG = 4;

  /**
   * In a restored row and its backup: by how many microseconds the estimate exceeds the minimum.
   */
  private static final int EXCESS_TAG = 5;

  // In a backup: the clocks at its creation, since a restore sets the age clock back.
  private static final int BACKUP_DATE_TAG = 6;
  private static final int BACKUP_BOOT_ID_TAG = 7;
  private static final int BACKUP_UPTIME_TAG = 8;

  /** In a row, a backup and a message: monotonic clocks have counted the time since the signing. */
  private static final int MEASURED_TAG = 9;

  /** In a row and a backup: by how many milliseconds the date was raised to the entry's. */
  private static final int DATE_ADJUSTMENT_TAG = 10;

  /** Ends a provisional cutoff, since this device may have been the first to have the entry. */
  private static final long PROVISIONAL_TIMEOUT_MICROS = 7 * Micros.DAY;

  /** Two measurements of one age differ by at most this, plus their clocks' drift. */
  private static final long AGE_TOLERANCE_MICROS = 5 * Micros.SECOND;

  private static final long DRIFT_DIVISOR = 1_000;

  /** Keeps sums of ages far from overflow. */
  private static final long MAX_AGE_MICROS = 36_500 * Micros.DAY;

  /**
   * When a withdrawal took effect, as of the current step.
   *
   * @param wallMillis by this device's date, and never before the entry's
   * @param measured whether it is the time of the signing; otherwise that may be earlier
   * @param provisional the cutoff by the entry's date, while the true one is unknown; it may delay
   *     entries, and must delete none
   */
  public record Cutoff(long wallMillis, Age age, boolean measured, @Nullable Cutoff provisional) {}

  private final Kernel kernel;
  private final Identity identity;
  private final Transaction transaction;
  private final DeviceClock clock;
  private boolean commitPending;

  WithdrawalTimes(Kernel kernel, Identity identity) {
    this.kernel = kernel;
    this.identity = identity;
    transaction = kernel.getTransaction();
    clock = kernel.getClock();
  }

  static boolean hasCutoff(Roster roster, Member entry) {
    return entry.isDeviceRevocation() || mayWithdrawPublisher(roster, entry);
  }

  static boolean mayWithdrawPublisher(Roster roster, Member entry) {
    int generation = entry.getWithdrawnGeneration();
    return roster.findHandset(entry.index(), generation, other -> other.enrolment().publisher())
        != null;
  }

  static boolean isStoredWithdrawal(Roster roster, RosterEntry entry) {
    Member member = entry.getMember();
    RosterEntry stored =
        hasCutoff(roster, member)
            ? roster.findFirstWithdrawal(member.index(), member.getWithdrawnGeneration())
            : null;
    return stored != null && Arrays.equals(stored.getEncoded(), entry.getEncoded());
  }

  void recordFirstArrival(Roster roster, RosterEntry entry, FieldReader senderFields) {
    if (hasCutoff(roster, entry.getMember())) {
      recordArrival(entry, senderFields);
    }
  }

  Cutoff getCutoff(RosterEntry withdrawal) {
    if (!hasRow(withdrawal)) {
      saveMissingRow(withdrawal);
    }
    FieldReader row = readRow(withdrawal);
    long wallMillis = row.getLong(DATE_TAG);
    long minimumMicros = row.getVarint(AGE_TAG);
    Age age =
        new Age(minimumMicros, minimumMicros + row.getVarint(EXCESS_TAG, 0), false)
            .add(clock.getAgeSince(row.getVarint(STAMP_TAG)));
    long signedMillis = withdrawal.getSigningWallMillis();
    boolean measured = row.getBoolean(MEASURED_TAG);
    if (!row.getBoolean(PROVISIONAL_TAG)
        || signedMillis >= wallMillis
        || age.estimateMicros() >= PROVISIONAL_TIMEOUT_MICROS) {
      return new Cutoff(wallMillis, age, measured, null);
    }
    Age delay = new Age(0, (wallMillis - signedMillis) * Micros.MILLISECOND, false);
    return new Cutoff(
        wallMillis, age, measured, new Cutoff(signedMillis, age.add(delay), false, null));
  }

  /** Returns whether this device's cutoff precedes the one that {@code senderFields} state. */
  boolean hasEarlierCutoff(RosterEntry withdrawal, FieldReader senderFields) {
    return senderFields.hasField(AGE_TAG)
        && exceedsAge(getCutoff(withdrawal).age().minimumMicros(), senderFields.getVarint(AGE_TAG));
  }

  /** Makes this step commit the rows that {@link #getCutoff} has added, if there is space. */
  void commitNewRows() {
    if (commitPending && kernel.hasSpareSpace()) {
      transaction.requireCommit();
      commitPending = false;
    }
  }

  /** Writes the fields that the receiver passes to {@link #recordArrival}. */
  void writeFields(RosterEntry withdrawal, ByteWriter message) {
    Cutoff cutoff = getCutoff(withdrawal);
    long ownWallMillis = cutoff.wallMillis() - readDateAdjustment(withdrawal);
    // After an outage or a pause of this device, the minimum omits part of the time since the
    // signing.
    boolean complete =
        cutoff.age().getExcessCode() == 0
            && coversInterval(cutoff.age().minimumMicros(), ownWallMillis, getClockStamp());
    new FieldWriter(message)
        .writeVarint(AGE_TAG, cutoff.age().minimumMicros())
        .writeBoolean(MEASURED_TAG, cutoff.measured() && complete);
  }

  /** Times a {@code withdrawal} of a roster whose uploader's clocks read {@code uploadStamp}. */
  void recordImport(RosterEntry withdrawal, ClockStamp uploadStamp) {
    OptionalLong age = measureAge(withdrawal, uploadStamp);
    boolean measured = isMeasured(withdrawal, uploadStamp);
    if (hasRow(withdrawal)) {
      recordAge(withdrawal, age.orElse(0), measured);
    } else {
      saveRow(
          withdrawal,
          limitAge(age.orElse(0)),
          measured,
          withdrawal.getMember().revoked() && !age.isPresent());
    }
  }

  /** Returns whether the cutoff is new or earlier. Only a peer supplies {@code senderFields}. */
  boolean recordArrival(RosterEntry withdrawal, FieldReader senderFields) {
    OptionalLong age =
        hasRow(withdrawal) ? OptionalLong.empty() : measureAge(withdrawal, ClockStamp.UNKNOWN);
    return recordAge(
        withdrawal,
        Math.max(age.orElse(0), senderFields.getVarint(AGE_TAG, 0)),
        (age.isPresent() && isMeasured(withdrawal, ClockStamp.UNKNOWN))
            || senderFields.getBoolean(MEASURED_TAG));
  }

  /** Encodes the stored cutoff for {@link #restoreCutoff}. */
  FieldWriter encodeBackup(RosterEntry withdrawal) {
    Cutoff cutoff = getCutoff(withdrawal);
    Reading now = clock.getReading();
    return encodeCutoff(
            cutoff.age(), cutoff.wallMillis(), cutoff.measured(), cutoff.provisional() != null)
        .writeNonZero(DATE_ADJUSTMENT_TAG, readDateAdjustment(withdrawal))
        .writeLong(BACKUP_DATE_TAG, now.wallMillis())
        .writeLong(BACKUP_BOOT_ID_TAG, now.bootId())
        .writeLong(BACKUP_UPTIME_TAG, now.monotonicMicros());
  }

  /** Returns a positive number if the stored cutoff is missing, or later than {@code backup}. */
  int compareWithBackup(RosterEntry withdrawal, FieldReader backup) {
    return Long.compare(
        readRow(withdrawal).getLong(DATE_TAG, Long.MAX_VALUE), backup.getLong(DATE_TAG));
  }

  /** Stores the cutoff in {@code backup}. After a reboot, the time since then is an estimate. */
  void restoreCutoff(RosterEntry withdrawal, FieldReader backup) {
    ClockStamp saved =
        new ClockStamp(
            backup.getLong(BACKUP_DATE_TAG),
            backup.getLong(BACKUP_BOOT_ID_TAG),
            backup.getLong(BACKUP_UPTIME_TAG));
    ClockStamp now = getClockStamp();
    long measuredMicros = now.findMicrosSince(saved).orElse(0);
    long wallMicros = Math.max(0, now.wallMillis() - saved.wallMillis()) * Micros.MILLISECOND;
    long savedMicros = backup.getVarint(AGE_TAG);
    long minimumMicros = savedMicros + measuredMicros - measuredMicros / DRIFT_DIVISOR;
    if (hasRow(withdrawal)) {
      minimumMicros = Math.max(minimumMicros, getCutoff(withdrawal).age().minimumMicros());
    }
    long estimateMicros = savedMicros + backup.getVarint(EXCESS_TAG, 0) + limitAge(wallMicros);
    Age age = new Age(minimumMicros, Math.max(minimumMicros, estimateMicros), false);
    writeRow(
        withdrawal,
        encodeCutoff(
                age,
                backup.getLong(DATE_TAG),
                backup.getBoolean(MEASURED_TAG),
                backup.getBoolean(PROVISIONAL_TAG))
            .writeNonZero(DATE_ADJUSTMENT_TAG, backup.getVarint(DATE_ADJUSTMENT_TAG, 0)));
  }

  private static long limitAge(long ageMicros) {
    return Math.min(MAX_AGE_MICROS, ageMicros);
  }

  private boolean recordAge(RosterEntry withdrawal, long statedMicros, boolean measured) {
    long ageMicros = limitAge(statedMicros);
    Cutoff previous = hasRow(withdrawal) ? getCutoff(withdrawal) : null;
    if (previous != null && ageMicros <= previous.age().minimumMicros()) {
      return false;
    }
    // A peer that got the entry from this device states no more than this device's estimate.
    saveRow(
        withdrawal,
        ageMicros,
        measured || (previous != null && previous.measured()),
        previous != null
            && previous.provisional() != null
            && !exceedsAge(ageMicros, previous.age().estimateMicros()));
    return true;
  }

  private static boolean exceedsAge(long ageMicros, long otherAgeMicros) {
    return ageMicros - ageMicros / DRIFT_DIVISOR - AGE_TOLERANCE_MICROS > otherAgeMicros;
  }

  /** Times a {@code withdrawal} of the initial roster, or one that release 0.4.0 stored. */
  private void saveMissingRow(RosterEntry withdrawal) {
    Member entry = withdrawal.getMember();
    Member self = identity.getMember();
    boolean knownAtStart = entry.version() <= identity.roster().getVersion();
    boolean ownEnrolment = entry.index() == self.index() && entry.generation() == self.generation();
    long uptimeMicros = knownAtStart ? clock.getAgeMicros() - clock.getStartAgeMicros() : 0;
    // This handset's own entry was signed before it started.
    ClockStamp enrolmentStamp =
        identity.roster().getLog().getEntry(self.version()).getSigningStamp();
    long minimumMicros = uptimeMicros;
    if (entry.revoked()) {
      minimumMicros += enrolmentStamp.findMicrosSince(withdrawal.getSigningStamp()).orElse(0);
    }
    OptionalLong age = measureAge(withdrawal, ClockStamp.UNKNOWN);
    saveRow(
        withdrawal,
        Math.max(minimumMicros, age.orElse(0)),
        isMeasured(withdrawal, ClockStamp.UNKNOWN),
        !ownEnrolment && !age.isPresent());
    commitPending = true;
  }

  /**
   * Returns the entry's age if this device, or {@code otherStamp}, has its signer's boot id. A
   * replacement has none: it may be planned, with the old handset in use until a device gets it.
   */
  private OptionalLong measureAge(RosterEntry withdrawal, ClockStamp otherStamp) {
    if (!withdrawal.getMember().revoked()) {
      return OptionalLong.empty();
    }
    return selectStamp(withdrawal, otherStamp).findMicrosSince(withdrawal.getSigningStamp());
  }

  /** Returns whether the result of {@link #measureAge} is also an upper bound. */
  private boolean isMeasured(RosterEntry withdrawal, ClockStamp otherStamp) {
    OptionalLong age = measureAge(withdrawal, otherStamp);
    return age.isPresent()
        && coversInterval(
            age.getAsLong(),
            withdrawal.getSigningStamp().wallMillis(),
            selectStamp(withdrawal, otherStamp));
  }

  /** Returns false if the date has advanced by more than {@code ageMicros}, as in a pause. */
  private static boolean coversInterval(long ageMicros, long startWallMillis, ClockStamp end) {
    return !exceedsAge((end.wallMillis() - startWallMillis) * Micros.MILLISECOND, ageMicros);
  }

  /** Prefers this device's clocks if it has the boot id of the signer of {@code withdrawal}. */
  private ClockStamp selectStamp(RosterEntry withdrawal, ClockStamp otherStamp) {
    ClockStamp ownStamp = getClockStamp();
    return ownStamp.findMicrosSince(withdrawal.getSigningStamp()).isPresent()
        ? ownStamp
        : otherStamp;
  }

  private ClockStamp getClockStamp() {
    Reading now = clock.getReading();
    return new ClockStamp(now.wallMillis(), now.bootId(), now.monotonicMicros());
  }

  boolean hasRow(RosterEntry withdrawal) {
    return transaction.get(StoredRosterLog.STATE, createKey(withdrawal)) != null;
  }

  private FieldReader readRow(RosterEntry withdrawal) {
    byte[] row = transaction.get(StoredRosterLog.STATE, createKey(withdrawal));
    return new FieldReader(row == null ? new byte[0] : row);
  }

  private long readDateAdjustment(RosterEntry withdrawal) {
    return readRow(withdrawal).getVarint(DATE_ADJUSTMENT_TAG, 0);
  }

  private void saveRow(
      RosterEntry withdrawal, long ageMicros, boolean measured, boolean provisional) {
    long wallMillis = clock.getReading().wallMillis() - ageMicros / Micros.MILLISECOND;
    long estimateMicros = ageMicros;
    if (readRow(withdrawal).hasField(EXCESS_TAG)) {
      // A higher minimum can still be far below a restored cutoff's true age.
      Cutoff restored = getCutoff(withdrawal);
      wallMillis = Math.min(wallMillis, restored.wallMillis());
      estimateMicros = Math.max(ageMicros, restored.age().estimateMicros());
    }
    long signedMillis = withdrawal.getSigningWallMillis();
    long cutoffMillis =
        signedMillis == Long.MAX_VALUE ? wallMillis : Math.max(wallMillis, signedMillis);
    writeRow(
        withdrawal,
        encodeCutoff(new Age(ageMicros, estimateMicros, false), cutoffMillis, measured, provisional)
            .writeNonZero(DATE_ADJUSTMENT_TAG, cutoffMillis - wallMillis));
  }

  private void writeRow(RosterEntry withdrawal, FieldWriter cutoff) {
    byte[] row = cutoff.writeVarint(STAMP_TAG, clock.getAgeMicros()).toByteArray();
    transaction.writeDeferred(StoredRosterLog.STATE, createKey(withdrawal), row);
  }

  private static FieldWriter encodeCutoff(
      Age age, long wallMillis, boolean measured, boolean provisional) {
    return new FieldWriter()
        .writeVarint(AGE_TAG, age.minimumMicros())
        .writeNonZero(EXCESS_TAG, age.estimateMicros() - age.minimumMicros())
        .writeBoolean(PROVISIONAL_TAG, provisional)
        .writeLong(DATE_TAG, wallMillis)
        .writeBoolean(MEASURED_TAG, measured);
  }

  private static byte[] createKey(RosterEntry withdrawal) {
    byte[] encoded = withdrawal.getEncoded();
    byte[] key = Arrays.copyOfRange(encoded, encoded.length - Long.BYTES - 1, encoded.length);
    key[0] = ROW_PREFIX;
    return key;
  }
}
