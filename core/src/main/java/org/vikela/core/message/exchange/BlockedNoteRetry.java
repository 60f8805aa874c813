package org.vikela.core.message.exchange;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;

/**
 * Repeats the stream of a note that its destination could not take without a token. In sequence
 * order, a note needs the token only if this device lacks a predecessor. A repeat also renews the
 * age of a held-back note, which lets the destination release the gaps before it. Each copy is
 * repeated at most once in a session.
 */
final class BlockedNoteRetry {
  /**
   * A sender may have no token to give, and rounding lets the destination see the expiry of a
   * predecessor up to three seconds after the sender does.
   */
  private static final long SENDER_DELAY_MICROS = 4 * Micros.SECOND;

  private final CopyBuffer buffer;
  private final Consumer<Copy> resender;
  private final Timers.Timer timer;

  /** The copies in the order of their repeats, and whether each repeat has been queued. */
  private final Map<Copy, Boolean> queuedByCopy = new LinkedHashMap<>();

  BlockedNoteRetry(ExchangeContext context, Consumer<Copy> resender) {
    this.resender = resender;
    buffer = context.relay().buffer();
    timer = context.kernel().getTimers().createTimer(this::queueRepeats);
  }

  void onTokenNeeded(Copy blocked) {
    if (queuedByCopy.containsKey(blocked)) {
      return;
    }
    buffer.getCopies(blocked.getStream()).forEach(copy -> queuedByCopy.putIfAbsent(copy, false));
    if (buffer.isOwn(blocked)) {
      timer.scheduleAfter(SENDER_DELAY_MICROS);
    } else if (!isPending()) {
      timer.scheduleAfter(0);
    }
  }

  boolean isPending() {
    return timer.isScheduled();
  }

  void cancel() {
    timer.cancel();
  }

  private void queueRepeats() {
    for (Map.Entry<Copy, Boolean> entry : queuedByCopy.entrySet()) {
      if (!entry.setValue(true)) {
        resender.accept(entry.getKey());
      }
    }
  }
}
