package org.vikela.core.cache;

/**
 * A pseudorandom order of the devices for each title, which every device computes alike (rendezvous
 * hashing). Devices early in the order cache the title and receive its custody.
 */
public final class Placement {
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;
  private static final long MIX_MULTIPLIER = 0xd6e8feb86659fd93L;
  private static final int FRACTION_BITS = 53;

  private Placement() {}

  /** Returns the position of the device in the order for {@code titleKey}, in [0, 1). */
  public static double getRank(long titleKey, int memberIndex) {
    long hash = titleKey + memberIndex * GOLDEN_RATIO;
    hash = (hash ^ (hash >>> Integer.SIZE)) * MIX_MULTIPLIER;
    hash = (hash ^ (hash >>> Integer.SIZE)) * MIX_MULTIPLIER;
    return (hash >>> (Long.SIZE - FRACTION_BITS)) / (double) (1L << FRACTION_BITS);
  }
}
