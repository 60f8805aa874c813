package org.vikela.core.kernel;

import org.vikela.core.platform.StoreReader;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/** The row that every commit rewrites: its number, the incarnation and the clocks. */
record CommitHeader(long commitNumber, long incarnation, DeviceClock.Checkpoint clocks) {
  /** The version of the row encodings of every table in this library. */
  private static final int FORMAT_VERSION = 1;

  private static final Table TABLE = new Table(1, "commit_header");
  private static final byte[] KEY = {0};

  /** Returns the stored header, or one with commit number 0 if {@code store} is empty. */
  static CommitHeader load(StoreReader store) {
    byte[] row = store.get(TABLE, KEY);
    if (row == null) {
      return new CommitHeader(0, 0, new DeviceClock.Checkpoint(0, 0, Long.MAX_VALUE));
    }
    ByteReader reader = new ByteReader(row);
    long version = reader.readVarint();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException(
          "the store has format version "
              + version
              + ", but this release reads version "
              + FORMAT_VERSION
              + "; upgrade Vikela");
    }
    return new CommitHeader(
        reader.readVarint(),
        reader.readVarint(),
        new DeviceClock.Checkpoint(reader.readVarint(), reader.readVarint(), reader.readLong()));
  }

  void save(Transaction transaction) {
    ByteWriter row = new ByteWriter().writeVarint(FORMAT_VERSION).writeVarint(commitNumber);
    row.writeVarint(incarnation).writeVarint(clocks.ageMicros()).writeVarint(clocks.habitMicros());
    transaction.put(TABLE, KEY, row.writeLong(clocks.wallMillis()).toByteArray());
  }
}
