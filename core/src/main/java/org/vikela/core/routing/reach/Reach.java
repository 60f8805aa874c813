package org.vikela.core.routing.reach;

/**
 * Reach is the expected value of {@code exp(-delay / discount)} for a single copy that always moves
 * to a better carrier. On the wire it is a one-byte cost, {@code -32 ln(reach)}.
 */
public final class Reach {
  static final int HOURS_PER_DAY = 24;
  static final int MAX_COST = 255;
  public static final float COST_PER_LOG_UNIT = 32;

  /** Seven mantissa bits index the table of costs, which is a quarter of a cost unit at worst. */
  private static final int FLOAT_SHIFT = 16;

  private static final float[] REACH_BY_COST = new float[MAX_COST + 1];
  private static final byte[] COST_BY_FLOAT_BITS =
      new byte[(Float.floatToRawIntBits(1f) >>> FLOAT_SHIFT) + 1];

  static {
    for (int cost = 0; cost < MAX_COST; cost++) {
      REACH_BY_COST[cost] = (float) StrictMath.exp(-cost / COST_PER_LOG_UNIT);
    }
    for (int bits = 0; bits < COST_BY_FLOAT_BITS.length; bits++) {
      double cost = -StrictMath.log(Float.intBitsToFloat(bits << FLOAT_SHIFT)) * COST_PER_LOG_UNIT;
      COST_BY_FLOAT_BITS[bits] = (byte) Math.round(Math.min(MAX_COST, cost));
    }
  }

  private Reach() {}

  static float fromCost(byte cost) {
    return REACH_BY_COST[cost & 0xff];
  }

  /** Returns the cost of a {@code reach} from 0 to 1. */
  static byte toCost(float reach) {
    return COST_BY_FLOAT_BITS[Float.floatToRawIntBits(reach) >>> FLOAT_SHIFT];
  }
}
