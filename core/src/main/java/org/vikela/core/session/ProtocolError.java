package org.vikela.core.session;

/** Why a device closed a link before its session was complete. */
public enum ProtocolError {
  /** The first frame was not sealed under any group key of this programme. */
  NO_GROUP_KEY,
  /** The two version ranges of the session protocol do not overlap. */
  UNSUPPORTED_VERSION,
  /** A frame was altered, repeated or reordered. */
  AUTHENTICATION_FAILED,
  /** The roster has no entry with the key that the peer proved. */
  UNKNOWN_PEER,
  /** The peer, or this handset, was revoked or replaced. */
  WITHDRAWN_HANDSET,
  /** The peer has this handset's own key, so its data directory was copied. */
  DUPLICATE_IDENTITY,
  /** A frame or a record broke its format or one of its limits. */
  MALFORMED_DATA,
  /** The link stayed open and silent. */
  INACTIVITY_TIMEOUT
}
