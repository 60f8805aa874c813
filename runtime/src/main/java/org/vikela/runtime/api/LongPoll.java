package org.vikela.runtime.api;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.vikela.core.Services;
import org.vikela.core.kernel.Micros;
import org.vikela.runtime.http.Request;

/** The {@code wait_s} parameter. */
final class LongPoll {
  private static final long MAX_WAIT_MICROS = 5 * Micros.MINUTE;

  private LongPoll() {}

  /** Repeats {@code query} after each commit until its result is ready or {@code wait_s} passes. */
  static <T> T waitUntil(Request request, Function<Services, T> query, Predicate<T> isReady) {
    long waitMicros =
        Math.min(MAX_WAIT_MICROS, request.parseQuery().findMicros("wait_s").orElse(0L));
    return request
        .target()
        .changes()
        .waitUntil(
            () -> request.getDevice().query(query),
            isReady,
            Duration.of(waitMicros, ChronoUnit.MICROS));
  }
}
