package org.vikela.core.routing;

import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Decides whether this device is worth a route of its own outside its village: it is if many
 * senders of other villages wrote to it this week or last. Senders are counted in a 64-bit sketch.
 */
final class BusyDestinationDetector {
  private static final Table TABLE = new Table(56, "foreign_senders");
  private static final byte[] KEY = {0};
  private static final int MIN_SENDER_BITS = 12;
  private static final long WEEK_MICROS = 7 * Micros.DAY;

  private final Transaction transaction;
  private long week;
  private long currentSenders;
  private long previousSenders;

  BusyDestinationDetector(Transaction transaction) {
    this.transaction = transaction;
    byte[] row = transaction.get(TABLE, KEY);
    if (row != null) {
      ByteReader reader = new ByteReader(row);
      week = reader.readVarint();
      currentSenders = reader.readLong();
      previousSenders = reader.readLong();
    }
  }

  void recordForeignSender(int sender, long nowMicros) {
    advanceWeek(nowMicros);
    long bit = 1L << (sender % Long.SIZE);
    if ((currentSenders & bit) == 0) {
      currentSenders |= bit;
      ByteWriter row = new ByteWriter().writeVarint(week).writeLong(currentSenders);
      transaction.writeDeferred(TABLE, KEY, row.writeLong(previousSenders).toByteArray());
    }
  }

  boolean isBusy(long nowMicros) {
    advanceWeek(nowMicros);
    return Long.bitCount(currentSenders | previousSenders) >= MIN_SENDER_BITS;
  }

  private void advanceWeek(long nowMicros) {
    long presentWeek = nowMicros / WEEK_MICROS;
    if (presentWeek != week) {
      previousSenders = presentWeek == week + 1 ? currentSenders : 0;
      currentSenders = 0;
      week = presentWeek;
    }
  }
}
