package org.vikela.core.routing.estimate;

import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * The senders of other villages that wrote to a device this week and last, in 64 bits each. A
 * device with about a dozen is a <em>busy destination</em>, and worth a route from far away.
 */
public record SenderSketch(int week, long currentBits, long previousBits) {
  public static final SenderSketch EMPTY = new SenderSketch(0, 0, 0);

  private static final int MIN_BUSY_BIT_COUNT = 12;
  private static final int WEEK = 1;
  private static final int CURRENT_BITS = 2;
  private static final int PREVIOUS_BITS = 3;

  public static SenderSketch decode(byte[] row) {
    FieldReader fields = new FieldReader(row);
    return new SenderSketch(
        fields.getBounded(WEEK, Integer.MAX_VALUE),
        fields.getLong(CURRENT_BITS),
        fields.getLong(PREVIOUS_BITS));
  }

  public byte[] encode() {
    return new FieldWriter()
        .writeVarint(WEEK, week)
        .writeLong(CURRENT_BITS, currentBits)
        .writeLong(PREVIOUS_BITS, previousBits)
        .toByteArray();
  }

  /** Returns the sketch after {@code self} has received a note from {@code sender}. */
  public SenderSketch addSender(Address self, Address sender, int nowMinutes) {
    if (sender.village() == self.village()) {
      return this;
    }
    SenderSketch present = advanceTo(nowMinutes);
    long bit = 1L << (sender.device() % Long.SIZE);
    return new SenderSketch(present.week, present.currentBits | bit, present.previousBits);
  }

  public boolean isBusy(int nowMinutes) {
    SenderSketch present = advanceTo(nowMinutes);
    return Long.bitCount(present.currentBits | present.previousBits) >= MIN_BUSY_BIT_COUNT;
  }

  private SenderSketch advanceTo(int nowMinutes) {
    int presentWeek = nowMinutes / (Timetable.WEEK_HOURS * Timetable.HOUR_MINUTES);
    return presentWeek == week
        ? this
        : new SenderSketch(presentWeek, 0, presentWeek == week + 1 ? currentBits : 0);
  }
}
