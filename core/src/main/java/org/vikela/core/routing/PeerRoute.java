package org.vikela.core.routing;

/** A router's judgement of one peer during one session. Notes for the peer itself bypass it. */
public interface PeerRoute {
  /** Returns whether to ask the peer how many tokens of {@code note} it holds. Constant time. */
  boolean shouldOffer(RoutedNote note);

  /**
   * Returns how many tokens to give, from 0 to all. The caller lowers the answer so that a sender
   * keeps one.
   *
   * @param peerTokenCount the tokens that the peer holds; if positive, only tokens move
   */
  int chooseTokenCount(RoutedNote note, int peerTokenCount);

  /** Returns whether the peer is expected to reach {@code destination} sooner than this device. */
  boolean isCloserTo(int destination);
}
