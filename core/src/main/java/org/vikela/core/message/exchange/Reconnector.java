package org.vikela.core.message.exchange;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.session.Reopening;
import org.vikela.core.session.Sessions;

/** Asks for sessions with the neighbors for which there is news. */
final class Reconnector {
  private static final long RECENT_MICROS = 10 * Micros.MINUTE;
  private static final int MAX_RECENT_IDS = 8_192;

  /** With more neighbors than this, only the destination of an urgent note is dialed. */
  private static final int MAX_GROUP_SIZE = 12;

  private final DeviceClock clock;
  private final Sessions sessions;
  private final LivePaths paths;

  /** Each note seeks carriers once, so that one that circles among neighbors comes to rest. */
  private final Map<Long, Boolean> urgencyByRecentId = new HashMap<>();

  private long lastCopyMicros;

  Reconnector(DeviceClock clock, Sessions sessions, LivePaths paths) {
    this.clock = clock;
    this.sessions = sessions;
    this.paths = paths;
  }

  void onPathAdded(IntPredicate uninformed) {
    if (!isInLargeGroup()) {
      sessions.reopen(uninformed, Reopening.IF_HEARD);
    }
  }

  /** An urgent or newly sent note is worth a session with any neighbor, as a possible carrier. */
  void onChanges(List<Copy> copies, List<Rumor> rumors, IntPredicate hasNoSession) {
    if (isInLargeGroup()) {
      copies.stream()
          .filter(Copy::isUrgent)
          .map(Copy::getDestination)
          .distinct()
          .forEach(
              destination ->
                  sessions.reopen(
                      hasNoSession.and(index -> index == destination), Reopening.IF_HEARD));
      return;
    }
    Set<Integer> targets = new HashSet<>();
    Set<Integer> sources = new HashSet<>();
    boolean urgent = false;
    for (Copy copy : copies) {
      addTarget(targets, copy.getDestination());
      if (markRecent(copy)) {
        urgent |= copy.isUrgent();
        sources.add(copy.getSourceIndex());
      }
    }
    rumors.forEach(rumor -> addTarget(targets, rumor.getTarget()));
    boolean carriersNeeded = urgent || sources.contains(Rumor.NO_PEER);
    sessions.reopen(
        hasNoSession.and(index -> carriersNeeded || targets.contains(index)), Reopening.IF_HEARD);
    if (!sources.isEmpty() || !rumors.isEmpty()) {
      sessions.reopen(hasNoSession, urgent ? Reopening.AT_ONCE : Reopening.AT_NEXT_BEACON);
    }
  }

  private boolean isInLargeGroup() {
    return sessions.getNeighborhood().countHeardWithin(RECENT_MICROS) > MAX_GROUP_SIZE;
  }

  private void addTarget(Set<Integer> targets, int deviceIndex) {
    targets.add(deviceIndex);
    targets.add(paths.findNextHop(deviceIndex));
  }

  /** Returns false if {@code copy} changed recently and has not become urgent since. */
  private boolean markRecent(Copy copy) {
    long nowMicros = clock.getMonotonicMicros();
    if (nowMicros - lastCopyMicros > RECENT_MICROS || urgencyByRecentId.size() > MAX_RECENT_IDS) {
      urgencyByRecentId.clear();
    }
    lastCopyMicros = nowMicros;
    Boolean wasUrgent = urgencyByRecentId.put(copy.getMessageId(), copy.isUrgent());
    return wasUrgent == null || (!wasUrgent && copy.isUrgent());
  }
}
