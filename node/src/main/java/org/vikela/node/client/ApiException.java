package org.vikela.node.client;

import java.io.IOException;
import java.time.Duration;

/** A server answered with an error status. */
public final class ApiException extends IOException {
  private final int status;
  private final Duration retryDelay;

  ApiException(int status, String detail) {
    this(status, detail, Duration.ZERO);
  }

  ApiException(int status, String detail, Duration retryDelay) {
    super(detail);
    this.retryDelay = retryDelay;
    this.status = status;
  }

  public int getStatus() {
    return status;
  }

  /** Returns how long the server asked its client to wait. */
  Duration getRetryDelay() {
    return retryDelay;
  }

  /** Returns whether the same request may succeed later. */
  public boolean isTransient() {
    return status >= 500 || status == 408 || status == 425 || status == 429;
  }
}
