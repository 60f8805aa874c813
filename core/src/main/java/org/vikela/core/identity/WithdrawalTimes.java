package org.vikela.core.identity;

import java.util.Arrays;
import java.util.Objects;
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
   * @param provisional the cutoff by the entry's date, while the true one is unknown; it may delay
   *     entries, and must delete none
   */
  public record Cutoff(long wallMillis, Age age, @Nullable Cutoff provisional) {}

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

  Cutoff getCutoff(RosterEntry withdrawal) {
    if (!hasRow(withdrawal)) {
      saveMissingRow(withdrawal);
    }
    FieldReader row =
        new FieldReader(
            Objects.requireNonNull(transaction.get(StoredRosterLog.STATE, createKey(withdrawal))));
    long wallMillis = row.getLong(DATE_TAG);
    Age age = Age.ofExact(row.getVarint(AGE_TAG)).add(clock.getAgeSince(row.getVarint(STAMP_TAG)));
    long signedMillis = withdrawal.getSigningWallMillis();
    if (!row.getBoolean(PROVISIONAL_TAG)
        || signedMillis >= wallMillis
        || age.estimateMicros() >= PROVISIONAL_TIMEOUT_MICROS) {
      return new Cutoff(wallMillis, age, null);
    }
    Age delay = new Age(0, (wallMillis - signedMillis) * Micros.MILLISECOND, false);
    return new Cutoff(wallMillis, age, new Cutoff(signedMillis, age.add(delay), null));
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
  static void writeFields(Cutoff cutoff, ByteWriter message) {
    new FieldWriter(message).writeVarint(AGE_TAG, cutoff.age().minimumMicros());
  }

  /** Times a {@code withdrawal} of a roster whose uploader's clocks read {@code uploadStamp}. */
  void recordImport(RosterEntry withdrawal, ClockStamp uploadStamp) {
    OptionalLong age = measureAge(withdrawal, uploadStamp);
    if (hasRow(withdrawal)) {
      recordAge(withdrawal, age.orElse(0));
    } else {
      saveRow(withdrawal, limitAge(age.orElse(0)), !age.isPresent());
    }
  }

  /** Returns whether the cutoff is new or earlier. Only a peer supplies {@code senderFields}. */
  boolean recordArrival(RosterEntry withdrawal, FieldReader senderFields) {
    long measuredMicros =
        hasRow(withdrawal) ? 0 : measureAge(withdrawal, ClockStamp.UNKNOWN).orElse(0);
    return recordAge(withdrawal, Math.max(measuredMicros, senderFields.getVarint(AGE_TAG, 0)));
  }

  private static long limitAge(long ageMicros) {
    return Math.min(MAX_AGE_MICROS, ageMicros);
  }

  private boolean recordAge(RosterEntry withdrawal, long statedMicros) {
    long ageMicros = limitAge(statedMicros);
    Cutoff previous = hasRow(withdrawal) ? getCutoff(withdrawal) : null;
    if (previous != null && ageMicros <= previous.age().minimumMicros()) {
      return false;
    }
    // A peer that got the entry from this device states no more than this device's estimate.
    saveRow(
        withdrawal,
        ageMicros,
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
    long minimumMicros =
        uptimeMicros + enrolmentStamp.findMicrosSince(withdrawal.getSigningStamp()).orElse(0);
    OptionalLong age = measureAge(withdrawal, ClockStamp.UNKNOWN);
    saveRow(withdrawal, Math.max(minimumMicros, age.orElse(0)), !ownEnrolment && !age.isPresent());
    commitPending = true;
  }

  /** Returns the entry's age if this device, or {@code otherStamp}, has its signer's boot id. */
  private OptionalLong measureAge(RosterEntry withdrawal, ClockStamp otherStamp) {
    Reading now = clock.getReading();
    ClockStamp signed = withdrawal.getSigningStamp();
    OptionalLong age =
        new ClockStamp(now.wallMillis(), now.bootId(), now.monotonicMicros())
            .findMicrosSince(signed);
    return age.isPresent() ? age : otherStamp.findMicrosSince(signed);
  }

  private boolean hasRow(RosterEntry withdrawal) {
    return transaction.get(StoredRosterLog.STATE, createKey(withdrawal)) != null;
  }

  private void saveRow(RosterEntry withdrawal, long ageMicros, boolean provisional) {
    long wallMillis = clock.getReading().wallMillis() - ageMicros / Micros.MILLISECOND;
    long signedMillis = withdrawal.getSigningWallMillis();
    FieldWriter row =
        new FieldWriter()
            .writeVarint(AGE_TAG, ageMicros)
            .writeVarint(STAMP_TAG, clock.getAgeMicros())
            .writeBoolean(PROVISIONAL_TAG, provisional)
            .writeLong(
                DATE_TAG,
                signedMillis == Long.MAX_VALUE ? wallMillis : Math.max(wallMillis, signedMillis));
    transaction.writeDeferred(StoredRosterLog.STATE, createKey(withdrawal), row.toByteArray());
  }

  private static byte[] createKey(RosterEntry withdrawal) {
    byte[] encoded = withdrawal.getEncoded();
    byte[] key = Arrays.copyOfRange(encoded, encoded.length - Long.BYTES - 1, encoded.length);
    key[0] = ROW_PREFIX;
    return key;
  }
}
