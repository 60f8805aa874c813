package org.vikela.core.session;

/** A feature's use of sessions. */
@FunctionalInterface
public interface Protocol {
  /**
   * Starts the feature's part of a session whose peer has just proved its identity, and may send.
   * The initiator opens first; the responder opens, then reads the initiator's opening messages, in
   * one step. Opening messages arrive in channel order.
   */
  Conversation open(Session session);
}
