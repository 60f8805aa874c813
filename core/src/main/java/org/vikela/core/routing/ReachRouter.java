package org.vikela.core.routing;

import java.util.Collections;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.session.RadioPlan;
import org.vikela.core.session.Sessions;
import org.vikela.core.wire.ByteWriter;

/** The default router: it learns each peer's daily habits, and forwards by the resulting reach. */
final class ReachRouter implements Router {
  /** The table is solved again after an eighth of the device's life, and at least this often. */
  private static final long MAX_TABLE_AGE_MICROS = 8 * Micros.HOUR;

  private static final int TABLE_AGE_DIVISOR = 8;

  private record Solution(ReachTable table, Advert summary, long expiryMicros) {}

  private final Kernel kernel;
  private final Membership membership;
  private final RadioPlan radioPlan;
  private final MeetingHistory history;
  private final BusyDestinationDetector busyDetector;
  private final ReachRoute.Context routeContext;
  private final boolean timeOfDay;
  private @Nullable Solution solution;

  ReachRouter(Kernel kernel, Membership membership, Sessions sessions) {
    this.kernel = kernel;
    this.membership = membership;
    radioPlan = sessions.getRadioPlan();
    history = new MeetingHistory(kernel.getTransaction());
    busyDetector = new BusyDestinationDetector(kernel.getTransaction());
    routeContext = new ReachRoute.Context(new TokenSplit(kernel), new TargetDemand());
    timeOfDay = kernel.getPolicies().isEnabled(RoutingParameters.TIME_OF_DAY);
  }

  @Override
  public AdvertHandler meetPeer(Member peer, ByteWriter advert) {
    long nowMicros = kernel.getClock().getHabitMicros();
    Advert ownAdvert = createAdvert(nowMicros);
    ownAdvert.write(advert);
    return message -> {
      Advert peerAdvert = Advert.read(message);
      // A crowd overrides the radio plan, and its partners say nothing about daily habits.
      if (!radioPlan.isOverridden()) {
        history.recordMeeting(
            peer.index(),
            isForeign(peer) ? AdvertBuilder.removeLocalKeys(peerAdvert) : peerAdvert,
            nowMicros);
      }
      return new ReachRoute(
          routeContext,
          new CarrierScorer(kernel, radioPlan.isOverridden()),
          new AdvertisedReach(membership, membership.getSelf(), ownAdvert),
          new AdvertisedReach(membership, peer, peerAdvert));
    };
  }

  @Override
  public void onNoteReceived(int sender) {
    Member member = membership.findMember(sender);
    if (member != null && isForeign(member)) {
      busyDetector.recordForeignSender(sender, kernel.getClock().getHabitMicros());
    }
  }

  @Override
  public IntUnaryOperator getReachCosts() {
    Advert advert = createAdvert(kernel.getClock().getHabitMicros());
    AdvertisedReach reach = new AdvertisedReach(membership, membership.getSelf(), advert);
    return destination -> {
      AdvertisedReach.Route route = reach.findRoute(destination);
      return route.cost() + (route.resident() ? 0 : CarrierScorer.CROWD_OUTSIDER_COST);
    };
  }

  private Advert createAdvert(long nowMicros) {
    Solution current = getSolution(nowMicros);
    List<Integer> demandedKeys =
        timeOfDay ? routeContext.demand().listKeys() : Collections.emptyList();
    return AdvertBuilder.addForecasts(
        current.summary(), current.table(), demandedKeys, PeerHabit.toHourOfDay(nowMicros));
  }

  private boolean isForeign(Member member) {
    return member.villageIndex() != membership.getSelf().villageIndex();
  }

  private Solution getSolution(long nowMicros) {
    if (solution == null || nowMicros >= solution.expiryMicros()) {
      double discountHours = kernel.getPolicies().getValue(RoutingParameters.DISCOUNT_HOURS);
      ReachTable table =
          new ReachSolver(history.getHabits(), nowMicros).solve(discountHours, timeOfDay);
      Advert summary =
          new AdvertBuilder(membership).summarize(table, busyDetector.isBusy(nowMicros));
      solution =
          new Solution(
              table,
              summary,
              nowMicros + Math.min(MAX_TABLE_AGE_MICROS, nowMicros / TABLE_AGE_DIVISOR));
    }
    return solution;
  }
}
