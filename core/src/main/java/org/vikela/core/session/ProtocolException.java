package org.vikela.core.session;

/** Closes a link, and names the cause under which that is counted. */
final class ProtocolException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ProtocolError error;

  ProtocolException(ProtocolError error, String message) {
    super(message);
    this.error = error;
  }

  ProtocolError getError() {
    return error;
  }
}
