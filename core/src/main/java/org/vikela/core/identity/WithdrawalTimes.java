package org.vikela.core.identity;

import java.util.Arrays;
import java.util.Objects;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * When each publisher's revocation or replacement took effect: when a device first had the entry.
 * Peers pass on the time since then, which no wall clock affects, and the longest one wins.
 */
public final class WithdrawalTimes {
  /** Precedes the last 8 bytes of the entry's signature, in the key of its row. */
  private static final byte ROW_PREFIX = 4;

  /** In a row and in a message: the cutoff's minimum age in microseconds. */
  private static final int AGE_TAG = 1;

  private static final int STAMP_TAG = 2;
  private static final int DATE_TAG = 3;

  /**
   * An entry takes effect from its date if that is this recent at its arrival. An older date may
   * come from a wrong clock, and would delete genuine titles on every device.
   */
  private static final long MAX_BACKDATING_MILLIS = 5 * Micros.MINUTE / Micros.MILLISECOND;

  /** Keeps sums of ages far from overflow. */
  private static final long MAX_AGE_MICROS = 36_500 * Micros.DAY;

  /**
   * When a withdrawal took effect, as of the current step.
   *
   * @param wallMillis by this device's date, and never before the entry's
   */
  public record Cutoff(long wallMillis, Age age) {}

  private final Transaction transaction;
  private final DeviceClock clock;

  WithdrawalTimes(Kernel kernel) {
    transaction = kernel.getTransaction();
    clock = kernel.getClock();
  }

  /** {@code knownAtStart} tells when a {@code withdrawal} with no recorded arrival came. */
  Cutoff getCutoff(RosterEntry withdrawal, boolean knownAtStart) {
    if (!hasRow(withdrawal)) {
      long uptimeMicros = knownAtStart ? clock.getAgeMicros() - clock.getStartAgeMicros() : 0;
      saveRow(withdrawal, Math.max(uptimeMicros, computeBackdatingMicros(withdrawal)));
    }
    FieldReader row =
        new FieldReader(
            Objects.requireNonNull(transaction.get(StoredRosterLog.STATE, createKey(withdrawal))));
    return new Cutoff(
        row.getLong(DATE_TAG),
        Age.ofExact(row.getVarint(AGE_TAG)).add(clock.getAgeSince(row.getVarint(STAMP_TAG))));
  }

  /** Writes the fields that the receiver passes to {@link #recordArrival}. */
  static void writeFields(Cutoff cutoff, ByteWriter message) {
    new FieldWriter(message).writeVarint(AGE_TAG, cutoff.age().minimumMicros());
  }

  /** Returns whether the cutoff is new or earlier. Only a peer supplies {@code senderFields}. */
  boolean recordArrival(RosterEntry withdrawal, FieldReader senderFields) {
    boolean known = hasRow(withdrawal);
    long statedMicros =
        senderFields.getVarint(AGE_TAG, known ? 0 : computeBackdatingMicros(withdrawal));
    long ageMicros = Math.max(0, Math.min(MAX_AGE_MICROS, statedMicros));
    if (known && ageMicros <= getCutoff(withdrawal, false).age().minimumMicros()) {
      return false;
    }
    saveRow(withdrawal, ageMicros);
    return true;
  }

  private long computeBackdatingMicros(RosterEntry withdrawal) {
    long wallMillis = clock.getReading().wallMillis();
    long ageMillis = wallMillis - Math.min(wallMillis, withdrawal.getSigningWallMillis());
    return ageMillis <= MAX_BACKDATING_MILLIS ? ageMillis * Micros.MILLISECOND : 0;
  }

  private boolean hasRow(RosterEntry withdrawal) {
    return transaction.get(StoredRosterLog.STATE, createKey(withdrawal)) != null;
  }

  private void saveRow(RosterEntry withdrawal, long ageMicros) {
    long wallMillis = clock.getReading().wallMillis() - ageMicros / Micros.MILLISECOND;
    long signedMillis = withdrawal.getSigningWallMillis();
    FieldWriter row =
        new FieldWriter()
            .writeVarint(AGE_TAG, ageMicros)
            .writeVarint(STAMP_TAG, clock.getAgeMicros())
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
