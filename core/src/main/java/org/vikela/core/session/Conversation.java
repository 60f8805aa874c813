package org.vikela.core.session;

import org.vikela.core.wire.ByteReader;

/** One feature's state in one session. The session may end between any two calls. */
@FunctionalInterface
public interface Conversation {
  /**
   * Handles one message; each arrives at most once and in order. A {@code MalformedDataException}
   * closes the session and the step still commits, so state must be consistent wherever it is
   * thrown.
   */
  void onMessage(ByteReader message);

  /**
   * Called at the end of a step in which the session was active and no bulk batch is on the air.
   * Sends about {@code Session.getBatchBytes()}, which is what an urgent message may wait for.
   *
   * @return whether a batch was sent; the next call then follows its transmission
   */
  default boolean sendBulk() {
    return false;
  }

  /** Returns whether later channels must hold their bulk data until this one has a reply. */
  default boolean isAwaitingReply() {
    return false;
  }

  /**
   * Returns whether to keep the link open although nothing is in flight. Waiting for a reply that
   * the peer sends in the step that reads the request does not need this.
   */
  default boolean isBusy() {
    return false;
  }

  /**
   * Returns whether an urgent note has yet to cross this session, in either direction. Such a
   * session keeps its link, and is dialed again at once if it is cut. It must be cheap.
   */
  default boolean hasUrgentWork() {
    return false;
  }

  /**
   * Returns about how many bytes this end has to send, which decides whether Wi-Fi is worth its
   * join. Called in every step, so it must be cheap.
   */
  default long getBacklogBytes() {
    return 0;
  }

  /**
   * Reports that both ends of a metered session, which stays open, have said all that they had to.
   * It may be called any number of times, and may send.
   */
  default void onIdle() {}

  /**
   * Ends the conversation.
   *
   * @param acknowledged whether the peer is known to have handled every message sent to it, as it
   *     is at both ends of a session that closed because it was idle
   */
  default void onClosed(boolean acknowledged) {}
}
