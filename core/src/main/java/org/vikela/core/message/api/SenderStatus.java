package org.vikela.core.message.api;

/** What the destination now knows about the handset that wrote a note. */
public enum SenderStatus {
  ENROLLED,
  /** The sender has since got another handset. */
  REPLACED,
  /** The handset may have been stolen. */
  REVOKED,
  /** The destination has lost data, and cannot yet know whether it forgot a revocation. */
  UNVERIFIED
}
