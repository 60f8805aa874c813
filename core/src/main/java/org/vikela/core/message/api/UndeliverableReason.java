package org.vikela.core.message.api;

/** Why a note can no longer be delivered. It may have been shown before the cause arose. */
public enum UndeliverableReason {
  /** The destination found an old or empty disk, and refuses notes for its earlier incarnations. */
  DESTINATION_RESET,
  DESTINATION_REPLACED,
  DESTINATION_REVOKED,
  /**
   * This handset has been revoked or replaced. A note that may have left it is {@code
   * EXPIRED_UNCONFIRMED} with this reason, as it may still arrive.
   */
  SENDER_REVOKED,
  /** Flash damage destroyed the note here. Copies that had left may still arrive. */
  DAMAGED
}
