package org.vikela.core.message.exchange;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.outbox.FacilityOutbox;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;

/**
 * Repeats, in sequence order, the stream of an own note that its destination would have to hold
 * back and for which no token is spare. The sender holds every live predecessor, so the repeat
 * needs none. The sender also names its oldest pending note, which lets the destination release the
 * gaps before it: a peer may have proved their expiry without proving that note any older. A copy
 * is repeated once for each such statement.
 */
final class BlockedNoteRetry {
  /** Predecessors that are already on their way usually arrive within this time. */
  private static final long DELAY_MICROS = 4 * Micros.SECOND;

  private final CopyBuffer buffer;
  private final FacilityOutbox facilities;
  private final Session session;
  private final Timers.Timer timer;
  private final Set<Copy> scheduledCopies = new HashSet<>();
  private final Map<TrafficClass, Deque<Copy>> repeatsByClass = new EnumMap<>(TrafficClass.class);
  private final Map<Integer, Copy> announcedByDestination = new HashMap<>();

  BlockedNoteRetry(Timers timers, CopyBuffer buffer, FacilityOutbox facilities, Session session) {
    this.facilities = facilities;
    this.buffer = buffer;
    this.session = session;
    timer = timers.createTimer(session::requestPoll);
  }

  void scheduleRepeats(Copy blocked) {
    if (blocked.getTokenCount() == 0) {
      return;
    }
    List<Copy> ownCopies = buffer.getOwnCopies(blocked.getDestination());
    announceOldestPending(blocked.getDestination());
    if (!scheduledCopies.contains(blocked)) {
      ownCopies.stream().filter(scheduledCopies::add).forEach(this::addRepeat);
      timer.scheduleAfter(DELAY_MICROS);
    }
  }

  /** Returns the next held copy to repeat, down to {@code lowestClass}, after the delay. */
  @Nullable Copy pollRepeat(TrafficClass lowestClass) {
    for (Map.Entry<TrafficClass, Deque<Copy>> entry : repeatsByClass.entrySet()) {
      while (!isPending() && !lowestClass.precedes(entry.getKey()) && !entry.getValue().isEmpty()) {
        Copy copy = entry.getValue().remove();
        if (copy.getTokenCount() > 0) {
          return copy;
        }
      }
    }
    return null;
  }

  boolean isPending() {
    return timer.isScheduled();
  }

  void cancelRepeats() {
    timer.cancel();
  }

  void announceOldestPending(int destination) {
    Copy oldest = facilities.findOldestPending(destination);
    if (oldest == null || oldest.equals(announcedByDestination.put(destination, oldest))) {
      return;
    }
    session.send(
        Channel.MESSAGE,
        destination == session.getPeer().index()
            ? MessageType.OLDEST_PENDING.createMessage().writeLong(oldest.getMessageId())
            : facilities
                .findReceipted(destination)
                .write(
                    MessageType.FACILITY_OLDEST_PENDING
                        .createMessage()
                        .writeLong(oldest.getMessageId())));
    scheduledCopies.removeIf(copy -> copy.getDestination() == destination);
    repeatsByClass
        .values()
        .forEach(repeats -> repeats.removeIf(copy -> copy.getDestination() == destination));
  }

  private void addRepeat(Copy copy) {
    repeatsByClass
        .computeIfAbsent(TrafficClass.ofCopy(copy, false), absent -> new ArrayDeque<>())
        .add(copy);
  }
}
