package org.vikela.replay.settings;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Counter-based random numbers: each value is a hash of the seed, the stream and its coordinates,
 * so it does not depend on the order of evaluation. Add new streams at the end.
 */
public enum RandomStream {
  ENTROPY,
  WANDER,
  BOOT_CLOCK,
  CHARGE_PHASE,
  ADVERT_LOSS,
  ADVERT_PHASE,
  SCAN_PHASE,
  DIAL_FAILURE,
  FRAME_LOSS;

  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;
  private static final int MANTISSA_BITS = 53;

  public long drawLong(long seed, int device, long first, long second) {
    return mix(mix(mix(mix(0, seed), ((long) ordinal() << Integer.SIZE) | device), first), second);
  }

  /** Returns a value that is uniform in [0, 1). */
  public double drawUniform(long seed, int device, long first, long second) {
    return (double) (drawLong(seed, device, first, second) >>> (Long.SIZE - MANTISSA_BITS))
        / (1L << MANTISSA_BITS);
  }

  private static long mix(long hash, long value) {
    return HashCommon.murmurHash3(hash + (value + 1) * GOLDEN_RATIO);
  }
}
