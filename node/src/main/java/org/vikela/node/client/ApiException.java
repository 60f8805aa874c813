package org.vikela.node.client;

import java.io.IOException;

/** A server answered with an error status. */
public final class ApiException extends IOException {
  private final int status;

  ApiException(int status, String detail) {
    super(detail);
    this.status = status;
  }

  public int getStatus() {
    return status;
  }

  /** Returns whether the same request may succeed later. */
  public boolean isTransient() {
    return status >= 500 || status == 408 || status == 425 || status == 429;
  }
}
