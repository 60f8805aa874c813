package org.vikela.core.message.api;

/** Why a note can no longer be delivered. It may have been shown before the cause arose. */
public enum UndeliverableReason {
  /** The destination found an old or empty disk, and refuses notes for its earlier incarnations. */
  DESTINATION_RESET,
  DESTINATION_REPLACED,
  DESTINATION_REVOKED,
  /** The handset that sealed the note has been revoked or replaced. */
  SENDER_REVOKED
}
