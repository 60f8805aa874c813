package org.vikela.node.client;

import java.io.IOException;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.UnknownHostException;
import java.util.stream.Stream;
import javax.net.ssl.SSLHandshakeException;
import org.apache.hc.client5.http.ConnectTimeoutException;
import org.apache.hc.core5.http.HttpStatus;

/** What the failure of a request proves. */
final class HttpFailures {
  private HttpFailures() {}

  /** Returns whether {@code failure} is transient, and suggests that every request would fail. */
  static boolean isOutage(IOException failure) {
    return failure instanceof ApiException answer
        ? answer.isTransient() && (!mayHaveSucceeded(answer) || !answer.getRetryDelay().isZero())
        : isUnreachable(failure);
  }

  /** Returns whether no connection was made, so that no request can be the cause. */
  static boolean isUnreachable(IOException failure) {
    return failure instanceof ConnectException
        || failure instanceof ConnectTimeoutException
        || failure instanceof NoRouteToHostException
        || failure instanceof UnknownHostException
        || failure instanceof SSLHandshakeException;
  }

  /** Returns whether the server may have saved a request despite {@code failure}. */
  static boolean mayHaveSucceeded(Throwable failure) {
    boolean uncertain =
        failure instanceof ApiException answer
            ? answer.getStatus() >= HttpStatus.SC_SERVER_ERROR
                && answer.getStatus() != HttpStatus.SC_SERVICE_UNAVAILABLE
                && answer.getStatus() != HttpStatus.SC_NETWORK_AUTHENTICATION_REQUIRED
            : failure instanceof IOException networkError
                && !isOutage(networkError)
                && !(failure instanceof PostSender.UnsendableException);
    return uncertain || Stream.of(failure.getSuppressed()).anyMatch(HttpFailures::mayHaveSucceeded);
  }
}
