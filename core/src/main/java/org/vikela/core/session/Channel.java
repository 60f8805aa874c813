package org.vikela.core.session;

/** The features that share a session, in the order in which they open and send bulk data. */
public enum Channel {
  WITNESS,
  ROSTER,
  ROUTING,
  MESSAGE,
  DISCOVERY,
  BEARER,
  FILE
}
