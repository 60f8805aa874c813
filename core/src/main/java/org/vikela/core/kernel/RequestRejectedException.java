package org.vikela.core.kernel;

/** An app's call was refused. It is thrown before the call changes any state. */
public final class RequestRejectedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** Why a call was refused. */
  public enum Reason {
    INVALID,
    NOT_FOUND,
    FORBIDDEN,
    CONFLICT,
    TOO_LARGE,
    NO_SPACE,
    /** The same call may succeed when it is repeated. */
    UNAVAILABLE
  }

  private final Reason reason;

  public RequestRejectedException(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }
}
