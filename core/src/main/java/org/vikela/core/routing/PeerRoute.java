package org.vikela.core.routing;

/** A router's decisions about one peer in one session. Notes for the peer itself bypass it. */
public interface PeerRoute {
  /** The gain of a copy with one token, of whose carrier nothing is known. */
  double SINGLE_TOKEN_GAIN = 0.02;

  /** Returns whether to ask the peer how many tokens of {@code note} it holds. Constant time. */
  default boolean shouldOffer(RoutedNote note) {
    return chooseTokenCount(note, 0) > 0;
  }

  /**
   * Returns how many tokens to give, from 0 to all. The caller lowers the answer so that a sender
   * keeps one.
   *
   * @param peerTokenCount the tokens that the peer holds; if positive, only tokens move
   */
  int chooseTokenCount(RoutedNote note, int peerTokenCount);

  /**
   * Returns the share of a delivery that a new copy of {@code note} at the peer is worth. It only
   * orders the copies of a session. By default it grows with the root of the tokens that move.
   */
  default double estimateGain(RoutedNote note) {
    return SINGLE_TOKEN_GAIN * Math.sqrt(chooseTokenCount(note, 0));
  }

  /** Returns whether the peer is expected to reach {@code destination} sooner than this device. */
  boolean isCloserTo(int destination);
}
