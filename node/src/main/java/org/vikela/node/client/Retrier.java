package org.vikela.node.client;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Repeats an operation after network errors and transient statuses, with exponential backoff. */
public record Retrier(Duration firstDelay, Consumer<String> log) {
  private static final long MAX_DELAY_MILLIS = 60_000;

  /** A date in Retry-After is far ahead if this machine's clock was reset. */
  private static final long MAX_REQUESTED_DELAY_MILLIS = 3_600_000;

  /** An operation that is safe to repeat. */
  interface Operation<T> {
    T run() throws IOException, InterruptedException;
  }

  /** A failure that also ends the retries of an enclosing operation. */
  private static final class PermanentException extends IOException {
    PermanentException(String message, IOException cause) {
      super(message, cause);
    }
  }

  /** Returns the first success, or throws the first {@link ApiException} that is not transient. */
  <T> T runUntilSuccess(String name, Operation<T> operation)
      throws IOException, InterruptedException {
    for (int retryCount = 0; ; retryCount++) {
      try {
        return operation.run();
      } catch (PermanentException e) {
        throw e;
      } catch (IOException e) {
        if (e instanceof ApiException refusal && !refusal.isTransient()) {
          throw new PermanentException(name + " failed: " + e.getMessage(), e);
        }
        long waitMillis = computeDelay(retryCount, e).toMillis();
        log.accept(name + " failed: " + e.getMessage() + "; retrying in " + waitMillis + " ms");
        Thread.sleep(waitMillis);
      }
    }
  }

  /** Returns the delay after {@code failure}, which follows {@code retryCount} other failures. */
  Duration computeDelay(int retryCount, IOException failure) {
    return Collections.max(List.of(computeBackoff(retryCount), getRequestedDelay(failure)));
  }

  Duration computeBackoff(int retryCount) {
    return Duration.ofMillis(
        (long) Math.min(MAX_DELAY_MILLIS, Math.scalb((double) firstDelay.toMillis(), retryCount)));
  }

  static Duration getRequestedDelay(IOException failure) {
    long millis = failure instanceof ApiException busy ? busy.getRetryDelay().toMillis() : 0;
    return Duration.ofMillis(Math.max(0, Math.min(MAX_REQUESTED_DELAY_MILLIS, millis)));
  }
}
