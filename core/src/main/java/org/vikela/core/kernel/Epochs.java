package org.vikela.core.kernel;

import org.vikela.core.platform.Entropy;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * The epochs of this store's history. An epoch is a random number for one load of the device's
 * state, so a restored or copied store continues under an epoch that no other copy has.
 */
public final class Epochs {
  /** The epoch of an empty store, and of the commits of storage format 1. */
  public static final long NONE = 0;

  /** The size of an epoch, which keeps it exact as a JSON number. */
  public static final int BYTES = 6;

  private static final Table TABLE = new Table(70, "epoch");
  private static final int LAST_COMMIT_TAG = 1;
  private static final int LAST_AGE_TAG = 2;

  private final Transaction transaction;
  private final long current;

  /** Ends the epoch of {@code header} and starts another, both with the next commit. */
  Epochs(Transaction transaction, Entropy entropy, CommitHeader header) {
    this.transaction = transaction;
    DeviceClock.Checkpoint clocks = header.clocks();
    if (header.epoch() != NONE && clocks != null) {
      FieldWriter row =
          new FieldWriter()
              .writeVarint(LAST_COMMIT_TAG, header.commitNumber())
              .writeVarint(LAST_AGE_TAG, clocks.ageMicros());
      transaction.writeDeferred(TABLE, encodeKey(header.epoch()), row.toByteArray());
    }
    long epoch;
    do {
      epoch = new ByteReader(entropy.nextBytes(BYTES)).readFixed(BYTES);
    } while (epoch == NONE || transaction.get(TABLE, encodeKey(epoch)) != null);
    current = epoch;
  }

  long getCurrent() {
    return current;
  }

  /** Returns whether a commit that this device once made is part of this store's history. */
  public boolean containsCommit(long epoch, long commitNumber) {
    return epoch == NONE || isWithinEpoch(epoch, LAST_COMMIT_TAG, commitNumber);
  }

  /** Returns whether the age clock has counted on from a value that it showed in {@code epoch}. */
  public boolean containsAge(long epoch, long ageMicros) {
    return isWithinEpoch(epoch, LAST_AGE_TAG, ageMicros);
  }

  private boolean isWithinEpoch(long epoch, int limitTag, long value) {
    if (epoch == current) {
      return true;
    }
    byte[] row = transaction.get(TABLE, encodeKey(epoch));
    return row != null && value <= new FieldReader(row).getVarint(limitTag);
  }

  private static byte[] encodeKey(long epoch) {
    return new ByteWriter(BYTES).writeFixed(epoch, BYTES).toByteArray();
  }
}
