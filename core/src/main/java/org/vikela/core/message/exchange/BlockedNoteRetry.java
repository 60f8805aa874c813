package org.vikela.core.message.exchange;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.session.Session;

/**
 * Repeats, in sequence order, the stream of an own note that its destination would have to hold
 * back and for which no token is spare. The sender holds every live predecessor, so the repeat
 * needs none. It also renews the age of held-back notes, which lets the destination release the
 * gaps before them. Each copy is repeated at most once in a session.
 */
final class BlockedNoteRetry {
  /** Rounding lets the destination see an expiry up to three seconds after the sender does. */
  private static final long DELAY_MICROS = 4 * Micros.SECOND;

  private final CopyBuffer buffer;
  private final Timers.Timer timer;
  private final Set<Copy> scheduledCopies = new HashSet<>();
  private final Deque<Copy> repeats = new ArrayDeque<>();

  BlockedNoteRetry(Timers timers, CopyBuffer buffer, Session session) {
    this.buffer = buffer;
    timer = timers.createTimer(session::requestPoll);
  }

  void scheduleRepeats(Copy blocked) {
    if (blocked.getTokenCount() > 0 && !scheduledCopies.contains(blocked)) {
      buffer.getCopies(blocked.getStream()).stream()
          .filter(scheduledCopies::add)
          .forEach(repeats::add);
      timer.scheduleAfter(DELAY_MICROS);
    }
  }

  /** Returns the next held copy to repeat, once the delay has passed. */
  @Nullable Copy pollRepeat() {
    while (!repeats.isEmpty() && repeats.element().getTokenCount() == 0) {
      repeats.remove();
    }
    return isPending() ? null : repeats.poll();
  }

  boolean isPending() {
    return timer.isScheduled();
  }

  void cancelRepeats() {
    timer.cancel();
  }
}
