package org.vikela.core.file.model;

import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.kernel.Micros;

/**
 * A publisher's short text, or the notice that a title that this device held was withdrawn.
 *
 * @param fileId the withdrawn title; null for a publisher's text
 * @param currentFileId another version that is live under the withdrawn title's name, if any
 * @param text the publisher's text, or the name of the withdrawn title
 * @param reason why it was withdrawn; may be empty
 * @param publisher the device that sent or withdrew it
 * @param sentWallMillis its publisher's wall clock when the text was sent; 0 if unknown
 * @param ageMicros the time since it, or its withdrawal, reached this device
 * @param addressed whether it is for this device's user; publishers also see all other alerts
 * @param rung whether a host has notified the user
 * @param unconfirmed whether it is active, but a restore or damage may have erased its withdrawal
 * @param suspended whether it is withdrawn by the cut of its publisher, and not by a statement
 */
public record Alert(
    long id,
    @Nullable FileId fileId,
    @Nullable FileId currentFileId,
    State state,
    String text,
    String reason,
    Enrolment publisher,
    Audience assignedTo,
    long sentWallMillis,
    long ageMicros,
    boolean addressed,
    boolean rung,
    boolean opened,
    boolean unconfirmed,
    boolean suspended) {
  public static final int MAX_TEXT_LENGTH = 500;
  public static final long DEFAULT_TTL_MICROS = 14 * Micros.DAY;

  /** Whether the text still applies. */
  public enum State {
    ACTIVE,
    EXPIRED,
    WITHDRAWN
  }
}
