package org.vikela.core.message.relay;

import java.util.List;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.gossip.Topic;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteCipher;

/** Frees the flash of expired copies and rumors, and bounds the age that a reboot can lose. */
final class Sweeper {
  private static final long SWEEP_INTERVAL_MICROS = 4 * Micros.HOUR;

  /** A device that commits nothing else saves its age clock and learned state after this time. */
  private static final long IDLE_SAVE_INTERVAL_MICROS = 8 * Micros.HOUR;

  /** With notes, the interval grows with the uptime, so that short runs also count. */
  private static final long MIN_SAVE_INTERVAL_MICROS = Micros.MINUTE;

  private static final long MAX_SAVE_INTERVAL_MICROS = 30 * Micros.MINUTE;
  private static final long SAVES_PER_UPTIME = 8;

  /** With less free space a save would probably fail, which ends every open session. */
  private static final long MIN_SAVE_FREE_BYTES = 64 << 10;

  private final Kernel kernel;
  private final Relay relay;
  private final NoteCipher cipher;
  private final Timers.Timer timer;
  private long nextSweepMicros;

  Sweeper(Kernel kernel, Relay relay, NoteCipher cipher) {
    this.cipher = cipher;
    this.kernel = kernel;
    this.relay = relay;
    timer = kernel.getTimers().createTimer(this::runDueWork);
  }

  /** Sweeps in the first step, not while loading, so that a device with a full store starts. */
  void start() {
    kernel.addCommitListener(() -> scheduleNextRun(kernel.getCommittedAgeMicros()));
    timer.scheduleAfter(0);
  }

  private void runDueWork() {
    long nowMicros = kernel.getClock().getAgeMicros();
    if (nextSweepMicros <= nowMicros) {
      dropExpired(nowMicros);
    }
    boolean saveDue = computeSaveMicros(kernel.getCommittedAgeMicros()) <= nowMicros;
    if (saveDue
        && (hasNotes()
            ? kernel.getTransaction().getFreeBytes() >= MIN_SAVE_FREE_BYTES
            : kernel.hasSpareSpace())) {
      kernel.getTransaction().requireCommit();
    }
    scheduleNextRun(saveDue ? nowMicros : kernel.getCommittedAgeMicros());
  }

  private void dropExpired(long nowMicros) {
    CopyBuffer buffer = relay.buffer();
    List<Copy> expired =
        buffer.listCopies(copy -> relay.receipts().hasExpired(copy) && !buffer.isOwn(copy));
    expired.stream().limit(MessageTables.MAX_NOTES_PER_COMMIT).forEach(buffer::discardCopy);
    nextSweepMicros = nowMicros + SWEEP_INTERVAL_MICROS;
    if (expired.size() > MessageTables.MAX_NOTES_PER_COMMIT) {
      kernel.getTransaction().requireCommit();
      nextSweepMicros = nowMicros + Micros.MILLISECOND;
    }
    relay.listTopics().forEach(Topic::dropExpired);
    relay.cursorCache().dropExpired();
    relay.statusSender().dropExpired();
    relay.fragments().dropOrphans(relay.inbox().listUnreleasedNotes());
    relay.shared().fragments().dropExpiredReceipts();
    cipher.dropExpiredContexts();
  }

  private void scheduleNextRun(long savedMicros) {
    timer.scheduleAtAge(Math.min(nextSweepMicros, computeSaveMicros(savedMicros)));
  }

  private boolean hasNotes() {
    return relay.buffer().getStoredBytes() > 0 || relay.inbox().getHeldBackCount() > 0;
  }

  private long computeSaveMicros(long savedMicros) {
    if (!hasNotes()) {
      return savedMicros + IDLE_SAVE_INTERVAL_MICROS;
    }
    long uptimeMicros = savedMicros - kernel.getClock().getStartAgeMicros();
    return savedMicros
        + Math.max(
            MIN_SAVE_INTERVAL_MICROS,
            Math.min(MAX_SAVE_INTERVAL_MICROS, uptimeMicros / SAVES_PER_UPTIME));
  }
}
