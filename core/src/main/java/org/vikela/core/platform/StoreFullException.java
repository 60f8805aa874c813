package org.vikela.core.platform;

/** A commit did not fit on the flash, and none of it was applied. */
public final class StoreFullException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public StoreFullException(String message) {
    super(message);
  }
}
