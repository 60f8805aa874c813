package org.vikela.replay.cluster.host;

import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.replay.handset.HandsetStorage;

/**
 * The row that a run adds to each commit of a device.
 *
 * @param timeMicros the true time of the commit
 * @param unsyncedRecords the device's encoded history that may not be durable in a part yet
 */
record RunRow(HandsetStorage.Cursor cursor, long timeMicros, byte[] unsyncedRecords) {
  static final Table TABLE = new Table(100, "run");
  static final byte[] KEY = {0};

  static RunRow decode(byte @Nullable [] value) {
    if (value == null) {
      return new RunRow(HandsetStorage.Cursor.INITIAL, 0, new byte[0]);
    }
    ByteReader reader = new ByteReader(value);
    return new RunRow(
        new HandsetStorage.Cursor(reader.readLong(), reader.readInt()),
        reader.readLong(),
        reader.readBytes());
  }

  byte[] encode() {
    return new ByteWriter()
        .writeLong(cursor.commitOrdinal())
        .writeInt(cursor.nextSequence())
        .writeLong(timeMicros)
        .writeBytes(unsyncedRecords)
        .toByteArray();
  }

  /** Returns the later position of the two rows, with no records. */
  RunRow mergePosition(RunRow other) {
    return new RunRow(
        new HandsetStorage.Cursor(
            Math.max(cursor.commitOrdinal(), other.cursor.commitOrdinal()),
            Math.max(cursor.nextSequence(), other.cursor.nextSequence())),
        Math.max(timeMicros, other.timeMicros),
        new byte[0]);
  }
}
