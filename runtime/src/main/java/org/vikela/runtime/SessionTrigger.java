package org.vikela.runtime;

import org.jspecify.annotations.Nullable;
import org.vikela.core.Services;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.session.Reopening;

/**
 * Opens sessions with neighbors after an app has changed something. A device leaves routine data
 * for the next periodic session, because a radio link takes seconds to set up; a TCP link does not.
 */
final class SessionTrigger {
  private static final long MIN_INTERVAL_MICROS = Micros.SECOND;

  /** The kernel whose timer is pending. A device that reloads its state has a new one. */
  private @Nullable Kernel scheduledKernel;

  private long earliestMicros;

  void requestSessions(Services services) {
    Kernel kernel = services.kernel();
    if (!kernel.equals(scheduledKernel)) {
      scheduledKernel = kernel;
      kernel.getTimers().createTimer(() -> openSessions(services)).scheduleAt(earliestMicros);
    }
  }

  private void openSessions(Services services) {
    scheduledKernel = null;
    earliestMicros = services.kernel().getClock().getMonotonicMicros() + MIN_INTERVAL_MICROS;
    services.sessions().reopen(index -> true, Reopening.AT_ONCE);
  }
}
