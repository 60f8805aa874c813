package org.vikela.core.fleet;

import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;

/**
 * Makes this device's reports of one kind. They are made in a session that takes them, so they need
 * no timer, and their interval is proportional to their size, so they have a fixed byte rate.
 */
final class ReportSource {
  private static final long MICROS_PER_BYTE = 20 * Micros.MINUTE;

  /** About what a report adds to its content on the air. */
  private static final int ENVELOPE_BYTES = 20;

  private static final long MAX_INTERVAL_MICROS = 3 * Micros.DAY;

  /** After this many intervals without a closer peer, any peer is better than none. */
  private static final int OVERDUE_INTERVAL_COUNT = 4;

  private static final long MAINS_REPEAT_MICROS = 30 * Micros.MINUTE;

  private final Kernel kernel;
  private final int subject;
  private final int repeatIntervalCount;
  private final Supplier<byte[]> contentSupplier;
  private @Nullable Report last;
  private long lastMicros;
  private long sequence;

  /** Unchanged content is repeated after {@code repeatIntervalCount} intervals. */
  ReportSource(
      Kernel kernel, int subject, int repeatIntervalCount, Supplier<byte[]> contentSupplier) {
    this.kernel = kernel;
    this.subject = subject;
    this.repeatIntervalCount = repeatIntervalCount;
    this.contentSupplier = contentSupplier;
    lastMicros = kernel.getClock().getAgeMicros();
  }

  /** Makes the next report due at once. */
  void resetInterval() {
    last = null;
  }

  boolean isOverdue() {
    return getElapsedMicros() >= OVERDUE_INTERVAL_COUNT * getIntervalMicros();
  }

  /** Returns a new report, or null if none is due. */
  @Nullable Report createDueReport(Supplier<byte[]> keySupplier) {
    boolean mainsPowered = kernel.getSettings().isMainsPowered();
    if (last != null && !mainsPowered && getElapsedMicros() < getIntervalMicros()) {
      return null;
    }
    byte[] content = contentSupplier.get();
    long repeatMicros =
        mainsPowered ? MAINS_REPEAT_MICROS : repeatIntervalCount * getIntervalMicros();
    if (isReported(content) && getElapsedMicros() < repeatMicros) {
      return null;
    }
    last = Report.seal(subject, kernel.getEpoch(), ++sequence, content, keySupplier.get());
    lastMicros = kernel.getClock().getAgeMicros();
    return last;
  }

  /** Returns whether a report was made, and its content no longer applies. */
  boolean isOutdated() {
    return last != null && !isReported(contentSupplier.get());
  }

  private boolean isReported(byte[] content) {
    return last != null && Arrays.equals(content, last.content());
  }

  private long getIntervalMicros() {
    int contentBytes = last == null ? 0 : last.content().length;
    return Math.min(MAX_INTERVAL_MICROS, (ENVELOPE_BYTES + contentBytes) * MICROS_PER_BYTE);
  }

  private long getElapsedMicros() {
    return kernel.getClock().getAgeSince(lastMicros).minimumMicros();
  }
}
