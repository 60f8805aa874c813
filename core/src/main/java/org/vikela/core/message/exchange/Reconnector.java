package org.vikela.core.message.exchange;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.session.Reopening;
import org.vikela.core.session.Sessions;

/** Reopens sessions with neighbors that are still in range when something new arrives for them. */
final class Reconnector {
  private static final long RECENT_MICROS = 10 * Micros.MINUTE;

  private static final int MAX_RECENT_IDS = 8_192;

  private final Kernel kernel;
  private final Sessions sessions;
  private final Timers.Timer timer;

  /** The devices that something arrived for in this step, and whether any of it is urgent. */
  private final Map<Integer, Boolean> targets = new HashMap<>();

  private final Set<Integer> sources = new HashSet<>();
  private boolean carriersNeeded;

  /** Each note reopens sessions once, so that one that circles among neighbors comes to rest. */
  private final Map<Long, Boolean> urgencyByRecentId = new HashMap<>();

  private long lastCopyMicros;

  Reconnector(Kernel kernel, Sessions sessions) {
    this.kernel = kernel;
    this.sessions = sessions;
    timer = kernel.getTimers().createTimer(this::reopenSessions);
  }

  /** An urgent or newly sent note is worth a session with any neighbor, as a possible carrier. */
  void onCopyAvailable(Copy copy, int sourceIndex) {
    long nowMicros = kernel.getClock().getAgeMicros();
    if (nowMicros - lastCopyMicros > RECENT_MICROS || urgencyByRecentId.size() > MAX_RECENT_IDS) {
      urgencyByRecentId.clear();
    }
    lastCopyMicros = nowMicros;
    Boolean wasUrgent = urgencyByRecentId.put(copy.getMessageId(), copy.isUrgent());
    if (wasUrgent != null && (wasUrgent || !copy.isUrgent())) {
      return;
    }
    carriersNeeded |= copy.isUrgent() || sourceIndex == Rumor.NO_PEER;
    sources.add(sourceIndex);
    addTarget(copy.getDestination(), copy.isUrgent());
  }

  /** A destination that comes into range goes before the other neighbors. */
  void onContactStarted(int deviceIndex, CopyBuffer buffer) {
    List<Copy> copies = buffer.getCopies(deviceIndex);
    if (!copies.isEmpty()) {
      sessions.reopen(
          deviceIndex,
          copies.stream().anyMatch(Copy::isUrgent) ? Reopening.URGENT : Reopening.PREFERRED);
    }
  }

  void addTarget(int deviceIndex, boolean urgent) {

    targets.merge(deviceIndex, urgent, Boolean::logicalOr);
    if (!timer.isScheduled()) {
      timer.scheduleAfter(0);
    }
  }

  private void reopenSessions() {
    sessions.getOpenSessions().forEach(session -> sources.add(session.getPeer().index()));
    IntPredicate uninformed = index -> !sources.contains(index);
    targets.forEach(
        (index, urgent) -> {
          if (uninformed.test(index)) {
            sessions.reopen(index, urgent ? Reopening.URGENT : Reopening.PREFERRED);
          }
        });
    sessions.reopen(uninformed, carriersNeeded ? Reopening.PREFERRED : Reopening.ROUTINE);
    targets.clear();
    sources.clear();
    carriersNeeded = false;
  }
}
