package org.vikela.core.message.relay;

import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.note.NoteCipher;

/** Frees the flash of expired copies and rumors, and bounds the age that a crash can lose. */
final class Sweeper {
  private static final long INTERVAL_MICROS = 4 * Micros.HOUR;

  /** A device that commits nothing else saves its age clock after this time. */
  private static final long MAX_UNSAVED_AGE_MICROS = 8 * Micros.HOUR;

  private final Kernel kernel;
  private final Relay relay;
  private final NoteCipher cipher;
  private final Timers.Timer timer;
  private boolean firstSweep = true;

  Sweeper(Kernel kernel, Relay relay, NoteCipher cipher) {
    this.cipher = cipher;
    this.kernel = kernel;
    this.relay = relay;
    timer = kernel.getTimers().createTimer(this::sweep);
  }

  /** Sweeps in the first step, not while loading, so that a device with a full store starts. */
  void start() {
    timer.scheduleAfter(0);
  }

  private void sweep() {
    if (firstSweep) {
      firstSweep = false;
      relay.notices().purgeUndeliverable();
    }
    long nowMicros = kernel.getClock().getAgeMicros();
    CopyBuffer buffer = relay.buffer();

    buffer
        .listCopies(copy -> copy.getExpiryMicros() <= nowMicros && !buffer.isOwn(copy))
        .forEach(buffer::discardCopy);
    relay.receipts().getLog().dropExpired();
    relay.notices().getLog().dropExpired();
    relay.cursorCache().dropExpired();
    cipher.dropExpiredContexts();
    long saveMicros = kernel.getCommittedAgeMicros() + MAX_UNSAVED_AGE_MICROS;
    if (saveMicros <= nowMicros) {
      kernel.getTransaction().requireCommit();
      saveMicros = Long.MAX_VALUE;
    }
    timer.scheduleAtAge(Math.min(saveMicros, nowMicros + INTERVAL_MICROS));
  }
}
