package org.vikela.core.message.exchange;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.vikela.core.identity.Membership;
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

  private final DeviceClock clock;
  private final Sessions sessions;
  private final Membership membership;
  private final LivePaths paths;

  /** Each note seeks carriers once, so that one that circles among neighbors comes to rest. */
  private final Map<Long, Boolean> urgencyByRecentId = new HashMap<>();

  private long lastCopyMicros;

  Reconnector(DeviceClock clock, Sessions sessions, Membership membership, LivePaths paths) {
    this.membership = membership;
    this.clock = clock;
    this.sessions = sessions;
    this.paths = paths;
  }

  void onPathAdded(IntPredicate uninformed) {
    sessions.reopen(uninformed, Reopening.ROUTINE);
  }

  void requestSession(int deviceIndex, boolean urgent) {
    sessions.reopen(deviceIndex, urgent ? Reopening.URGENT : Reopening.PREFERRED);
  }

  void requestRoutineSession(int deviceIndex) {
    sessions.reopen(deviceIndex, Reopening.ROUTINE);
  }

  /** A destination that comes into range goes before the other neighbors. */
  void onContactStarted(int deviceIndex, List<Copy> copies) {
    if (!copies.isEmpty()) {
      requestSession(deviceIndex, copies.stream().anyMatch(Copy::isUrgent));
    }
  }

  /** An urgent or newly sent note is worth a session with any neighbor, as a possible carrier. */
  void onChanges(List<Copy> copies, List<Rumor> rumors, IntPredicate hasNoSession) {
    Map<Integer, Boolean> urgencyByTarget = new TreeMap<>();
    Set<Integer> sources = new HashSet<>();
    boolean urgent = false;
    for (Copy copy : copies) {
      addTarget(urgencyByTarget, copy.getDestination(), copy.isUrgent());
      if (markRecent(copy)) {
        urgent |= copy.isUrgent();
        sources.add(copy.getSourceIndex());
      }
    }
    rumors.forEach(rumor -> addTarget(urgencyByTarget, rumor.getTarget(), false));
    boolean carriersNeeded = urgent || sources.contains(Rumor.NO_PEER);
    urgencyByTarget.forEach(
        (index, urgentTarget) -> {
          if (index != LivePaths.NO_PATH && hasNoSession.test(index)) {
            requestSession(index, urgentTarget);
          }
        });
    if (!sources.isEmpty() || !rumors.isEmpty()) {
      sessions.reopen(hasNoSession, carriersNeeded ? Reopening.PREFERRED : Reopening.ROUTINE);
    }
  }

  private void addTarget(Map<Integer, Boolean> urgencyByTarget, int destination, boolean urgent) {
    for (int deviceIndex : membership.listRecipients(destination)) {
      urgencyByTarget.merge(deviceIndex, urgent, Boolean::logicalOr);
    }
    int nextHop = paths.findNextHop(destination);
    urgencyByTarget.merge(
        nextHop == LivePaths.NO_PATH ? paths.findUplinkHop() : nextHop, urgent, Boolean::logicalOr);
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
