package org.vikela.core.fleet;

import java.util.function.LongSupplier;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;

/**
 * Sends a report soon after its content changes, if this device can dial its next hop. A report is
 * made at the start of a session, so the change would otherwise wait for the next one.
 */
final class ChangeWatcher {
  private static final long CHECK_DELAY_MICROS = 2 * Micros.SECOND;

  private final Kernel kernel;
  private final ReportRelay relay;
  private final ReportSource source;
  private final LongSupplier reuseMicros;
  private final Timers.Timer timer;
  private long lastCommitMicros;

  /** {@code reuseMicros} tells for how long the content of {@code source} may hide a change. */
  ChangeWatcher(Kernel kernel, ReportRelay relay, ReportSource source, LongSupplier reuseMicros) {
    this.kernel = kernel;
    this.relay = relay;
    this.source = source;
    this.reuseMicros = reuseMicros;
    timer = kernel.getTimers().createTimer(this::checkSource);
  }

  void start() {
    kernel.addCommitListener(
        () -> {
          lastCommitMicros = kernel.getClock().getMonotonicMicros();
          if (!timer.isScheduled() && relay.canDialNextHop()) {
            timer.scheduleAfter(CHECK_DELAY_MICROS);
          }
        });
  }

  private void checkSource() {
    if (source.isOutdated()) {
      relay.sendOwnReports();
    }
    if (kernel.getClock().getMonotonicMicros() < lastCommitMicros + reuseMicros.getAsLong()) {
      timer.scheduleAfter(CHECK_DELAY_MICROS);
    }
  }
}
