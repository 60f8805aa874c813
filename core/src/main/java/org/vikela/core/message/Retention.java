package org.vikela.core.message;

import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.RetainedLog;
import org.vikela.core.session.Sessions;

/**
 * Erases finished notes after the programme's retention period, in short steps. Only the lower
 * bound on an age counts, so no wall clock can bring an erasure forward.
 */
final class Retention {
  private static final byte[] ERASURE_DUE_KEY = {2};
  private static final int SWEEPS_PER_PERIOD = 8;
  private static final long MAX_SWEEP_INTERVAL_MICROS = 12 * Micros.HOUR;
  private static final int ENTRIES_PER_STEP = 256;
  private static final long STEP_INTERVAL_MICROS = 100 * Micros.MILLISECOND;

  private final Kernel kernel;
  private final Membership membership;
  private final Sessions sessions;
  private final RetainedLog log;
  private final Timers.Timer timer;
  private long sweptIndex;

  private Retention(Kernel kernel, Membership membership, Sessions sessions, RetainedLog log) {
    this.kernel = kernel;
    this.membership = membership;
    this.sessions = sessions;
    this.log = log;
    timer = kernel.getTimers().createTimer(this::continueSweep);
  }

  static void startSweeping(
      Kernel kernel, Membership membership, Sessions sessions, RetainedLog log) {
    Retention retention = new Retention(kernel, membership, sessions, log);
    membership.addSettingsListener(retention::scheduleFirstSweep);
    retention.scheduleFirstSweep();
  }

  /** A commit that does not fit reloads the device, which a full one must not do every minute. */
  private void scheduleFirstSweep() {
    scheduleSweep(kernel.hasSpareSpace() ? Micros.MINUTE : MAX_SWEEP_INTERVAL_MICROS);
  }

  private void scheduleSweep(long maxDelayMicros) {
    sweptIndex = 0;
    timer.cancel();
    if (getPeriodMicros() > 0) {
      timer.scheduleAfter(
          Math.min(maxDelayMicros, Micros.SECOND + getPeriodMicros() / SWEEPS_PER_PERIOD));
    } else if (kernel.getTransaction().get(MessageTables.RETENTION, ERASURE_DUE_KEY) != null) {
      timer.scheduleAfter(maxDelayMicros);
    }
  }

  private void continueSweep() {
    Transaction transaction = kernel.getTransaction();
    long periodMicros = getPeriodMicros();
    // A restored roster may have a period that the programme has since raised.
    long lastIndex = periodMicros == 0 || !isPeriodConfirmed() ? 0 : log.getEntryCount();
    for (int count = 0; sweptIndex < lastIndex && count < ENTRIES_PER_STEP; ) {
      if (log.mayExpire(++sweptIndex)) {
        count++;
        if (transaction.callWithoutErasure(() -> log.deleteIfExpired(sweptIndex, periodMicros))) {
          transaction.put(MessageTables.RETENTION, ERASURE_DUE_KEY, new byte[0]);
        }
      }
    }
    if (sweptIndex < lastIndex && !log.isRecent(sweptIndex, periodMicros)) {
      timer.scheduleAfter(STEP_INTERVAL_MICROS);
    } else {
      requireDueErasure();
      kernel.requestAnchors();
      scheduleSweep(MAX_SWEEP_INTERVAL_MICROS);
    }
  }

  /** An uplink may be the only peer, in which case no second one ends a recovery. */
  private boolean isPeriodConfirmed() {
    return !membership.isRecovering()
        || (membership.canWitness()
            && (sessions.getUplinks().getSessionCount() > 0
                || !sessions.listUplinkPeers().isEmpty()));
  }

  /** An erasure reads the whole store, so a sweep has one. A row carries it over a crash. */
  private void requireDueErasure() {
    Transaction transaction = kernel.getTransaction();
    if (transaction.get(MessageTables.RETENTION, ERASURE_DUE_KEY) != null) {
      transaction.delete(MessageTables.RETENTION, ERASURE_DUE_KEY);
      transaction.requireErasure();
    }
  }

  private long getPeriodMicros() {
    return membership.getSettings().retentionSeconds() * Micros.SECOND;
  }
}
