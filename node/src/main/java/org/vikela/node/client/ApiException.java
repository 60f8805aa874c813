package org.vikela.node.client;

import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import org.apache.hc.core5.http.HttpStatus;

/** A server answered with an error status. */
public final class ApiException extends IOException {
  /** These statuses blame the URL or the credentials, whatever a request holds. */
  private static final Set<Integer> CONFIGURATION_STATUSES = Set.of(301, 308, 401, 407);

  /** A wrong URL or account gets these statuses, and so does one request that a rule forbids. */
  private static final Set<Integer> AMBIGUOUS_STATUSES = Set.of(402, 403, 404, 405, 410, 421, 426);

  private final int status;
  private final String serverReason;
  private final Duration retryDelay;

  ApiException(int status, String detail) {
    this(status, detail, Duration.ZERO, "");
  }

  ApiException(int status, String detail, Duration retryDelay, String serverReason) {
    super(detail);
    this.serverReason = serverReason;
    this.retryDelay = retryDelay;
    this.status = status;
  }

  /** Returns the transient failure for a 2xx answer that may not be the server's. */
  static ApiException createInterception(String description) {
    String advice = "expected 201 or 202; check the URL, and whether the network needs a login";
    return new ApiException(
        HttpStatus.SC_NETWORK_AUTHENTICATION_REQUIRED,
        description + ", " + advice,
        Duration.ZERO,
        "got another answer, " + advice);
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
    return isTransientStatus(status);
  }

  /** Returns whether the server refuses what this request holds, so that others may succeed. */
  boolean isContentRefused() {
    return status >= 400
        && !isTransient()
        && !isConfigurationRefused()
        && !AMBIGUOUS_STATUSES.contains(status);
  }

  boolean isConfigurationRefused() {
    return CONFIGURATION_STATUSES.contains(status);
  }

  /** Returns the status with the server's own explanation, which may quote the request. */
  String describeRefusal() {
    return "HTTP " + status + (serverReason.isEmpty() ? "" : ": " + serverReason);
  }

  static boolean isTransientStatus(int status) {
    return status >= 500 || status == 408 || status == 425 || status == 429;
  }
}
