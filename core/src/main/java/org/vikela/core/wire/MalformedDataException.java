package org.vikela.core.wire;

/** Bytes from a peer or a file do not follow the format, or exceed one of its limits. */
public final class MalformedDataException extends IllegalArgumentException {
  private static final long serialVersionUID = 1L;

  public MalformedDataException(String message) {
    super(message);
  }
}
