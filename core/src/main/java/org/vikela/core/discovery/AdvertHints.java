package org.vikela.core.discovery;

/**
 * What an advert says beside its sender's index. Hints may steer energy and dials, never a promise.
 *
 * @param invitationCount counts, modulo 256, the times that the sender had news for a peer that it
 *     cannot hear
 * @param crowdHints 48 bits for the crowd policy
 */
record AdvertHints(byte invitationCount, long crowdHints) {
  static final AdvertHints EMPTY = new AdvertHints((byte) 0, 0);

  private static final int CROWD_BITS = 48;

  AdvertHints {
    if (crowdHints >>> CROWD_BITS != 0) {
      throw new IllegalArgumentException(
          "crowdHints must fit in " + CROWD_BITS + " bits, got " + crowdHints);
    }
  }

  static AdvertHints decode(long bits) {
    return new AdvertHints((byte) (bits >>> CROWD_BITS), bits & ((1L << CROWD_BITS) - 1));
  }

  long encode() {
    return (invitationCount & 0xFFL) << CROWD_BITS | crowdHints;
  }
}
