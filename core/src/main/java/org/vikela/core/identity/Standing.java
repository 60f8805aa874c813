package org.vikela.core.identity;

/** What the roster states about one handset. It never depends on a time. */
public enum Standing {
  ENROLLED,
  /** Its device has a later handset. This invalidates nothing that it signed. */
  REPLACED,
  /**
   * It was returned to the programme. It only gives its inbox to a member, and its notes stay
   * valid.
   */
  RETIRED,
  /** It may have been stolen, so anything that it signed may be a thief's. This is final. */
  REVOKED,
  /** This device lacks its entry, or has lost data and may have forgotten its revocation. */
  UNVERIFIED
}
