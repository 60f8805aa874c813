package org.vikela.core.message.api;

/** What one end knows about an attachment. A late receipt can still end an expiry. */
public enum AttachmentState {
  // At the sender, as in OutboxState.
  SAVED,
  DELIVERED,
  EXPIRED_UNCONFIRMED,
  /**
   * Also at the destination, if it was added to a note and arrived after its sender's revocation.
   */
  UNDELIVERABLE,

  // At the destination.
  PENDING,
  COMPLETE,
  /** Its lifetime has ended. A file, a carrier or another member may still bring it. */
  MISSING,
  /** Flash damage destroyed a part, or the content does not have the hash that the note states. */
  DAMAGED,

  /** At both ends: the file exceeded a limit, and the note was sent without it. */
  TOO_LARGE
}
