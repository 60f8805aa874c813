package org.vikela.core.routing.estimate;

/**
 * The two measures of a route, and their encoding. Each is the expected discount on one copy that
 * always moves to a better carrier: <em>reach</em> discounts only delay, and <em>proximity</em>
 * also every relay. Arrays hold the two side by side for each target. On the wire a measure is a
 * one-byte cost, proportional to its negative logarithm.
 */
public final class Costs {
  public static final int REACH = 0;
  public static final int PROXIMITY = 1;

  /** The cost of no route. */
  public static final int MAX_COST = 255;

  public static final float COST_PER_LOG_UNIT = 24;

  static final int MEASURE_COUNT = 2;

  private static final float[] DISCOUNT_HOURS = {16, 24};
  private static final float[] RELAY_FACTORS = {1, 0.4f};

  /** Seven mantissa bits index the table of costs, which is a fifth of a cost unit at worst. */
  private static final int FLOAT_SHIFT = 16;

  private static final float[] VALUE_BY_COST = new float[MAX_COST + 1];
  private static final float[][] RELAYED_VALUES = new float[MEASURE_COUNT][MAX_COST + 1];
  private static final byte[] COST_BY_FLOAT_BITS =
      new byte[(Float.floatToRawIntBits(1f) >>> FLOAT_SHIFT) + 1];

  static {
    for (int cost = 0; cost < MAX_COST; cost++) {
      VALUE_BY_COST[cost] = (float) StrictMath.exp(-cost / COST_PER_LOG_UNIT);
      for (int measure = 0; measure < MEASURE_COUNT; measure++) {
        // A peer with cost 0 is the target itself, and no relay.
        RELAYED_VALUES[measure][cost] =
            cost == 0 ? 1 : RELAY_FACTORS[measure] * VALUE_BY_COST[cost];
      }
    }
    for (int bits = 0; bits < COST_BY_FLOAT_BITS.length; bits++) {
      double cost = -StrictMath.log(Float.intBitsToFloat(bits << FLOAT_SHIFT)) * COST_PER_LOG_UNIT;
      COST_BY_FLOAT_BITS[bits] = (byte) Math.round(Math.min(MAX_COST, cost));
    }
  }

  private Costs() {}

  static float decodeCost(byte cost) {
    return VALUE_BY_COST[cost & 0xff];
  }

  /** Returns the cost of a {@code value} from 0 to 1. */
  static byte encodeCost(float value) {
    return COST_BY_FLOAT_BITS[Float.floatToRawIntBits(Math.min(1, value)) >>> FLOAT_SHIFT];
  }

  /** Returns the delay that lowers the measure at array index {@code column} by a factor of e. */
  static float getDiscountHours(int column) {
    return DISCOUNT_HOURS[column % MEASURE_COUNT];
  }

  /** Returns what a peer's {@code cost} in {@code column} is worth to a device that meets it. */
  static float decodeRelayedCost(byte cost, int column) {
    return RELAYED_VALUES[column % MEASURE_COUNT][cost & 0xff];
  }
}
