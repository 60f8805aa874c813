package org.vikela.core.routing.reach;

import org.vikela.core.identity.Member;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * How busy a device is and what it did lately, whatever a note's destination. {@link
 * ActivityTracker} defines the signals, which are scaled to about -2 to 2.
 *
 * @param levels each signal in units of 1/32, so that it saturates at 4
 * @param lastVillage the village of the peer met last, or the device's own before any meeting
 * @param mixing whether the device meets so many strangers that villages say nothing
 */
public record Activity(byte[] levels, int lastVillage, boolean mixing) {
  public static final int SIGNAL_COUNT = 19;

  /** The index of the signal that is the logarithm of the number of known peers. */
  public static final int PEER_COUNT_SIGNAL = 3;

  private static final float LEVELS_PER_UNIT = 32;

  static Activity fromSignals(double[] signals, int lastVillage, boolean mixing) {
    byte[] levels = new byte[SIGNAL_COUNT];
    for (int index = 0; index < SIGNAL_COUNT; index++) {
      long level = Math.round(signals[index] * LEVELS_PER_UNIT);
      levels[index] = (byte) Math.max(Byte.MIN_VALUE, Math.min(Byte.MAX_VALUE, level));
    }
    return new Activity(levels, lastVillage, mixing);
  }

  static Activity read(ByteReader reader) {
    return new Activity(
        reader.readRaw(SIGNAL_COUNT), reader.readBounded(Member.MAX_VERSION), reader.readBoolean());
  }

  void write(ByteWriter writer) {
    writer.writeRaw(levels).writeVarint(lastVillage).writeBoolean(mixing);
  }

  public float getSignal(int index) {
    return levels[index] / LEVELS_PER_UNIT;
  }
}
