package org.vikela.core.kernel;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.Reading;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * The row that every commit rewrites. It starts with the format version, which is 1 in formats 1
 * and 2; the rest is the same in every format, so the clocks resume before a migration.
 *
 * @param clocks null if the store is empty
 */
record CommitHeader(
    long commitNumber, long incarnation, long epoch, DeviceClock.@Nullable Checkpoint clocks) {
  static final Table TABLE = new Table(1, "commit_header");
  private static final byte[] KEY = {0};

  private static final int EPOCH_TAG = 1;
  private static final int BOOT_ID_TAG = 2;
  private static final int MONOTONIC_TAG = 3;

  /** Returns the stored header, or one with commit number 0 if {@code store} is empty. */
  static CommitHeader load(StoreReader store) {
    byte[] row = store.get(TABLE, KEY);
    return row == null ? new CommitHeader(0, 0, Epochs.NONE, null) : decode(row);
  }

  static CommitHeader decode(byte[] row) {
    ByteReader reader = new ByteReader(row);
    long version = reader.readVarint();
    if (version > Kernel.FORMAT_VERSION) {
      throw new MalformedDataException(
          "the store has format version "
              + version
              + ", but this release reads version "
              + Kernel.FORMAT_VERSION
              + "; upgrade Vikela");
    }
    long commitNumber = reader.readVarint();
    long incarnation = reader.readVarint();
    long ageMicros = reader.readVarint();
    long habitMicros = reader.readVarint();
    long wallMillis = reader.readLong();
    FieldReader fields = new FieldReader(reader);
    return new CommitHeader(
        commitNumber,
        incarnation,
        fields.getVarint(EPOCH_TAG, Epochs.NONE),
        new DeviceClock.Checkpoint(
            ageMicros,
            habitMicros,
            wallMillis,
            fields.getLong(BOOT_ID_TAG, Reading.UNKNOWN_BOOT_ID),
            fields.getLong(MONOTONIC_TAG, 0)));
  }

  void save(Transaction transaction) {
    Objects.requireNonNull(clocks);
    ByteWriter row = new ByteWriter().writeVarint(Kernel.FORMAT_VERSION).writeVarint(commitNumber);
    row.writeVarint(incarnation).writeVarint(clocks.ageMicros()).writeVarint(clocks.habitMicros());
    FieldWriter fields =
        new FieldWriter(row.writeLong(clocks.wallMillis())).writeVarint(EPOCH_TAG, epoch);
    if (clocks.bootId() != Reading.UNKNOWN_BOOT_ID) {
      fields
          .writeLong(BOOT_ID_TAG, clocks.bootId())
          .writeLong(MONOTONIC_TAG, clocks.monotonicMicros());
    }
    transaction.put(TABLE, KEY, row.toByteArray());
  }
}
