package org.vikela.core.crowd.beacon;

import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The state of a beacon's sender.
 *
 * @param intervalRounds the most rounds until its next beacon
 * @param newcomer whether this is its first beacon in the crowd
 * @param lowEnergy whether it is to be dialed only for its own urgent notes
 * @param busy whether it has an unfinished unicast {@link Assignment}
 * @param backlogSeconds the airtime that its assignment still needs, stated by one of its ends
 * @param receiptCount how many of its receipts it has not heard anyone broadcast
 * @param titleCount the size of its catalog
 * @param regionLabel the label of its {@link org.vikela.core.cache.HomeRegion}
 * @param spareJoules what it may spend on each of {@link Interest#USES}
 */
public record Status(
    int intervalRounds,
    boolean newcomer,
    boolean lowEnergy,
    boolean busy,
    int backlogSeconds,
    int receiptCount,
    int titleCount,
    int regionLabel,
    int[] spareJoules) {
  public static final int MAX_INTERVAL_ROUNDS = 48;

  /** The status of a device that offers nothing. */
  public static final Status MINIMAL =
      new Status(1, false, false, false, 0, 0, 0, 0, new int[Interest.USES.size()]);

  private static final int MAX_BYTE = 255;
  private static final int JOULES_PER_UNIT = 8;
  private static final int RECEIPTS_PER_UNIT = 16;
  private static final int NEWCOMER_FLAG = 1;
  private static final int LOW_ENERGY_FLAG = 2;
  private static final int BUSY_FLAG = 4;

  static Status read(ByteReader reader) {
    int flags = reader.readByte();
    return new Status(
        Math.max(1, reader.readBounded(MAX_INTERVAL_ROUNDS)),
        (flags & NEWCOMER_FLAG) != 0,
        (flags & LOW_ENERGY_FLAG) != 0,
        (flags & BUSY_FLAG) != 0,
        reader.readByte(),
        reader.readByte() * RECEIPTS_PER_UNIT,
        reader.readBounded(Integer.MAX_VALUE),
        reader.readBounded(Integer.MAX_VALUE),
        readJoules(reader));
  }

  public int getSpareJoules(EnergyUse use) {
    return spareJoules[Interest.USES.indexOf(use)];
  }

  ByteWriter write(ByteWriter writer) {
    writer.writeByte(
        (newcomer ? NEWCOMER_FLAG : 0)
            | (lowEnergy ? LOW_ENERGY_FLAG : 0)
            | (busy ? BUSY_FLAG : 0));
    writer.writeVarint(intervalRounds).writeByte(Math.min(MAX_BYTE, backlogSeconds));
    writer.writeByte(Math.min(MAX_BYTE, receiptCount / RECEIPTS_PER_UNIT));
    writer.writeVarint(titleCount).writeVarint(regionLabel);
    for (int joules : spareJoules) {
      writer.writeByte(Math.min(MAX_BYTE, joules / JOULES_PER_UNIT));
    }
    return writer;
  }

  private static int[] readJoules(ByteReader reader) {
    int[] joules = new int[Interest.USES.size()];
    for (int index = 0; index < joules.length; index++) {
      joules[index] = reader.readByte() * JOULES_PER_UNIT;
    }
    return joules;
  }
}
