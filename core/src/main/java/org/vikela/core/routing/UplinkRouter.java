package org.vikela.core.routing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.routing.score.UplinkSplit;
import org.vikela.core.session.Session;
import org.vikela.core.uplink.Reach;
import org.vikela.core.uplink.Uplinks;

/**
 * Routes over metered sessions, for every {@link Router} alike. They carry no advert and count as
 * no meeting. A device tells its hub only which villages it is near, and a hub remembers only when
 * each device was last connected. Soft state.
 */
final class UplinkRouter {
  /** While the device is online, its router hears of that, and names its villages, this often. */
  private static final long REFRESH_MICROS = 30 * Micros.MINUTE;

  /** A recipient that was connected within this time is expected to connect again. */
  private static final long EXPECTED_RETURN_MICROS = Micros.DAY;

  private final DeviceClock clock;
  private final Membership membership;
  private final Uplinks uplinks;
  private final Router router;
  private final UplinkSplit urgentSplit;
  private final UplinkSplit routineSplit;
  private final Timers.Timer refreshTimer;
  private final Map<Integer, Long> closeMicrosByPeer = new HashMap<>();
  private List<Integer> nearVillages = Collections.emptyList();

  UplinkRouter(Kernel kernel, Membership membership, Uplinks uplinks, Router router) {
    this.membership = membership;
    this.uplinks = uplinks;
    this.router = router;
    clock = kernel.getClock();
    urgentSplit = UplinkSplit.createForLimit(kernel.getSettings().urgentCopyLimit());
    routineSplit =
        UplinkSplit.createForLimit(
            Math.min(
                kernel.getSettings().routineCopyLimit(),
                (int) kernel.getPolicies().getValue(Routing.ROUTINE_SPEND)));
    refreshTimer = kernel.getTimers().createTimer(this::refreshRouter);
    uplinks.addSessionListener(session -> reportUplink());
  }

  void onSessionClosed(Session session) {
    closeMicrosByPeer.put(session.getPeer().index(), clock.getMonotonicMicros());
  }

  /** Returns whether this device expects to bring a note to the village of {@code destination}. */
  boolean isNear(int destination) {
    for (int recipient : membership.listRecipients(destination)) {
      Member member = membership.findMember(recipient);
      if (member != null
          && (member.villageIndex() == membership.getSelf().villageIndex()
              || nearVillages.contains(member.villageIndex()))) {
        return true;
      }
    }
    return false;
  }

  PeerRoute createRoute(Session session) {
    return new PeerRoute() {
      @Override
      public int chooseTokenCount(RoutedNote note, int peerTokenCount) {
        UplinkSplit split = note.isUrgent() ? urgentSplit : routineSplit;
        int destination = note.getDestination();
        return switch (findReach(session, destination)) {
          case RECIPIENT, LIVE_PATH -> peerTokenCount == 0 ? 1 : 0;
          case VILLAGE -> {
            boolean expected = isExpectedToConnect(destination);
            yield expected && !note.isUrgent() && !note.isStatus()
                ? 0
                : split.countTokensToDownload(note.getTokenCount(), peerTokenCount, expected);
          }
          case UPSTREAM ->
              split.countTokensToUpload(note.getTokenCount(), peerTokenCount, isNear(destination));
          case NONE -> 0;
        };
      }

      @Override
      public boolean isCloserTo(int destination) {
        return findReach(session, destination) != Reach.NONE;
      }
    };
  }

  private Reach findReach(Session session, int destination) {
    return router.allowsRelaying()
        ? uplinks.getRoutes().findReach(session, destination)
        : Reach.NONE;
  }

  private boolean isExpectedToConnect(int destination) {
    long sinceMicros = clock.getMonotonicMicros() - EXPECTED_RETURN_MICROS;
    return membership.listRecipients(destination).stream()
        .anyMatch(
            recipient ->
                uplinks.getRoutes().findPeer(recipient) != null
                    || closeMicrosByPeer.getOrDefault(recipient, Long.MIN_VALUE) > sinceMicros);
  }

  private void refreshRouter() {
    if (uplinks.isOnline()) {
      reportUplink();
    }
  }

  private void reportUplink() {
    router.onUplinkOpen();
    int ownVillage = membership.getSelf().villageIndex();
    nearVillages = new ArrayList<>(router.listNearVillages());
    nearVillages.removeIf(village -> village == ownVillage);
    uplinks.getRoutes().setServedVillages(nearVillages);
    refreshTimer.scheduleAfter(REFRESH_MICROS);
  }
}
